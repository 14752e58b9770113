package io.bwbroker.raft.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** The batches of the log in offset order, and the bytes of the newest ones. */
final class BatchIndex {
    static final class Entry {
        final long baseOffset;
        final long endOffset;
        final int epoch;
        final int size;
        final int checksum;
        final Location location;
        byte @Nullable [] unsyncedBytes;
        private long cachePosition = RingBuffer.NO_POSITION;

        Entry(RecordBatch batch, Location location, byte @Nullable [] unsyncedBytes) {
            this.baseOffset = batch.baseOffset();
            this.endOffset = batch.nextOffset();
            this.epoch = batch.partitionLeaderEpoch();
            this.size = batch.sizeInBytes();
            this.checksum = (int) batch.checksum();
            this.location = location;
            this.unsyncedBytes = unsyncedBytes;
        }
    }

    private final List<Entry> entries = new ArrayList<>();
    private final RingBuffer cache;

    /** No entry before this index has an array. */
    private int firstUnsyncedIndex;

    BatchIndex(int cacheBytes) {
        cache = new RingBuffer(cacheBytes);
    }

    int size() {
        return entries.size();
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    Entry get(int index) {
        return entries.get(index);
    }

    Entry getLast() {
        return entries.getLast();
    }

    void add(Entry entry) {
        entries.add(entry);
    }

    /** Returns the index of the first entry that ends after {@code offset}, or {@link #size}. */
    int findByOffset(long offset) {
        // Nearly every read is of the last entry or of the end of the log.
        for (int index = entries.size(); index > 0 && index >= entries.size() - 1; index--) {
            if (entries.get(index - 1).endOffset <= offset) {
                return index;
            }
        }
        return findFirst(entry -> entry.endOffset > offset);
    }

    /** Returns the index of the first entry with an epoch above {@code epoch}, or {@link #size}. */
    int findAfterEpoch(int epoch) {
        return findFirst(entry -> entry.epoch > epoch);
    }

    private int findFirst(Predicate<Entry> monotonicCondition) {
        int low = 0;
        int high = entries.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (monotonicCondition.test(entries.get(middle))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Removes the entries that end after {@code offset}. */
    void removeAfter(long offset) {
        entries.subList(findByOffset(offset), entries.size()).clear();
        firstUnsyncedIndex = Math.min(firstUnsyncedIndex, entries.size());
    }

    /** Removes the entries that end at or before {@code offset}. */
    void removeBefore(long offset) {
        int count = findByOffset(offset);
        entries.subList(0, count).clear();
        firstUnsyncedIndex = Math.max(0, firstUnsyncedIndex - count);
    }

    /** Moves the durable batches to the ring buffer. The others exist only in memory, so they keep their arrays. */
    void cacheDurableBatches(long durableEndOffset) {
        while (firstUnsyncedIndex < entries.size() && entries.get(firstUnsyncedIndex).endOffset <= durableEndOffset) {
            Entry entry = entries.get(firstUnsyncedIndex++);
            if (entry.unsyncedBytes != null) {
                entry.cachePosition = cache.add(entry.unsyncedBytes);
                entry.unsyncedBytes = null;
            }
        }
    }

    boolean isInMemory(Entry entry) {
        return entry.unsyncedBytes != null || cache.contains(entry.cachePosition);
    }

    /** {@code entry} must be in memory. */
    void copyBatch(Entry entry, ByteBuffer target) {
        if (entry.unsyncedBytes != null) {
            target.put(entry.unsyncedBytes);
        } else {
            cache.copyTo(entry.cachePosition, entry.size, target);
        }
    }
}
