package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What the handlers of one term of leadership share. They are all discarded with it. */
public record LeaderContext(
        String domainId,
        int term,
        DomainState state,
        LeaderLog log,
        KeyValueStore store,
        Scheduler scheduler,
        ClockGuard clockGuard,
        BrokerEnvironment environment,
        BrokerOptions options) {
    public long getNowMs() {
        return scheduler.getNowMs();
    }

    public long getTimeMs() {
        return environment.getDomainTimeMs();
    }

    public ActiveConfig getConfig() {
        return state.getConfig();
    }

    /** Returns false while the admission rules are being compiled. No attempt may be evaluated until then. */
    public boolean areRulesReady() {
        return environment.prepareRules(getConfig().getMessage().getTerms().getAdmission());
    }

    /** Runs {@code task} once {@code key} is cached, unless leadership is lost first. */
    public void prefetch(ByteString key, Runnable task) {
        store.prefetch(key, () -> scheduler.schedule(0, task));
    }

    /** Returns a hold with the next decision. */
    public Hold.Builder createHold(LocalAttempt local, Allocation allocation, Offer offer) {
        return Hold.newBuilder()
                .setAttempt(local.key())
                .setDecision(createDecision(allocation.getReservationId(), local.getAttemptId(), null))
                .setAllocation(allocation)
                .setOffer(offer)
                .setUpstreamDomain(local.getUpstreamDomain())
                .setDownstreamDomain(local.getDownstreamDomain())
                .setPayer(local.getPayer())
                .setBillingTimeS(local.attempt().getArrivalMs() / 1000);
    }

    /** Returns the next decision, which must be appended before another one is created. A null refusal admits. */
    public Decision.Builder createDecision(String reservationId, String attemptId, @Nullable Refusal refusal) {
        Decision.Builder decision = Decision.newBuilder()
                .setSeq(state.getNextDecisionSeq())
                .setReservationId(reservationId)
                .setAttempt(attemptId)
                .setAdmitted(refusal == null)
                .setTimeMs(getTimeMs());
        return refusal == null
                ? decision
                : decision.setReason(refusal.getReason().name().toLowerCase(Locale.ROOT))
                        .setDetail(refusal.getDetail());
    }
}
