package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Signal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latest attempts that one direction of a session has numbered. Numbers count from 0. */
final class NumberedAttempts {
    static final class Entry {
        final long number;
        final ByteString attempt;
        /** The only signal that may refer to the number now. */
        Signal.Type nextType = Signal.Type.HELD;
        /** Those of the {@code HELD}. */
        List<Offer> offers = List.of();

        private Entry(long number, ByteString attempt) {
            this.number = number;
            this.attempt = attempt;
        }
    }

    private final @Nullable Entry[] ring;
    private final Map<ByteString, Entry> entriesByAttempt = new HashMap<>();
    private long count;

    /** An entry lasts until it is removed, or until {@code capacity}, a power of two, later ones are added. */
    NumberedAttempts(int capacity) {
        ring = new Entry[capacity];
    }

    /** Returns the next number. */
    long getCount() {
        return count;
    }

    void add(ByteString attempt) {
        Entry evicted = ring[getIndex(count)];
        if (evicted != null) {
            remove(evicted);
        }
        Entry entry = new Entry(count++, attempt);
        ring[getIndex(entry.number)] = entry;
        entriesByAttempt.put(attempt, entry);
    }

    /** Returns the entry that {@code signal} may refer to. */
    @Nullable
    Entry find(Signal signal) {
        Entry entry = entriesByAttempt.get(signal.getAttempt());
        return entry != null && entry.nextType == signal.getType() ? entry : null;
    }

    /** Returns the entry with {@code number}, if a signal of {@code type} may refer to it. */
    @Nullable
    Entry find(long number, Signal.Type type) {
        Entry entry = ring[getIndex(number)];
        return entry != null && entry.number == number && entry.nextType == type ? entry : null;
    }

    void remove(Entry entry) {
        ring[getIndex(entry.number)] = null;
        entriesByAttempt.remove(entry.attempt);
    }

    private int getIndex(long number) {
        return (int) number & (ring.length - 1);
    }
}
