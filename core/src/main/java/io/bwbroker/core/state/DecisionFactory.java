package io.bwbroker.core.state;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Creates the domain's next decision, which must be appended before another one is created. */
public record DecisionFactory(DomainState state, BrokerEnvironment environment) {
    /** Returns a hold with its admit decision. */
    public Hold.Builder createHold(LocalAttempt local, Allocation allocation, Offer offer) {
        return LoggedHold.createMessage(
                local, state.getNextDecisionSeq(), environment.getDomainTimeMs(), allocation, offer);
    }

    /** As {@link #createHold}, as a flat record. */
    public LoggedHold encodeHold(LocalAttempt local, Load load, OfferList offer, Hold extension) {
        return RecordCodec.encodeHold(
                local, state.getNextDecisionSeq(), environment.getDomainTimeMs(), load, offer, extension);
    }

    /** A null {@code refusal} admits. */
    public Decision.Builder createDecision(String reservationId, String attemptId, @Nullable Refusal refusal) {
        Decision.Builder decision = Decision.newBuilder()
                .setSeq(state.getNextDecisionSeq())
                .setReservationId(reservationId)
                .setAttempt(attemptId)
                .setAdmitted(refusal == null)
                .setTimeMs(environment.getDomainTimeMs());
        return refusal == null
                ? decision
                : decision.setReason(refusal.getReason().name().toLowerCase(Locale.ROOT))
                        .setDetail(refusal.getDetail());
    }
}
