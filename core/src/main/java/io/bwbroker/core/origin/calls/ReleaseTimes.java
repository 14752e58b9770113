package io.bwbroker.core.origin.calls;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.ClockGuard;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Keeps the time of a release that cannot be recorded yet, such as one that waits for another change of its feed. A call that times out has
 * no further effect, but its repetition inherits its time. See journal/decisions/waiting-releases.md.
 */
final class ReleaseTimes {
    /** A client repeats a call within a {@code Retry-After} of at most 10 s, and that repetition may be shed. */
    private static final long RETENTION_MS = 30_000;

    private record ExpiredCall(long calledAtS, long expiryMs) {}

    private final BrokerEnvironment environment;
    /** In the order of their expiry. */
    private final SequencedMap<ByteString, ExpiredCall> expiredCallsByKey = new LinkedHashMap<>();

    ReleaseTimes(BrokerEnvironment environment) {
        this.environment = environment;
    }

    /** Returns the source of the release time of {@code call}, which has just arrived for the reservation or feed with {@code key}. */
    LongSupplier trackCall(ByteString key, PendingCall<?> call) {
        long calledAtS = environment.getDomainTimeMs() / 1000;
        call.onTimeout(() -> {
            expiredCallsByKey.putLast(
                    key, new ExpiredCall(selectTimeS(key, calledAtS), environment.getMonotonicMs() + RETENTION_MS));
            call.failWithoutOutcome();
        });
        return () -> selectTimeS(key, calledAtS);
    }

    /** The result is no earlier than the other domains accept. */
    private long selectTimeS(ByteString key, long calledAtS) {
        while (!expiredCallsByKey.isEmpty()
                && expiredCallsByKey.firstEntry().getValue().expiryMs <= environment.getMonotonicMs()) {
            expiredCallsByKey.pollFirstEntry();
        }
        ExpiredCall earlier = expiredCallsByKey.get(key);
        long nowS = environment.getDomainTimeMs() / 1000;
        return Math.clamp(
                earlier == null ? calledAtS : Math.min(earlier.calledAtS, calledAtS),
                nowS - ClockGuard.MAX_RELEASE_WAIT_S,
                nowS);
    }
}
