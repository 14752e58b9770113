package io.bwbroker.core.disruption;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Termination;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sends a downstream neighbour that returns the write-off of each hold toward it. It may have committed the attempt, because
 * {@code COMMIT} leaves before the sender's record is durable. It then has no hold, and so never inquires.
 */
final class OwedAborts {
    private final class Delivery extends Outbox.AttemptEntry {
        private final Termination row;

        Delivery(LocalAttempt local, Termination row) {
            super(local);
            this.row = row;
        }

        @Override
        protected void send() {
            AttemptRecord attemptRecord = reader.log().findAttemptRecord(local);
            if (attemptRecord != null && attemptRecord.hasHold()) {
                // The origin has decided after all, so its release takes over.
                onAborted(local);
            } else if (!participant.isConnected(local.getDownstreamDomain())) {
                awaitedNeighbourIds.add(local.getDownstreamDomain());
                deliveries.remove(local.key());
                cancel();
            } else if (participant.findHold(local) == null) {
                participant.terminate(local, row.getDisruption());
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
    private final Sweep<?> sweep;
    private final Map<ByteString, Delivery> deliveries = new HashMap<>();
    private final Set<String> awaitedNeighbourIds = new HashSet<>();

    /** {@code sweep} passes each row with {@code abort_owed} to {@link #startDelivery}. */
    OwedAborts(StoreReader reader, Participant participant, Sweep<?> sweep) {
        this.reader = reader;
        this.participant = participant;
        this.sweep = sweep;
    }

    /** Called before the hold of {@code local} is given up for {@code writeOff} of the downstream neighbour. */
    void addAbort(LocalAttempt local, Disruption writeOff) {
        Termination row = Termination.newBuilder()
                .setReservationId("abort:" + local.getAttemptId())
                .setAttempt(local.key())
                .setDisruption(writeOff)
                .setComplete(true)
                .setAbortOwed(true)
                .build();
        reader.log().append(LogRecord.newBuilder().setTermination(row));
        startDelivery(local, row);
    }

    void startDelivery(LocalAttempt local, Termination row) {
        if (!participant.isConnected(local.getDownstreamDomain())) {
            awaitedNeighbourIds.add(local.getDownstreamDomain());
        } else if (!deliveries.containsKey(local.key())) {
            Delivery delivery = new Delivery(local, row);
            deliveries.put(local.key(), delivery);
            reader.scheduler().getOutbox().add(delivery);
        }
    }

    void onNeighbourConnected(String neighbourId) {
        if (awaitedNeighbourIds.remove(neighbourId)) {
            sweep.start();
        }
    }

    void onAborted(LocalAttempt local) {
        Delivery delivery = deliveries.remove(local.key());
        if (delivery != null) {
            delivery.complete();
            reader.log()
                    .append(LogRecord.newBuilder()
                            .setTermination(delivery.row.toBuilder().clearAbortOwed()));
        }
    }
}
