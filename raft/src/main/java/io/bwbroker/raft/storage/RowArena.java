package io.bwbroker.raft.storage;

import com.google.protobuf.MessageLite;

/** Holds the appended rows of one batch. */
interface RowArena {
    /** Returns a view of the present rows for another thread, which must not add any. */
    RowArena createView();

    /** Returns an empty arena of the same kind, which may reuse up to {@code maxBytes} of the memory of this one. */
    RowArena recycle(long maxBytes);

    /** Returns about the serialized size of the rows. */
    int getByteCount();

    /** Returns the offset by which the row is read. */
    int addRow(byte[] key, MessageLite value);

    byte[] readKey(int rowOffset);

    byte[] readValue(int rowOffset);
}
