package io.bwbroker.core.disruption;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.ledger.Borders;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.origin.PendingCalls.PendingCall;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Ends everything from and toward one neighbour, in pages: the attempts in progress, then the allocations, then the pending credits. */
final class WriteOff {
    private final Termination order;
    private final StoreReader reader;
    private final Participant participant;
    private final NoticeSender notices;
    private final TerminationHandler terminations;
    private final Runnable completionListener;
    private final WriteOffResult.Builder result = WriteOffResult.newBuilder();
    private final Set<PendingCall<WriteOffResult>> calls = new LinkedHashSet<>();

    /** Starts once the record of {@code order} is durable. */
    WriteOff(
            Termination order,
            StoreReader reader,
            Participant participant,
            NoticeSender notices,
            TerminationHandler terminations,
            Runnable completionListener) {
        this.order = order;
        this.reader = reader;
        this.participant = participant;
        this.notices = notices;
        this.terminations = terminations;
        this.completionListener = completionListener;
        runAfterReplication(() -> endAttempts(
                participant.listBorderAttempts(order.getReservationId()).iterator()));
    }

    /** Answers at the end, or with the counts so far when the call times out. */
    void addCall(PendingCall<WriteOffResult> call) {
        calls.add(call);
        call.onTimeout(() -> answerCall(call));
    }

    private void endAttempts(Iterator<LocalAttempt> attempts) {
        for (int count = 0; count < Sweep.PAGE_SIZE && attempts.hasNext(); count++) {
            LocalAttempt local = attempts.next();
            // The origin has no COMMITTED for it, so nothing of it counts as delivered.
            Disruption disruption = order.getDisruption().toBuilder()
                    .setStartS(Math.min(
                            order.getDisruption().getStartS(), local.attempt().getStartS()))
                    .build();
            if (participant.findHold(local) == null) {
                endAllocation(local, disruption, /* unacknowledged= */ true);
                continue;
            }
            result.setHoldCount(result.getHoldCount() + 1);
            if (local.isOrigin()) {
                notices.relayNotice(local, disruption);
            } else {
                participant.writeOffHold(local);
                // An origin that has decided on this hold would otherwise repeat its COMMIT for good.
                terminations.startTermination(order.getActor(), local, disruption);
            }
        }
        runAfterReplication(attempts.hasNext() ? () -> endAttempts(attempts) : this::endAllocations);
    }

    /** Also ends those that a sibling's replacement has freed here, whose release the domains downstream still need. */
    private void endAllocations() {
        String neighbourId = order.getReservationId();
        long timeS = order.getDisruption().getStartS();
        runSweep(
                (history, cursor) -> history.listAttemptRecords(
                        cursor,
                        hold -> hold.getAllocation().getEndS() > timeS && Borders.crossesBorder(hold, neighbourId),
                        Sweep.PAGE_SIZE),
                attemptRecord -> endAllocation(
                        parseAttempt(attemptRecord.getHold()), order.getDisruption(), /* unacknowledged= */ false),
                this::presumeCredits);
    }

    /** The origin may still wait for an {@code unacknowledged} commit, even if this domain has released it. */
    private void endAllocation(LocalAttempt local, Disruption disruption, boolean unacknowledged) {
        AttemptRecord attemptRecord = reader.log().findAttemptRecord(local);
        Termination earlier = reader.log().findTermination(local.getReservationId());
        boolean started = earlier != null
                && earlier.getAttempt().equals(local.key())
                && earlier.getDisruption().getWrittenOffDomain().equals(order.getReservationId());
        if (!started
                && attemptRecord != null
                && attemptRecord.hasHold()
                && (unacknowledged || !attemptRecord.hasReleasedAtS())) {
            result.setAllocationCount(result.getAllocationCount() + (attemptRecord.hasReleasedAtS() ? 0 : 1));
            terminations.startTermination(order.getActor(), local, disruption);
        }
    }

    /** Completes the releases that wait for the neighbour, and takes over those that it was to repeat. */
    private void presumeCredits() {
        Table table = Table.PENDING_CREDIT;
        runSweep(
                (history, cursor) -> history.listPage(
                        table,
                        Hold.parser(),
                        hold -> table.createKey(hold.getDecision().getSeq()),
                        cursor,
                        Sweep.PAGE_SIZE),
                hold -> {
                    if (hold.getDownstreamDomain().equals(order.getReservationId())) {
                        participant.presumeReleased(parseAttempt(hold));
                    } else if (hold.getUpstreamDomain().equals(order.getReservationId())) {
                        terminations.startTermination(order.getActor(), parseAttempt(hold), order.getDisruption());
                    }
                },
                () -> {
                    result.setComplete(true);
                    completionListener.run();
                    List.copyOf(calls).forEach(this::answerCall);
                });
    }

    private <T> void runSweep(Sweep.PageReader<T> pageReader, Consumer<T> visitor, Runnable next) {
        Sweep<T> sweep = new Sweep<>(reader, () -> pageReader, visitor);
        sweep.start();
        sweep.runWhenIdle(next);
    }

    private void runAfterReplication(Runnable task) {
        reader.log().getOpenEntry().runWhenDurable(() -> reader.scheduler().enqueue(task));
    }

    private void answerCall(PendingCall<WriteOffResult> call) {
        calls.remove(call);
        call.completeAfterBarrier(new Reply.Success<>(result.build()));
    }

    private LocalAttempt parseAttempt(Hold hold) {
        return LocalAttempt.parseStored(hold.getAttempt(), order.getDisruption().getDomain());
    }
}
