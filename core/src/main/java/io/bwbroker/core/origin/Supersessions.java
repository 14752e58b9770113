package io.bwbroker.core.origin;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Sends {@code SUPERSEDE} along the path of a replacement while the release of the old reservation has stalled. A domain on both
 * paths would otherwise keep the old allocation for as long as a dead carrier keeps {@code RELEASE} from it.
 */
final class Supersessions {
    private final class Supersession extends Outbox.AttemptEntry {
        private final ByteString oldKey;

        Supersession(LocalAttempt replacement, ByteString oldKey) {
            super(replacement);
            this.oldKey = oldKey;
        }

        @Override
        protected void send() {
            if (Objects.requireNonNull(coordinator.getLog().findReservation(oldKey))
                            .getPhase()
                    == Reservation.Phase.RELEASING) {
                coordinator.getParticipant().sendFromOrigin(local, Signal.Type.SUPERSEDE);
            } else {
                onAnswer(local.key());
            }
        }

        @Override
        protected Sweep<?> getSource() {
            return coordinator.getResumer().getSweep();
        }

        @Override
        protected void onEvicted() {
            entriesByAttempt.remove(local.key());
        }
    }

    private final Coordinator coordinator;
    private final Map<ByteString, Supersession> entriesByAttempt = new HashMap<>();
    private final ListMultimap<ByteString, AllocationCheck> checksByAttempt = ArrayListMultimap.create();

    Supersessions(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** Does nothing unless {@code releasing} is replaced. */
    void start(Reservation releasing) {
        Reservation replacement = releasing.getReplacedBy().isEmpty()
                ? null
                : coordinator
                        .getLog()
                        .findReservation(
                                StoreKeys.createReservationKey(releasing.getCustomer(), releasing.getReplacedBy()));
        if (replacement != null
                && !replacement.getAttempt().isEmpty()
                && !entriesByAttempt.containsKey(replacement.getAttempt())) {
            Supersession entry =
                    new Supersession(coordinator.parseAttempt(replacement), Reservations.createKey(releasing));
            entriesByAttempt.put(replacement.getAttempt(), entry);
            coordinator.getScheduler().getOutbox().add(entry);
        }
    }

    void addCheck(ByteString attempt, AllocationCheck check) {
        checksByAttempt.put(attempt, check);
    }

    void removeCheck(ByteString attempt, AllocationCheck check) {
        checksByAttempt.remove(attempt, check);
    }

    void onAnswer(ByteString attempt) {
        checksByAttempt.removeAll(attempt).forEach(AllocationCheck::onSuperseded);
        Supersession entry = entriesByAttempt.remove(attempt);
        if (entry != null) {
            entry.complete();
        }
    }
}
