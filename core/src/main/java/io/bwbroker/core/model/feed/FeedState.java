package io.bwbroker.core.model.feed;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.store.StoreKeys;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A feed with the present values of its reservations, by leg and start, and what follows from them. */
public record FeedState(Feed feed, List<Reservation> reservations) {
    /** Looks a row up in the store, or in the leader's view of it. */
    public interface RowReader {
        <T extends MessageLite> @Nullable T findRow(ByteString key, Parser<T> parser);
    }

    public FeedState {
        reservations = reservations.stream()
                .sorted(Comparator.comparing(Reservation::getLegId).thenComparingLong(Reservation::getStartS))
                .toList();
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
        List<Reservation> members = feed.getRequestIdsList().stream()
                .map(id -> reader.findRow(StoreKeys.createReservationKey(customer, id), Reservation.parser()))
                .filter(Objects::nonNull)
                .toList();
        Feed.Builder expanded = feed.toBuilder().clearLabelledRequestId();
        members.stream()
                .filter(member -> member.getRequestId().equals(feed.getLabelledRequestId()))
                .forEach(member ->
                        expanded.putAllLabels(Requests.getEffective(member).getLabelsMap()));
        return new FeedState(expanded.build(), members);
    }

    /** Replaces the labels in {@code row}, which can be most of its size, by the ID of a reservation that has the same. */
    public void compactLabels(Feed.Builder row) {
        reservations.stream()
                .filter(member -> row.getLabelsCount() > 0
                        && Requests.getEffective(member).getLabelsMap().equals(row.getLabelsMap()))
                .findFirst()
                .ifPresent(member -> row.clearLabels().setLabelledRequestId(member.getRequestId()));
    }

    /** Returns the feed that consists of {@code reservation} alone. */
    private static FeedState deriveFrom(Reservation reservation) {
        ReservationRequest request = Requests.getEffective(reservation);
        Feed.Builder feed = Feed.newBuilder()
                .setCustomer(reservation.getCustomer())
                .setFeedId(Reservations.getFeedId(reservation))
                .setIntent(FeedIntent.newBuilder()
                        .setPrimary(Reservations.getLeg(reservation))
                        .setStartS(reservation.getStartS())
                        .setEndS(reservation.getEndS()))
                .putAllLabels(request.getLabelsMap())
                .addRequestIds(reservation.getRequestId())
                .setCreatedMs(reservation.getArrivalMs())
                .setChangedBy(reservation.getRequestId())
                .setReleased(reservation.getReleasedAtS() > 0 && !Reservations.isSettled(reservation));
        if (Requests.hasCustomerPriceLimit(request)) {
            feed.setMaxPriceMicros(request.getMaxPriceMicros());
        }
        if (request.hasReroutePercent()) {
            feed.setReroutePercent(request.getReroutePercent());
        }
        return new FeedState(feed.build(), List.of(reservation));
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
        return reservations.stream().filter(Reservations::isUnreleased).toList();
    }

    public List<Reservation> listBooked(String legId) {
        return reservations.stream()
                .filter(reservation -> Reservations.isUnreleased(reservation)
                        && reservation.getLegId().equals(legId))
                .toList();
    }

    /** Returns the booked reservations that have not ended. */
    public List<Reservation> listLive(long nowS) {
        return listBooked().stream()
                .filter(reservation -> reservation.getEndS() > nowS)
                .toList();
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
    public Feed.Health getHealth(long nowS) {
        if (!hasRemainingTime(nowS)) {
            return Feed.Health.OK;
        }
        List<Reservation> carriers = listLive(nowS).stream()
                .filter(reservation -> Reservations.hasSites(reservation, getLeg(getIntent(), reservation.getLegId())))
                .toList();
        RangeSet<Long> carriedTime = TreeRangeSet.create();
        RangeSet<Long> protectedTime = TreeRangeSet.create();
        for (Reservation carrier : carriers) {
            RangeSet<Long> workingTime = getWorkingTime(carrier);
            carriedTime.addAll(workingTime);
            for (Reservation primary : listProtected(carrier, carriers)) {
                if (Reservations.isDiverse(carrier, primary)) {
                    getWorkingTime(primary)
                            .asRanges()
                            .forEach(range -> protectedTime.addAll(workingTime.subRangeSet(range)));
                }
            }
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

    /** Returns whether {@code reservation} is a backup that is not diverse from a live primary of the same time. */
    public boolean sharesLinks(Reservation reservation, long nowS) {
        return !Reservations.isPrimary(reservation)
                && listProtected(reservation, listLive(nowS)).stream()
                        .anyMatch(primary -> !Reservations.isDiverse(reservation, primary));
    }

    /** Returns the live reservations that differ from the intent, or repeat time that their leg already has. */
    public List<Reservation> listLeftBehind(long nowS) {
        List<Reservation> leftBehind = new ArrayList<>();
        Map<String, Long> coveredUntilS = new HashMap<>();
        for (Reservation reservation : listLive(nowS)) {
            String legId = reservation.getLegId();
            if (Reservations.getLeg(reservation).equals(getLeg(getIntent(), legId))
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
        RangeSet<Long> time =
                TreeRangeSet.create(List.of(Range.closedOpen(reservation.getStartS(), reservation.getEndS())));
        reservation.getDisruptionsList().stream()
                .filter(outage -> outage.getStartS() < outage.getEndS())
                .forEach(outage -> time.remove(Range.closedOpen(outage.getStartS(), outage.getEndS())));
        return time;
    }

    /** Returns the primaries among {@code candidates} that run at the same time as {@code backup}. */
    private static List<Reservation> listProtected(Reservation backup, List<Reservation> candidates) {
        return Reservations.isPrimary(backup)
                ? List.of()
                : candidates.stream()
                        .filter(candidate ->
                                Reservations.isPrimary(candidate) && Reservations.overlap(candidate, backup))
                        .toList();
    }
}
