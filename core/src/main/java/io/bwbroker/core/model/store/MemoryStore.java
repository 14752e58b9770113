package io.bwbroker.core.model.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.model.codec.EncodedMessage;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A store that keeps everything on the heap. */
public class MemoryStore implements KeyValueStore {
    protected final NavigableMap<ByteString, MessageLite> rows =
            new TreeMap<>(ByteString.unsignedLexicographicalComparator());

    @Override
    @SuppressWarnings("unchecked")
    public <T extends MessageLite> @Nullable T get(ByteString key, Parser<T> parser) {
        return (T) rows.get(key);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <T extends MessageLite> void scan(
            ByteString fromKey, ByteString toKey, Parser<T> parser, Predicate<T> visitor) {
        for (MessageLite value : rows.subMap(fromKey, toKey).values()) {
            if (!visitor.test((T) value)) {
                return;
            }
        }
    }

    @Override
    public void insert(ByteString key, MessageLite value) {
        if (rows.put(key, EncodedMessage.decode(value)) != null) {
            throw new IllegalStateException("insert of a key that exists: key=" + key);
        }
    }

    @Override
    public void put(ByteString key, MessageLite value) {
        rows.put(key, EncodedMessage.decode(value));
    }

    @Override
    public void delete(ByteString key) {
        rows.remove(key);
    }

    @Override
    public boolean isResident(ByteString key) {
        return true;
    }

    @Override
    public void prefetch(ByteString key, Runnable onLoaded) {
        onLoaded.run();
    }
}
