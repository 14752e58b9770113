package io.bwbroker.core.model.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The committed state of a domain, used on the state thread. Reads see all earlier writes. The broker scans it only
 * while it restores, so a scan may be slow.
 */
public interface KeyValueStore extends KeyValueView {

    /** Writes a key that is absent, so that a store that buffers writes may cancel it against a later delete. */
    void insert(ByteString key, MessageLite value);

    void put(ByteString key, MessageLite value);

    /** As {@link #put}, for a value that is expected to last, so that a store may serialize the row at once. */
    default void putFinal(ByteString key, MessageLite value) {
        put(key, value);
    }

    void delete(ByteString key);

    /**
     * Runs {@code writer}, which completes the writes so far, at the next checkpoint: before a scan, a snapshot or a write to the
     * disk. A writer that is deferred repeatedly runs once.
     */
    default void deferWrites(Runnable writer) {
        writer.run();
    }

    /** Returns whether {@link #get} would answer without reading the disk. A {@code get} of the key usually follows. */
    boolean isResident(ByteString key);

    /** Loads {@code key} into the cache on another thread, then runs {@code onLoaded} on the state thread. */
    void prefetch(ByteString key, Runnable onLoaded);

    /** Runs {@code reader}, which reads many rows, at once and without filling the cache. */
    default void readInBulk(Consumer<KeyValueView> reader) {
        reader.accept(this);
    }

    /** Runs {@code query} on the rows as they are now, on another thread if it may block, then {@code onResult} on the state thread. */
    default <T> void readInBackground(Function<KeyValueView, T> query, Consumer<T> onResult) {
        onResult.accept(query.apply(this));
    }
}
