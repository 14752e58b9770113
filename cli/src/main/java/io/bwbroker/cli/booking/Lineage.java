package io.bwbroker.cli.booking;

import com.google.common.hash.Hashing;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Reservation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows replacements and extensions at one origin. {@code lookup} gives null for an unknown request ID. */
public record Lineage(Function<String, @Nullable Reservation> lookup) {
    private static final int MAX_PREFIX_LENGTH = 100;

    /** An origin accepts a start up to 15 minutes in the past. */
    private static final Duration MAX_END_AGE = Duration.ofMinutes(15);

    /** Asks {@code origin}, once, for each reservation that is not among {@code known}. */
    public static Lineage fetchFrom(BrokerClient origin, List<Reservation> known) {
        Map<String, Optional<Reservation>> reservationsById = new HashMap<>();
        known.forEach(reservation -> reservationsById.put(reservation.requestId(), Optional.of(reservation)));
        return new Lineage(requestId ->
                reservationsById.computeIfAbsent(requestId, origin::get).orElse(null));
    }

    /** Returns {@code feedId:suffix}. A long {@code feedId} is shortened with a hash, to leave room for {@code suffix}. */
    public static String createRelatedId(String feedId, String suffix) {
        return (feedId.length() <= MAX_PREFIX_LENGTH
                        ? feedId
                        : feedId.substring(0, MAX_PREFIX_LENGTH - 16) + computeHash(feedId))
                + ":" + suffix;
    }

    /** Revision 0 is {@code feedId} itself. */
    public static String createRevisionId(String feedId, int revision) {
        return revision == 0 ? feedId : createRelatedId(feedId, "r" + revision);
    }

    /** Returns "feed" for "feed" and for "feed:r2". */
    public static String removeRevision(String requestId) {
        return requestId.replaceFirst(":r\\d+$", "");
    }

    /** Returns 16 hexadecimal digits. */
    public static String computeHash(String text) {
        return Hashing.sha256()
                .hashString(text, StandardCharsets.UTF_8)
                .toString()
                .substring(0, 16);
    }

    /** Returns the last replacement of {@code reservation}, or else itself. */
    public Reservation findSuccessor(Reservation reservation) {
        Reservation successor = find(reservation.replacedBy());
        return successor == null ? reservation : findSuccessor(successor);
    }

    /** Returns {@code reservation}, what it replaces or extends, and so on. */
    public List<Reservation> listAncestors(Reservation reservation) {
        List<Reservation> ancestors = new ArrayList<>();
        for (Reservation current = reservation;
                current != null;
                current = find(current.replaces() != null ? current.replaces() : current.extendedRequestId())) {
            ancestors.add(current);
        }
        return ancestors;
    }

    /** Returns the request ID of the first ancestor, which all replacements and extensions of a feed share. */
    public String findRootId(Reservation reservation) {
        return listAncestors(reservation).getLast().requestId();
    }

    /** Returns the last part of each feed in {@code reservations} that can still be extended, by its root ID. */
    public SortedMap<String, Reservation> findExtensibleParts(List<Reservation> reservations) {
        Instant earliestEnd = Instant.now().minus(MAX_END_AGE);
        SortedMap<String, Reservation> partsByRootId = new TreeMap<>();
        reservations.stream()
                .filter(part -> part.isBooked() && part.end().isAfter(earliestEnd))
                .sorted(Comparator.comparing(Reservation::end))
                .forEach(part -> partsByRootId.put(findRootId(part), part));
        return partsByRootId;
    }

    public @Nullable Reservation find(@Nullable String requestId) {
        return requestId == null ? null : lookup.apply(requestId);
    }
}
