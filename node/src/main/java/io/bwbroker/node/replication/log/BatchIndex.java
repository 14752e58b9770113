package io.bwbroker.node.replication.log;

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
        final Location location;
        byte @Nullable [] cachedBytes;

        Entry(RecordBatch batch, Location location, byte @Nullable [] cachedBytes) {
            this.baseOffset = batch.baseOffset();
            this.endOffset = batch.nextOffset();
            this.epoch = batch.partitionLeaderEpoch();
            this.size = batch.sizeInBytes();
            this.location = location;
            this.cachedBytes = cachedBytes;
        }
    }

    private final List<Entry> entries = new ArrayList<>();
    /** No entry before this index is cached. */
    private int firstCachedIndex;

    private long cachedByteCount;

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
        cachedByteCount += entry.cachedBytes == null ? 0 : entry.size;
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
        removeRange(findByOffset(offset), entries.size());
        firstCachedIndex = Math.min(firstCachedIndex, entries.size());
    }

    /** Removes the entries that end at or before {@code offset}. */
    void removeBefore(long offset) {
        int count = findByOffset(offset);
        removeRange(0, count);
        firstCachedIndex = Math.max(0, firstCachedIndex - count);
    }

    private void removeRange(int fromIndex, int toIndex) {
        List<Entry> range = entries.subList(fromIndex, toIndex);
        range.forEach(this::evictEntry);
        range.clear();
    }

    /** Evicts the oldest cached batches, but none beyond {@code durableEndOffset}: those exist only in memory. */
    void trimCache(long maxBytes, long durableEndOffset) {
        while (cachedByteCount > maxBytes && entries.get(firstCachedIndex).endOffset <= durableEndOffset) {
            evictEntry(entries.get(firstCachedIndex++));
        }
    }

    private void evictEntry(Entry entry) {
        cachedByteCount -= entry.cachedBytes == null ? 0 : entry.size;
        entry.cachedBytes = null;
    }
}
