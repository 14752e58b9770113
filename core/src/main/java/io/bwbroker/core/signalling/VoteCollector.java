package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Signal;

/**
 * Rule 8: tells a new leader of the origin whether an attempt that it has inherited can commit. A domain that has not voted
 * gives the attempt up for good, so the answer never waits for capacity, and no deposed leader can obtain the other one.
 */
record VoteCollector(ParticipationTable participations, LeaderLog log, HoldHandler holds, RefusalRecorder refusals) {
    void onRecover(LocalAttempt local) {
        Participation participation = participations.find(local.getAttemptKey());
        if (participation != null && participation.isHolding() && !participation.revocable) {
            participation.recovering = true;
            holds.forwardHold(participation);
            return;
        }
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        if (attemptRecord != null && attemptRecord.hasHold()) {
            // A COMMIT has arrived, so every hold of the attempt was committed.
            holds.sendHeld(
                    local,
                    LoggedHold.fromMessage(attemptRecord.getHold()),
                    OfferList.copyOf(attemptRecord.getDownstreamOffersList()));
        } else if (!refusals.answerIfResolved(local, Signal.Type.REFUSED) && !log.isBacklogFull()) {
            holds.dropAttempt(local);
            refusals.fenceAttempt(local);
        }
    }
}
