package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.state.LeaderContext;
import io.bwbroker.proto.DecisionRecord;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.Signal;

/** Records this domain's refusal of an attempt, once, and answers with it. */
record RefusalRecorder(LeaderContext context, SignalSender sender) {
    /** Returns true if the attempt has a tombstone. A recorded refusal is then sent again as {@code answerType}. */
    boolean answerIfResolved(LocalAttempt local, Signal.Type answerType) {
        Segment segment = context.log().findSegment(local.key());
        if (segment != null && segment.hasRefusal()) {
            context.log().afterAppendedRecords(() -> sender.sendUpstream(local, answerType, segment.getRefusal()));
        }
        return segment != null;
    }

    /** The attempt has no hold and no tombstone in this domain. */
    void refuse(LocalAttempt local, Refusal refusal, Signal.Type answerType) {
        DecisionRecord.Builder record = DecisionRecord.newBuilder()
                .setDecision(context.createDecision(local.getReservationId(), local.getAttemptId(), refusal));
        appendTombstone(local, record, refusal, answerType);
        if (context.options().earlyCrankback()) {
            sender.sendUpstream(local, Signal.Type.BLOCKED, refusal);
        }
        context.environment().logEvent("refused", local.getReservationId(), refusal.getDetail());
    }

    /** As {@link #refuse}, but without a decision: the origin tries again, and the customer never sees this refusal. */
    void fence(LocalAttempt local) {
        Refusal refusal = local.createRefusal(Refusal.Reason.TIMEOUT, "the origin changed its leader before this vote")
                .build();
        appendTombstone(local, DecisionRecord.newBuilder(), refusal, Signal.Type.REFUSED);
    }

    /** Drops the hold in the same record, and sends no answer. */
    void replaceHoldWithTombstone(LocalAttempt local, long holdSeq) {
        context.log()
                .append(LogRecord.newBuilder()
                        .setDecision(DecisionRecord.newBuilder()
                                .setAttempt(local.key())
                                .setAbortedHoldSeq(holdSeq)
                                .setRefusal(local.createRefusal(Refusal.Reason.TIMEOUT, "the attempt was aborted"))));
    }

    private void appendTombstone(
            LocalAttempt local, DecisionRecord.Builder record, Refusal refusal, Signal.Type answerType) {
        context.log()
                .append(LogRecord.newBuilder()
                        .setDecision(record.setAttempt(local.key()).setRefusal(refusal)))
                .afterCommit(() -> sender.sendUpstream(local, answerType, refusal));
    }
}
