package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.EventCursor;
import io.bwbroker.proto.IndexBucket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The buckets of the indexes that are in use, on the state thread. Changed ones stay until {@link #writeChanges}. */
final class BucketCache {
    private static final int MAX_UNCHANGED_COUNT = 256;

    static final class Bucket {
        private final Index index;
        private final String name;
        private final int term;
        private final long startSeq;
        private final ByteString key;
        private final AppendBuffer rows = new AppendBuffer(0);
        private final BitSet usedOffsets = new BitSet(Index.BUCKET_SIZE);
        private final long[] lastRow;
        /** The decoded rows by their offset, from the first lookup on. Only a leader looks rows up. */
        private long @Nullable [] rowsByOffset;

        private boolean changed;

        private Bucket(Index index, String name, int term, long seq, ByteString storedRows) {
            this.index = index;
            this.name = name;
            this.term = term;
            startSeq = Index.getBucketStart(seq);
            key = index.createKey(name, term, seq);
            lastRow = new long[index.columnCount];
            rows.appendBytes(storedRows);
            decodeRows(storedRows);
        }

        boolean containsRow(long seq) {
            return usedOffsets.get(Index.getOffsetInBucket(seq));
        }

        long @Nullable [] findRow(long seq) {
            if (!containsRow(seq)) {
                return null;
            }
            if (rowsByOffset == null) {
                rowsByOffset = new long[Index.BUCKET_SIZE * index.columnCount];
                decodeRows(rows.getContent());
            }
            int start = Index.getOffsetInBucket(seq) * index.columnCount;
            return Arrays.copyOfRange(rowsByOffset, start, start + index.columnCount);
        }

        private void decodeRows(ByteString content) {
            index.scanBucket(content, row -> {
                setLastRow(row);
                return true;
            });
        }

        private void setLastRow(long[] row) {
            int offset = Index.getOffsetInBucket(row[Index.SEQ]);
            usedOffsets.set(offset);
            if (rowsByOffset != null) {
                System.arraycopy(row, 0, rowsByOffset, offset * row.length, row.length);
            }
            System.arraycopy(row, 0, lastRow, 0, lastRow.length);
        }

        private IndexBucket toMessage() {
            return IndexBucket.newBuilder().setRows(rows.getContent()).build();
        }
    }

    private final KeyValueStore store;

    /** The least recently used is first. */
    private final Map<ByteString, Bucket> bucketsByKey = new LinkedHashMap<>(16, 0.75f, true);

    /** The cached bucket that each index and name has used last, which is found without building a key. */
    private final Map<Index, Map<String, Bucket>> latestBuckets = new EnumMap<>(Index.class);

    private final List<Bucket> changedBuckets = new ArrayList<>();

    BucketCache(KeyValueStore store) {
        this.store = store;
        for (Index index : Index.values()) {
            latestBuckets.put(index, new HashMap<>());
        }
    }

    @Nullable
    Bucket findCachedBucket(Index index, String name, int term, long seq) {
        Bucket latest = getLatestBuckets(index).get(name);
        if (latest != null && latest.term == term && latest.startSeq == Index.getBucketStart(seq)) {
            return latest;
        }
        Bucket bucket = bucketsByKey.get(index.createKey(name, term, seq));
        if (bucket != null) {
            getLatestBuckets(index).put(name, bucket);
        }
        return bucket;
    }

    /** Reads the store if the bucket is not cached. The store's Bloom filters show that a new bucket is empty. */
    Bucket getBucket(Index index, String name, int term, long seq) {
        Bucket bucket = findCachedBucket(index, name, term, seq);
        if (bucket == null) {
            evictBuckets();
            // The rows of the other indexes are added in ascending order, so no row precedes the first seq of a bucket.
            boolean empty = index != Index.ATTEMPTS && Index.getOffsetInBucket(seq) == 0;
            IndexBucket stored = empty ? null : store.get(index.createKey(name, term, seq), IndexBucket.parser());
            bucket = new Bucket(index, name, term, seq, stored == null ? ByteString.EMPTY : stored.getRows());
            bucketsByKey.put(bucket.key, bucket);
        }
        return bucket;
    }

    /** {@code bucket} is the latest result of {@link #getBucket}. */
    void addRow(Bucket bucket, long... row) {
        for (int column = 0; column < row.length; column++) {
            bucket.rows.appendSignedVarint(row[column] - bucket.lastRow[column]);
        }
        bucket.setLastRow(row);
        if (!bucket.changed) {
            bucket.changed = true;
            changedBuckets.add(bucket);
        }
    }

    void writeChanges() {
        for (Bucket bucket : changedBuckets) {
            store.put(bucket.key, bucket.toMessage());
            bucket.changed = false;
            if (bucket.index == Index.EVENTS && !bucket.name.isEmpty()) {
                EventCursor cursor = EventCursor.newBuilder()
                        .setFeed(bucket.name)
                        .setLastSeq(bucket.lastRow[Index.SEQ])
                        .build();
                store.put(Table.EVENT_CURSOR.createKey(cursor.getFeedBytes()), cursor);
            }
        }
        changedBuckets.clear();
    }

    private Map<String, Bucket> getLatestBuckets(Index index) {
        return Objects.requireNonNull(latestBuckets.get(index));
    }

    private void evictBuckets() {
        Iterator<Bucket> buckets = bucketsByKey.values().iterator();
        while (bucketsByKey.size() - changedBuckets.size() >= MAX_UNCHANGED_COUNT) {
            Bucket bucket = buckets.next();
            if (!bucket.changed) {
                buckets.remove();
                getLatestBuckets(bucket.index).remove(bucket.name, bucket);
            }
        }
    }
}
