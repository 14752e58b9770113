package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Trace;
import java.util.function.BiConsumer;

/**
 * Finds out whether any downstream domain has committed an attempt that this domain may have lost. The next domain's
 * hold does not show that: it forwards {@code COMMIT} before its own record is durable. A trace keeps no state, and is
 * repeated with the signal that caused it.
 */
final class CommitTracer {
    private static final int MAX_PENDING_PREFETCHES = 1024;

    private final DomainState state;
    private final LeaderLog log;
    private final StoreReader reader;
    private final BorderChannel channel;
    private final BorderRecords records;
    private final Participant participant;
    private final BiConsumer<LocalAttempt, ByteString> uncommittedListener;
    private int pendingPrefetchCount;

    /** {@code uncommittedListener} receives the attempts of this domain's traces that no downstream domain has committed, each with its {@code origin_receipt}. */
    CommitTracer(
            DomainState state,
            LeaderLog log,
            StoreReader reader,
            BorderChannel channel,
            BorderRecords records,
            Participant participant,
            BiConsumer<LocalAttempt, ByteString> uncommittedListener) {
        this.state = state;
        this.log = log;
        this.reader = reader;
        this.channel = channel;
        this.records = records;
        this.participant = participant;
        this.uncommittedListener = uncommittedListener;
    }

    /** The last domain of the path has nobody to ask. */
    void startTrace(LocalAttempt local) {
        if (local.isLast()) {
            uncommittedListener.accept(local, ByteString.EMPTY);
            return;
        }
        Trace.Builder trace = Trace.newBuilder().setAttempt(local.key()).setInitiatorIndex(local.index());
        channel.sendMessage(
                local.getDownstreamDomain(), BorderMessage.newBuilder().setTrace(trace));
    }

    void onTrace(String neighbourId, Trace trace) {
        LocalAttempt local = LocalAttempt.parse(trace.getAttempt(), state.getDomainId());
        if (local != null && neighbourId.equals(local.getUpstreamDomain())) {
            prefetchRecord(local, () -> answerTrace(local, trace));
        }
    }

    /** Runs {@code action} once the attempt record of {@code local} is resident, unless too many reads are pending. */
    void prefetchRecord(LocalAttempt local, Runnable action) {
        ByteString key = Table.ATTEMPT_RECORD.createKey(local.key());
        if (reader.isResident(key)) {
            action.run();
        } else if (pendingPrefetchCount < MAX_PENDING_PREFETCHES) {
            pendingPrefetchCount++;
            reader.prefetch(key, () -> {
                pendingPrefetchCount--;
                action.run();
            });
        }
    }

    void onUncommitted(String neighbourId, Trace trace) {
        LocalAttempt local = LocalAttempt.parse(trace.getAttempt(), state.getDomainId());
        if (local == null || !neighbourId.equals(local.getDownstreamDomain())) {
            return;
        }
        if (trace.getInitiatorIndex() == local.index()) {
            uncommittedListener.accept(local, trace.getOriginReceipt());
        } else if (!local.isOrigin()) {
            sendUncommitted(local, trace);
        }
    }

    /** Tells the upstream neighbour of this domain's commit. Returns false if there is none. */
    boolean reportCommit(LocalAttempt local) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
        if (attemptRecord == null || !attemptRecord.hasHold()) {
            return false;
        }
        if (!local.isOrigin()) {
            String upstream = local.getUpstreamDomain();
            channel.sendMessage(
                    upstream,
                    BorderMessage.newBuilder().setTraceCommitted(records.createRecord(attemptRecord, upstream)));
        }
        return true;
    }

    private void answerTrace(LocalAttempt local, Trace trace) {
        if (reportCommit(local)) {
            return;
        }
        if (local.isLast() || participant.hasUnansweredHold(local) || log.findAttemptRecord(local.key()) != null) {
            // The barrier keeps a deposed leader from answering for its successor.
            log.getOpenEntry().runWhenDurable(() -> {
                if (!reportCommit(local)) {
                    sendUncommitted(local, trace);
                }
            });
        } else {
            channel.sendMessage(
                    local.getDownstreamDomain(), BorderMessage.newBuilder().setTrace(trace));
        }
    }

    private void sendUncommitted(LocalAttempt local, Trace trace) {
        Hold hold = participant.findHold(local);
        Trace.Builder answer = trace.toBuilder()
                .setOriginReceipt(
                        hold == null ? ByteString.EMPTY : hold.getContext().getOriginReceipt());
        channel.sendMessage(
                local.getUpstreamDomain(), BorderMessage.newBuilder().setTraceUncommitted(answer));
    }
}
