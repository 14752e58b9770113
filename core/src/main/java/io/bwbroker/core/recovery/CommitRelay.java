package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.Signal;

/**
 * Forwards the {@code COMMIT} of an attempt that this recovering domain has lost, so that the downstream holds do not wait for its
 * scan. The scan still imports the attempt, and only then is {@code COMMITTED} relayed. The relay keeps no state, and is repeated with the {@code COMMIT}.
 */
record CommitRelay(
        LeaderLog log, BorderChannel channel, BorderRecords records, DomainRecovery recovery, CommitTracer tracer) {
    /** A {@code COMMIT} lacks the context of a replacement, which this domain's receipt needs. So it asks for the record. */
    void onCommit(LocalAttempt local) {
        if (!local.isLast() && recovery.isPending(local.getUpstreamDomain())) {
            channel.sendMessage(
                    local.getUpstreamDomain(), BorderMessage.newBuilder().setCommitQuery(local.key()));
        }
    }

    void onQuery(String neighbourId, ByteString attempt) {
        LocalAttempt local = LocalAttempt.parse(attempt, records.domainId());
        if (local != null && neighbourId.equals(local.getDownstreamDomain())) {
            tracer.prefetchRecord(local, () -> answerQuery(local));
        }
    }

    private void answerQuery(LocalAttempt local) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
        if (attemptRecord != null
                && attemptRecord.hasHold()
                && attemptRecord.getDisruptionsList().stream().noneMatch(Disruptions::isWriteOff)) {
            sendRecord(local, attemptRecord);
        }
    }

    private void sendRecord(LocalAttempt local, AttemptRecord attemptRecord) {
        String downstreamId = local.getDownstreamDomain();
        channel.sendMessage(
                downstreamId,
                BorderMessage.newBuilder().setCommitAnswer(records.createRecord(attemptRecord, downstreamId)));
    }

    void onRecord(String neighbourId, BorderRecord borderRecord) {
        VerifiedRecord record =
                recovery.isPending(neighbourId) ? records.verifyRecord(borderRecord, neighbourId) : null;
        if (record == null
                || record.local().isLast()
                || !neighbourId.equals(record.local().getUpstreamDomain())
                || log.findAttemptRecord(record.local().key()) != null) {
            return;
        }
        LocalAttempt local = record.local();
        channel.environment()
                .sendSignal(
                        local.getDownstreamDomain(),
                        Signal.newBuilder()
                                .setType(Signal.Type.COMMIT)
                                .setAttempt(local.key())
                                .addAllOffers(record.downstreamOffers())
                                .addAllReceipts(record.commitReceipts())
                                .build());
        // The next domain may be recovering too, and its query would find no record here.
        sendRecord(local, record.toAttemptRecord());
    }
}
