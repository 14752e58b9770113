package io.bwbroker.core.origin.requests;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the reservations that a member of a transaction must be diverse from. A primary avoids the backups of the same time, apart
 * from those that follow another backup. A backup avoids the leg that its {@code diverse_from} names, and by default the primary. In a revision it also avoids the primary, unless
 * that leg is another backup which the feed still has.
 */
public final class Diversity {
    static final int MAX_BACKUP_DEPTH = 4;

    private final Feeds feeds;
    private final List<Reservation> members;

    /** The request IDs of the reservations that the transaction releases or replaces. */
    private final Set<String> endingIds;

    /** Each feed is loaded once, rather than for each member. */
    private final Map<String, Map<Route, List<Reservation>>> bookedByFeedId = new HashMap<>();

    private final Map<String, Reservation> lastVersionsById = new HashMap<>();

    /** The results of {@link #followsOtherBackup}, by feed and leg. */
    private final Map<List<String>, Boolean> followersByLegId = new HashMap<>();

    /** {@code releasedIds} are the request IDs of the reservations that the transaction releases without a replacement. */
    public Diversity(Feeds feeds, List<Reservation> members, List<String> releasedIds) {
        this.feeds = feeds;
        this.members = members;
        this.endingIds = new HashSet<>(releasedIds);
        members.forEach(member -> endingIds.add(member.getRequest().getReplaces()));
    }

    public List<Reservation> getMembers() {
        return members;
    }

    public static boolean mayHavePrimaries(Reservation member) {
        return !Reservations.isPrimary(member) || member.getRequest().hasDiverseFrom();
    }

    /** Returns the members whose routes must be known before {@code member} is routed. */
    public List<Reservation> listPrimaries(Reservation member) {
        if (!mayHavePrimaries(member)) {
            return List.of();
        }
        Reservation named = findNamed(member);
        boolean avoidsPrimary = avoidsPrimary(member);
        return members.stream()
                .filter(other -> protects(member, named, avoidsPrimary, other) || limitsDelayOf(other, member))
                .toList();
    }

    /** Under {@code max_delay_difference_us}, the legs of one transaction are routed in turn: the primary, its backups, and then theirs. */
    private boolean limitsDelayOf(Reservation other, Reservation backup) {
        return Requests.getEffective(backup).getRouteOptions().hasMaxDelayDifferenceUs()
                && !Reservations.isPrimary(backup)
                && isSameId(Reservations.getFeedId(other), Reservations.getFeedId(backup))
                && !isSameLeg(other, backup)
                && Reservations.overlap(other, backup)
                && (Reservations.isPrimary(other)
                        || (!namesBackup(other)
                                && (namesBackup(backup) || other.getLegId().compareTo(backup.getLegId()) < 0)));
    }

    private boolean namesBackup(Reservation member) {
        Reservation named = findNamed(member);
        return named != null && !Reservations.isPrimary(named) && !isSameLeg(named, member);
    }

    /** Returns the routes to avoid among the reservations that stay booked. */
    List<Route> listBookedRoutes(Reservation member) {
        if (!Feeds.isChange(member)) {
            return List.of();
        }
        Reservation named = findNamed(member);
        Map<String, Map<Route, List<Reservation>>> candidatesByFeedId = new LinkedHashMap<>();
        Stream.of(feeds.findReservation(member.getCustomer(), member.getFeedId()), named)
                .filter(stored -> stored != null && Reservations.wasConfirmed(stored))
                .forEach(stored -> candidatesByFeedId.put(Reservations.getFeedId(stored), getBookedByRoute(stored)));
        List<Map.Entry<Route, List<Reservation>>> candidates = new ArrayList<>();
        candidatesByFeedId.values().forEach(bookedByRoute -> candidates.addAll(bookedByRoute.entrySet()));
        if (named != null && member.getRequest().hasDiverseFrom() && Reservations.wasConfirmed(named)) {
            candidates.add(Map.entry(Reservations.getRoute(named), List.of(named)));
        }
        if (member.getRequest().getReroute()) {
            // It does not wait for a stalled change, whose route is decided or held.
            feeds.listOpenRequests(member.getCustomer(), member.getFeedId()).stream()
                    .filter(stalled -> !stalled.getRequestId().equals(member.getRequestId()))
                    .forEach(stalled -> feeds.listOpenRoutes(stalled)
                            .forEach(route -> candidates.add(Map.entry(route, List.of(stalled)))));
        }
        // A customer's own replacement on a fixed path goes ahead, and leaves the backups behind.
        boolean avoidsBackups =
                member.hasIntent() || !Requests.getEffective(member).hasPath();
        String avoidedEndingId = named != null
                        && member.getRequest().hasDiverseFrom()
                        && member.getRequest().getReplaces().equals(named.getRequestId())
                ? named.getRequestId()
                : "";
        boolean avoidsPrimary = avoidsPrimary(member);
        Predicate<Reservation> isAvoided = other -> (protects(member, named, avoidsPrimary, other)
                        || (avoidsBackups && isBackupOf(other, member) && !mayShareRoute(member, other)))
                && (!endingIds.contains(other.getRequestId())
                        || other.getRequestId().equals(avoidedEndingId));
        return candidates.stream()
                .filter(candidate -> candidate.getValue().stream().anyMatch(isAvoided))
                .map(Map.Entry::getKey)
                .distinct()
                .toList();
    }

    /** Returns the routes of the other legs that stay booked during {@code member}. A reroute ignores those that are out too. */
    List<Route> listOtherLegRoutes(Reservation member) {
        Reservation first = feeds.findFeedMember(member.getCustomer(), member.getFeedId());
        if (first == null || !Reservations.wasConfirmed(first)) {
            return List.of();
        }
        Predicate<Reservation> isOtherLeg = other -> !isSameLeg(other, member)
                && Reservations.overlap(other, member)
                && other.getEndS() > feeds.getNowS()
                && !endingIds.contains(other.getRequestId())
                && !(member.getRequest().getReroute() && Reservations.isImpaired(other, feeds.getNowS()));
        return getBookedByRoute(first).entrySet().stream()
                .filter(booked -> booked.getValue().stream().anyMatch(isOtherLeg))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the present routes of the backups that a revision changes together with its primary {@code member}, and that must avoid it. */
    List<Route> listBackupRoutes(Reservation member) {
        return member.hasIntent() && Reservations.isPrimary(member)
                ? listPresentRoutes(member, members.stream(), false)
                : List.of();
    }

    /** Returns the present routes of the backups that follow another backup, if {@code member} changes their primary. */
    List<Route> listFollowerRoutes(Reservation member) {
        if (!Reservations.isPrimary(member)
                || !(member.hasIntent() || member.getRequest().hasReplaces())) {
            return List.of();
        }
        Stream<Reservation> unchanged = getBookedByRoute(member).values().stream()
                .flatMap(List::stream)
                .filter(booked -> !endingIds.contains(booked.getRequestId()));
        return listPresentRoutes(member, Stream.concat(members.stream(), unchanged), true);
    }

    /**
     * Returns the booked routes on which {@code candidates} has a backup of {@code primary} with the given result of {@link #mayShareRoute}.
     * A backup to a site of another domain cannot keep its route, so that is omitted.
     */
    private List<Route> listPresentRoutes(Reservation primary, Stream<Reservation> candidates, boolean mayShare) {
        SetMultimap<List<String>, String> destinationsByPath = HashMultimap.create();
        candidates
                .filter(backup -> isBackupOf(backup, primary) && mayShareRoute(primary, backup) == mayShare)
                .forEach(backup -> destinationsByPath.put(List.copyOf(backup.getPathList()), backup.getDestination()));
        return getBookedByRoute(primary).keySet().stream()
                .filter(route -> destinationsByPath.get(route.links()).stream()
                        .map(feeds.getTopology()::findSiteDomain)
                        .anyMatch(route.domains().getLast()::equals))
                .toList();
    }

    /** A reroute avoids every backup, because it exists to add a working path. */
    private boolean mayShareRoute(Reservation member, Reservation backup) {
        return Reservations.isPrimary(member)
                && !member.getRequest().getReroute()
                && followersByLegId.computeIfAbsent(
                        List.of(backup.getFeedId(), backup.getLegId()), _ -> followsOtherBackup(feeds, backup));
    }

    private Map<Route, List<Reservation>> getBookedByRoute(Reservation member) {
        return bookedByFeedId.computeIfAbsent(
                Reservations.getFeedId(member),
                _ -> feeds.getFeed(member).listBooked().stream()
                        .collect(Collectors.groupingBy(
                                Reservations::getRoute, LinkedHashMap::new, Collectors.toList())));
    }

    public void checkDepth(Reservation member) {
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
                .filter(sibling -> isSameId(sibling.getRequestId(), requestId) && !sibling.equals(member))
                .findFirst()
                .orElseGet(() -> member.getRequest().hasDiverseFrom()
                        ? lastVersionsById.computeIfAbsent(
                                requestId, _ -> findLastVersion(member.getCustomer(), requestId))
                        : feeds.findReservation(member.getCustomer(), requestId));
    }

    /** Follows the replacements of {@code requestId}, also to one that is released. */
    private @Nullable Reservation findLastVersion(String customer, String requestId) {
        Reservation last = feeds.findReservation(customer, requestId);
        if (last != null && !last.getReplacedBy().isEmpty()) {
            last = Objects.requireNonNullElse(feeds.getFeed(last).findPresentVersion(last), last);
        }
        for (Reservation next = last; next != null; next = feeds.findReservation(customer, next.getReplacedBy())) {
            last = next;
        }
        return last;
    }

    /** Returns whether the {@code diverse_from} of {@code backup} names another backup leg that its feed still has. */
    static boolean followsOtherBackup(Feeds feeds, Reservation backup) {
        Reservation named = feeds.findReservation(
                backup.getCustomer(), Requests.getEffective(backup).getDiverseFrom());
        return named != null
                && !Reservations.isPrimary(named)
                && named.getFeedId().equals(backup.getFeedId())
                && !named.getLegId().equals(backup.getLegId())
                && feeds.getFeed(backup).getIntent().containsBackups(named.getLegId());
    }

    /** Otherwise the reroute or revision that is to end the sharing of links could take the same links again. */
    private boolean avoidsPrimary(Reservation member) {
        return member.getRequest().getReroute()
                || (member.hasIntent() && !Reservations.isPrimary(member) && !followsOtherBackup(feeds, member));
    }

    private static boolean protects(
            Reservation member, @Nullable Reservation named, boolean avoidsPrimary, Reservation other) {
        if (isSameId(other.getRequestId(), member.getRequestId()) && other.equals(member)) {
            return false;
        }
        if (avoidsPrimary && isBackupOf(member, other)) {
            return true;
        }
        if (named != null
                && member.getRequest().hasDiverseFrom()
                && isSameId(Reservations.getOriginalId(other), Reservations.getOriginalId(named))) {
            return true;
        }
        return Reservations.overlap(member, other)
                && ((named == null || isSameLeg(named, member)) ? isBackupOf(member, other) : isSameLeg(named, other));
    }

    private static boolean isBackupOf(Reservation backup, Reservation primary) {
        return Reservations.overlap(backup, primary)
                && (Reservations.isPrimary(primary)
                        || isSameId(Requests.getEffective(backup).getDiverseFrom(), primary.getLegId()))
                && !isSameId(backup.getLegId(), primary.getLegId())
                && isSameId(Reservations.getFeedId(backup), Reservations.getFeedId(primary));
    }

    private static boolean isSameLeg(Reservation first, Reservation second) {
        return isSameId(first.getLegId(), second.getLegId())
                && isSameId(Reservations.getFeedId(first), Reservations.getFeedId(second));
    }

    /** Each member is compared with each reservation of its feed. Their IDs can share long prefixes, but a string caches its hash. */
    private static boolean isSameId(String first, String second) {
        return first.hashCode() == second.hashCode() && first.equals(second);
    }
}
