package io.bwbroker.core.model.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An ordered map from bytes to messages. Keys compare as unsigned bytes. */
public interface KeyValueView {
    /** The parser of a key is always that of the message type that was written under it. */
    <T extends MessageLite> @Nullable T get(ByteString key, Parser<T> parser);

    /** Visits the values of the keys in {@code [fromKey, toKey)} in order, until {@code visitor} returns false. */
    <T extends MessageLite> void scan(ByteString fromKey, ByteString toKey, Parser<T> parser, Predicate<T> visitor);

    /** As {@link #scan}, and returns whether {@code visitor} never returned false. */
    default <T extends MessageLite> boolean scanAll(
            ByteString fromKey, ByteString toKey, Parser<T> parser, Predicate<T> visitor) {
        boolean[] resumed = {true};
        scan(fromKey, toKey, parser, row -> {
            resumed[0] = visitor.test(row);
            return resumed[0];
        });
        return resumed[0];
    }
}
