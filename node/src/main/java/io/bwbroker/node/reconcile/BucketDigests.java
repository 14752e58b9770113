package io.bwbroker.node.reconcile;

import static io.bwbroker.node.reconcile.ReconciliationException.checkMessage;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.bwbroker.proto.reconcile.BorderEntry;
import io.bwbroker.proto.reconcile.LedgerSummary;
import io.bwbroker.proto.reconcile.Total;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * Summarizes any number of entries in fixed memory. An entry's bucket depends only on its reservation ID, and a
 * bucket's digest is the sum of its entries' fingerprints, so the order of entries does not matter but a duplicate does.
 */
final class BucketDigests {
    static final int ACCOUNT_COUNT = 4;
    /** With the longest reservation IDs, a page stays below the 4 MiB of a request. */
    static final int MAX_PAGE_ENTRY_COUNT = 12_000;

    private static final int BUCKET_COUNT = 1 << 16;
    private static final int MAX_PAGE_COUNT = 4;
    /** Its values are specified, so all releases agree. It need not resist forgery: a neighbour can send any digest. */
    private static final HashFunction FINGERPRINT = Hashing.farmHashFingerprint64();

    /** The buckets of each page of entries to exchange, and the number of differing buckets that did not fit. */
    record Plan(List<BitSet> pages, int unexaminedBucketCount) {}

    private final long[] digests = new long[BUCKET_COUNT];
    private final int[] entryCounts = new int[BUCKET_COUNT];
    private final long[] accountCounts = new long[ACCOUNT_COUNT];
    private final List<BigInteger> accountMicros = new ArrayList<>(Collections.nCopies(ACCOUNT_COUNT, BigInteger.ZERO));
    private final ByteBuffer fingerprintInput = ByteBuffer.allocate(4 * Long.BYTES);

    static int getBucketIndex(BorderEntry entry) {
        return getBucketIndex(hashReservationId(entry));
    }

    private static int getBucketIndex(long idHash) {
        return (int) idHash & (BUCKET_COUNT - 1);
    }

    private static long hashReservationId(BorderEntry entry) {
        return FINGERPRINT
                .hashBytes(entry.getReservationId().getBytes(StandardCharsets.UTF_8))
                .asLong();
    }

    void addEntry(BorderEntry entry) {
        long idHash = hashReservationId(entry);
        int account = entry.getAccountValue();
        fingerprintInput.clear().putLong(idHash).putLong(account);
        fingerprintInput.putLong(entry.getMicros()).putLong(entry.getBillingTimeS());
        digests[getBucketIndex(idHash)] +=
                FINGERPRINT.hashBytes(fingerprintInput.array()).asLong();
        entryCounts[getBucketIndex(idHash)]++;
        accountCounts[account]++;
        accountMicros.set(account, accountMicros.get(account).add(BigInteger.valueOf(entry.getMicros())));
    }

    LedgerSummary createSummary() {
        LedgerSummary.Builder summary = LedgerSummary.newBuilder();
        for (int account = 0; account < ACCOUNT_COUNT; account++) {
            Total total = Totals.createTotal(accountCounts[account], accountMicros.get(account));
            summary.addAccountCounts(total.getCount())
                    .addAccountMicros(total.getMicros())
                    .addAccountMicrosCarries(total.getMicrosCarry());
        }
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            if (entryCounts[bucket] > 0) {
                summary.addBucketIndexes(bucket)
                        .addEntryCounts(entryCounts[bucket])
                        .addDigests(digests[bucket]);
            }
        }
        return summary.build();
    }

    /** Assigns the buckets that differ to pages. Both parties get the same result. */
    Plan planPages(LedgerSummary neighbourSummary) {
        BucketDigests other = parseSummary(neighbourSummary);
        List<BitSet> pages = new ArrayList<>();
        int freeEntryCount = 0;
        int unexaminedBucketCount = 0;
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            if (digests[bucket] == other.digests[bucket] && entryCounts[bucket] == other.entryCounts[bucket]) {
                continue;
            }
            int entryCount = Math.max(entryCounts[bucket], other.entryCounts[bucket]);
            if (entryCount > freeEntryCount && entryCount <= MAX_PAGE_ENTRY_COUNT && pages.size() < MAX_PAGE_COUNT) {
                pages.add(new BitSet());
                freeEntryCount = MAX_PAGE_ENTRY_COUNT;
            }
            if (entryCount <= freeEntryCount) {
                pages.getLast().set(bucket);
                freeEntryCount -= entryCount;
            } else {
                unexaminedBucketCount++;
            }
        }
        return new Plan(pages, unexaminedBucketCount);
    }

    private static BucketDigests parseSummary(LedgerSummary summary) {
        int bucketCount = summary.getBucketIndexesCount();
        checkMessage(
                summary.getAccountCountsCount() == ACCOUNT_COUNT
                        && summary.getAccountMicrosCount() == ACCOUNT_COUNT
                        && (summary.getAccountMicrosCarriesCount() == 0
                                || summary.getAccountMicrosCarriesCount() == ACCOUNT_COUNT)
                        && summary.getEntryCountsCount() == bucketCount
                        && summary.getDigestsCount() == bucketCount,
                "the lists of the summary have wrong lengths");
        BucketDigests result = new BucketDigests();
        for (int i = 0; i < bucketCount; i++) {
            int bucket = summary.getBucketIndexes(i);
            checkMessage(
                    bucket >= 0 && bucket < BUCKET_COUNT && summary.getEntryCounts(i) > 0,
                    "the summary has an invalid bucket");
            result.entryCounts[bucket] = summary.getEntryCounts(i);
            result.digests[bucket] = summary.getDigests(i);
        }
        return result;
    }
}
