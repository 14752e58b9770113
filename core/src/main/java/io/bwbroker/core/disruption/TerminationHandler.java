package io.bwbroker.core.disruption;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.origin.PendingCalls.PendingCall;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends reservations on an operator's word. This domain and those downstream release at once, so that no upstream carrier can
 * keep the capacity by not answering. The origin then releases the rest.
 */
public final class TerminationHandler {
    /** Within the timeout of a call. */
    private static final long COMPLETION_WAIT_MS = 3000;

    /** Keeps a write-off from occupying the state thread. */
    private static final int BATCH_SIZE = 256;

    private static final long RECOVERY_POLL_INTERVAL_MS = 1000;

    private final DomainState state;
    private final LeaderLog log;
    private final StoreReader reader;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final Participant participant;
    private final NoticeSender notices;
    private final SetMultimap<String, PendingCall<Termination>> callsByReservationId = LinkedHashMultimap.create();

    public TerminationHandler(
            DomainState state,
            LeaderLog log,
            StoreReader reader,
            Scheduler scheduler,
            BrokerEnvironment environment,
            Participant participant,
            NoticeSender notices) {
        this.state = state;
        this.log = log;
        this.reader = reader;
        this.scheduler = scheduler;
        this.environment = environment;
        this.participant = participant;
        this.notices = notices;
        announceStoredTerminations(-1);
    }

    /** A recovery can return more of them. {@code announcedCount} is the number of recovered records at the last reading. */
    private void announceStoredTerminations(long announcedCount) {
        long recoveredCount = state.getHeader().getRecoveredCount();
        if (recoveredCount != announcedCount) {
            reader.readHistory(
                    history -> history.listRows(Table.TERMINATION, Termination.parser()),
                    terminations -> terminations.stream()
                            .filter(termination -> !termination.getComplete())
                            .forEach(this::announce));
        }
        if (state.findRecoveryState() != null) {
            scheduler.schedule(RECOVERY_POLL_INTERVAL_MS, () -> announceStoredTerminations(recoveredCount));
        }
    }

    public void terminate(String actor, String reservationId, String reason, PendingCall<Termination> call) {
        checkReason(reason);
        long nowS = environment.getDomainTimeMs() / 1000;
        reader.readHistory(
                history -> history.listSegments(
                        nowS, allocation -> allocation.getReservationId().equals(reservationId)),
                segments -> {
                    Termination termination = findTermination(reservationId);
                    if (termination == null && segments.isEmpty()) {
                        call.complete(new Reply.Failure<>(
                                Reply.Kind.NOT_FOUND,
                                "reservation_id",
                                "this domain has no current or future allocation of " + reservationId));
                        return;
                    }
                    if (termination == null) {
                        termination = start(
                                actor,
                                segments.getFirst().getHold(),
                                createDisruption(reason).build());
                    }
                    callsByReservationId.put(reservationId, call);
                    scheduler.schedule(
                            termination.getComplete() ? 0 : COMPLETION_WAIT_MS, () -> answerCalls(reservationId));
                });
    }

    /** Ends everything that waits for {@code neighbourId} or crosses the border with it. A repetition changes nothing. */
    public void writeOff(String actor, String neighbourId, String reason, PendingCall<WriteOffResult> call) {
        checkReason(reason);
        Disruption disruption =
                createDisruption(reason).setWrittenOffDomain(neighbourId).build();
        int holdCount = participant.writeOffHolds(neighbourId);
        environment.logEvent("written_off", "", neighbourId + " by " + actor + ": " + reason);
        reader.readHistory(
                history -> history.listRows(Table.PENDING_CREDIT, Hold.parser()),
                holds -> holds.stream()
                        .filter(hold -> hold.getDownstreamDomain().equals(neighbourId))
                        .forEach(hold -> participant.presumeReleased(
                                LocalAttempt.parseStored(hold.getAttempt(), state.getDomainId()))));
        listBorderHolds(
                neighbourId,
                holds -> terminateBatches(
                        actor,
                        disruption,
                        holds,
                        () -> call.completeAfterBarrier(new Reply.Success<>(WriteOffResult.newBuilder()
                                .setHoldCount(holdCount)
                                .setAllocationCount(holds.size())
                                .build()))));
    }

    /** Lists the current and future allocations that cross the border with {@code neighbourId}. */
    public void listBorderHolds(String neighbourId, Consumer<List<Hold>> onResult) {
        long nowS = environment.getDomainTimeMs() / 1000;
        reader.readHistory(
                history -> history.listSegments(nowS, _ -> true).stream()
                        .map(Segment::getHold)
                        .filter(hold -> hold.getUpstreamDomain().equals(neighbourId)
                                || hold.getDownstreamDomain().equals(neighbourId))
                        .toList(),
                onResult);
    }

    private void terminateBatches(String actor, Disruption disruption, List<Hold> holds, Runnable onDone) {
        int count = Math.min(BATCH_SIZE, holds.size());
        holds.subList(0, count).forEach(hold -> start(actor, hold, disruption));
        if (count == holds.size()) {
            onDone.run();
        } else {
            log.getOpenEntry()
                    .runWhenDurable(() -> scheduler.enqueue(
                            () -> terminateBatches(actor, disruption, holds.subList(count, holds.size()), onDone)));
        }
    }

    private Termination start(String actor, Hold hold, Disruption disruption) {
        Termination termination = Termination.newBuilder()
                .setReservationId(hold.getAllocation().getReservationId())
                .setAttempt(hold.getAttempt())
                .setDisruption(disruption)
                .setActor(actor)
                .build();
        // No other domain may act on a termination that a failover can lose.
        log.append(LogRecord.newBuilder().setTermination(termination)).runWhenDurable(() -> {
            environment.logEvent(
                    "terminated", termination.getReservationId(), "by " + actor + ": " + disruption.getReason());
            scheduler.enqueue(() -> announce(termination));
        });
        return termination;
    }

    private void announce(Termination termination) {
        LocalAttempt local = LocalAttempt.parseStored(termination.getAttempt(), state.getDomainId());
        Disruption disruption = termination.getDisruption();
        notices.addNotice(local, disruption, () -> release(local, disruption), () -> {
            // An origin that has no such reservation answers before this domain has released.
            release(local, disruption);
            log.append(LogRecord.newBuilder()
                            .setTermination(termination.toBuilder().setComplete(true)))
                    .markAwaited();
            answerCalls(termination.getReservationId());
        });
    }

    /** The origin's release is begun by its coordinator, with the reservation. */
    private void release(LocalAttempt local, Disruption disruption) {
        if (!local.isOrigin()) {
            participant.terminate(local, disruption);
        }
        if (!local.isLast() && disruption.getWrittenOffDomain().equals(local.getDownstreamDomain())) {
            participant.presumeReleased(local);
        }
    }

    private void answerCalls(String reservationId) {
        for (PendingCall<Termination> call : callsByReservationId.removeAll(reservationId)) {
            call.completeAfterBarrier(new Reply.Success<>(Objects.requireNonNull(findTermination(reservationId))));
        }
    }

    private @Nullable Termination findTermination(String reservationId) {
        return log.find(Table.TERMINATION.createKey(ByteString.copyFromUtf8(reservationId)), Termination.parser());
    }

    private Disruption.Builder createDisruption(String reason) {
        return Disruption.newBuilder()
                .setDomain(state.getDomainId())
                .setReason(reason)
                .setStartS(environment.getDomainTimeMs() / 1000)
                .setEndS(Limits.MAX_TIME_S);
    }

    private static void checkReason(String reason) {
        InvalidInputException.checkRange("length of reason", reason.length(), 1, Limits.MAX_DETAIL_LENGTH);
    }
}
