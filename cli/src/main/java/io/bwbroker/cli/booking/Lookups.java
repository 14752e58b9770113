package io.bwbroker.cli.booking;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.WrittenOffException;
import io.bwbroker.core.model.names.Identifiers;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
        return Streams.findLast(streamSuccessors(origin, requestId)).orElseThrow();
    }

    /** Returns the reservation {@code requestId}, and then each replacement. */
    public static Stream<Reservation> streamSuccessors(BrokerClient origin, String requestId) {
        return streamChain(origin, fetchReservation(origin, requestId), Reservation::replacedBy);
    }

    /** Returns {@code reservation}, and then each reservation that it has replaced, latest first. */
    public static Stream<Reservation> streamPredecessors(BrokerClient origin, Reservation reservation) {
        return streamChain(origin, reservation, Reservation::replaces);
    }

    private static Stream<Reservation> streamChain(
            BrokerClient origin, Reservation first, Function<Reservation, @Nullable String> getNextId) {
        return Stream.iterate(
                        Optional.of(first),
                        Optional::isPresent,
                        previous -> previous.map(getNextId).map(id -> fetchReservation(origin, id)))
                .flatMap(Optional::stream);
    }

    /** Returns whether {@code version} has the request ID of a reroute or of a revision's reservation. */
    public static boolean isMadeByOrigin(Reservation version) {
        return version.requestId().matches("(reroute|revision)-\\d+")
                || version.requestId().startsWith(version.feedId() + ":");
    }

    /** Returns nothing if {@code requestId} is invalid, unused or written off. */
    public static Optional<Reservation> findReservation(BrokerClient origin, String requestId) {
        try {
            return Identifiers.isValidRequestId(requestId) ? origin.get(requestId) : Optional.empty();
        } catch (WrittenOffException _) {
            return Optional.empty();
        }
    }

    /** Returns the booked reservations of the backups of {@code feed}, or those of its primary. */
    public static List<Reservation> listBookedParts(Feed feed, boolean backup) {
        return feed.reservations().stream()
                .filter(part -> part.isBooked() && "backup".equals(part.role()) == backup)
                .toList();
    }

    /** Unlike {@link #isUnfinished}, also holds for an ended feed that has left a later reservation behind. */
    public static boolean isReleasable(Feed feed) {
        return isUnfinished(feed)
                || feed.reservations().stream().anyMatch(part -> part.isBooked() && !"ended".equals(part.state()));
    }

    public static boolean isUnfinished(Feed feed) {
        return !feed.isReleased() && !feed.state().equals("ended");
    }
}
