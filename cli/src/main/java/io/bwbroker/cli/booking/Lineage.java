package io.bwbroker.cli.booking;

import com.google.common.hash.Hashing;
import io.bwbroker.client.Reservation;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows replacements and extensions at one origin. {@code lookup} gives null for an unknown request ID. */
public record Lineage(Function<String, @Nullable Reservation> lookup) {
    private static final int MAX_PREFIX_LENGTH = 100;

    /** Returns {@code feedId:suffix}. A long {@code feedId} is shortened with a hash, to leave room for {@code suffix}. */
    public static String createRelatedId(String feedId, String suffix) {
        return (feedId.length() <= MAX_PREFIX_LENGTH
                        ? feedId
                        : feedId.substring(0, MAX_PREFIX_LENGTH - 16) + computeHash(feedId))
                + ":" + suffix;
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

    private @Nullable Reservation find(@Nullable String requestId) {
        return requestId == null ? null : lookup.apply(requestId);
    }
}
