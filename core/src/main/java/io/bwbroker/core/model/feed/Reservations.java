package io.bwbroker.core.model.feed;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedLeg;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationOrBuilder;
import io.bwbroker.proto.ReservationRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What follows from the fields of a stored reservation. */
public final class Reservations {
    private Reservations() {}

    public static ByteString createKey(Reservation reservation) {
        return StoreKeys.createReservationKey(reservation.getCustomer(), reservation.getRequestId());
    }

    public static String getFeedId(ReservationOrBuilder reservation) {
        return reservation.getFeedId().isEmpty() ? reservation.getRequestId() : reservation.getFeedId();
    }

    /** Returns the request ID that {@code reservation} shares with the replacements that the origin has made of it. */
    public static String getOriginalId(Reservation reservation) {
        return reservation.getOriginalRequestId().isEmpty()
                ? reservation.getRequestId()
                : reservation.getOriginalRequestId();
    }

    /** Returns the extra time that the request ID of {@code reservation} stands for, less {@code shift_s}, or null if it stands for a whole reservation. */
    public static @Nullable FeedSegment findExtraTime(Reservation reservation) {
        if (reservation.hasIsExtraTime() && !reservation.getIsExtraTime()) {
            return null;
        }
        FeedSegment.Builder segment = FeedSegment.newBuilder()
                .setRequestId(getOriginalId(reservation))
                .setStartS(reservation.getStartS())
                .setEndS(reservation.getEndS());
        if (reservation.getIsExtraTime()) {
            return segment.mergeFrom(reservation.getSegment()).build();
        }
        if (reservation.hasExtraTimes()) {
            return reservation.getExtraTimes().getEntriesList().stream()
                    .filter(entry -> !entry.hasChainHash()
                            && !reservation.getExtraTimes().getMerged())
                    .findFirst()
                    .map(entry -> segment.setStartS(entry.getStartS())
                            .setEndS(entry.getEndS())
                            .build())
                    .orElse(null);
        }
        // Format version 3 has neither field, and no shift_s.
        boolean isExtension = reservation.getRequest().hasExtendedRequestId()
                || (reservation.hasIntent()
                        && !reservation.getRequest().hasReplaces()
                        && reservation.getStartS()
                                > Math.max(reservation.getIntent().getStartS(), reservation.getArrivalMs() / 1000));
        return isExtension ? segment.build() : null;
    }

    public static boolean isExtraTime(Reservation reservation) {
        return findExtraTime(reservation) != null;
    }

    /** Returns the {@code request_id} of {@link #findExtraTime}, or the empty string. */
    public static String getSegmentId(Reservation reservation) {
        FeedSegment extraTime = findExtraTime(reservation);
        return extraTime == null ? "" : extraTime.getRequestId();
    }

    /** Lets the ID of {@code reservation} stand for its time as extra time, unless the feed starts with that. */
    public static void markExtraTime(Reservation.Builder reservation, FeedIntent intent) {
        reservation.setIsExtraTime(reservation.getStartS() > intent.getStartS());
        // The start of a replacement can still change.
        if (reservation.getIsExtraTime()
                && (intent.getShiftS() != 0 || reservation.getRequest().hasReplaces())) {
            reservation.setSegment(LegSegments.createSegment(
                    reservation.getStartS() - intent.getShiftS(), reservation.getEndS() - intent.getShiftS()));
        }
    }

    public static Range<Long> getInterval(ReservationOrBuilder reservation) {
        return Range.closedOpen(reservation.getStartS(), reservation.getEndS());
    }

    public static boolean isPrimary(Reservation reservation) {
        return reservation.getLegId().isEmpty();
    }

    /** Returns whether {@code reservation} is confirmed and no release has begun. It may have ended. */
    public static boolean isBooked(Reservation reservation) {
        return reservation.getPhase() == Reservation.Phase.CONFIRMED;
    }

    /** As {@link #isBooked}, but includes {@code COMMITTING}, the phase in which a recovery returns a confirmed reservation. */
    public static boolean isUnreleased(Reservation reservation) {
        return isBooked(reservation) || isCommitting(reservation);
    }

    public static boolean isCommitting(Reservation reservation) {
        return reservation.getPhase() == Reservation.Phase.COMMITTING;
    }

    public static boolean wasConfirmed(Reservation reservation) {
        return switch (reservation.getPhase()) {
            case CONFIRMED, RELEASING, RELEASED -> !reservation.getNeverConfirmed();
            case UNDECIDED, COMMITTING, REFUSED, UNRECOGNIZED -> false;
        };
    }

    /** Returns the write-off that has ended one of {@code members} with 410, or null. */
    public static @Nullable Disruption findWriteOff(List<Reservation> members) {
        return members.stream()
                .filter(Reservation::getNeverConfirmed)
                .flatMap(member -> member.getDisruptionsList().stream())
                .filter(Disruptions::isWriteOff)
                .findFirst()
                .map(writeOff -> writeOff.toBuilder().setUnconfirmed(true).build())
                .orElse(null);
    }

    public static boolean isTerminated(Reservation reservation) {
        return reservation.getDisruptionsList().stream().anyMatch(Disruptions::isTermination);
    }

    /** Returns whether a carrier has failed to deliver a part of {@code reservation}, or will. */
    public static boolean isDisrupted(Reservation reservation) {
        return Disruptions.affectInterval(
                reservation.getDisruptionsList(), reservation.getStartS(), reservation.getEndS());
    }

    public static boolean isImpaired(Reservation reservation, long nowS) {
        return reservation.getDisruptionsCount() > 0
                && !Disruptions.listFailedLinks(reservation, nowS).isEmpty();
    }

    /** Returns whether {@code reservation} has run to its end, and was then released for the credit of an outage. */
    public static boolean isSettled(Reservation reservation) {
        return reservation.getReleasedAtS() >= reservation.getEndS()
                && reservation.getReplacedBy().isEmpty()
                && isDisrupted(reservation)
                && !isTerminated(reservation);
    }

    public static FeedLeg getLeg(Reservation reservation) {
        return FeedLeg.newBuilder()
                .setSource(reservation.getSource())
                .setDestination(reservation.getDestination())
                .setMbps(reservation.getMbps())
                .build();
    }

    public static boolean hasSites(Reservation reservation, FeedLeg leg) {
        return reservation.getSource().equals(leg.getSource())
                && reservation.getDestination().equals(leg.getDestination());
    }

    /** Returns whether {@code reservation} has the sites of {@code leg}, and at least its bandwidth. */
    public static boolean canCarry(Reservation reservation, FeedLeg leg) {
        return hasSites(reservation, leg) && reservation.getMbps() >= leg.getMbps();
    }

    /** An extension inherits a fixed path, but leaves it if that is out. */
    public static boolean isOnFixedPath(Reservation confirmed) {
        ReservationRequest request = Requests.getEffective(confirmed);
        return request.hasPath() && request.getPath().getLinksList().equals(confirmed.getPathList());
    }

    /** As {@link #isOnFixedPath}, unless a carrier of that path is written off. A later reservation of the leg then takes another. */
    static boolean passesOnFixedPath(Reservation confirmed) {
        return isOnFixedPath(confirmed)
                && confirmed.getDisruptionsList().stream().noneMatch(Disruptions::isWriteOff);
    }

    public static Route getRoute(Reservation reservation) {
        return new Route(
                List.copyOf(Lists.transform(reservation.getHopsList(), Hop::getDomain)), reservation.getPathList());
    }

    public static boolean overlap(Reservation first, Reservation second) {
        return first.getStartS() < second.getEndS() && second.getStartS() < first.getEndS();
    }

    /** Returns whether {@code backup} avoids every inter-domain link, risk group and transit domain of {@code primary}. */
    public static boolean isDiverse(Reservation backup, Reservation primary, Topology topology) {
        return DiverseRoutes.createExclusions(getRoute(primary), topology).allowsRoute(getRoute(backup));
    }

    public static long sumCreditsMicros(ReservationOrBuilder reservation) {
        return reservation.getHopsList().stream()
                .mapToLong(Hop::getCreditMicros)
                .sum();
    }

    public static long getNetMicros(Reservation reservation) {
        return reservation.getTotalMicros() - sumCreditsMicros(reservation);
    }
}
