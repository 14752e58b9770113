package io.bwbroker.core.disruption;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Hold;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Sends a neighbour that returns after its write-off, or whose border has a link again, each {@code RELEASE} whose answer this domain has presumed. */
final class PresumedReleases {
    private final class Delivery extends Outbox.AttemptEntry {
        Delivery(LocalAttempt local) {
            super(local);
        }

        @Override
        protected void send() {
            if (isDue(local)) {
                participant.continueRelease(local);
            } else {
                deliveries.remove(local.key());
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
            deliveries.remove(local.key());
        }
    }

    private final StoreReader reader;
    private final Participant participant;
    private final Sweep<Hold> sweep;
    private final Map<ByteString, Delivery> deliveries = new HashMap<>();

    PresumedReleases(String domainId, StoreReader reader, Participant participant) {
        this.reader = reader;
        this.participant = participant;
        this.sweep = new Sweep<>(
                reader,
                () -> WriteOff.createHoldReader(Table.PRESUMED_RELEASE),
                hold -> startDelivery(LocalAttempt.parseStored(hold.getAttempt(), domainId)));
        participant.setReleasedListener(local -> {
            Delivery delivery = deliveries.remove(local.key());
            if (delivery != null) {
                delivery.complete();
            }
        });
    }

    /** Called whenever a neighbour connects, and after a recovery. */
    void startPass() {
        sweep.start();
    }

    private void startDelivery(LocalAttempt local) {
        if (!deliveries.containsKey(local.key()) && isDue(local)) {
            Delivery delivery = new Delivery(local);
            deliveries.put(local.key(), delivery);
            reader.scheduler().getOutbox().add(delivery);
        }
    }

    private boolean isDue(LocalAttempt local) {
        return participant.isConnected(local.getDownstreamDomain())
                && ReleaseStatuses.isPresumed(
                        Objects.requireNonNull(reader.log().findAttemptRecord(local)));
    }
}
