package io.bwbroker.core.disruption;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Hold;
import java.util.Objects;

/** Sends a downstream neighbour that is connected the {@code RELEASE} of each presumed credit, until it has adopted the figures. */
final class PresumedReleases {
    private final StoreReader reader;
    private final Participant participant;
    private final Sweep<Hold> sweep;
    private final DownstreamDeliveries deliveries;

    PresumedReleases(String domainId, StoreReader reader, Participant participant) {
        this.reader = reader;
        this.participant = participant;
        this.sweep = new Sweep<>(
                reader,
                () -> WriteOff.createHoldReader(Table.PRESUMED_RELEASE),
                hold -> startDelivery(LocalAttempt.parseStored(hold.getAttempt(), domainId)));
        this.deliveries = new DownstreamDeliveries(reader.scheduler().getOutbox(), sweep);
        participant.setReleasedListener(local -> {
            if (deliveries.hasDelivery(local) && !isPresumed(local)) {
                deliveries.completeDelivery(local);
            }
        });
        participant.setPresumedListener(local -> reader.scheduler().enqueue(() -> startDelivery(local)));
    }

    /** Called whenever a neighbour connects, and after a recovery. */
    void startPass() {
        sweep.start();
    }

    private void startDelivery(LocalAttempt local) {
        if (isDue(local)) {
            deliveries.startDelivery(local, () -> trySend(local));
        }
    }

    private boolean trySend(LocalAttempt local) {
        boolean due = isDue(local);
        if (due) {
            participant.continueRelease(local);
        }
        return due;
    }

    private boolean isDue(LocalAttempt local) {
        return participant.isConnected(local.getDownstreamDomain()) && isPresumed(local);
    }

    private boolean isPresumed(LocalAttempt local) {
        return ReleaseStatuses.isPresumed(Objects.requireNonNull(reader.log().findAttemptRecord(local)));
    }
}
