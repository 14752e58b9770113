package io.bwbroker.core.model.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/** The key layout of the store. The first byte names the table; keys from 0xF0 on are left to the storage layer. */
public final class StoreKeys {
    public enum Table {
        /** {@code Allocation} by end time and hold seq, until it is released. */
        ALLOCATION('a'),
        /** {@code LedgerEntry} by seq. */
        CHARGE('c'),
        /** {@code Decision} by seq. */
        DECISION('d'),
        /** {@code ConfigChangeEntry} by seq. */
        CONFIG_CHANGE('e'),
        /** One {@code DomainConfig}. */
        CONFIG('g'),
        /** {@code Hold} by seq, until it is resolved. */
        HOLD('h'),
        /** {@code Group} by customer and group ID. */
        GROUP('j'),
        /** One {@code StateHeader}. */
        HEADER('m'),
        /** {@code Reservation} by customer and request ID, while it is undecided, committing or releasing. */
        OPEN_RESERVATION('o'),
        /** {@code Hold} by seq, from its release until its credit. */
        PENDING_CREDIT('p'),
        /** {@code Reservation} by customer and request ID. */
        RESERVATION('q'),
        /** {@code LedgerEntry} by seq. */
        CREDIT('r'),
        /** {@code Segment} by serialized attempt. */
        SEGMENT('s'),
        /** {@code Document} by name. */
        DOCUMENT('u'),
        /** {@code Hold} by the seq of the allocation that it replaces, while the two share load. */
        OVERLAP('v'),
        /** {@code Witness} by neighbour, kind and position in a ring. */
        WITNESS('w');

        private final byte prefix;

        Table(char prefix) {
            this.prefix = (byte) prefix;
        }

        /** Returns the least key of the table, which is the only key of a table with one row. */
        public ByteString getFirstKey() {
            return UnsafeByteOperations.unsafeWrap(new byte[] {prefix});
        }

        /** Returns the exclusive upper bound of the table's keys. */
        public ByteString getEndKey() {
            return UnsafeByteOperations.unsafeWrap(new byte[] {(byte) (prefix + 1)});
        }

        /** {@code seq} must not be negative. */
        public ByteString createKey(long seq) {
            return UnsafeByteOperations.unsafeWrap(
                    ByteBuffer.allocate(9).put(prefix).putLong(seq).array());
        }

        public ByteString createKey(ByteString suffix) {
            ByteBuffer key = ByteBuffer.allocate(1 + suffix.size()).put(prefix);
            suffix.copyTo(key);
            return UnsafeByteOperations.unsafeWrap(key.array());
        }
    }

    private StoreKeys() {}

    public static ByteString createAllocationKey(long endS, long holdSeq) {
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(17)
                .put(Table.ALLOCATION.prefix)
                .putLong(endS)
                .putLong(holdSeq)
                .array());
    }

    /** The zero byte sorts a customer's reservations together, in the order of their request IDs. */
    public static ByteString createReservationKey(String customer, String requestId) {
        return ByteString.copyFromUtf8((char) Table.RESERVATION.prefix + customer + '\0' + requestId);
    }

    public static ByteString createGroupKey(String customer, String groupId) {
        return ByteString.copyFromUtf8((char) Table.GROUP.prefix + customer + '\0' + groupId);
    }

    /** Returns the exclusive upper bound of the reservation keys of {@code customer}. */
    public static ByteString createReservationEndKey(String customer) {
        return ByteString.copyFromUtf8((char) Table.RESERVATION.prefix + customer + '\1');
    }
}
