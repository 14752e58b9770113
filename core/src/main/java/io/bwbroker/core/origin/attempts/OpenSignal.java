package io.bwbroker.core.origin.attempts;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.proto.Signal;

/** A signal of the origin about one attempt, which the outbox repeats until it is answered. */
public final class OpenSignal extends Outbox.AttemptEntry {
    private final Attempts attempts;
    private final Signal.Type type;

    /** Sends the signal. Its answer arrives in a later task. */
    public OpenSignal(Attempts attempts, LocalAttempt local, Signal.Type type) {
        super(local);
        this.attempts = attempts;
        this.type = type;
        attempts.scheduler.getOutbox().add(this);
    }

    /** Reports the round trip to the timeouts of the origin. */
    public void recordAnswer(long nowMs) {
        // Counting from the first send would lengthen the timeouts with every lost signal.
        attempts.recordRoundTrip(nowMs - getLastSendMs());
    }

    /** Ends the repetition, and ignores later answers. */
    public void close() {
        cancel();
        attempts.unregisterAttempt(local);
    }

    @Override
    protected void send() {
        if (type == Signal.Type.COMMIT) {
            attempts.participant.sendCommit(local);
        } else {
            attempts.participant.sendFromOrigin(local, type);
        }
    }
}
