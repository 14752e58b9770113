package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LinkBucket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists the unreleased allocations that match {@code query} by their start, on any thread. The buckets of {@link LinkIndexWriter} are in
 * no such order, so one scan of them selects a batch of the next matches, and the cursor carries that from page to page.
 *
 * <p>A cursor is the last visited match, the rest of its batch, and a byte that is 1 if a further batch follows.
 */
record LinkIndexReader(KeyValueView view, LinkQuery query) {
    private static final int BATCH_SIZE = 8192;

    private record Match(long startS, long holdSeq, long position) implements Comparable<Match> {
        static final int BYTES = 3 * Long.BYTES;
        static final Match LEAST = new Match(Long.MIN_VALUE, 0, 0);

        static Match decode(ByteBuffer cursor) {
            return new Match(cursor.getLong(), cursor.getLong(), cursor.getLong());
        }

        void encode(ByteBuffer cursor) {
            cursor.putLong(startS).putLong(holdSeq).putLong(position);
        }

        @Override
        public int compareTo(Match other) {
            return startS != other.startS ? Long.compare(startS, other.startS) : Long.compare(holdSeq, other.holdSeq);
        }
    }

    Page<Hold> readPage(ByteString cursor, int maxCount) {
        ByteString batch = cursor.size() > Match.BYTES + 1
                ? cursor
                : selectBatch(cursor.isEmpty() ? Match.LEAST : Match.decode(cursor.asReadOnlyByteBuffer()));
        ByteBuffer matches = batch.substring(Match.BYTES).asReadOnlyByteBuffer();
        BlockReader blocks = new BlockReader(view);
        List<Hold> holds = new ArrayList<>();
        while (matches.remaining() > 1 && holds.size() < maxCount) {
            Match match = Match.decode(matches);
            if (!isFreed(match)) {
                holds.add(RecordCodec.decodeHoldRecord(blocks.readFrame(match.position))
                        .toHold());
            }
        }
        return new Page<>(holds, createNextCursor(batch, matches.remaining()));
    }

    private static @Nullable ByteString createNextCursor(ByteString batch, int remainingBytes) {
        return remainingBytes == 1 && batch.byteAt(batch.size() - 1) == 0
                ? null
                : batch.substring(batch.size() - remainingBytes - Match.BYTES);
    }

    long countHolds() {
        long[] count = {0};
        scanMatches(match -> count[0] += isFreed(match) ? 0 : 1);
        return count[0];
    }

    private boolean isFreed(Match match) {
        return view.get(Table.FREED_ALLOCATION.createKey(match.holdSeq), Int64Value.parser()) != null;
    }

    /** Returns a cursor with the least matches after {@code last}. */
    private ByteString selectBatch(Match last) {
        NavigableSet<Match> matches = new TreeSet<>();
        scanMatches(match -> {
            if (match.compareTo(last) > 0
                    && (matches.size() < BATCH_SIZE || match.compareTo(matches.last()) < 0)
                    && matches.add(match)
                    && matches.size() > BATCH_SIZE) {
                matches.pollLast();
            }
        });
        return encodeCursor(last, matches);
    }

    private void scanMatches(Consumer<Match> visitor) {
        Predicate<long[]> rowVisitor = row -> {
            if (query.matchesInterval(row[Index.LINK_START_S], row[Index.LINK_END_S])) {
                visitor.accept(new Match(row[Index.LINK_START_S], row[Index.SEQ], row[Index.POSITION]));
            }
            return true;
        };
        for (String linkId : query.linkIds()) {
            view.scan(
                    StoreKeys.createLinkBucketKey(linkId, Math.max(0, query.endsAfterS()), 0),
                    StoreKeys.createLinkBucketKey(linkId, Long.MAX_VALUE, 1),
                    LinkBucket.parser(),
                    bucket -> bucket.getMinStartS() >= query.startsBeforeS()
                            || Index.LINKS.scanBucket(bucket.getRows(), rowVisitor));
        }
    }

    private static ByteString encodeCursor(Match last, Collection<Match> matches) {
        ByteBuffer cursor = ByteBuffer.allocate((1 + matches.size()) * Match.BYTES + 1);
        last.encode(cursor);
        matches.forEach(match -> match.encode(cursor));
        return UnsafeByteOperations.unsafeWrap(
                cursor.put((byte) (matches.size() == BATCH_SIZE ? 1 : 0)).array());
    }
}
