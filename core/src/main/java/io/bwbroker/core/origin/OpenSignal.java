package io.bwbroker.core.origin;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.proto.Signal;

/** A signal of the origin about one attempt, which the outbox repeats until it is answered. */
final class OpenSignal extends Outbox.AttemptEntry {
    private final Coordinator coordinator;
    private final Signal.Type type;

    /** Sends the signal. Its answer arrives in a later task. */
    OpenSignal(Coordinator coordinator, LocalAttempt local, Signal.Type type) {
        super(local);
        this.coordinator = coordinator;
        this.type = type;
        coordinator.getScheduler().getOutbox().add(this);
    }

    /** Reports the round trip to the timeouts of the origin. */
    void recordAnswer(long nowMs) {
        // Counting from the first send would lengthen the timeouts with every lost signal.
        coordinator.recordRoundTrip(nowMs - getLastSendMs());
    }

    /** Ends the repetition, and ignores later answers. */
    void close() {
        cancel();
        coordinator.unregisterAttempt(local);
    }

    @Override
    protected void send() {
        if (type == Signal.Type.COMMIT) {
            coordinator.getParticipant().sendCommit(local);
        } else {
            coordinator.getParticipant().sendFromOrigin(local, type);
        }
    }
}
