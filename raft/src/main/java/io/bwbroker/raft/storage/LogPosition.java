package io.bwbroker.raft.storage;

import com.google.errorprone.annotations.Immutable;

/** A point in the replicated log: the offset of the next record, and the term of the record before it. */
@Immutable
public record LogPosition(long offset, int term) {
    public static final LogPosition START = new LogPosition(0, 0);
}
