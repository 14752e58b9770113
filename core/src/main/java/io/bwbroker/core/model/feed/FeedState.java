package io.bwbroker.core.model.feed;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.Extension;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedIntentOrBuilder;
import io.bwbroker.proto.FeedLeg;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A feed with the present values of its reservations, by leg and start, and what follows from them. */
public record FeedState(Feed feed, List<Reservation> reservations) {
    /** Looks a row up in the store, or in the leader's view of it. */
    public interface RowReader {
        <T extends MessageLite> @Nullable T findRow(ByteString key, Parser<T> parser);
    }

    private static final Comparator<Reservation> ORDER =
            Comparator.comparing(Reservation::getLegId).thenComparingLong(Reservation::getStartS);

    public FeedState {
        reservations = ImmutableList.sortedCopyOf(ORDER, reservations);
    }

    public FeedState(FeedStatus status) {
        this(status.getFeed(), status.getReservationsList());
    }

    /** Returns the feed of the confirmed reservation {@code member}. */
    public static FeedState load(RowReader reader, Reservation member) {
        String customer = member.getCustomer();
        String feedId = Reservations.getFeedId(member);
        FeedState stored = findStored(reader, customer, feedId);
        if (stored != null) {
            return stored;
        }
        Reservation first = member.getFeedId().isEmpty()
                ? member
                : reader.findRow(StoreKeys.createReservationKey(customer, feedId), Reservation.parser());
        // A restore can lose the first reservation for good.
        return deriveFrom(
                first != null && (Reservations.wasConfirmed(first) || first.getPhase() == Reservation.Phase.COMMITTING)
                        ? first
                        : member);
    }

    /** Returns null unless {@code reservation} has started a feed. */
    public static @Nullable FeedState findStartedBy(RowReader reader, Reservation reservation) {
        return Reservations.wasConfirmed(reservation)
                        && Reservations.getFeedId(reservation).equals(reservation.getRequestId())
                ? load(reader, reservation)
                : null;
    }

    /** Returns null if the feed has no row. */
    public static @Nullable FeedState findStored(RowReader reader, String customer, String feedId) {
        Feed feed = reader.findRow(StoreKeys.createFeedKey(customer, feedId), Feed.parser());
        if (feed == null) {
            return null;
        }
        if (feed.getLacksFirst()) {
            Reservation first = reader.findRow(StoreKeys.createReservationKey(customer, feedId), Reservation.parser());
            if (first != null && first.getFeedId().isEmpty() && Reservations.wasConfirmed(first)) {
                // The customer has repeated the lost request.
                if (feed.getRequestIdsCount() == 0 && feed.getSettledMicros() == 0) {
                    return deriveFrom(first);
                }
                feed = feed.toBuilder()
                        .clearLacksFirst()
                        .clearReleased()
                        .clearDeleted()
                        .addRequestIds(feedId)
                        .build();
            }
        }
        return expandRow(reader, feed);
    }

    private static FeedState expandRow(RowReader reader, Feed feed) {
        String customer = feed.getCustomer();
        List<Reservation> members = new ArrayList<>(feed.getRequestIdsCount());
        Feed.Builder expanded = feed.toBuilder().setIntent(LegSegments.expandSegments(feed.getIntent()));
        for (String requestId : feed.getRequestIdsList()) {
            Reservation member =
                    reader.findRow(StoreKeys.createReservationKey(customer, requestId), Reservation.parser());
            if (member != null) {
                members.add(member);
                if (requestId.equals(feed.getLabelledRequestId())) {
                    expanded.clearLabelledRequestId()
                            .putAllLabels(Requests.getEffective(member).getLabelsMap());
                }
            }
        }
        return new FeedState(expanded.build(), members);
    }

    /** Replaces the labels in {@code row}, which can be most of its size, by the ID of a reservation that has the same, and omits implied segments. */
    public void compactRow(Feed.Builder row) {
        row.setIntent(LegSegments.compactSegments(row.getIntent()));
        reservations.stream()
                .filter(member -> row.getLabelsCount() > 0
                        && Requests.getEffective(member).getLabelsMap().equals(row.getLabelsMap()))
                .findFirst()
                .ifPresent(member -> row.clearLabels().setLabelledRequestId(member.getRequestId()));
    }

    /** Returns the feed that consists of {@code reservation} alone. */
    public static FeedState deriveFrom(Reservation reservation) {
        ReservationRequest request = Requests.getEffective(reservation);
        Feed.Builder feed = Feed.newBuilder()
                .setCustomer(reservation.getCustomer())
                .setFeedId(Reservations.getFeedId(reservation))
                .setIntent(IntentEditor.createIntent(reservation))
                .putAllLabels(request.getLabelsMap())
                .addRequestIds(reservation.getRequestId())
                .setLacksFirst(!reservation.getFeedId().isEmpty())
                .setCreatedMs(reservation.getArrivalMs())
                .setChangedBy(reservation.getRequestId())
                .setReleased(reservation.getReleasedAtS() > 0 && !Reservations.isSettled(reservation));
        FeedTerms.adoptLimits(feed, request);
        if (request.hasRouteOptions()) {
            feed.setRouteOptions(request.getRouteOptions());
        }
        FeedState state = new FeedState(feed.build(), List.of(reservation));
        return feed.getReleased()
                ? new FeedEditor(state).addRelease(reservation).getState()
                : state;
    }

    /** Returns the sites and the bandwidth that {@code intent} gives to the leg {@code legId}. */
    public static FeedLeg getLeg(FeedIntentOrBuilder intent, String legId) {
        return intent.getPrimary().toBuilder()
                .mergeFrom(intent.getBackupsOrDefault(legId, FeedLeg.getDefaultInstance()))
                .build();
    }

    public FeedStatus toStatus() {
        return FeedStatus.newBuilder()
                .setFeed(feed)
                .addAllReservations(reservations)
                .build();
    }

    public FeedIntent getIntent() {
        return feed.getIntent();
    }

    /** Includes the recovered reservations that are still {@code COMMITTING}. No other reservation of a feed is in that phase. */
    public List<Reservation> listBooked() {
        return selectBooked(_ -> true);
    }

    public List<Reservation> listBooked(String legId) {
        return selectBooked(reservation -> reservation.getLegId().equals(legId));
    }

    /** Returns the booked reservations that have not ended. */
    public List<Reservation> listLive(long nowS) {
        return selectBooked(reservation -> reservation.getEndS() > nowS);
    }

    /** A change selects dozens of times from a few reservations, for which a stream costs more than the selection. */
    private List<Reservation> selectBooked(Predicate<Reservation> condition) {
        List<Reservation> selected = new ArrayList<>(reservations.size());
        for (Reservation reservation : reservations) {
            if (Reservations.isUnreleased(reservation) && condition.test(reservation)) {
                selected.add(reservation);
            }
        }
        return selected;
    }

    /** Returns the last of {@code reservation} and the replacements that the origin has made of it, or null if that is released. */
    public @Nullable Reservation findPresentVersion(Reservation reservation) {
        return reservations.stream()
                .filter(version -> version.getPhase() != Reservation.Phase.RELEASED
                        && version.getReplacedBy().isEmpty()
                        && Reservations.getOriginalId(version).equals(Reservations.getOriginalId(reservation)))
                .findFirst()
                .orElse(null);
    }

    /** Returns the reservation of the leg {@code legId} that further time would follow, or null. */
    public @Nullable Reservation findLast(String legId) {
        Reservation last = null;
        for (Reservation reservation : reservations) {
            if (reservation.getLegId().equals(legId)
                    && (Reservations.isUnreleased(reservation) || Reservations.isSettled(reservation))
                    && (overlapsInterval(reservation)
                            || reservation.getStartS() == getIntent().getEndS()
                            || (last != null && reservation.getStartS() <= last.getEndS()))
                    && (last == null || reservation.getEndS() > last.getEndS())) {
                last = reservation;
            }
        }
        return last;
    }

    public boolean overlapsInterval(Reservation reservation) {
        return reservation.getStartS() < getIntent().getEndS() && getIntent().getStartS() < reservation.getEndS();
    }

    public long getNetMicros() {
        return feed.getSettledMicros()
                + reservations.stream().mapToLong(Reservations::getNetMicros).sum();
    }

    /** Returns the API's name of the state. */
    public String getState(long nowS) {
        if (feed.getReleased()) {
            return "released";
        }
        return nowS < getIntent().getStartS() ? "scheduled" : nowS < getIntent().getEndS() ? "active" : "ended";
    }

    public boolean hasRemainingTime(long nowS) {
        return !feed.getReleased() && nowS < getIntent().getEndS();
    }

    /** Returns the health of the worst second of the remaining time. */
    public Feed.Health getHealth(Topology topology, long nowS) {
        if (!hasRemainingTime(nowS)) {
            return Feed.Health.OK;
        }
        List<Reservation> carriers = listLive(nowS).stream()
                .filter(reservation -> Reservations.canCarry(reservation, getLeg(getIntent(), reservation.getLegId())))
                .toList();
        RangeSet<Long> carriedTime = TreeRangeSet.create();
        RangeSet<Long> protectedTime = TreeRangeSet.create();
        // A feed can have hundreds of primaries and of backups, but they take few routes.
        Map<Route, RangeSet<Long>> primaryTimes = new HashMap<>();
        Map<Route, RangeSet<Long>> backupTimes = new HashMap<>();
        for (Reservation carrier : carriers) {
            RangeSet<Long> workingTime = getWorkingTime(carrier);
            carriedTime.addAll(workingTime);
            RangeSet<Long> routeTime = (Reservations.isPrimary(carrier) ? primaryTimes : backupTimes)
                    .computeIfAbsent(Reservations.getRoute(carrier), _ -> TreeRangeSet.create());
            if (!Reservations.isPrimary(carrier) && carrier.getPathCount() == 0) {
                // Two backups within the origin share no inter-domain link.
                workingTime.asRanges().forEach(range -> protectedTime.addAll(routeTime.subRangeSet(range)));
            }
            routeTime.addAll(workingTime);
        }
        for (Map<Route, RangeSet<Long>> timesByRoute : List.of(
                primaryTimes,
                Maps.filterKeys(backupTimes, route -> !route.links().isEmpty()))) {
            timesByRoute.forEach((route, time) -> {
                Exclusions exclusions = DiverseRoutes.createExclusions(route, topology);
                backupTimes.forEach((backupRoute, backupTime) -> {
                    if (exclusions.allowsRoute(backupRoute)) {
                        time.asRanges().forEach(range -> protectedTime.addAll(backupTime.subRangeSet(range)));
                    }
                });
            });
        }
        Range<Long> remaining = Range.closedOpen(
                Math.max(nowS, getIntent().getStartS()), getIntent().getEndS());
        if (!carriedTime.encloses(remaining)) {
            return Feed.Health.IMPAIRED;
        }
        return getIntent().getBackupsCount() == 0 || protectedTime.encloses(remaining)
                ? Feed.Health.OK
                : Feed.Health.UNPROTECTED;
    }

    /** Returns the request IDs of the live backups that are not diverse from a live primary of the same time. */
    public Set<String> listSharingBackupIds(Topology topology, long nowS) {
        List<Reservation> live = listLive(nowS);
        Map<Route, RangeSet<Long>> primaryTimes = new HashMap<>();
        live.stream()
                .filter(Reservations::isPrimary)
                .forEach(primary -> primaryTimes
                        .computeIfAbsent(Reservations.getRoute(primary), _ -> TreeRangeSet.create())
                        .add(Reservations.getInterval(primary)));
        Set<String> requestIds = new HashSet<>();
        primaryTimes.forEach((primaryRoute, primaryTime) -> {
            Exclusions exclusions = DiverseRoutes.createExclusions(primaryRoute, topology);
            live.stream()
                    .filter(backup -> !Reservations.isPrimary(backup)
                            && primaryTime.intersects(Reservations.getInterval(backup))
                            && !exclusions.allowsRoute(Reservations.getRoute(backup)))
                    .forEach(backup -> requestIds.add(backup.getRequestId()));
        });
        return requestIds;
    }

    /** Returns whether a risk group is all that a live backup shares with its primary. A carrier may have declared it after the booking. */
    public boolean sharesOnlyRisk(Topology topology, long nowS) {
        Set<String> sharingIds = listSharingBackupIds(topology, nowS);
        return !sharingIds.isEmpty() && !sharingIds.equals(listSharingBackupIds(DiverseRoutes.NO_RISK_GROUPS, nowS));
    }

    /** Returns the request IDs of the live reservations whose paths miss a limit of the route options. */
    Set<String> listViolatingIds(Topology topology, long nowS) {
        return RouteViolations.listRequestIds(
                listLive(nowS), part -> RouteTerms.getOptions(feed.getRouteOptions(), part), topology, nowS);
    }

    /** Returns {@code reservation} as an answer shows it. Its lists are stored only from its release on, because each new backup would change every part of the primary. */
    public Reservation addLists(Reservation reservation) {
        return Reservations.isUnreleased(reservation) ? deriveLists(reservation) : reservation;
    }

    /** Sets {@code extensions} and {@code backups}. The first reservation of a leg lists all later ones as its extensions, and any other those that name it. */
    public Reservation deriveLists(Reservation reservation) {
        String requestId = reservation.getRequestId();
        String legId = reservation.getLegId();
        Reservation.Builder result = reservation.toBuilder().clearExtensions().clearBackups();
        boolean first = true;
        for (Reservation other : reservations) {
            if (!Reservations.isUnreleased(other)) {
                continue;
            }
            if (other.getLegId().equals(legId)) {
                first &= other.getStartS() >= reservation.getStartS();
                if (other.getRequest().getExtendedRequestId().equals(requestId)
                        || (first
                                && other.getStartS() >= reservation.getEndS()
                                && other.getStartS() <= getIntent().getEndS())) {
                    result.addExtensions(Extension.newBuilder()
                            .setRequestId(other.getRequestId())
                            .setEndS(other.getEndS()));
                }
            } else if ((legId.isEmpty() && Reservations.overlap(reservation, other))
                    || Requests.getEffective(other).getDiverseFrom().equals(requestId)) {
                result.addBackups(other.getRequestId());
            }
        }
        return result.build();
    }

    /** Returns the live reservations that differ from the intent, miss a limit of their route, or repeat time that their leg already has. */
    public List<Reservation> listLeftBehind(Topology topology, long nowS) {
        Set<String> violatingIds = listViolatingIds(topology, nowS);
        List<Reservation> leftBehind = new ArrayList<>();
        Map<String, Long> coveredUntilS = new HashMap<>();
        for (Reservation reservation : listLive(nowS)) {
            String legId = reservation.getLegId();
            if (Reservations.getLeg(reservation).equals(getLeg(getIntent(), legId))
                    && !violatingIds.contains(reservation.getRequestId())
                    && Math.max(nowS, reservation.getStartS())
                            >= coveredUntilS.getOrDefault(legId, getIntent().getStartS())
                    && reservation.getEndS() <= getIntent().getEndS()) {
                coveredUntilS.put(legId, reservation.getEndS());
            } else {
                leftBehind.add(reservation);
            }
        }
        return leftBehind;
    }

    /** Returns the interval of {@code reservation} without its outages. */
    static RangeSet<Long> getWorkingTime(Reservation reservation) {
        RangeSet<Long> time = TreeRangeSet.create(List.of(Reservations.getInterval(reservation)));
        reservation.getDisruptionsList().stream()
                .filter(outage -> outage.getStartS() < outage.getEndS())
                .forEach(outage -> time.remove(Range.closedOpen(outage.getStartS(), outage.getEndS())));
        return time;
    }

    /** Returns whether another booked reservation of its leg overlaps {@code part}. */
    public boolean sharesTime(Reservation part) {
        return !getExclusiveTime(part).encloses(Reservations.getInterval(part));
    }

    /** Returns the time of {@code part} that no other booked reservation of its leg has. */
    RangeSet<Long> getExclusiveTime(Reservation part) {
        return getUncarriedTime(part.getLegId(), Reservations.getInterval(part), part.getRequestId());
    }

    /** Returns what the booked reservations of a leg, other than {@code ignoredId}, lack of {@code time}. */
    RangeSet<Long> getUncarriedTime(String legId, Range<Long> time, String ignoredId) {
        RangeSet<Long> uncarried = TreeRangeSet.create(List.of(time));
        listBooked(legId).stream()
                .filter(other -> !other.getRequestId().equals(ignoredId))
                .forEach(other -> uncarried.remove(Reservations.getInterval(other)));
        return uncarried;
    }
}
