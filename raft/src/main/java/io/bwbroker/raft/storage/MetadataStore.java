package io.bwbroker.raft.storage;

import org.jspecify.annotations.Nullable;

/** Small named values that survive power loss, such as the Raft election state. */
public interface MetadataStore {
    int MAX_VALUE_BYTES = 2048;

    /** Returns the last value written under {@code name}, or null if there is none. */
    byte @Nullable [] read(String name);

    /**
     * Replaces the value of {@code name} atomically. The value is durable when this method returns.
     *
     * @param value at most {@link #MAX_VALUE_BYTES} bytes
     */
    void write(String name, byte[] value);
}
