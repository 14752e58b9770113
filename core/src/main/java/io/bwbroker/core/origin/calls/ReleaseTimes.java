package io.bwbroker.core.origin.calls;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.ReleaseCalls;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.ReleaseCall;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the time of a release that cannot be recorded yet, because it is shed or waits for another change of its feed. Such a call has
 * no further effect, but its repetition inherits its time, also from another leader. See journal/decisions/waiting-releases.md.
 */
record ReleaseTimes(ReleaseCalls calls, LeaderLog log, BrokerEnvironment environment) {
    /** The time of one call. */
    final class CallTime {
        private final String customer;
        private final ByteString key;
        private long calledAtS;

        private CallTime(String customer, ByteString key, long waitedMs) {
            this.customer = customer;
            this.key = key;
            this.calledAtS = environment.getDomainTimeMs() / 1000 - waitedMs / 1000;
        }

        /** The result is no earlier than the other domains accept. */
        long getTimeS() {
            ReleaseCall earlier = findLogged(key);
            if (earlier != null) {
                calledAtS = Math.min(calledAtS, earlier.getCalledAtS());
            }
            long nowS = environment.getDomainTimeMs() / 1000;
            return Math.clamp(calledAtS, nowS - ClockGuard.MAX_RELEASE_WAIT_S, nowS);
        }

        /** Logs the time for a repetition of the call. */
        void appendRecord() {
            ReleaseCall.Builder call =
                    ReleaseCall.newBuilder().setCustomer(customer).setKey(key).setCalledAtS(getTimeS());
            log.append(LogRecord.newBuilder().setReleaseCall(call)).markAwaited();
        }
    }

    /** {@code call} is for the reservation or feed with {@code key}, and has waited {@code waitedMs} in its node. */
    CallTime trackCall(String customer, ByteString key, long waitedMs, PendingCall<?> call) {
        CallTime time = new CallTime(customer, key, waitedMs);
        call.onTimeout(() -> {
            time.appendRecord();
            call.failWithoutOutcome();
        });
        return time;
    }

    /** Nothing else bounds the number of these calls, and {@code key} may not exist. */
    void recordShedCall(String customer, ByteString key) {
        if (!log.isBacklogHalfFull() && (findLogged(key) != null || calls.hasCapacity(customer))) {
            new CallTime(customer, key, 0).appendRecord();
        }
    }

    private @Nullable ReleaseCall findLogged(ByteString key) {
        return calls.findCall(key, environment.getDomainTimeMs());
    }
}
