package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.signalling.SessionTable;
import io.bwbroker.core.signalling.SignalFilter;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which signals may pass while the domain has or may have lost data, and settles the attempts that it does not know. */
final class RecoverySignalFilter implements SignalFilter {
    /** How long after a neighbour's first inquiry an origin without evidence of a loss traces, before it presumes aborts. */
    private static final long PRECAUTIONARY_TRACE_PERIOD_MS = 3000;

    private final BorderRecords records;
    private final RecordImporter importer;
    private final DomainRecovery recovery;
    private final RollbackDetector detector;
    private final CallGuard calls;
    private final CommitTracer tracer;
    private final CommitRelay relay;
    private final SiblingSearch siblings;
    private final ReleaseSearch releases;
    private final LostAttemptSearch lostAttempts;
    private final SessionTable sessions;
    private final LeaderLog log;
    private final BrokerEnvironment environment;
    private final Participant participant;
    private final RecoveredGroups groups;
    private final Map<String, Long> firstInquiryTimesMs = new HashMap<>();

    RecoverySignalFilter(
            BorderRecords records,
            RecordImporter importer,
            DomainRecovery recovery,
            RollbackDetector detector,
            CallGuard calls,
            CommitTracer tracer,
            CommitRelay relay,
            SiblingSearch siblings,
            ReleaseSearch releases,
            LostAttemptSearch lostAttempts,
            SessionTable sessions) {
        this.sessions = sessions;
        this.records = records;
        this.importer = importer;
        this.recovery = recovery;
        this.detector = detector;
        this.calls = calls;
        this.tracer = tracer;
        this.relay = relay;
        this.siblings = siblings;
        this.releases = releases;
        this.lostAttempts = lostAttempts;
        log = importer.log();
        environment = importer.environment();
        participant = importer.participant();
        groups = importer.groups();
    }

    @Override
    public boolean interceptSignal(LocalAttempt local, AttemptSignal signal, boolean active) {
        return switch (signal.type()) {
            case HOLD ->
                interceptAdmission(local)
                        || (!active && (replacesHeldAttempt(signal) || lostAttempts.interceptHold(local, signal)));
            case PROBE, QUOTE -> interceptAdmission(local);
            case COMMIT -> active ? releases.awaitReplacedRelease(local) : interceptCommit(local, signal.toMessage());
            case INQUIRE -> local.isOrigin() && !active && interceptPresumption(local);
            case RECOVER -> !local.isOrigin() && !active && interceptPresumption(local);
            case HELD -> active ? defersDecision(local) : interceptVote(local, signal.toMessage());
            case REFUSED -> !active && interceptVote(local, signal.toMessage());
            case RELEASE -> interceptRelease(local);
            default -> false;
        };
    }

    /**
     * Only a confirmed reservation is replaced, so this domain has lost that commit, and maybe its vote on {@code hold}. Without the commit it
     * would make another offer, and reject the {@code COMMIT} of the first forever. Its {@code INQUIRE} returns the commit.
     */
    private boolean replacesHeldAttempt(AttemptSignal hold) {
        ByteString key = hold.extension().getContext().getReplacedAttempt();
        LocalAttempt replaced = key.isEmpty() ? null : LocalAttempt.parse(key, records.domainId());
        return replaced != null && participant.findHold(replaced) != null;
    }

    /** The vote would commit an inherited attempt, whose request a lost state may have refused. The origin repeats its {@code RECOVER}. */
    private boolean defersDecision(LocalAttempt local) {
        return local.isOrigin() && calls.getGate().awaitsWitnesses();
    }

    /** The scan may bring the time at which the lost state has released, or a replacement that adds to the credit. */
    private boolean interceptRelease(LocalAttempt local) {
        if (recovery.getPhase() == RecoveryPhase.COLLECTING || recovery.awaitsFirstScan(local.getUpstreamDomain())) {
            return true;
        }
        if (recovery.isDeferred(local)) {
            recovery.importForRelease(local);
        }
        return false;
    }

    private boolean interceptAdmission(LocalAttempt local) {
        if (recovery.isSuspended()
                || recovery.isApplyingDeferredRecords()
                || calls.getGate().isClosed()) {
            Signal answer = Signal.newBuilder()
                    .setType(Signal.Type.UNREACHABLE)
                    .setAttempt(local.key())
                    .setRefusal(local.createRefusal(Refusal.Reason.UNREACHABLE, calls.describeSuspension()))
                    .build();
            environment.sendSignal(local.getUpstreamDomain(), answer);
            return true;
        }
        return false;
    }

    /** A vote leaves a hold or an attempt record, so a {@code COMMIT} without either is evidence too. */
    private boolean interceptCommit(LocalAttempt local, Signal signal) {
        if (log.findAttemptRecord(local.key()) != null) {
            return false;
        }

        BorderRecord record = BorderRecord.newBuilder()
                .setAttempt(local.key())
                .addAllOffers(signal.getOffersList())
                .build();
        relay.onCommit(local);
        detector.examineRecord(local.getUpstreamDomain(), records.verifyRecord(record, local.getUpstreamDomain()));
        return true;
    }

    /** Rules 2 and 8 conclude from a missing record that an attempt is not committed, which needs a complete state. */
    private boolean interceptPresumption(LocalAttempt local) {
        if (log.findAttemptRecord(local.key()) != null) {
            return false;
        }
        if (calls.getGate().isClosed() && isSettled(local)) {
            abortUnknownAttempt(local);
            return true;
        }
        if (!calls.getGate().isResolvingHolds()) {
            return true;
        }
        if (needsTrace(local) || (local.isOrigin() && isEarlyInquiry(local.getDownstreamDomain()))) {
            tracer.startTrace(local);
            return true;
        }
        return false;
    }

    /** Returns whether this origin has an outcome without {@code local} for its request. A lost state would have had that too. */
    private boolean isSettled(LocalAttempt local) {
        Reservation reservation = local.isOrigin() ? findReservation(local) : null;
        return reservation != null
                && reservation.getPhase() != Reservation.Phase.UNDECIDED
                && !reservation.getAttempt().equals(local.key())
                && !recovery.isPending(local.getDownstreamDomain());
    }

    private @Nullable Reservation findReservation(LocalAttempt local) {
        return log.findReservation(StoreKeys.createReservationKey(local.getCustomer(), local.getRequestId()));
    }

    /** The only evidence of a rollback may lie beyond the neighbour. A domain that is down must not keep the hold for long. */
    private boolean isEarlyInquiry(String neighbourId) {
        long nowMs = environment.getMonotonicMs();
        return nowMs - firstInquiryTimesMs.computeIfAbsent(neighbourId, _ -> nowMs) < PRECAUTIONARY_TRACE_PERIOD_MS;
    }

    /** An attempt of a later term shows that this leader is deposed, or that its domain has lost that term. */
    private boolean needsTrace(LocalAttempt local) {
        return calls.getGate().isClosed()
                || recovery.isPending(local.getDownstreamDomain())
                || (local.isOrigin() && local.attempt().getTerm() > log.getTerm());
    }

    void onUncommittedAttempt(LocalAttempt local, ByteString originReceipt) {
        if (local.isOrigin()) {
            CommitReceipt receipt = calls.getGate().isClosed() || recovery.isPending(local.getDownstreamDomain())
                    ? records.keyring()
                            .openWithAcceptedKeys(
                                    keys -> keys.addHoldSecretId(keys.sealer().openHold(local.key(), originReceipt)))
                    : null;
            if (!originReceipt.isEmpty() && !recovery.listMissingSecretIds().isEmpty()) {
                // A missing secret may have sealed this receipt, or that of a sibling's commit.
                return;
            }
            if (receipt == null || !(groups.requestVotes(local, receipt) || mayFindSibling(local, receipt))) {
                abortUnknownAttempt(local);
            }
        } else if (needsTrace(local) && participant.findHold(local) == null && local.isCanonical()) {
            participant.answerRecover(local);
        }
    }

    /** Returns whether a neighbour may yet return a committed sibling of the held member with {@code receipt}. */
    private boolean mayFindSibling(LocalAttempt local, CommitReceipt receipt) {
        List<String> firstHops = receipt.getGroup().getFirstHopsList();
        boolean found = calls.getGate().listAwaitedNeighbours().stream()
                        .anyMatch(id -> !calls.getGate().hasEvidence(id) && firstHops.contains(id))
                && importer.reservations().isUndecided(local)
                // An unknown request suggests a rollback. A stored one does not, once the witnesses show no loss.
                && (findReservation(local) == null || calls.getGate().awaitsWitnesses());
        for (String neighbourId : recovery.isSuspended() ? recovery.getNeighbours() : Set.<String>of()) {
            boolean awaited = recovery.awaitsFirstScan(neighbourId)
                    && (firstHops.isEmpty() || firstHops.contains(neighbourId) || sessions.isConnected(neighbourId));
            if (awaited && !sessions.isConnected(neighbourId)) {
                firstInquiryTimesMs.remove(neighbourId);
            }
            // The traces of a neighbour's inquiries bring the commits that only a later domain has.
            found |= isEarlyInquiry(neighbourId) || (awaited && siblings.mayHaveSibling(neighbourId, local, receipt));
        }
        return found;
    }

    private boolean interceptVote(LocalAttempt local, Signal signal) {
        boolean awaited = groups.awaitsVotes(local);
        if (awaited && !groups.commitMember(local, signal)) {
            abortUnknownAttempt(local);
        }
        return awaited;
    }

    private void abortUnknownAttempt(LocalAttempt local) {
        log.getOpenEntry().runWhenDurable(() -> participant.abortUnknownAttempt(local));
    }

    /** The receipt shows that this domain has committed its hold once, and that a failover has lost the record. */
    void onCommittedAttempt(String neighbourId, BorderRecord borderRecord) {
        VerifiedRecord record = records.verifyRecord(borderRecord, neighbourId);
        if (record == null || !neighbourId.equals(record.local().getDownstreamDomain())) {
            return;
        }
        if (record.local().isOrigin() || participant.findHold(record.local()) == null) {
            detector.examineRecord(neighbourId, record);
        } else {
            importer.importRecord(record, recovery.listUnscannedNeighbours(), /* standsAlone= */ false);
            tracer.reportCommit(record.local());
        }
    }
}
