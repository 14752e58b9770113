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
                .setAttempt(local.key())
                .setRefusal(refusal)
                .setDecision(context.createDecision(local.getReservationId(), local.getAttemptId(), refusal));
        context.log()
                .append(LogRecord.newBuilder().setDecision(record))
                .afterCommit(() -> sender.sendUpstream(local, answerType, refusal));
        if (context.options().earlyCrankback()) {
            sender.sendUpstream(local, Signal.Type.BLOCKED, refusal);
        }
        context.environment().logEvent("refused", local.getReservationId(), refusal.getDetail());
    }
}
