package io.bwbroker.core.disruption;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.Sweep;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Repeats what this domain owes the downstream domains of an attempt, at most once for each attempt. A sweep finds an evicted one again. */
final class DownstreamDeliveries {
    interface Sender {
        /** Returns false if nothing more is to be sent. */
        boolean trySend();
    }

    private final class Delivery extends Outbox.AttemptEntry {
        private final Sender sender;

        Delivery(LocalAttempt local, Sender sender) {
            super(local);
            this.sender = sender;
        }

        @Override
        protected void send() {
            if (!sender.trySend() && deliveriesByAttempt.remove(local.key(), this)) {
                cancel();
            }
        }

        @Override
        protected List<String> getDomains() {
            return super.getDomains().subList(local.index(), local.attempt().getDomainsCount());
        }

        @Override
        protected Sweep<?> getSource() {
            return sweep;
        }

        @Override
        protected void onEvicted() {
            deliveriesByAttempt.remove(local.key(), this);
        }
    }

    private final Outbox outbox;
    private final Sweep<?> sweep;
    private final Map<ByteString, Delivery> deliveriesByAttempt = new HashMap<>();

    DownstreamDeliveries(Outbox outbox, Sweep<?> sweep) {
        this.outbox = outbox;
        this.sweep = sweep;
    }

    /** Does nothing if {@code local} has a delivery. */
    void startDelivery(LocalAttempt local, Sender sender) {
        if (!deliveriesByAttempt.containsKey(local.key())) {
            Delivery delivery = new Delivery(local, sender);
            deliveriesByAttempt.put(local.key(), delivery);
            outbox.add(delivery);
        }
    }

    boolean hasDelivery(LocalAttempt local) {
        return deliveriesByAttempt.containsKey(local.key());
    }

    /** Ends the delivery of {@code local}, which has been answered. Returns false if there is none. */
    boolean completeDelivery(LocalAttempt local) {
        Delivery delivery = deliveriesByAttempt.remove(local.key());
        if (delivery != null) {
            delivery.complete();
        }
        return delivery != null;
    }
}
