package io.bwbroker.core.disruption;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Ends reservations on an operator's word. The origin is asked first, so that it orders the termination and any replacement. If it
 * does not answer, this domain and those downstream release by themselves, so no upstream carrier can keep the capacity.
 */
public final class TerminationHandler {
    /** A shorter time without a session is no evidence that a neighbour is down, because a change of leader on either side causes one. */
    private static final long MIN_ABSENCE_MS = 2000;

    private final class TerminationNotice extends NoticeSender.Notice {
        private final Termination termination;
        private boolean requestPending;

        TerminationNotice(LocalAttempt local, Termination termination) {
            notices.super(local, termination.getDisruption(), sweep);
            this.termination = termination;
        }

        @Override
        protected void onStalled() {
            if (!local.isOrigin()) {
                Disruption dated = requestPending
                        ? Disruptions.backdate(disruption, local.attempt().getStartS())
                        : disruption;
                ownReleases.startDelivery(local, () -> tryOwnRelease(local, dated));
            }
        }

        /**
         * A write-off may yet end a pending request, after which nothing may stay charged. A decided replacement comes first, so the
         * timeout of the origin starts again.
         */
        @Override
        void onDeferred(boolean pending) {
            requestPending |= pending;
            if (!pending && !Disruptions.isWriteOff(disruption)) {
                markAnswered();
                reader.scheduler().schedule(Outbox.MIN_INTERVAL_MS, () -> execute(termination));
            }
        }

        @Override
        void onNoted(String replacementId) {
            if (termination.equals(log.findTermination(termination.getReservationId()))) {
                log.append(LogRecord.newBuilder()
                                .setTermination(termination.toBuilder()
                                        .setComplete(true)
                                        .setReplacedBy(replacementId)))
                        .markAwaited();
            }
            AttemptRecord attemptRecord = log.findAttemptRecord(local);
            if (attemptRecord != null
                    && ReleaseStatuses.awaitsCredit(attemptRecord)
                    && attemptRecord.getAwaitsUpstreamRelease()) {
                participant.continueRelease(local);
            }
            if (replacementId.isEmpty()) {
                // An origin that has lost the reservation answers without a RELEASE.
                onStalled();
            }
            callsByReservationId
                    .removeAll(termination.getReservationId())
                    .forEach(call -> answerCall(termination.getReservationId(), call));
        }
    }

    private final DomainState state;
    private final LeaderLog log;
    private final StoreReader reader;
    private final BrokerEnvironment environment;
    private final Participant participant;
    private final NoticeSender notices;

    /** The last {@code Hold.decision.seq} before this leadership, and before its recovery. */
    private final long inheritedHoldSeq;

    private final Sweep<Termination> sweep;
    private final PresumedReleases presumedReleases;
    private final OwedAborts owedAborts;
    private final DownstreamDeliveries ownReleases;
    private final SetMultimap<String, PendingCall<Termination>> callsByReservationId = LinkedHashMultimap.create();
    private final Map<String, WriteOff> writeOffsByNeighbourId = new HashMap<>();

    public TerminationHandler(
            DomainState state,
            StoreReader reader,
            BrokerEnvironment environment,
            Participant participant,
            NoticeSender notices) {
        this.state = state;
        this.log = reader.log();
        this.reader = reader;
        this.environment = environment;
        this.participant = participant;
        this.notices = notices;
        this.inheritedHoldSeq = state.getNextDecisionSeq() - 1;
        notices.setSettlementCheck(this::settleWithoutUpstream);
        this.presumedReleases = new PresumedReleases(state.getDomainId(), reader, participant);
        this.sweep = new Sweep<>(reader, () -> TerminationHandler::readIncomplete, this::execute);
        this.owedAborts = new OwedAborts(reader, participant, sweep);
        this.ownReleases = new DownstreamDeliveries(reader.scheduler().getOutbox(), sweep);
        participant.setAbortedListener(local -> {
            owedAborts.onAborted(local);
            ownReleases.completeDelivery(local);
        });
    }

    /** Releases here and downstream. Returns false once the credit or {@code ABORTED} shows that the downstream domains keep nothing. */
    private boolean tryOwnRelease(LocalAttempt local, Disruption disruption) {
        // A recovery may not have returned the attempt record yet.
        if (log.findAttemptRecord(local) != null && !isOwnReleaseFinished(local, disruption)) {
            participant.terminate(local, disruption);
        }
        return !isOwnReleaseFinished(local, disruption);
    }

    private boolean isOwnReleaseFinished(LocalAttempt local, Disruption disruption) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        return attemptRecord != null
                && (attemptRecord.hasHold()
                        ? ReleaseStatuses.isCredited(attemptRecord)
                        : local.isLast()
                                || Disruptions.isWriteOff(disruption, local.getDomain(), local.getDownstreamDomain()));
    }

    OwedAborts getOwedAborts() {
        return owedAborts;
    }

    /** Continues the terminations and write-offs that an earlier leader has begun, or a recovery has returned. */
    public void resumeTerminations() {
        sweep.start();
        writeOffOrphanedHolds();
    }

    /** Ends the holds of domains that are no neighbours any more. The owner of the last link had no hold when it removed it, so an {@code ABORT} was lost. */
    public void writeOffOrphanedHolds() {
        for (LoggedHold hold : state.getHolds().getLoggedHolds()) {
            String upstreamId = hold.getUpstreamDomain();
            if (!upstreamId.isEmpty()
                    && !state.getConfig()
                            .getTopology()
                            .getNeighbours(state.getDomainId())
                            .contains(upstreamId)) {
                Disruption disruption = createDisruption("the border has no link any more")
                        .setWrittenOffDomain(upstreamId)
                        .build();
                writeOffHold(
                        "",
                        parseAttempt(hold.getAttemptKey()),
                        Disruptions.markUnconfirmed(disruption, hold.getLoad().startS()));
            }
        }
    }

    void writeOffHold(String actor, LocalAttempt local, Disruption disruption) {
        participant.writeOffHold(local, disruption);
        // An origin that has decided on this hold would otherwise repeat its COMMIT for good.
        startTermination(actor, local, disruption);
    }

    /** Ends the write-off of a neighbour that has returned, and sends it the releases that it has missed. */
    public void onNeighbourConnected(String neighbourId) {
        Termination order = log.findTermination(neighbourId);
        if (order != null && !order.getReconnected()) {
            appendOrder(limitOrder(order).setReconnected(true));
        }
        presumedReleases.startPass();
        owedAborts.onNeighbourConnected(neighbourId);
    }

    /** Logs the start of a lasting absence as a row without a disruption, so that a later leader's write-off covers all of it. */
    public void onNeighbourDisconnected(String neighbourId) {
        reader.scheduler().schedule(MIN_ABSENCE_MS, () -> {
            if (participant.getAbsenceMs(neighbourId) < MIN_ABSENCE_MS
                    || state.getHeader().getVerifiedTerm() == 0) {
                return;
            }
            Termination stored = log.findTermination(neighbourId);
            if (stored == null || (stored.getComplete() && stored.getReconnected())) {
                appendOrder(Termination.newBuilder()
                        .setReservationId(neighbourId)
                        .setComplete(true)
                        .setAbsenceStartS(getAbsenceStartS(neighbourId)));
            }
        });
    }

    /** A loss of data can bring back the row of an absence that has ended since. */
    private long getAbsenceStartS(String neighbourId) {
        long startS = (environment.getDomainTimeMs() - participant.getAbsenceMs(neighbourId)) / 1000;
        Termination stored = log.findTermination(neighbourId);
        return stored != null
                        && stored.hasAbsenceStartS()
                        && !stored.getReconnected()
                        && !state.getHeader().hasRecovery()
                        && stored.getAbsenceStartS() >= state.getHeader().getSuspendedUntilMs() / 1000
                ? Math.min(startS, stored.getAbsenceStartS())
                : startS;
    }

    /** Returns whether {@code local} is settled. If the write-off of its upstream neighbour has skipped it, {@code termination} now ends it. */
    private boolean settleWithoutUpstream(LocalAttempt local, Disruption termination) {
        String upstreamId = local.getUpstreamDomain();
        Termination order =
                local.isOrigin() || participant.isConnected(upstreamId) ? null : log.findTermination(upstreamId);
        if (order != null && order.hasDisruption() && order.getComplete()) {
            AttemptRecord attemptRecord = log.findAttemptRecord(local);
            if (attemptRecord != null && attemptRecord.hasHold() && !attemptRecord.hasReleasedAtS()) {
                startTermination(
                        order.getActor(), local, Disruptions.backdate(order.getDisruption(), termination.getStartS()));
            }
        }
        return participant.isSettledWithoutUpstream(local);
    }

    /** Keeps an order of format version 3 from covering later holds. */
    private Termination.Builder limitOrder(Termination order) {
        return order.hasMaxHoldSeq() ? order.toBuilder() : order.toBuilder().setMaxHoldSeq(inheritedHoldSeq);
    }

    private void appendOrder(Termination.Builder order) {
        if (order.getComplete() && order.getReconnected()) {
            order.clearDisruption();
        }
        log.append(LogRecord.newBuilder().setTermination(order));
    }

    public void terminate(String actor, String reservationId, String reason, PendingCall<Termination> call) {
        Disruption disruption = createDisruption(reason).build();
        Termination earlier = log.findTermination(reservationId);
        if (earlier != null
                && !earlier.getComplete()
                && earlier.getDisruption().getWrittenOffDomain().isEmpty()) {
            awaitCompletion(reservationId, call);
            return;
        }
        reader.readHistory(history -> history.findLiveHolds(reservationId, disruption.getStartS()), liveHolds -> {
            // A release during the read has come first.
            List<Hold> holds = liveHolds.stream()
                    .filter(hold -> !Objects.requireNonNull(log.findAttemptRecord(hold.getAttempt()))
                            .hasReleasedAtS())
                    .toList();
            Termination stored = log.findTermination(reservationId);
            // The stored one may be the write-off of an earlier attempt's hold.
            if (!holds.isEmpty()
                    && (stored == null
                            || holds.stream()
                                    .noneMatch(hold -> hold.getAttempt().equals(stored.getAttempt())))) {
                startTermination(actor, parseAttempt(holds.getFirst().getAttempt()), disruption);
                awaitCompletion(reservationId, call);
            } else if (stored == null || stored.getAttempt().isEmpty()) {
                call.complete(new Reply.Failure<>(
                        Reply.Kind.NOT_FOUND,
                        "reservation_id",
                        "this domain has no current or future allocation of " + reservationId));
            } else if (!stored.getComplete()) {
                awaitCompletion(reservationId, call);
            } else {
                if (!holds.isEmpty()
                        && disruption.getStartS() - stored.getDisruption().getStartS() > Limits.DEADLINE_MS / 1000) {
                    // The origin has claimed a replacement and sent no RELEASE.
                    new TerminationNotice(parseAttempt(stored.getAttempt()), stored).onStalled();
                }
                answerCall(reservationId, call);
            }
        });
    }

    /** Ends everything that waits for {@code neighbourId} or crosses the border with it. A repetition joins it, or changes nothing. */
    public void writeOff(String actor, String neighbourId, String reason, PendingCall<WriteOffResult> call) {
        long absenceMs = participant.getAbsenceMs(neighbourId);
        Termination order = Termination.newBuilder()
                .setReservationId(neighbourId)
                .setDisruption(createDisruption(reason).setWrittenOffDomain(neighbourId))
                .setActor(actor)
                .setMaxHoldSeq(state.getNextDecisionSeq() - 1)
                .setAbsenceStartS(getAbsenceStartS(neighbourId))
                .build();
        if (neighbourId.equals(state.getDomainId())
                || state.getConfig().getMessage().getDirectory().getDomainsList().stream()
                        .noneMatch(domain -> domain.getId().equals(neighbourId))) {
            throw new InvalidInputException(
                    Reply.Kind.NOT_FOUND, "neighbour", "the directory has no other domain " + neighbourId);
        }
        if (participant.isConnected(neighbourId)) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT,
                    "neighbour",
                    neighbourId + " is connected; terminate its reservations instead");
        }
        if (absenceMs < MIN_ABSENCE_MS) {
            reader.scheduler()
                    .schedule(
                            MIN_ABSENCE_MS - absenceMs,
                            () -> call.runHandler(() -> writeOff(actor, neighbourId, reason, call)));
            return;
        }
        Termination stored = log.findTermination(neighbourId);
        if (stored != null && !stored.getComplete() && !stored.getReconnected()) {
            startWriteOff(stored).addCall(call);
            return;
        }
        appendOrder(order.toBuilder());
        environment.logEvent("written_off", "", neighbourId + " by " + actor + ": " + reason);
        startWriteOff(order).addCall(call);
    }

    void startTermination(String actor, LocalAttempt local, Disruption disruption) {
        boolean unconfirmed = Disruptions.isWriteOff(disruption, state.getDomainId(), local.getUpstreamDomain())
                && participant.isUnacknowledged(local);
        Termination termination = Termination.newBuilder()
                .setReservationId(local.getReservationId())
                .setAttempt(local.key())
                .setDisruption(unconfirmed ? Disruptions.markUnconfirmed(disruption, local.getStartS()) : disruption)
                .setActor(actor)
                .build();
        // No other domain may act on a termination that a failover can lose. The order of a write-off is durable
        // already.
        PendingEntry entry = log.append(LogRecord.newBuilder().setTermination(termination));
        if (disruption.getWrittenOffDomain().isEmpty()) {
            entry.runWhenDurable(() -> {
                environment.logEvent(
                        "terminated", termination.getReservationId(), "by " + actor + ": " + disruption.getReason());
                reader.scheduler().enqueue(() -> execute(termination));
            });
        } else {
            execute(termination);
        }
    }

    private void execute(Termination termination) {
        if (!termination.equals(log.findTermination(termination.getReservationId()))) {
            return;
        }
        if (termination.getAttempt().isEmpty()) {
            startWriteOff(termination);
            return;
        }
        if (termination.getAbortOwed()) {
            owedAborts.startDelivery(parseAttempt(termination.getAttempt()), termination);
            return;
        }
        TerminationNotice notice = new TerminationNotice(parseAttempt(termination.getAttempt()), termination);
        notice.start();
        if (Disruptions.isWriteOff(
                termination.getDisruption(), state.getDomainId(), notice.local.getUpstreamDomain())) {
            // In a task of its own, because the answer to the release is seen late, and so must not fill a sweep's
            // window.
            reader.scheduler().enqueue(notice::markStalled);
        }
    }

    /** An earlier order of a neighbour that has returned meanwhile may still be running, and then finishes beside this one. */
    private WriteOff startWriteOff(Termination stored) {
        Termination order = limitOrder(stored).build();
        String neighbourId = order.getReservationId();
        WriteOff running = writeOffsByNeighbourId.get(neighbourId);
        if (running == null || !running.executesOrder(order)) {
            running = new WriteOff(order, reader, participant, notices, this, finished -> {
                if (writeOffsByNeighbourId.remove(neighbourId, finished)) {
                    appendOrder(Objects.requireNonNull(log.findTermination(neighbourId)).toBuilder()
                            .setComplete(true));
                }
            });
            writeOffsByNeighbourId.put(neighbourId, running);
        }
        return running;
    }

    private void awaitCompletion(String reservationId, PendingCall<Termination> call) {
        callsByReservationId.put(reservationId, call);
        call.onTimeout(() -> {
            callsByReservationId.remove(reservationId, call);
            answerCall(reservationId, call);
        });
    }

    private void answerCall(String reservationId, PendingCall<Termination> call) {
        Termination termination = Objects.requireNonNull(log.findTermination(reservationId));
        // The row stays incomplete, so that its notice reaches the origin if the neighbour returns.
        boolean complete = termination.getComplete()
                || participant.isSettledWithoutUpstream(parseAttempt(termination.getAttempt()));
        call.completeAfterBarrier(
                termination.getReplacedBy().isEmpty()
                        ? new Reply.Success<>(
                                termination.toBuilder().setComplete(complete).build())
                        : new Reply.Failure<>(
                                Reply.Kind.NOT_FOUND,
                                "reservation_id",
                                reservationId + " was replaced by " + termination.getReplacedBy()
                                        + " first, which is not terminated"));
    }

    private LocalAttempt parseAttempt(ByteString attempt) {
        return LocalAttempt.parseStored(attempt, state.getDomainId());
    }

    private Disruption.Builder createDisruption(String reason) {
        InvalidInputException.checkRange("length of reason", reason.length(), 1, Limits.MAX_DETAIL_LENGTH);
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(reason)) {
            throw new InvalidInputException("reason", "has an unpaired surrogate");
        }
        return Disruption.newBuilder()
                .setDomain(state.getDomainId())
                .setReason(reason)
                .setStartS(environment.getDomainTimeMs() / 1000)
                .setEndS(Limits.MAX_TIME_S);
    }

    private static Page<Termination> readIncomplete(History history, ByteString cursor) {
        Page<Termination> page = history.listPage(
                Table.TERMINATION,
                Termination.parser(),
                row -> createKey(row.getReservationId()),
                cursor,
                Sweep.PAGE_SIZE);
        return new Page<>(
                page.rows().stream()
                        .filter(row -> !row.getComplete() || row.getAbortOwed())
                        .toList(),
                page.nextCursor());
    }

    private static ByteString createKey(String reservationId) {
        return Table.TERMINATION.createKey(ByteString.copyFromUtf8(reservationId));
    }
}
