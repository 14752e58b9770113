package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.proto.IndexBucket;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The buckets of the indexes that are in use, on the state thread. Changed ones stay until {@link #writeChanges}. */
final class BucketCache {
    private static final int MAX_UNCHANGED_COUNT = 256;

    static final class Bucket {
        private final Index index;
        private final ByteString key;
        private final AppendBuffer rows = new AppendBuffer(0);
        private final BitSet usedOffsets = new BitSet(Index.BUCKET_SIZE);
        private long[] lastRow;
        private boolean changed;

        private Bucket(Index index, ByteString key, ByteString storedRows) {
            this.index = index;
            this.key = key;
            lastRow = new long[index.columnCount];
            rows.appendBytes(storedRows);
            index.scanBucket(storedRows, row -> {
                setLastRow(row);
                return true;
            });
        }

        boolean containsRow(long seq) {
            return usedOffsets.get(Index.getOffsetInBucket(seq));
        }

        long @Nullable [] findRow(long seq) {
            return containsRow(seq) ? index.findRow(toMessage(), seq) : null;
        }

        private void setLastRow(long[] row) {
            usedOffsets.set(Index.getOffsetInBucket(row[Index.SEQ]));
            lastRow = row;
        }

        private IndexBucket toMessage() {
            return IndexBucket.newBuilder().setRows(rows.getContent()).build();
        }
    }

    private final KeyValueStore store;

    /** The least recently used is first. */
    private final Map<ByteString, Bucket> bucketsByKey = new LinkedHashMap<>(16, 0.75f, true);

    private final List<Bucket> changedBuckets = new ArrayList<>();

    BucketCache(KeyValueStore store) {
        this.store = store;
    }

    boolean containsBucket(ByteString key) {
        return bucketsByKey.containsKey(key);
    }

    /** Reads the store if the bucket is not cached. The store's Bloom filters show that a new bucket is empty. */
    Bucket getBucket(Index index, ByteString key) {
        Bucket bucket = bucketsByKey.get(key);
        if (bucket == null) {
            evictBuckets();
            IndexBucket stored = store.get(key, IndexBucket.parser());
            bucket = new Bucket(index, key, stored == null ? ByteString.EMPTY : stored.getRows());
            bucketsByKey.put(key, bucket);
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
        }
        changedBuckets.clear();
    }

    private void evictBuckets() {
        Iterator<Bucket> buckets = bucketsByKey.values().iterator();
        while (bucketsByKey.size() - changedBuckets.size() >= MAX_UNCHANGED_COUNT) {
            if (!buckets.next().changed) {
                buckets.remove();
            }
        }
    }
}
