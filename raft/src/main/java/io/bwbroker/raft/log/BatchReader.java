package io.bwbroker.raft.log;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads runs of batches from the cache or the disk. */
record BatchReader(BatchIndex index, SegmentDirectory directory) {
    static final int MAX_READ_BYTES = 1 << 20;
    /** Limits how long one call blocks on the disk, where a small batch may occupy a whole block. */
    private static final int MAX_DISK_SPAN_BYTES = 2 << 20;

    /** Returns the batch at {@code firstIndex}, and those after it that end by {@code limitOffset} and fit. */
    ByteBuffer readBatches(int firstIndex, long limitOffset, int maxBytes) throws IOException {
        BatchIndex.Entry first = index.get(firstIndex);
        long limitPosition =
                index.isInMemory(first) ? Long.MAX_VALUE : first.location.getSectorPosition() + MAX_DISK_SPAN_BYTES;
        int endIndex = firstIndex + 1;
        int size = first.size;
        for (; endIndex < index.size(); endIndex++) {
            BatchIndex.Entry entry = index.get(endIndex);
            if (entry.endOffset > limitOffset
                    || size + entry.size > Math.min(maxBytes, MAX_READ_BYTES)
                    || entry.location.getSectorPosition() > limitPosition) {
                break;
            }
            size += entry.size;
        }
        if (endIndex == firstIndex + 1 && first.unsyncedBytes != null) {
            return ByteBuffer.wrap(first.unsyncedBytes);
        }
        return concatenateBatches(firstIndex, endIndex, size);
    }

    private ByteBuffer concatenateBatches(int firstIndex, int endIndex, int size) throws IOException {
        ByteBuffer result = ByteBuffer.allocate(size);
        SectorReader reader = null;
        for (int i = firstIndex; i < endIndex; i++) {
            BatchIndex.Entry entry = index.get(i);
            result.limit(result.position() + entry.size);
            if (index.isInMemory(entry)) {
                index.copyBatch(entry, result);
                continue;
            }
            reader = reader == null ? new SectorReader(directory) : reader;
            if (!reader.readPayload(entry.location, result)) {
                throw reader.createCorruptionException(
                        "missing batch of offset=" + entry.baseOffset, entry.location.getSectorPosition());
            }
        }
        return result.flip();
    }
}
