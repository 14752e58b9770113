package io.bwbroker.raft.storage;

/** A point in the replicated log: the offset of the next record, and the term of the record before it. */
public record LogPosition(long offset, int term) {
    public static final LogPosition START = new LogPosition(0, 0);
}
