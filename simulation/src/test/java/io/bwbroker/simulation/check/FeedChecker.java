package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.LegSegments;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedLeg;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.Reservation;
import io.bwbroker.simulation.federation.Envelope;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the extensions, releases and events of one origin's feeds. Of a feed's row it trusts only the intent and the release. */
final class FeedChecker {
    final RouteTermsChecker routeTerms;

    private final DomainModel origin;
    private final Map<String, Feed> feedsById = new HashMap<>();
    private final Set<String> deletedIds = new HashSet<>();
    private final Set<String> everImpairedIds = new HashSet<>();

    /** The feeds that a reader of the events takes for impaired, and for unprotected. */
    private final Set<String> impairedIds = new HashSet<>();

    private final Set<String> unprotectedIds = new HashSet<>();

    /** The requests that replace extra time of which nothing is booked. */
    private final Set<String> obsoleteRequestIds = new HashSet<>();

    private long maxClockErrorMs;
    private int maxLeaderTerm;

    FeedChecker(DomainModel origin) {
        this.origin = origin;
        this.routeTerms = new RouteTermsChecker(origin);
    }

    void setMaxClockErrorMs(long errorMs) {
        maxClockErrorMs = errorMs;
    }

    void recordLeaderTerm(int term) {
        maxLeaderTerm = Math.max(maxLeaderTerm, term);
    }

    void putFeed(Feed feed) {
        feedsById.put(feed.getFeedId(), feed);
        if (feed.getIntent().getBackupsCount() == 0) {
            unprotectedIds.remove(feed.getFeedId());
        }
    }

    void addEvent(Event event) {
        String feedId = event.getFeedId().isEmpty() ? event.getRequestId() : event.getFeedId();
        switch (event.getType()) {
            case IMPAIRED -> {
                impairedIds.add(feedId);
                everImpairedIds.add(feedId);
            }
            case RESTORED -> {
                verify(everImpairedIds.contains(feedId), "no IMPAIRED precedes %s", event);
                impairedIds.remove(feedId);
            }
            case UNPROTECTED -> unprotectedIds.add(feedId);
            case PROTECTED -> unprotectedIds.remove(feedId);
            default -> {}
        }
    }

    /** Called when the {@code DELETE} of the feed has got 200. */
    void markDeleted(String feedId) {
        deletedIds.add(feedId);
        listMembers(feedId).forEach(this::checkNotDeleted);
    }

    /** {@code previous} is null for a new request. */
    void checkReservation(Reservation previous, Reservation reservation) {
        checkNotDeleted(reservation);
        routeTerms.checkReservation(previous, reservation, feedsById.get(Reservations.getFeedId(reservation)));
        verify(
                !obsoleteRequestIds.contains(reservation.getRequestId())
                        || reservation.getPhase() == Reservation.Phase.UNDECIDED
                        || reservation.getPhase() == Reservation.Phase.REFUSED,
                "%s replaces extra time that is not booked",
                reservation);
        if (previous == null
                && reservation.getPhase() == Reservation.Phase.UNDECIDED
                && !reservation.getFeedId().isEmpty()) {
            for (Reservation other : listMembers(reservation.getFeedId())) {
                verify(
                        !Outcomes.isPending(other)
                                || other.equals(reservation)
                                || (reservation.getRequest().getReroute()
                                        && isStalledChange(other, reservation.getArrivalMs())
                                        && !other.getRequest()
                                                .getReplaces()
                                                .equals(reservation.getRequest().getReplaces()))
                                || (!other.getGroupId().isEmpty()
                                        && other.getGroupId().equals(reservation.getGroupId())),
                        "%s and %s change one feed at once",
                        other,
                        reservation);
            }
            if (reservation.getRequest().hasExtendedRequestId()) {
                checkExtension(reservation);
            } else if (!reservation.getRequestedReplaces().isEmpty()
                    || (reservation.getRequest().hasReplaces()
                            && !reservation.hasIntent()
                            && !reservation.getRequest().getReroute()
                            && getReservation(reservation.getRequest().getReplaces())
                                    .hasIsExtraTime())) {
                checkIndirectReplacement(reservation);
            }
        }
    }

    /** An undecided change stalls only as a single request with a hold of an earlier leader. Each of the two times may come from a wrong clock. */
    private boolean isStalledChange(Reservation change, long timeMs) {
        String reservationId = CheckedClient.getReservationId(origin.getId(), change.getRequestId());
        return (change.getPhase() == Reservation.Phase.COMMITTING
                        || (change.getGroupId().isEmpty()
                                && !change.getRequest().getReroute()
                                && origin.listHolds().stream()
                                        .anyMatch(hold -> hold.getAllocation()
                                                        .getReservationId()
                                                        .equals(reservationId)
                                                && Envelope.parseAttempt(hold.getAttempt())
                                                                .getTerm()
                                                        < maxLeaderTerm)))
                && timeMs - change.getArrivalMs() + 2 * maxClockErrorMs >= 2 * Limits.DEADLINE_MS;
    }

    /** A reroute or a revision of a running reservation does not move its start. Extra time counts from its own start. */
    private void checkIndirectReplacement(Reservation replacement) {
        Reservation named = getReservation(Requests.getSent(replacement).getReplaces());
        Reservation old = getReservation(replacement.getRequest().getReplaces());
        FeedIntent intent = feedsById.get(replacement.getFeedId()).getIntent();
        long feedStartS = intent.getStartS();
        long startS = old.getStartS();
        if (old.getStartS() <= old.getArrivalMs() / 1000 && feedStartS < startS) {
            startS = feedStartS < named.getStartS()
                            && named.getStartS() <= startS
                            && old.getStartMoveCount() == named.getStartMoveCount()
                    ? named.getStartS()
                    : feedStartS;
        }
        long endS = old.getEndS();
        String segmentId = Reservations.getSegmentId(named);
        if (!segmentId.isEmpty()) {
            if (!Reservations.isUnreleased(old)) {
                // No extra time is left to count from, so the request must be refused.
                obsoleteRequestIds.add(replacement.getRequestId());
                return;
            }
            List<FeedSegment> segments = LegSegments.listSegments(intent, named.getLegId()).stream()
                    .filter(segment -> segment.getRequestId().equals(segmentId))
                    .toList();
            if (!segments.isEmpty() && segments.getLast().getEndS() > replacement.getArrivalMs() / 1000) {
                startS = segments.getFirst().getStartS();
                endS = segments.getLast().getEndS();
            }
            if (endS > old.getEndS()
                    || (endS < old.getEndS()
                            && carriesOtherTime(old, segments, intent, replacement.getArrivalMs() / 1000))) {
                verify(
                        RequestChecker.computeEndS(replacement.getRequest(), startS, endS) == endS
                                && (!replacement.getRequest().hasStartS()
                                        || replacement.getRequest().getStartS() == startS),
                        "%s ignores the interval that its request asks for",
                        replacement);
                verify(
                        replacement.getStartS() == Math.max(old.getStartS(), replacement.getArrivalMs() / 1000)
                                && replacement.getEndS() == old.getEndS(),
                        "%s changes time that is not its own",
                        replacement);
                return;
            }
            // As for the main time, a reservation that has taken over running time counts from its own start.
            if (named.getStartS() <= Math.min(old.getStartS(), named.getArrivalMs() / 1000)
                    && old.getStartMoveCount() == named.getStartMoveCount()
                    && Reservations.getSegmentId(old).equals(segmentId)) {
                startS = Math.max(startS, named.getStartS());
            }
        }
        verify(
                replacement.getEndS() == RequestChecker.computeEndS(replacement.getRequest(), startS, endS),
                "%s does not count its time from start_s=%s",
                replacement,
                startS);
    }

    /** Returns whether the leg needs {@code part} from {@code nowS} on for more than {@code extraTime}, or that is another reservation's. */
    private boolean carriesOtherTime(Reservation part, List<FeedSegment> extraTime, FeedIntent intent, long nowS) {
        RangeSet<Long> needed = new LegSegments(intent, part.getLegId()).getTime();
        // A stored row omits the main time of a leg that fills the feed's interval.
        if (intent.getSegmentsOrThrow(part.getLegId()).getFillsInterval()) {
            needed.add(Range.closedOpen(intent.getStartS(), intent.getEndS()));
        }
        needed.remove(Range.lessThan(nowS));
        extraTime.forEach(segment -> needed.remove(LegSegments.getTime(segment)));
        listMembers(part.getFeedId()).stream()
                .filter(other -> Reservations.isUnreleased(other)
                        && other.getLegId().equals(part.getLegId())
                        && !other.getRequestId().equals(part.getRequestId()))
                .forEach(other -> needed.remove(Reservations.getInterval(other)));
        return needed.intersects(Reservations.getInterval(part))
                || !Reservations.getSegmentId(part).equals(extraTime.getFirst().getRequestId())
                || Math.max(nowS, extraTime.getFirst().getStartS()) < part.getStartS();
    }

    private Reservation getReservation(String requestId) {
        return origin.getReservations().get(CheckedClient.getReservationId(origin.getId(), requestId));
    }

    private void checkNotDeleted(Reservation member) {
        verify(
                member.getPhase() == Reservation.Phase.RELEASED
                        || member.getPhase() == Reservation.Phase.REFUSED
                        || !deletedIds.contains(Reservations.getFeedId(member)),
                "the DELETE of its feed got 200, but this is booked: %s",
                member);
    }

    /**
     * Requires that the new request {@code extension} has the sites of its leg, and continues the leg's last reservation on the same
     * path. It may overlap only a reservation that a move has left behind after the feed's end.
     */
    void checkExtension(Reservation extension) {
        List<Reservation> parts = listMembers(extension.getFeedId()).stream()
                .filter(part -> part.getLegId().equals(extension.getLegId())
                        && (Reservations.isUnreleased(part) || Reservations.isSettled(part)))
                .sorted(Comparator.comparingLong(Reservation::getStartS))
                .toList();
        verify(!parts.isEmpty(), "%s extends a released leg", extension);
        Feed feed = feedsById.get(extension.getFeedId());
        FeedLeg leg = feed == null
                ? Reservations.getLeg(parts.getFirst())
                : FeedState.getLeg(feed.getIntent(), extension.getLegId());
        long feedStartS =
                feed == null ? parts.getFirst().getStartS() : feed.getIntent().getStartS();
        long feedEndS =
                feed == null ? parts.getFirst().getEndS() : feed.getIntent().getEndS();
        long legEndS = 0;
        for (Reservation part : parts) {
            if (part.getEndS() > feedStartS && part.getStartS() <= Math.max(feedEndS, legEndS)) {
                legEndS = Math.max(legEndS, part.getEndS());
            }
        }
        // A leg without any time in the feed's interval continues at the feed's end or at its own, and overlaps
        // nothing.
        boolean legLeftBehind = legEndS == 0;
        long lastEndS = legEndS;
        verify(
                legLeftBehind
                        ? List.of(
                                                feedEndS,
                                                parts.stream()
                                                        .mapToLong(Reservation::getEndS)
                                                        .max()
                                                        .orElseThrow())
                                        .contains(extension.getStartS())
                                && parts.stream().noneMatch(part -> Reservations.overlap(part, extension))
                        : extension.getStartS()
                                == (feedEndS <= extension.getArrivalMs() / 1000
                                        ? Math.max(legEndS, feedEndS)
                                        : legEndS),
                "%s does not start at the end of %s",
                extension,
                parts);
        verify(
                Reservations.hasSites(extension, leg)
                        && parts.stream()
                                .filter(part -> legLeftBehind || part.getEndS() == lastEndS)
                                .anyMatch(last -> extension.getMbps()
                                                == (Reservations.isPrimary(last) ? leg.getMbps() : last.getMbps())
                                        && (hasOutage(last, extension.getStartS(), extension.getEndS())
                                                || !Reservations.hasSites(last, leg)
                                                || (last.getPathList().equals(extension.getPathList())
                                                        && !extension.getMayShareLinks()))),
                "%s lacks the sites, bandwidth or path of %s",
                extension,
                parts);
    }

    /** Requires that the events so far tell each feed's health at {@code nowS}. Nothing may be in progress. */
    void checkEvents(long nowS) {
        feedsById.forEach((feedId, feed) -> {
            if (feed.getReleased() || feed.getIntent().getEndS() <= nowS) {
                return;
            }
            List<Reservation> booked =
                    listMembers(feedId).stream().filter(Reservations::isBooked).toList();
            Feed.Health health = computeHealth(feed.getIntent(), booked, nowS);
            verify(
                    !impairedIds.contains(feedId)
                            || health == Feed.Health.IMPAIRED
                            || booked.stream()
                                    .anyMatch(
                                            part -> hasOutage(part, Math.max(nowS, part.getStartS()), part.getEndS())),
                    "no RESTORED follows the IMPAIRED of %s",
                    feed);
            verify(
                    health == Feed.Health.IMPAIRED
                            || unprotectedIds.contains(feedId) == (health == Feed.Health.UNPROTECTED),
                    "the events do not report health=%s of %s",
                    health,
                    feed);
        });
    }

    /** The health changes only where a reservation or an outage starts or ends, so it tries those instants. */
    private Feed.Health computeHealth(FeedIntent intent, List<Reservation> booked, long nowS) {
        long startS = Math.max(nowS, intent.getStartS());
        Set<Long> instantsS = new HashSet<>(Set.of(startS));
        for (Reservation part : booked) {
            instantsS.addAll(List.of(part.getStartS(), part.getEndS()));
            part.getDisruptionsList().forEach(outage -> instantsS.add(outage.getStartS()));
        }
        instantsS.removeIf(timeS -> timeS < startS || timeS >= intent.getEndS());
        boolean isProtected = true;
        for (long timeS : instantsS) {
            List<Reservation> working = booked.stream()
                    .filter(part -> part.getStartS() <= timeS
                            && timeS < part.getEndS()
                            && !hasOutage(part, timeS, timeS + 1)
                            && Reservations.hasSites(part, FeedState.getLeg(intent, part.getLegId()))
                            && part.getMbps()
                                    >= FeedState.getLeg(intent, part.getLegId()).getMbps())
                    .toList();
            if (working.isEmpty()) {
                return Feed.Health.IMPAIRED;
            }
            isProtected &= working.stream()
                    .anyMatch(other -> working.stream()
                            .anyMatch(backup -> !Reservations.isPrimary(backup)
                                    && !backup.equals(other)
                                    && RequestChecker.areDiverse(other, backup)
                                    && routeTerms
                                            .listSharedGroups(other, backup)
                                            .isEmpty()));
        }
        return isProtected || intent.getBackupsCount() == 0 ? Feed.Health.OK : Feed.Health.UNPROTECTED;
    }

    private static boolean hasOutage(Reservation reservation, long startS, long endS) {
        return reservation.getDisruptionsList().stream()
                .anyMatch(outage -> Math.max(startS, outage.getStartS()) < Math.min(endS, outage.getEndS()));
    }

    private List<Reservation> listMembers(String feedId) {
        return origin.getReservations().values().stream()
                .filter(member -> Reservations.getFeedId(member).equals(feedId))
                .toList();
    }
}
