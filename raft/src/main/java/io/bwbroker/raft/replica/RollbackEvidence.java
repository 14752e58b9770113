package io.bwbroker.raft.replica;

import io.bwbroker.raft.storage.LogPosition;
import org.jspecify.annotations.Nullable;

/** Evidence that a copy of a member's disk does not carry with it, so that the member can tell a restart from a copy. */
public interface RollbackEvidence {
    /** What the disk held durably, and the part of it that the member knew to be committed. */
    record Content(Progress progress, LogPosition committed) {}

    /** Returns why the files are not, or may not be, those that this member last wrote, or null if they are. */
    @Nullable
    String getCopyEvidence();

    /** Accepts the current files as this member's own. The caller has made the consequence of any evidence durable. */
    void renew();

    /** Returns the last content written. After a power loss it may be an earlier one, or null. */
    @Nullable
    Content readContent();

    /** Stores {@code content} outside the disk that it describes, without waiting for I/O. */
    void writeContent(Content content);
}
