package io.bwbroker.core.disruption;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.ledger.Borders;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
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

/**
 * Ends everything from and toward one neighbour that existed at the time of the order, in pages: the holds, then the allocations,
 * then the pending credits. It finishes even if the neighbour returns.
 */
final class WriteOff {
    private final Termination order;
    private final StoreReader reader;
    private final Participant participant;
    private final NoticeSender notices;
    private final TerminationHandler terminations;
    private final Consumer<WriteOff> completionListener;
    private final WriteOffResult.Builder result = WriteOffResult.newBuilder();
    private final Set<PendingCall<WriteOffResult>> calls = new LinkedHashSet<>();

    /** Starts once the record of {@code order} is durable. */
    WriteOff(
            Termination order,
            StoreReader reader,
            Participant participant,
            NoticeSender notices,
            TerminationHandler terminations,
            Consumer<WriteOff> completionListener) {
        this.order = order;
        this.reader = reader;
        this.participant = participant;
        this.notices = notices;
        this.terminations = terminations;
        this.completionListener = completionListener;
        // The notice of the origin's own hold is not repeated.
        runAfterReplication(() -> notices.runWhenMigrated(() -> endAttempts(
                participant.listBorderAttempts(order.getReservationId()).iterator())));
    }

    /** Answers at the end, or with the counts so far when the call times out. */
    void addCall(PendingCall<WriteOffResult> call) {
        calls.add(call);
        call.onTimeout(() -> answerCall(call));
    }

    private void endAttempts(Iterator<LocalAttempt> attempts) {
        for (int count = 0; count < Sweep.PAGE_SIZE && attempts.hasNext(); count++) {
            LocalAttempt local = attempts.next();
            Hold hold = participant.findHold(local);
            if (hold == null || !Borders.isCovered(hold, order)) {
                continue;
            }
            Disruption disruption = Disruptions.markUnconfirmed(
                    order.getDisruption(), local.attempt().getStartS());
            result.setHoldCount(result.getHoldCount() + 1);
            if (local.getDownstreamDomain().equals(order.getReservationId())) {
                terminations.getOwedAborts().addAbort(local, disruption);
            }
            if (local.isOrigin()) {
                notices.relayNotice(local, disruption);
            } else {
                terminations.writeOffHold(order.getActor(), local, disruption);
            }
        }
        runAfterReplication(attempts.hasNext() ? () -> endAttempts(attempts) : this::endAllocations);
    }

    /**
     * Also ends those that a sibling's replacement has freed here, whose release the domains downstream still need. And those that
     * have ended during the absence, because the carrier on the neighbour's other side may have credited them.
     */
    private void endAllocations() {
        Termination scope = order;
        long timeS = order.getDisruption().getStartS();
        long absenceStartS = order.hasAbsenceStartS() ? order.getAbsenceStartS() : timeS;
        runSweep(
                (history, cursor) -> history.listAttemptRecords(
                        cursor,
                        hold -> hold.getAllocation().getEndS() > absenceStartS && Borders.isCovered(hold, scope),
                        Sweep.PAGE_SIZE),
                attemptRecord -> endAllocation(
                        parseAttempt(attemptRecord.getHold()),
                        attemptRecord.getHold().getAllocation().getEndS() > timeS
                                ? order.getDisruption()
                                : Disruptions.backdate(order.getDisruption(), absenceStartS)),
                this::presumeCredits);
    }

    private void endAllocation(LocalAttempt local, Disruption disruption) {
        AttemptRecord attemptRecord = reader.log().findAttemptRecord(local);
        if (!isTerminating(local)
                && attemptRecord != null
                && attemptRecord.hasHold()
                && !attemptRecord.hasReleasedAtS()) {
            result.setAllocationCount(result.getAllocationCount() + 1);
            terminations.startTermination(order.getActor(), local, disruption);
        }
    }

    /** Completes the releases that wait for the neighbour, and takes over those that it was to repeat. */
    private void presumeCredits() {
        runSweep(
                createHoldReader(Table.PENDING_CREDIT),
                hold -> {
                    if (!Borders.isCovered(hold, order)) {
                        return;
                    }
                    if (hold.getDownstreamDomain().equals(order.getReservationId())) {
                        participant.continueRelease(parseAttempt(hold));
                    } else if (!isTerminating(parseAttempt(hold))) {
                        terminations.startTermination(order.getActor(), parseAttempt(hold), order.getDisruption());
                    }
                },
                () -> {
                    result.setComplete(true);
                    completionListener.accept(this);
                    List.copyOf(calls).forEach(this::answerCall);
                });
    }

    /** Returns whether a write-off of this neighbour is still terminating {@code local}. */
    private boolean isTerminating(LocalAttempt local) {
        Termination earlier = reader.log().findTermination(local.getReservationId());
        return earlier != null
                && !earlier.getComplete()
                && earlier.getAttempt().equals(local.key())
                && earlier.getDisruption().getWrittenOffDomain().equals(order.getReservationId());
    }

    /** {@code table} has holds by seq. */
    static Sweep.PageReader<Hold> createHoldReader(Table table) {
        return (history, cursor) -> history.listPage(
                table, Hold.parser(), hold -> table.createKey(hold.getDecision().getSeq()), cursor, Sweep.PAGE_SIZE);
    }

    /** Returns whether this executes {@code stored}, the neighbour's present row. */
    boolean executesOrder(Termination stored) {
        return stored.getDisruption().equals(order.getDisruption()) && stored.getMaxHoldSeq() == order.getMaxHoldSeq();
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
