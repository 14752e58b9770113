package io.bwbroker.raft.replica;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.bwbroker.raft.storage.MetadataStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Prefixes each metadata value with a format version, and serializes access from the state thread and the worker. */
final class VersionedMetadata {
    private static final byte FORMAT_VERSION = 1;

    @GuardedBy("this")
    private final MetadataStore store;

    VersionedMetadata(MetadataStore store) {
        this.store = store;
    }

    synchronized @Nullable ByteBuffer readValue(String name) {
        byte[] value = store.read(name);
        if (value == null) {
            return null;
        }
        ByteBuffer input = ByteBuffer.wrap(value);
        byte version = input.get();
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "metadata name=" + name + " has format version=" + version + ", expected " + FORMAT_VERSION);
        }
        return input;
    }

    synchronized void writeValue(String name, Consumer<ByteBuffer> encoder) {
        ByteBuffer output = ByteBuffer.allocate(MetadataStore.MAX_VALUE_BYTES).put(FORMAT_VERSION);
        encoder.accept(output);
        store.write(name, Arrays.copyOf(output.array(), output.position()));
    }
}
