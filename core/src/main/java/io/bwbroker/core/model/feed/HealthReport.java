package io.bwbroker.core.model.feed;

import com.google.common.collect.Maps;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRecord;
import io.bwbroker.proto.FeedWatch;
import io.bwbroker.proto.Reservation;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Compares a feed's health with what its events have said so far, and sets the time at which the origin must look at it again. */
public final class HealthReport {
    private HealthReport() {}

    /** Returns the record that stores {@code state}, with an event for each change of its health. {@code cause} has the events' cause, domain and link. {@code pastEndS} is the time that has certainly passed. */
    public static FeedRecord.Builder createRecord(
            FeedState state, Topology topology, Event cause, long nowS, long pastEndS) {
        Feed.Builder feed = state.feed().toBuilder();
        FeedRecord.Builder record = FeedRecord.newBuilder();
        Feed.Health reported = feed.getReportedHealth();
        // The clocks may have jumped ahead. A feed whose health depends on that stays due.
        boolean endUncertain = !state.hasRemainingTime(nowS) && state.hasRemainingTime(pastEndS);
        Feed.Health health = endUncertain ? reported : state.getHealth(topology, nowS);
        boolean uncertain = endUncertain || (pastEndS < nowS && state.getHealth(topology, pastEndS) != health);
        Event.Builder event = cause.toBuilder().setRequestId(feed.getFeedId());
        if (!cause.getCause().isEmpty() && cause.getDomain().isEmpty()) {
            event.setDomain(feed.getReportedOutage().getDomain())
                    .setLink(feed.getReportedOutage().getLink());
        }
        boolean hasOutage = state.listLive(nowS).stream().anyMatch(live -> Reservations.isImpaired(live, nowS));
        if (state.hasRemainingTime(nowS)) {
            if (feed.hasReportedOutage()
                    && health != Feed.Health.IMPAIRED
                    && (reported == Feed.Health.IMPAIRED || !hasOutage)) {
                record.addEvents(event.setType(Event.Type.RESTORED));
                if (!hasOutage) {
                    feed.clearReportedOutage();
                }
            }
            if ((health != reported || (health == Feed.Health.OK && feed.getReportedUnprotected()))
                    && health != Feed.Health.IMPAIRED
                    && state.getIntent().getBackupsCount() > 0) {
                record.addEvents(
                        event.setType(health == Feed.Health.OK ? Event.Type.PROTECTED : Event.Type.UNPROTECTED));
                feed.setReportedUnprotected(health != Feed.Health.OK);
            }
        }
        if (!hasOutage && feed.getRefusedReroutesCount() > 0) {
            // The reroutes that separate two legs go on without an outage.
            Set<String> candidateIds = new FeedPlanner(state, topology, nowS)
                    .listRerouteCandidates().stream()
                            .map(Reservation::getRequestId)
                            .collect(Collectors.toSet());
            feed.clearRefusedReroutes()
                    .putAllRefusedReroutes(
                            Maps.filterKeys(state.feed().getRefusedReroutesMap(), candidateIds::contains));
        }
        OptionalLong dueS = uncertain ? OptionalLong.of(0) : findDueS(state, topology, health, nowS);
        setDueS(feed, dueS);
        return record.setFeed(feed.setReportedHealth(health));
    }

    /** Records in {@code feed} that a recovery has published {@code impairment} again. The origin's next pass reports its health. */
    public static void addImpairment(Feed.Builder feed, Event impairment) {
        feed.setReportedOutage(
                Disruption.newBuilder().setDomain(impairment.getDomain()).setLink(impairment.getLink()));
        setDueS(feed, OptionalLong.of(0));
    }

    private static void setDueS(Feed.Builder feed, OptionalLong dueS) {
        if (dueS.isPresent() && !feed.hasWatch()) {
            feed.setWatch(FeedWatch.newBuilder()
                    .setStartS(feed.getIntent().getStartS())
                    .setCustomer(feed.getCustomer())
                    .setFeedId(feed.getFeedId()));
        }
        if (feed.hasWatch()) {
            dueS.ifPresentOrElse(feed.getWatchBuilder()::setDueS, feed.getWatchBuilder()::clearDueS);
        }
    }

    /** A reroute or a pending release is due at once. Otherwise the end of an outage or of a gap changes the health, and the end of a disrupted reservation earns the credit. */
    private static OptionalLong findDueS(FeedState state, Topology topology, Feed.Health health, long nowS) {
        if (state.feed().getPendingReleasesCount() > 0
                || !new FeedPlanner(state, topology, nowS)
                        .listRerouteCandidates()
                        .isEmpty()) {
            return OptionalLong.of(0);
        }
        return LongStream.concat(
                        state.listBooked().stream()
                                .filter(Reservations::isDisrupted)
                                .flatMapToLong(reservation -> streamEndsS(reservation, nowS)),
                        state.listBooked().stream()
                                .mapToLong(Reservation::getStartS)
                                .filter(startS -> health != Feed.Health.OK
                                        && startS
                                                > Math.max(
                                                        nowS, state.getIntent().getStartS())))
                .min();
    }

    private static LongStream streamEndsS(Reservation reservation, long nowS) {
        return LongStream.concat(
                LongStream.of(reservation.getEndS()),
                reservation.getDisruptionsList().stream()
                        .mapToLong(Disruption::getEndS)
                        .filter(endS -> endS > nowS));
    }
}
