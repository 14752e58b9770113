package io.bwbroker.core.origin;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.proto.Signal;

/** A {@code HOLD}, {@code PROBE} or {@code QUOTE} that the origin repeats until it is answered. */
final class OpenSignal {
    final LocalAttempt local;
    final long firstSendMs;

    private final Coordinator coordinator;
    private final Signal.Type type;
    private long lastSendMs;

    /** Sends the signal. Its answer arrives in a later task. */
    OpenSignal(Coordinator coordinator, LocalAttempt local, Signal.Type type) {
        this.coordinator = coordinator;
        this.local = local;
        this.type = type;
        this.firstSendMs = coordinator.getMonotonicMs();
        send(firstSendMs);
    }

    long getLastSendMs() {
        return lastSendMs;
    }

    void resendIfSilent(long nowMs) {
        if (nowMs - lastSendMs >= coordinator.getResendIntervalMs(firstSendMs, nowMs)) {
            send(nowMs);
        }
    }

    /** Reports the round trip to the timeouts of the origin. */
    void recordAnswer(long nowMs) {
        // Counting from the first send would lengthen the timeouts with every lost signal.
        coordinator.recordRoundTrip(nowMs - lastSendMs);
    }

    private void send(long nowMs) {
        lastSendMs = nowMs;
        coordinator.getParticipant().sendFromOrigin(local, type);
    }
}
