package io.bwbroker.core.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;

/**
 * The committed state of a domain, used on the state thread. Reads see all earlier writes. The broker scans it only
 * while it restores, so a scan may be slow.
 */
public interface KeyValueStore extends KeyValueView {
    /** Writes a key that has never been written and is expected to last, so that a store may serialize the row at once. */
    default void append(ByteString key, MessageLite value) {
        insert(key, value);
    }

    /** Writes a key that is absent, so that a store that buffers writes may cancel it against a later delete. */
    void insert(ByteString key, MessageLite value);

    void put(ByteString key, MessageLite value);

    void delete(ByteString key);

    /** Returns whether {@link #get} would answer without reading the disk. A {@code get} of the key usually follows. */
    boolean isResident(ByteString key);

    /** Loads {@code key} into the cache on another thread, then runs {@code onLoaded} on the state thread. */
    void prefetch(ByteString key, Runnable onLoaded);
}
