package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Reservation;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows that a leader has read last, parsed. A replacement reads the same few rows in each of its phases, and a
 * plain setup finds none. See journal/decisions/outage-load.md.
 */
final class RowCache {
    /** Of serialized rows. The largest feed fits, because each step of its change reads all of it. */
    private static final long MAX_BYTES = 16 << 20;

    private static final int MAX_ROW_COUNT = 8192;

    /** The least recently used is first. */
    private final SequencedMap<ByteString, MessageLite> rows = new LinkedHashMap<>(16, 0.75f, true);

    private long byteCount;

    @Nullable
    MessageLite findRow(ByteString key) {
        return rows.isEmpty() ? null : rows.get(key);
    }

    /** {@code key} is not cached. */
    void addRow(ByteString key, MessageLite row) {
        rows.put(key, row);
        byteCount += row.getSerializedSize();
        while (byteCount > MAX_BYTES || rows.size() > MAX_ROW_COUNT) {
            byteCount -= rows.pollFirstEntry().getValue().getSerializedSize();
        }
    }

    /** Follows a write to the store, or a deletion if {@code row} is null. It adds only the rows of a change, whose answer reads them again. */
    void updateRow(ByteString key, @Nullable MessageLite row) {
        MessageLite previous = rows.isEmpty() ? null : rows.remove(key);
        if (previous != null) {
            byteCount -= previous.getSerializedSize();
        }
        if (row != null && (previous != null || isPartOfChange(row))) {
            addRow(key, row);
        }
    }

    private static boolean isPartOfChange(MessageLite row) {
        return row instanceof Feed
                || (row instanceof Reservation reservation
                        && Reservations.wasConfirmed(reservation)
                        && !(reservation.getFeedId().isEmpty()
                                && reservation.getGroupId().isEmpty()));
    }
}
