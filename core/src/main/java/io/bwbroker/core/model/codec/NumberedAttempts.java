package io.bwbroker.core.model.codec;

import io.bwbroker.proto.Signal;
import org.jspecify.annotations.Nullable;

/** The latest attempts that one direction of a session has numbered. Numbers count from 0. */
final class NumberedAttempts {
    static final class Entry {
        final long number;
        final AttemptKey attempt;
        /** The only signal that may refer to the number now. */
        Signal.Type nextType = Signal.Type.HELD;
        /** Those of the {@code HELD}. */
        OfferList offers = OfferList.EMPTY;

        private Entry(long number, AttemptKey attempt) {
            this.number = number;
            this.attempt = attempt;
        }
    }

    private final @Nullable Entry[] ring;
    private long count;

    /** An entry lasts until it is removed, or until {@code capacity}, a power of two, later ones are added. */
    NumberedAttempts(int capacity) {
        ring = new Entry[capacity];
    }

    /** Returns the next number. */
    long getCount() {
        return count;
    }

    /** Returns the number of {@code attempt}. */
    long add(AttemptKey attempt) {
        ring[getIndex(count)] = new Entry(count, attempt);
        return count++;
    }

    /** Returns the entry that {@code signal} may refer to. Its number may be that of an earlier session. */
    @Nullable
    Entry find(AttemptSignal signal) {
        Entry entry = find(signal.number(), signal.type());
        return entry != null && entry.attempt.equals(signal.attempt()) ? entry : null;
    }

    /** Returns the entry with {@code number}, if a signal of {@code type} may refer to it. */
    @Nullable
    Entry find(long number, Signal.Type type) {
        Entry entry = ring[getIndex(number)];
        return entry != null && entry.number == number && entry.nextType == type ? entry : null;
    }

    void remove(Entry entry) {
        ring[getIndex(entry.number)] = null;
    }

    private int getIndex(long number) {
        return (int) number & (ring.length - 1);
    }
}
