package io.bwbroker.core.recovery;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Signal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an origin that was resumed without a neighbour from booking a lost request again. Every path of a request ends in the same
 * domain, which therefore looks for an attempt from before the loss. One read of the ledger serves all the holds that wait.
 */
final class LostAttemptSearch {
    private static final int MAX_WAITING_COUNT = 512;

    private record WaitingHold(LocalAttempt local, AttemptSignal signal) {}

    private final DomainState state;
    private final StoreReader reader;
    private final BrokerEnvironment environment;
    private final Participant participant;
    private final Map<ByteString, WaitingHold> waitingHolds = new LinkedHashMap<>();
    private boolean reading;

    /** The signal that is being dispatched after its search. */
    private @Nullable AttemptSignal clearedSignal;

    LostAttemptSearch(DomainState state, StoreReader reader, BrokerEnvironment environment, Participant participant) {
        this.state = state;
        this.reader = reader;
        this.environment = environment;
        this.participant = participant;
    }

    /** Returns true if the {@code HOLD} in {@code signal} needs a search. The origin repeats one that is dropped. */
    boolean interceptHold(LocalAttempt local, AttemptSignal signal) {
        if (getLossTimeMs(signal) == 0 || !local.isLast() || signal.equals(clearedSignal)) {
            return false;
        }
        if (waitingHolds.size() < MAX_WAITING_COUNT) {
            waitingHolds.putIfAbsent(local.key(), new WaitingHold(local, signal));
        }
        startSearch();
        return true;
    }

    private void startSearch() {
        if (reading || waitingHolds.isEmpty()) {
            return;
        }
        reading = true;
        List<WaitingHold> batch = List.copyOf(waitingHolds.values());
        ImmutableSet<String> reservationIds =
                batch.stream().map(hold -> hold.local.getReservationId()).collect(ImmutableSet.toImmutableSet());
        Map<String, Long> heldArrivalsMs = new HashMap<>();
        // First, so that a hold which commits during the read is not missed.
        state.getHolds().getLoggedHolds().forEach(hold -> addAttempt(heldArrivalsMs, hold.getAttempt()));
        reader.readHistory(history -> history.findCommittedHolds(reservationIds), holds -> {
            Map<String, Long> committedArrivalsMs = new HashMap<>();
            holds.forEach(hold ->
                    addAttempt(committedArrivalsMs, LocalAttempt.parseStored(hold.getAttempt(), state.getDomainId())));
            batch.forEach(hold -> finishSearch(
                    hold, hasLostAttempt(hold, heldArrivalsMs), hasLostAttempt(hold, committedArrivalsMs)));
            reading = false;
            startSearch();
        });
    }

    private static boolean hasLostAttempt(WaitingHold hold, Map<String, Long> firstArrivalsMs) {
        long firstArrivalMs = firstArrivalsMs.getOrDefault(hold.local.getReservationId(), Long.MAX_VALUE);
        return firstArrivalMs <= getLossTimeMs(hold.signal) && firstArrivalMs < hold.local.getArrivalMs();
    }

    private void finishSearch(WaitingHold hold, boolean isHeld, boolean isCommitted) {
        LocalAttempt local = hold.local;
        waitingHolds.remove(local.key());
        if (isHeld || isCommitted) {
            environment.sendSignal(
                    local.getUpstreamDomain(),
                    Signal.newBuilder()
                            .setType(Signal.Type.UNREACHABLE)
                            .setAttempt(local.key())
                            .setRefusal(local.createRefusal(
                                            Refusal.Reason.UNREACHABLE,
                                            "the origin has lost an earlier attempt of this request")
                                    .setRule(Limits.LOST_ATTEMPT_RULE)
                                    .setLostAttemptHeld(!isCommitted))
                            .build());
        } else {
            clearedSignal = hold.signal;
            participant.onAttemptSignal(local.getUpstreamDomain(), hold.signal);
            clearedSignal = null;
        }
    }

    private static void addAttempt(Map<String, Long> firstArrivalsMs, DecodedAttempt attempt) {
        firstArrivalsMs.merge(attempt.getReservationId(), attempt.getArrivalMs(), Math::min);
    }

    private static long getLossTimeMs(AttemptSignal signal) {
        return signal.extension().getContext().getLossTimeMs();
    }
}
