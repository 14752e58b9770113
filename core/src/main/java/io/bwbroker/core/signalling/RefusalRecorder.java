package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.state.DecisionFactory;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.DecisionRecord;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Signal;

/** Records this domain's refusal of an attempt, once, and answers with it. */
record RefusalRecorder(LeaderLog log, DecisionFactory decisions, SignalSender sender, BrokerEnvironment environment) {
    /** Returns true if the attempt has a tombstone. A recorded refusal is then sent again as {@code answerType}. */
    boolean answerIfResolved(LocalAttempt local, Signal.Type answerType) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        if (attemptRecord != null && attemptRecord.hasRefusal()) {
            log.runWhenAllDurable(() -> sender.sendUpstream(local, answerType, attemptRecord.getRefusal()));
        }
        return attemptRecord != null;
    }

    /** The attempt has no hold and no tombstone in this domain. */
    void refuseAttempt(LocalAttempt local, Refusal refusal, Signal.Type answerType) {
        DecisionRecord.Builder record = DecisionRecord.newBuilder()
                .setDecision(decisions.createDecision(local.getReservationId(), local.getAttemptId(), refusal));
        appendTombstone(local, record, refusal, answerType);
        // The origin can try another route a replication round sooner.
        sender.sendUpstream(local, Signal.Type.BLOCKED, refusal);
        environment.logEvent("refused", local.getReservationId(), refusal.getDetail());
    }

    /** As {@link #refuseAttempt}, but without a decision: the origin tries again, and the customer never sees this refusal. */
    void fenceAttempt(LocalAttempt local) {
        Refusal refusal = local.createRefusal(Refusal.Reason.TIMEOUT, "the origin changed its leader before this vote")
                .build();
        appendTombstone(local, DecisionRecord.newBuilder(), refusal, Signal.Type.REFUSED);
    }

    /** Replaces the hold with a tombstone that has {@code refusal}, which is that of a downstream domain. */
    void relayRefusal(LocalAttempt local, long holdSeq, Refusal refusal) {
        appendTombstone(local, DecisionRecord.newBuilder().setAbortedHoldSeq(holdSeq), refusal, Signal.Type.REFUSED);
    }

    /** Drops the hold in the same record, and sends no answer. */
    void replaceHoldWithTombstone(LocalAttempt local, long holdSeq, String rule, String detail) {
        log.append(LogRecord.newBuilder()
                .setDecision(DecisionRecord.newBuilder()
                        .setAttempt(local.key())
                        .setAbortedHoldSeq(holdSeq)
                        .setRefusal(local.createRefusal(Refusal.Reason.TIMEOUT, detail)
                                .setRule(rule))));
    }

    private void appendTombstone(
            LocalAttempt local, DecisionRecord.Builder record, Refusal refusal, Signal.Type answerType) {
        log.append(LogRecord.newBuilder()
                        .setDecision(record.setAttempt(local.key()).setRefusal(refusal)))
                .runWhenDurable(() -> sender.sendUpstream(local, answerType, refusal));
    }
}
