package io.bwbroker.raft.storage;

import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.KeyValueView;
import org.jspecify.annotations.Nullable;

/** An immutable view of the store. It may be read and closed on any one thread at a time, and its reads may block. */
public interface StoreSnapshot extends KeyValueView, AutoCloseable {
    /** A run of rows in a versioned, checksummed encoding. {@code nextKey} is null in the last chunk. */
    @Immutable
    record Chunk(ByteString data, @Nullable ByteString nextKey) {}

    LogPosition getPosition();

    /** Encodes about {@code maxBytes} of the rows from {@code fromKey} on. The first chunk starts at the empty key. */
    Chunk readChunk(ByteString fromKey, int maxBytes);

    @Override
    void close();
}
