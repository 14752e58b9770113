package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.LinkBucket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Indexes the allocations by link and time, on the state thread. Each link has one open bucket, which is stored under its latest end
 * time once it is full. {@link LinkIndexReader} reads them. See journal/decisions/cable-cut.md.
 */
final class LinkIndexWriter {
    /** Each checkpoint rewrites the open bucket of every link that has changed, so it is smaller than the other buckets. */
    private static final int BUCKET_SIZE = 128;

    private record Unindexed(LoggedHold hold, long position) {}

    private final class OpenBucket {
        final String linkId;
        final long[] lastRow = new long[Index.LINKS.columnCount];
        AppendBuffer rows = new AppendBuffer(0);
        int rowCount;
        long minStartS = Long.MAX_VALUE;
        long maxEndS;
        boolean changed;

        OpenBucket(String linkId) {
            this.linkId = linkId;
        }

        void addRow(long[] row) {
            for (int column = 0; column < row.length; column++) {
                rows.appendSignedVarint(row[column] - lastRow[column]);
                lastRow[column] = row[column];
            }
            minStartS = Math.min(minStartS, row[Index.LINK_START_S]);
            maxEndS = Math.max(maxEndS, row[Index.LINK_END_S]);
            if (++rowCount == BUCKET_SIZE) {
                store.put(StoreKeys.createLinkBucketKey(linkId, maxEndS, row[Index.POSITION]), toMessage());
                rows = new AppendBuffer(rows.getSize());
                rowCount = 0;
                minStartS = Long.MAX_VALUE;
                maxEndS = 0;
                Arrays.fill(lastRow, 0);
            }
        }

        LinkBucket toMessage() {
            return LinkBucket.newBuilder()
                    .setMinStartS(minStartS)
                    .setRows(rows.getContent())
                    .build();
        }
    }

    private final KeyValueStore store;
    private final Map<String, OpenBucket> bucketsByLinkId = new HashMap<>();
    private final List<OpenBucket> changedBuckets = new ArrayList<>();

    LinkIndexWriter(KeyValueStore store) {
        this.store = store;
    }

    /** {@code position} is that of the record of {@code hold} in the ledger. */
    void addAllocation(LoggedHold hold, long position) {
        Load load = hold.getLoad();
        for (int i = 0; i < load.links().size(); i++) {
            OpenBucket bucket = bucketsByLinkId.get(load.links().get(i));
            if (bucket == null) {
                bucket = loadBucket(load.links().get(i));
            }
            bucket.addRow(new long[] {hold.getSeq(), position, load.startS(), load.endS()});
            if (!bucket.changed) {
                bucket.changed = true;
                changedBuckets.add(bucket);
            }
        }
    }

    /** Indexes the unreleased allocations of format versions 1 to 4. The holds that are rows are copied to {@code blocks}. */
    void addStoredAllocations(BlockWriter blocks) {
        ByteString[] cursor = {ByteString.EMPTY};
        while (cursor[0] != null) {
            List<Unindexed> page = new ArrayList<>();
            ByteString from = cursor[0];
            store.readInBulk(view -> cursor[0] = new CommitReader(view)
                    .scanHoldPositions(from, (hold, position) -> page.add(new Unindexed(hold, position))));
            for (Unindexed row : page) {
                addAllocation(row.hold, row.position >= 0 ? row.position : blocks.appendFrame(row.hold.getRecord()));
            }
        }
    }

    void writeChanges() {
        for (OpenBucket bucket : changedBuckets) {
            store.put(createOpenKey(bucket.linkId), bucket.toMessage());
            bucket.changed = false;
        }
        changedBuckets.clear();
    }

    private OpenBucket loadBucket(String linkId) {
        OpenBucket bucket = new OpenBucket(linkId);
        LinkBucket stored = store.get(createOpenKey(linkId), LinkBucket.parser());
        if (stored != null) {
            Index.LINKS.scanBucket(stored.getRows(), row -> {
                bucket.addRow(row);
                return true;
            });
        }
        bucketsByLinkId.put(linkId, bucket);
        return bucket;
    }

    private static ByteString createOpenKey(String linkId) {
        return StoreKeys.createLinkBucketKey(linkId, Long.MAX_VALUE, 0);
    }
}
