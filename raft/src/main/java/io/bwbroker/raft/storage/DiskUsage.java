package io.bwbroker.raft.storage;

import com.google.errorprone.annotations.Immutable;
import io.bwbroker.core.api.DiskSpace;

/** One measurement of a node's disk. {@code reserveBytes} includes the space that the store's compactions may need. */
@Immutable
public record DiskUsage(long freeBytes, long reserveBytes, DiskSpace level) {
    public static final DiskUsage UNMEASURED = new DiskUsage(0, 0, DiskSpace.SUFFICIENT);
}
