package io.bwbroker.core.signalling;

import static io.bwbroker.core.signalling.SignalSender.createSignal;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.ReleaseStatus;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps {@code COMMIT} from an attempt that a write-off has ended, and tells an origin that still sends it. */
record WrittenOffCommits(DomainState state, LeaderLog log, SignalSender sender) {
    /** Returns the write-off among {@code disruptions}, or null. */
    static @Nullable Disruption findWriteOff(List<Disruption> disruptions) {
        return disruptions.stream().filter(Disruptions::isWriteOff).findFirst().orElse(null);
    }

    /** Returns true if the {@code COMMIT} of {@code local}, which has no hold here, must go no further. */
    boolean interceptCommit(LocalAttempt local) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        if (attemptRecord == null) {
            return false;
        }
        if (!attemptRecord.hasHold()) {
            Refusal refusal = attemptRecord.getRefusal();
            if (Disruptions.isWriteOff(refusal)) {
                sendNotice(local, describeAbortedHold(local, refusal));
            } else if (!refusal.getDomain().equals(local.getDomain())) {
                sendNotice(
                        local,
                        createWriteOff(local, local.getDownstreamDomain(), "a downstream domain has changed its vote"));
            }
            return true;
        }
        Disruption standing = findStandingWriteOff(local, attemptRecord.getHold());
        Disruption ending = attemptRecord.getDisruptionsList().stream()
                .filter(known -> known.getUnconfirmed() || Disruptions.isDownstreamWriteOff(known, local.attempt()))
                .max(Comparator.comparing(Disruption::getUnconfirmed))
                .orElse(null);
        if (ending != null) {
            sendNotice(local, ending);
        } else if (standing == null) {
            // The answer to the RELEASE shows whether the downstream domains have committed.
            return ReleaseStatuses.awaitsCredit(attemptRecord)
                    && findWriteOff(attemptRecord.getDisruptionsList()) != null;
        } else if (provesDownstreamCommits(attemptRecord)) {
            log.runWhenAllDurable(() -> sender.sendCommitted(local));
        } else {
            sendNotice(local, standing);
        }
        return true;
    }

    /** A downstream domain that is no neighbour any more never answers, so it counts as written off from the attempt's end. */
    private @Nullable Disruption findStandingWriteOff(LocalAttempt local, Hold hold) {
        String downstreamId = local.getDownstreamDomain();
        Disruption writeOff = sender.findWriteOff(downstreamId, hold);
        return writeOff != null
                        || local.isLast()
                        || sender.isConnected(downstreamId)
                        || state.getConfig()
                                .getTopology()
                                .getNeighbours(local.getDomain())
                                .contains(downstreamId)
                ? writeOff
                : Disruption.newBuilder()
                        .setDomain(local.getDomain())
                        .setWrittenOffDomain(downstreamId)
                        .setReason("the border has no link any more")
                        .setStartS(local.attempt().getEndS())
                        .setEndS(Limits.MAX_TIME_S)
                        .build();
    }

    /** A domain without a commit answers {@code RELEASE} with the largest credit. */
    private static boolean provesDownstreamCommits(AttemptRecord attemptRecord) {
        return ReleaseStatuses.getStatus(attemptRecord) == ReleaseStatus.SETTLED
                && !attemptRecord.getExtraCreditsMicrosList().contains(Limits.MAX_PRICE_MICROS);
    }

    /** {@code tombstone} is that of this domain, or of a downstream one whose refusal this domain has relayed. */
    private Disruption describeAbortedHold(LocalAttempt local, Refusal tombstone) {
        String domainId = tombstone.getDomain();
        List<String> domainIds = local.attempt().getDomainsList();
        String upstreamId = domainId.equals(local.getDomain())
                ? local.getUpstreamDomain()
                : domainIds.get(domainIds.indexOf(domainId) - 1);
        Termination termination = log.findTermination(local.getReservationId());
        return termination != null && Disruptions.isWriteOff(termination.getDisruption())
                ? Disruptions.markUnconfirmed(
                        termination.getDisruption(), local.attempt().getStartS())
                : createWriteOff(local, upstreamId, tombstone.getDetail()).toBuilder()
                        .setDomain(domainId)
                        .build();
    }

    private static Disruption createWriteOff(LocalAttempt local, String neighbourId, String reason) {
        long startS = local.attempt().getStartS();
        return Disruptions.markUnconfirmed(
                Disruption.newBuilder()
                        .setWrittenOffDomain(neighbourId)
                        .setReason(reason)
                        .setStartS(startS)
                        .setEndS(Limits.MAX_TIME_S)
                        .build(),
                startS);
    }

    /** A domain accepts a notice only in the name of one further downstream. */
    private void sendNotice(LocalAttempt local, Disruption writeOff) {
        boolean downstream = local.attempt().getDomainsList().indexOf(writeOff.getDomain()) > local.index();
        Signal notice = createSignal(Signal.Type.DISRUPTED, local)
                .addDisruptions(
                        downstream
                                ? writeOff
                                : writeOff.toBuilder()
                                        .setDomain(local.getDomain())
                                        .build())
                .build();
        log.runWhenAllDurable(() -> sender.sendUpstream(local, notice));
    }
}
