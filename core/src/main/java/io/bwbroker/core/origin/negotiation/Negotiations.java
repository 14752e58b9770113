package io.bwbroker.core.origin.negotiation;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.origin.attempts.Attempts;
import io.bwbroker.core.origin.attempts.Deadline;
import io.bwbroker.core.origin.attempts.Sequences;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.origin.routing.RouteMemory;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.RecoveryStates;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The setups and quotes in progress, their deadlines, and the dependencies that they share. */
public final class Negotiations {
    final DomainState state;
    final LeaderLog log;
    final Scheduler scheduler;
    final BrokerEnvironment environment;
    final Participant participant;
    final Feeds feeds;
    final RequestResolver resolver;
    final Sequences sequences;
    final Attempts attempts;
    final RouteMemory memory;
    final PriceSurveys surveys = new PriceSurveys(this);
    final LongSearches longSearches = new LongSearches();

    private final Route localRoute;
    private final Scheduler.PeriodicCheck progressCheck;

    /** Oldest first. */
    private final Set<Negotiation> negotiations = new LinkedHashSet<>();

    private long lastCheckMs = Long.MIN_VALUE;

    public Negotiations(
            DomainState state,
            LeaderLog log,
            Scheduler scheduler,
            BrokerEnvironment environment,
            Participant participant,
            Feeds feeds,
            RequestResolver resolver,
            Sequences sequences,
            Attempts attempts) {
        this.state = state;
        this.log = log;
        this.scheduler = scheduler;
        this.environment = environment;
        this.participant = participant;
        this.feeds = feeds;
        this.resolver = resolver;
        this.sequences = sequences;
        this.attempts = attempts;
        this.memory = new RouteMemory(state, scheduler);
        this.localRoute = new Route(List.of(state.getDomainId()), List.of());
        this.progressCheck = scheduler.createPeriodicCheck(this::checkProgress);
    }

    /** {@code restartAction} cancels the negotiation, and starts one with a later time than {@code arrivalMs}. */
    public Deadline createDeadline(long arrivalMs, Runnable restartAction) {
        long arrivalAgeMs = Math.max(0, environment.getDomainTimeMs() - arrivalMs);
        return new Deadline(scheduler, attempts.getRecentDelays(), arrivalAgeMs, restartAction);
    }

    Deadline createQuoteDeadline() {
        return new Deadline(scheduler, attempts.getRecentDelays(), /* arrivalAgeMs= */ 0, /* restartAction= */ null);
    }

    public void startNegotiation(Negotiation negotiation) {
        negotiations.add(negotiation);
        progressCheck.ensureScheduled();
        negotiation.start();
    }

    void removeNegotiation(Negotiation negotiation) {
        negotiations.remove(negotiation);
        negotiation.endSearch();
    }

    DecodedAttempt createAttempt(Reservation reservation, Route route) {
        return DecodedAttempt.encodeAtOrigin(Attempt.newBuilder()
                .setTerm(log.getTerm())
                .setSequence(sequences.takeSequence())
                .addAllDomains(route.domains())
                .addAllLinks(route.links())
                .setCustomer(reservation.getCustomer())
                .setRequestId(reservation.getRequestId())
                .setSource(reservation.getSource())
                .setDestination(reservation.getDestination())
                .setMbps(reservation.getMbps())
                .setStartS(reservation.getStartS())
                .setEndS(reservation.getEndS())
                .setArrivalMs(reservation.getArrivalMs())
                .build());
    }

    /** Returns the route that does not leave this domain. */
    Route getLocalRoute() {
        return localRoute;
    }

    /** Returns whether {@code refusal} only shows that the request has an earlier attempt, which a scan may return. */
    public boolean reportsLostAttempt(Refusal refusal) {
        return refusal.getRule().equals(Limits.LOST_ATTEMPT_RULE)
                && refusal.getReason() == Refusal.Reason.UNREACHABLE
                && hasPendingScans();
    }

    public boolean hasPendingScans() {
        return RecoveryStates.hasPendingScans(state.getHeaderView().getRecovery());
    }

    private boolean checkProgress() {
        long nowMs = scheduler.getMonotonicMs();
        // The many negotiations that finish in time are never visited.
        List<Negotiation> overdue = negotiations.stream()
                .takeWhile(negotiation -> nowMs - negotiation.getStartMs() >= Outbox.MIN_INTERVAL_MS)
                .toList();
        if (!overdue.isEmpty()) {
            // After a pause of this thread, the answers may be waiting in the sockets.
            long intervalMs = nowMs - Math.max(lastCheckMs, overdue.getFirst().getStartMs());
            attempts.getRecentDelays().recordDelay(intervalMs < Outbox.MIN_INTERVAL_MS ? 0 : intervalMs, nowMs);
        }
        lastCheckMs = nowMs;
        for (Negotiation negotiation : overdue) {
            // The refusal of one member ends its whole group.
            if (negotiations.contains(negotiation)) {
                negotiation.checkProgress(nowMs);
            }
        }
        return !negotiations.isEmpty();
    }
}
