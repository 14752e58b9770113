package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.state.NeighbourBudget;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.proto.Signal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The unanswered {@code PROBE}, {@code QUOTE} and {@code RELEASE} signals that this domain has relayed. They stay in the outbox so that
 * a new session repeats them at once. Timeouts are left to the origin.
 */
final class RelayedSignals {
    private final class RelayedSignal extends Outbox.AttemptEntry {
        private final Signal signal;

        RelayedSignal(LocalAttempt local, Signal signal) {
            super(local);
            this.signal = signal;
        }

        @Override
        protected void send() {
            environment.sendSignal(getNeighbourId(), signal);
        }

        /** The origin's markers cover the rest of the path. */
        @Override
        protected List<String> listSignalPath() {
            return List.of();
        }

        @Override
        protected void repeatAfterTimeout() {}

        @Override
        protected void onStalled() {
            markAnswered(local);
        }
    }

    private final Map<ByteString, RelayedSignal> entriesByAttempt = new HashMap<>();
    private final NeighbourBudget budget = new NeighbourBudget(NeighbourBudget.MAX_SIGNAL_BYTES);
    private final Outbox outbox;
    private final BrokerEnvironment environment;

    RelayedSignals(Outbox outbox, BrokerEnvironment environment) {
        this.outbox = outbox;
        this.environment = environment;
    }

    static boolean isKept(Signal.Type type) {
        return type == Signal.Type.PROBE || type == Signal.Type.QUOTE || type == Signal.Type.RELEASE;
    }

    void sendSignal(LocalAttempt local, Signal signal) {
        markAnswered(local);
        long byteCount = NeighbourBudget.estimateBytes(signal);
        if (!budget.hasCapacity(local.getUpstreamDomain(), byteCount)) {
            environment.sendSignal(local.getDownstreamDomain(), signal);
            return;
        }
        budget.addBytes(local.getUpstreamDomain(), byteCount);
        RelayedSignal entry = new RelayedSignal(local, signal);
        entriesByAttempt.put(local.key(), entry);
        outbox.add(entry);
    }

    void markAnswered(LocalAttempt local) {
        RelayedSignal entry = entriesByAttempt.isEmpty() ? null : entriesByAttempt.remove(local.key());
        if (entry != null) {
            budget.addBytes(local.getUpstreamDomain(), -NeighbourBudget.estimateBytes(entry.signal));
            entry.cancel();
        }
    }
}
