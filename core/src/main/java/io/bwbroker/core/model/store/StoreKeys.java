package io.bwbroker.core.model.store;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.proto.FeedTreeNode;
import io.bwbroker.proto.FeedWatch;
import io.bwbroker.proto.Reservation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The key layout of the store. The first byte names the table; keys from 0xF0 on are left to the storage layer. */
public final class StoreKeys {
    /** Only format versions 1 and 2 wrote allocations, charges, decisions, events and holds as rows. Those stay readable. */
    public enum Table {
        /** {@code LedgerBlock} by number, once it is full. It sorts before every other table. */
        BLOCK('A'),
        /** The last {@code LedgerBlock}. */
        OPEN_BLOCK('B'),
        /** One {@code LedgerCheckpoint}. */
        LEDGER_CHECKPOINT('C'),
        /** {@code IndexBucket} by seq. */
        DECISION_INDEX('D'),
        /** {@code IndexBucket} by feed and seq. */
        EVENT_INDEX('E'),
        /** {@code IndexBucket} by origin, term and sequence number. */
        ATTEMPT_INDEX('F'),
        /** {@code IndexBucket} by seq. */
        CHARGE_INDEX('G'),
        /** {@code ChargeSummary} by seq. */
        CHARGE_SUMMARY('H'),
        /** The hold seq of each freed allocation, as the key and as an {@code Int64Value}. */
        FREED_ALLOCATION('I'),
        /** {@code Hold} by seq, from a presumed release until the written-off neighbour has answered it. */
        PRESUMED_RELEASE('L'),
        /** By neighbour and value: a decision count and the start of the key of an attempt record that has then changed, as {@code BytesValue}. */
        BORDER_CHANGE('M'),
        /** The rows of {@code LoadIndex}. */
        LOAD_INDEX('N'),
        /** {@code FeedTreeNode} by customer, root and request ID. */
        FEED_TREE('S'),
        /** {@code LedgerEntry} by seq. */
        ADJUSTMENT('T'),
        /** The {@code LedgerEntry} of a credit plus its adjustments, by reservation ID, if it has one. */
        ADJUSTED_CREDIT('V'),
        /** {@code Allocation} by end time and hold seq, until it is released. */
        ALLOCATION('a'),
        /** {@code LedgerEntry} by seq. */
        CHARGE('c'),
        /** {@code Decision} by seq. */
        DECISION('d'),
        /** {@code ConfigChangeEntry} by seq. */
        CONFIG_CHANGE('e'),
        /** {@code Event} of a customer, by customer and seq. */
        CUSTOMER_EVENT('f'),
        /** One {@code DomainConfig}. */
        CONFIG('g'),
        /** {@code DescriptorRow} by domain ID. */
        DESCRIPTOR('b'),
        /** {@code Hold} by seq, until it is resolved. */
        HOLD('h'),
        /** Copies of reservations with an outage. Only format version 2 wrote them, and each goes when its reservation changes. */
        IMPAIRED_RESERVATION('i'),
        /** {@code Group} by customer and group ID. */
        GROUP('j'),
        /** {@code EventCursor} by customer. */
        EVENT_CURSOR('k'),
        /** {@code LinkBucket} by link, latest end time and last position. A link's open bucket has the greatest time. */
        LINK_INDEX('l'),
        /** One {@code StateHeader}. */
        HEADER('m'),
        /** {@code Event} of the operators, by seq. */
        DOMAIN_EVENT('n'),
        /** The first value of a {@code Reservation}, by its key, while it is undecided or committing. */
        OPEN_RESERVATION('o'),
        /** {@code Reservation} with only its customer and request ID, while it is releasing, or recovered and committing. */
        UNACKNOWLEDGED_RESERVATION('O'),
        /** {@code Hold} by seq, from its release until its credit. */
        PENDING_CREDIT('p'),
        /** {@code Reservation} by customer and request ID. */
        RESERVATION('q'),
        /** {@code LedgerEntry} by seq. */
        CREDIT('r'),
        /** {@code AttemptRecord} by serialized attempt. Only format version 1 has it, and a store moves its rows when it opens. */
        LEGACY_ATTEMPT_RECORD('s'),
        /** {@code AttemptRecord} by origin, term, sequence number and serialized attempt, if it is refused or has changed since its commit. */
        ATTEMPT_RECORD('t') {
            @Override
            public ByteString createKey(ByteString attempt) {
                return AttemptRecordKeys.createKey(getFirstKey().byteAt(0), attempt);
            }
        },
        /** {@code Termination} by reservation ID. */
        TERMINATION('x'),
        /** {@code Feed} by customer and feed ID. */
        FEED('y'),
        /** {@code FeedWatch} by start, customer and feed ID, while it has a due time. */
        FEED_WATCH('z'),
        /** {@code Document} by name. */
        DOCUMENT('u'),
        /** {@code Overlap} by the seqs of its allocation and its hold, while both exist. */
        OVERLAP('v'),
        /** {@code DepositedRow} by its key. */
        DEPOSITED_ROW('Q'),
        /** {@code DepositChunk} by neighbour and ID, and each neighbour's last one. This domain's own have the empty neighbour. */
        DEPOSIT_CHUNK('R'),
        /** {@code DepositChunkRecord} by the ID of this domain's chunk, until a recovery imports or discards it. */
        STAGED_DEPOSIT('P'),
        /** {@code DelayedEvent} by attempt, until it is published. */
        DELAYED_EVENT('U'),
        /** One {@code Secrets}, from the first rotation on. */
        SECRETS('J'),
        /** One {@code WitnessState}. */
        WITNESS_STATE('W'),
        /** {@code DepositWindow} by neighbour. */
        DEPOSIT_WINDOW('K'),
        /** {@code DeferredRecord} by its key. */
        DEFERRED_RECORD('X'),
        /** One {@code Epochs}. */
        EPOCHS('Y'),
        /** {@code NeighbourPosition} by neighbour. */
        NEIGHBOUR_POSITION('Z'),
        /** {@code RecentAttemptRecord} by neighbour, kind and position in a ring. */
        RECENT_ATTEMPT_RECORD('w');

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

        public boolean containsKey(ByteString key) {
            return key.byteAt(0) == prefix;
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

    private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

    private StoreKeys() {}

    /** Returns the least key that is greater than {@code key}. */
    public static ByteString createSuccessorKey(ByteString key) {
        return key.concat(ZERO_BYTE);
    }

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

    /** The empty {@code feed} is that of the operators, and any other that of a customer. */
    public static ByteString createEventKey(String feed, long seq) {
        if (feed.isEmpty()) {
            return Table.DOMAIN_EVENT.createKey(seq);
        }
        byte[] name = feed.getBytes(StandardCharsets.UTF_8);
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(name.length + 10)
                .put(Table.CUSTOMER_EVENT.prefix)
                .put(name)
                .put((byte) 0)
                .putLong(seq)
                .array());
    }

    public static ByteString createFeedKey(String customer, String feedId) {
        return ByteString.copyFromUtf8((char) Table.FEED.prefix + customer + '\0' + feedId);
    }

    public static ByteString createFeedTreeKey(FeedTreeNode node) {
        return Table.FEED_TREE.createKey(
                ByteString.copyFromUtf8(node.getCustomer() + '\0' + node.getRootId() + '\0' + node.getRequestId()));
    }

    /** Returns the exclusive upper bound of the keys in the tree of {@code node}. */
    public static ByteString createFeedTreeEndKey(FeedTreeNode node) {
        return Table.FEED_TREE.createKey(ByteString.copyFromUtf8(node.getCustomer() + '\0' + node.getRootId() + '\1'));
    }

    public static ByteString createWatchKey(FeedWatch watch) {
        return Table.FEED_WATCH
                .createKey(watch.getStartS())
                .concat(createFeedKey(watch.getCustomer(), watch.getFeedId()));
    }

    /** {@code chunkId} must not be negative. */
    public static ByteString createDepositKey(String neighbourId, long chunkId) {
        return createNeighbourKey(Table.DEPOSIT_CHUNK, neighbourId, ByteString.copyFrom(Longs.toByteArray(chunkId)));
    }

    /** The zero byte after {@code neighbourId} sorts the rows of one neighbour together. */
    public static ByteString createNeighbourKey(Table table, String neighbourId, ByteString suffix) {
        byte[] name = neighbourId.getBytes(StandardCharsets.UTF_8);
        ByteBuffer key = ByteBuffer.allocate(name.length + 2 + suffix.size())
                .put(table.prefix)
                .put(name)
                .put((byte) 0);
        suffix.copyTo(key);
        return UnsafeByteOperations.unsafeWrap(key.array());
    }

    /** Neither number may be negative. */
    public static ByteString createLinkBucketKey(String linkId, long maxEndS, long lastPosition) {
        byte[] suffix = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(maxEndS)
                .putLong(lastPosition)
                .array();
        return createNeighbourKey(Table.LINK_INDEX, linkId, UnsafeByteOperations.unsafeWrap(suffix));
    }

    public static ByteString createLastDepositKey(String neighbourId) {
        return Table.DEPOSIT_CHUNK.createKey(ByteString.copyFromUtf8(neighbourId));
    }

    public static ByteString createGroupKey(String customer, String groupId) {
        return ByteString.copyFromUtf8((char) Table.GROUP.prefix + customer + '\0' + groupId);
    }

    /** Returns the customer and the request ID in a result of {@link #createReservationKey}. */
    public static Reservation.Builder parseReservationKey(ByteString key) {
        String text = key.toStringUtf8();
        int separatorIndex = text.indexOf('\0');
        return Reservation.newBuilder()
                .setCustomer(text.substring(1, separatorIndex))
                .setRequestId(text.substring(separatorIndex + 1));
    }

    /** Returns the exclusive upper bound of the reservation keys of {@code customer}. */
    public static ByteString createReservationEndKey(String customer) {
        return ByteString.copyFromUtf8((char) Table.RESERVATION.prefix + customer + '\1');
    }
}
