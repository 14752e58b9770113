package io.bwbroker.cli.booking;

import com.google.common.hash.Hashing;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.WrittenOffException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** Finds out what has become of a request ID at its origin. */
public final class Lookups {
    private static final int MAX_PREFIX_LENGTH = 100;
    private static final int HASH_LENGTH = 16;

    private Lookups() {}

    /** Retry 0 is {@code rowId} itself. A long {@code rowId} is shortened with a hash, to leave space for suffixes. */
    public static String createRetryId(String rowId, int retry) {
        if (retry == 0) {
            return rowId;
        }
        return (rowId.length() <= MAX_PREFIX_LENGTH
                        ? rowId
                        : rowId.substring(0, MAX_PREFIX_LENGTH - HASH_LENGTH) + computeHash(rowId))
                + ":r" + retry;
    }

    public static String computeHash(String text) {
        return Hashing.sha256()
                .hashString(text, StandardCharsets.UTF_8)
                .toString()
                .substring(0, HASH_LENGTH);
    }

    /** Returns the feed {@code rowId}, or the last one that a sync has booked after its refusal or release. */
    public static Optional<Feed> findRowFeed(BrokerClient origin, String rowId) {
        Optional<Feed> latest = Optional.empty();
        for (int retry = 0; latest.map(Feed::isReleased).orElse(true); retry++) {
            String id = createRetryId(rowId, retry);
            Optional<Feed> feed = findFeed(origin, id)
                    .filter(found -> found.feedId().equals(id))
                    .filter(found -> id.equals(rowId) || found.labels().containsKey(Labels.SCHEDULE));
            if (feed.isEmpty() && !isUsed(origin, id)) {
                break;
            }
            latest = feed.isPresent() ? feed : latest;
        }
        return latest;
    }

    /** Returns whether {@code origin} has recorded {@code requestId}, whatever its outcome. */
    public static boolean isUsed(BrokerClient origin, String requestId) {
        try {
            return origin.get(requestId).isPresent();
        } catch (WrittenOffException _) {
            return true;
        }
    }

    /** Returns nothing unless {@code requestId} was confirmed. */
    public static Optional<Feed> findFeed(BrokerClient origin, String requestId) {
        try {
            return origin.getFeed(requestId);
        } catch (WrittenOffException _) {
            return Optional.empty();
        }
    }

    static Reservation fetchReservation(BrokerClient origin, String requestId) {
        return origin.get(requestId).orElseThrow(() -> new BrokerException("there is no reservation " + requestId));
    }

    /** Returns the last replacement of the reservation {@code requestId}, or else itself. */
    public static Reservation fetchSuccessor(BrokerClient origin, String requestId) {
        Reservation reservation = fetchReservation(origin, requestId);
        while (reservation.replacedBy() != null) {
            reservation = fetchReservation(origin, reservation.replacedBy());
        }
        return reservation;
    }

    public static boolean isUnfinished(Feed feed) {
        return !feed.isReleased() && !feed.state().equals("ended");
    }
}
