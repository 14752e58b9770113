package io.bwbroker.raft.log;

import com.google.common.base.Preconditions;
import com.google.errorprone.annotations.Immutable;
import io.bwbroker.raft.storage.Sectors;

/**
 * @param firstSegmentBytes the size of the segment that a new log zeroes before it opens
 * @param maxSegmentBytes each segment is twice as large as the one before, up to this size
 * @param cacheBytes the size of the newest durable batches that stay in memory
 */
@Immutable
public record LogOptions(int firstSegmentBytes, int maxSegmentBytes, int cacheBytes) {
    /** A log occupies about two segments more than its content, and new blocks are slow on a virtual disk (journal/decisions/rate-collapse.md). */
    public static final LogOptions DEFAULT = new LogOptions(512 << 10, 1 << 20, computeCacheBytes());

    /** Returns 1 MiB for each 512 MiB of heap, within 1 to 16 MiB, because a larger node has larger entries. */
    private static int computeCacheBytes() {
        return Math.clamp(Runtime.getRuntime().maxMemory() / 512, 1 << 20, 16 << 20);
    }

    public LogOptions {
        Preconditions.checkArgument(
                firstSegmentBytes > 0
                        && firstSegmentBytes <= maxSegmentBytes
                        && firstSegmentBytes % Sectors.BLOCK_BYTES == 0
                        && maxSegmentBytes % Sectors.BLOCK_BYTES == 0,
                "firstSegmentBytes=%s and maxSegmentBytes=%s must be ascending positive multiples of %s",
                firstSegmentBytes,
                maxSegmentBytes,
                Sectors.BLOCK_BYTES);
    }
}
