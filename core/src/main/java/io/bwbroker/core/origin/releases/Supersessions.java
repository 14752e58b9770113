package io.bwbroker.core.origin.releases;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.attempts.Attempts;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.Scheduler;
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
            if (Objects.requireNonNull(log.findReservation(oldKey)).getPhase() == Reservation.Phase.RELEASING) {
                participant.sendFromOrigin(local, Signal.Type.SUPERSEDE);
            } else {
                onAnswer(local.key());
            }
        }

        @Override
        protected Sweep<?> getSource() {
            return resumption.getSweep();
        }

        @Override
        protected void onEvicted() {
            entriesByAttempt.remove(local.key());
        }
    }

    private final LeaderLog log;
    private final Scheduler scheduler;
    private final Participant participant;
    private final Attempts attempts;
    private final Releases.Resumption resumption;
    private final Map<ByteString, Supersession> entriesByAttempt = new HashMap<>();

    Supersessions(
            LeaderLog log,
            Scheduler scheduler,
            Participant participant,
            Attempts attempts,
            Releases.Resumption resumption) {
        this.resumption = resumption;
        this.log = log;
        this.scheduler = scheduler;
        this.participant = participant;
        this.attempts = attempts;
    }

    /** Does nothing unless {@code releasing} is replaced. */
    void start(Reservation releasing) {
        Reservation replacement = releasing.getReplacedBy().isEmpty()
                ? null
                : log.findReservation(
                        StoreKeys.createReservationKey(releasing.getCustomer(), releasing.getReplacedBy()));
        if (replacement != null
                && !replacement.getAttempt().isEmpty()
                && !entriesByAttempt.containsKey(replacement.getAttempt())) {
            Supersession entry =
                    new Supersession(attempts.parseAttempt(replacement), Reservations.createKey(releasing));
            entriesByAttempt.put(replacement.getAttempt(), entry);
            scheduler.getOutbox().add(entry);
        }
    }

    void onAnswer(ByteString attempt) {
        Supersession entry = entriesByAttempt.remove(attempt);
        if (entry != null) {
            entry.complete();
        }
    }
}
