package io.bwbroker.core.disruption;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.ledger.Borders;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.origin.PendingCalls.PendingCall;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Ends reservations on an operator's word. This domain and those downstream release at once, so that no upstream carrier can
 * keep the capacity by not answering. The origin then releases the rest.
 */
public final class TerminationHandler {
    /** Within the timeout of a call. */
    private static final long COMPLETION_WAIT_MS = 3000;

    private static final long RECOVERY_POLL_INTERVAL_MS = 1000;

    private final DomainState state;
    private final LeaderLog log;
    private final StoreReader reader;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final Participant participant;
    private final NoticeSender notices;
    private final BatchQueue batches;
    private final SetMultimap<String, PendingCall<Termination>> callsByReservationId = LinkedHashMultimap.create();
    /** A neighbour has calls exactly while its write-off is in progress. */
    private final SetMultimap<String, PendingCall<WriteOffResult>> callsByNeighbourId = LinkedHashMultimap.create();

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
        this.batches = new BatchQueue(log, scheduler, notices::isOperating);
        resumeStoredTerminations(-1);
    }

    /** A recovery can return more of them. {@code resumedCount} is the number of recovered records at the last reading. */
    private void resumeStoredTerminations(long resumedCount) {
        long recoveredCount = state.getHeader().getRecoveredCount();
        if (recoveredCount != resumedCount) {
            reader.readHistory(
                    history -> history.listRows(
                            Table.TERMINATION, Termination.parser(), termination -> !termination.getComplete()),
                    terminations -> batches.addTasks(terminations, this::executeTermination));
        }
        if (state.findRecoveryState() != null) {
            scheduler.schedule(RECOVERY_POLL_INTERVAL_MS, () -> resumeStoredTerminations(recoveredCount));
        }
    }

    public void terminate(String actor, String reservationId, String reason, PendingCall<Termination> call) {
        checkReason(reason);
        long nowS = environment.getDomainTimeMs() / 1000;
        reader.readHistory(
                history -> history.listAttempts(
                        history.listAllocations(
                                nowS,
                                allocation -> allocation.getReservationId().equals(reservationId)),
                        _ -> true),
                attempts -> {
                    Termination termination = findTermination(reservationId);
                    if (termination == null && attempts.isEmpty()) {
                        call.complete(new Reply.Failure<>(
                                Reply.Kind.NOT_FOUND,
                                "reservation_id",
                                "this domain has no current or future allocation of " + reservationId));
                        return;
                    }
                    // The stored one may be the write-off of an earlier attempt's hold.
                    if (termination == null || !(attempts.isEmpty() || attempts.contains(termination.getAttempt()))) {
                        termination = startTermination(
                                actor,
                                attempts.getFirst(),
                                createDisruption(reason).build());
                    }
                    callsByReservationId.put(reservationId, call);
                    scheduler.schedule(
                            termination.getComplete() ? 0 : COMPLETION_WAIT_MS, () -> answerCalls(reservationId));
                });
    }

    /** Ends everything that waits for {@code neighbourId} or crosses the border with it. A repetition joins it, or changes nothing. */
    public void writeOff(String actor, String neighbourId, String reason, PendingCall<WriteOffResult> call) {
        checkReason(reason);
        boolean inProgress = callsByNeighbourId.containsKey(neighbourId);
        callsByNeighbourId.put(neighbourId, call);
        if (inProgress) {
            return;
        }
        Disruption disruption =
                createDisruption(reason).setWrittenOffDomain(neighbourId).build();
        List<ByteString> heldAttempts = state.getHolds().getHolds().stream()
                .filter(hold -> hold.getUpstreamDomain().equals(neighbourId))
                .map(Hold::getAttempt)
                .toList();
        int holdCount = participant.writeOffHolds(neighbourId);
        // An origin that has decided on such a hold would otherwise repeat its COMMIT for good.
        heldAttempts.forEach(attempt -> startTermination(actor, attempt, disruption));
        environment.logEvent("written_off", "", neighbourId + " by " + actor + ": " + reason);
        listBorderAttempts(neighbourId, attempts -> {
            batches.addTasks(attempts, attempt -> startTermination(actor, attempt, disruption));
            WriteOffResult result = WriteOffResult.newBuilder()
                    .setHoldCount(holdCount)
                    .setAllocationCount(attempts.size())
                    .build();
            presumeCredits(
                    neighbourId,
                    () -> callsByNeighbourId
                            .removeAll(neighbourId)
                            .forEach(waiting -> waiting.completeAfterBarrier(new Reply.Success<>(result))));
        });
    }

    /** Lists the serialized attempts of the current and future allocations that cross the border with {@code neighbourId}. */
    public void listBorderAttempts(String neighbourId, Consumer<List<ByteString>> onResult) {
        long nowS = environment.getDomainTimeMs() / 1000;
        Predicate<Allocation> filter =
                Borders.createAllocationFilter(state.getConfig().getTopology(), state.getDomainId(), neighbourId);
        reader.readHistory(
                history -> history.listAttempts(
                        history.listAllocations(nowS, filter), hold -> Borders.crossesBorder(hold, neighbourId)),
                onResult);
    }

    /** Completes the releases that wait for {@code neighbourId}. {@code onDone} follows them, and all earlier tasks. */
    private void presumeCredits(String neighbourId, Runnable onDone) {
        reader.readHistory(
                history -> history.listRows(
                        Table.PENDING_CREDIT,
                        Hold.parser(),
                        hold -> hold.getDownstreamDomain().equals(neighbourId)),
                holds -> {
                    batches.addTasks(holds, hold -> participant.presumeReleased(parseAttempt(hold.getAttempt())));
                    batches.addTask(onDone);
                });
    }

    private Termination startTermination(String actor, ByteString attempt, Disruption disruption) {
        Termination termination = Termination.newBuilder()
                .setReservationId(parseAttempt(attempt).getReservationId())
                .setAttempt(attempt)
                .setDisruption(disruption)
                .setActor(actor)
                .build();
        // No other domain may act on a termination that a failover can lose.
        log.append(LogRecord.newBuilder().setTermination(termination)).runWhenDurable(() -> {
            environment.logEvent(
                    "terminated", termination.getReservationId(), "by " + actor + ": " + disruption.getReason());
            scheduler.enqueue(() -> executeTermination(termination));
        });
        return termination;
    }

    /** The origin's release is begun by its coordinator, when it gets the notice. */
    private void executeTermination(Termination termination) {
        LocalAttempt local = parseAttempt(termination.getAttempt());
        if (!local.isOrigin()) {
            releaseSegment(termination, 0);
        }
        notices.addNotice(local, termination.getDisruption(), () -> {
            log.append(LogRecord.newBuilder()
                            .setTermination(termination.toBuilder().setComplete(true)))
                    .markAwaited();
            answerCalls(termination.getReservationId());
        });
    }

    /** Releases here and downstream, and repeats that until the credit shows that the downstream domains have released. */
    private void releaseSegment(Termination termination, int sendCount) {
        LocalAttempt local = parseAttempt(termination.getAttempt());
        Segment segment = log.findSegment(local);
        if (segment != null && (!segment.hasHold() || (segment.hasReleasedAtS() && !segment.getCreditPending()))) {
            return;
        }
        participant.terminate(local, termination.getDisruption());
        if (Disruptions.isWriteOff(termination.getDisruption(), local.getDomain(), local.getDownstreamDomain())) {
            participant.presumeReleased(local);
        } else if (!local.isLast()) {
            scheduler.schedule(
                    NoticeSender.getIntervalMs(termination.getDisruption(), sendCount),
                    () -> batches.addTask(() -> releaseSegment(termination, sendCount + 1)));
        }
    }

    private LocalAttempt parseAttempt(ByteString attempt) {
        return LocalAttempt.parseStored(attempt, state.getDomainId());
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
