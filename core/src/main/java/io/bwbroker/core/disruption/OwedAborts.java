package io.bwbroker.core.disruption;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Termination;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/**
 * Sends a downstream neighbour that returns the write-off of each hold toward it. It may have committed the attempt, because
 * {@code COMMIT} leaves before the sender's record is durable. It then has no hold, and so never inquires.
 */
final class OwedAborts {
    private final StoreReader reader;
    private final Participant participant;
    private final Sweep<?> sweep;
    private final DownstreamDeliveries deliveries;
    private final Set<String> awaitedNeighbourIds = new HashSet<>();

    /** {@code sweep} passes each row with {@code abort_owed} to {@link #startDelivery}. */
    OwedAborts(StoreReader reader, Participant participant, Sweep<?> sweep) {
        this.reader = reader;
        this.participant = participant;
        this.sweep = sweep;
        this.deliveries = new DownstreamDeliveries(reader.scheduler().getOutbox(), sweep);
    }

    /** Called before the hold of {@code local} is given up for {@code writeOff} of the downstream neighbour. */
    void addAbort(LocalAttempt local, Disruption writeOff) {
        Termination row = Termination.newBuilder()
                .setReservationId(createRowId(local))
                .setAttempt(local.key())
                .setDisruption(writeOff)
                .setComplete(true)
                .setAbortOwed(true)
                .build();
        reader.log().append(LogRecord.newBuilder().setTermination(row));
        startDelivery(local, row);
    }

    void startDelivery(LocalAttempt local, Termination row) {
        if (participant.isConnected(local.getDownstreamDomain())) {
            deliveries.startDelivery(local, () -> trySend(local, row.getDisruption()));
        } else {
            awaitedNeighbourIds.add(local.getDownstreamDomain());
        }
    }

    private boolean trySend(LocalAttempt local, Disruption writeOff) {
        AttemptRecord attemptRecord = reader.log().findAttemptRecord(local);
        if (attemptRecord != null && attemptRecord.hasHold()) {
            // The origin has decided after all, so its release takes over.
            onAborted(local);
            return false;
        }
        if (!participant.isConnected(local.getDownstreamDomain())) {
            awaitedNeighbourIds.add(local.getDownstreamDomain());
            return false;
        }
        if (participant.findHold(local) == null) {
            participant.terminate(local, writeOff);
        }
        return true;
    }

    void onNeighbourConnected(String neighbourId) {
        if (awaitedNeighbourIds.remove(neighbourId)) {
            sweep.start();
        }
    }

    void onAborted(LocalAttempt local) {
        if (deliveries.completeDelivery(local)) {
            Termination row = Objects.requireNonNull(reader.log().findTermination(createRowId(local)));
            reader.log()
                    .append(LogRecord.newBuilder()
                            .setTermination(row.toBuilder().clearAbortOwed()));
        }
    }

    private static String createRowId(LocalAttempt local) {
        return "abort:" + local.getAttemptId();
    }
}
