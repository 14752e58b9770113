package io.bwbroker.core.origin;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.proto.Reservation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the reservations that a member of a transaction must be diverse from. A primary avoids every backup of the same time. A
 * backup avoids the leg that its {@code diverse_from} names, and by default the primary.
 *
 * @param releasedIds the request IDs of the reservations that the transaction releases without a replacement
 */
record Diversity(Feeds feeds, List<Reservation> members, List<String> releasedIds) {
    static final int MAX_BACKUP_DEPTH = 4;

    /** Returns the members whose routes must be known before {@code member} is routed. */
    List<Reservation> listPrimaries(Reservation member) {
        if (Reservations.isPrimary(member) && !member.getRequest().hasDiverseFrom()) {
            return List.of();
        }
        Reservation named = findNamed(member);
        return members.stream().filter(other -> protects(member, named, other)).toList();
    }

    /** Returns the routes to avoid among the reservations that stay booked. */
    List<Route> listBookedRoutes(Reservation member) {
        if (!Feeds.isChange(member)) {
            return List.of();
        }
        Reservation named = findNamed(member);
        Set<Reservation> candidates = new LinkedHashSet<>();
        Stream.of(feeds.findReservation(member.getCustomer(), member.getFeedId()), named)
                .filter(stored -> stored != null && Reservations.wasConfirmed(stored))
                .forEach(stored -> candidates.addAll(feeds.getFeed(stored).listBooked()));
        if (named != null
                && member.getRequest().hasDiverseFrom()
                && Reservations.wasConfirmed(named)
                && named.getReplacedBy().isEmpty()) {
            candidates.add(named);
        }
        // A customer's own replacement on a fixed path goes ahead, and leaves the backups behind.
        boolean avoidsBackups =
                member.hasIntent() || !Requests.getEffective(member).hasPath();
        return candidates.stream()
                .filter(other -> protects(member, named, other) || (avoidsBackups && isBackupOf(other, member)))
                .filter(other -> !releasedIds.contains(other.getRequestId())
                        && members.stream()
                                .noneMatch(sibling ->
                                        sibling.getRequest().getReplaces().equals(other.getRequestId())
                                                && !sibling.getRequest()
                                                        .getDiverseFrom()
                                                        .equals(other.getRequestId())))
                .map(Reservations::getRoute)
                .toList();
    }

    /** Returns the present routes of the backups that a revision changes together with its primary {@code member}. */
    List<Route> listBackupRoutes(Reservation member) {
        FeedState feed = member.hasIntent() && Reservations.isPrimary(member) ? feeds.getFeed(member) : null;
        return feed == null
                ? List.of()
                : feed.listBooked().stream()
                        .filter(booked -> members.stream()
                                .anyMatch(backup -> isBackupOf(backup, member)
                                        && backup.getPathList().equals(booked.getPathList())))
                        .map(Reservations::getRoute)
                        .distinct()
                        .toList();
    }

    void checkDepth(Reservation member) {
        List<Reservation> level = listPrimaries(member);
        for (int depth = 1; !level.isEmpty(); depth++) {
            if (depth > MAX_BACKUP_DEPTH) {
                throw createDepthError();
            }
            level = level.stream()
                    .flatMap(primary -> listPrimaries(primary).stream())
                    .distinct()
                    .toList();
        }
    }

    static InvalidInputException createDepthError() {
        return new InvalidInputException(
                "diverse_from", "forms a cycle, or a chain of more than " + MAX_BACKUP_DEPTH + " members");
    }

    private @Nullable Reservation findNamed(Reservation member) {
        String requestId = Requests.getEffective(member).getDiverseFrom();
        return members.stream()
                .filter(sibling -> sibling.getRequestId().equals(requestId) && !sibling.equals(member))
                .findFirst()
                .orElseGet(() -> feeds.findReservation(member.getCustomer(), requestId));
    }

    private static boolean protects(Reservation member, @Nullable Reservation named, Reservation other) {
        if (other.equals(member)) {
            return false;
        }
        // Otherwise the reroute that is to end the sharing of links could take the same links again.
        if (member.getRequest().getReroute() && isBackupOf(member, other)) {
            return true;
        }
        if (named != null
                && member.getRequest().hasDiverseFrom()
                && Reservations.getOriginalId(other).equals(Reservations.getOriginalId(named))) {
            return true;
        }
        return Reservations.overlap(member, other)
                && ((named == null || isSameLeg(named, member)) ? isBackupOf(member, other) : isSameLeg(named, other));
    }

    private static boolean isBackupOf(Reservation backup, Reservation primary) {
        return Reservations.getFeedId(backup).equals(Reservations.getFeedId(primary))
                && !isSameLeg(backup, primary)
                && Reservations.overlap(backup, primary)
                && (Reservations.isPrimary(primary)
                        || Requests.getEffective(backup).getDiverseFrom().equals(primary.getLegId()));
    }

    private static boolean isSameLeg(Reservation first, Reservation second) {
        return Reservations.getFeedId(first).equals(Reservations.getFeedId(second))
                && first.getLegId().equals(second.getLegId());
    }
}
