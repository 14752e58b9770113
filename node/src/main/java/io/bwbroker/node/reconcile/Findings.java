package io.bwbroker.node.reconcile;

import static io.bwbroker.node.reconcile.ReconciliationException.checkMessage;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.signalling.SignalValidator;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.node.reconcile.LocalDomain.LedgerSnapshot;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.reconcile.BorderEntry;
import io.bwbroker.proto.reconcile.Finding;
import io.bwbroker.proto.reconcile.FindingList;
import io.bwbroker.raft.storage.StoreSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Collects what one party's own records show about its neighbour's conduct in the period. */
final class Findings {
    private static final Duration MAX_HOLD_AGE = Duration.ofMinutes(1);
    private static final Duration MAX_COMMIT_DELAY = Duration.ofMinutes(10);
    private static final int TYPE_COUNT = Finding.Type.values().length - 1;
    private static final int MAX_NAMED_COUNT_PER_TYPE = 50;
    private static final int MAX_FINDING_BYTES = 10 << 10;
    private static final int MAX_LIST_BYTES = MAX_FINDING_BYTES + 64;

    private final Border border;
    private final LedgerSnapshot snapshot;
    private final long[] counts = new long[TYPE_COUNT];
    private final List<Finding> findings = new ArrayList<>();

    Findings(Border border, LedgerSnapshot snapshot) {
        this.border = border;
        this.snapshot = snapshot;
    }

    /** The other types can be honest after an outage, and leave nothing to be done. */
    static boolean hasFailure(FindingList list) {
        return list.getCountsCount() > 0
                && (list.getCounts(Finding.Type.STALLED_HOLD_VALUE) > 0
                        || list.getCounts(Finding.Type.PENDING_CREDIT_VALUE) > 0);
    }

    static FindingList decodeList(ByteString content) {
        checkMessage(content.size() <= MAX_LIST_BYTES, "the findings are too large");
        FindingList list;
        try {
            list = DiscardUnknownFieldsParser.wrap(FindingList.parser()).parseFrom(content);
        } catch (InvalidProtocolBufferException e) {
            list = FindingList.getDefaultInstance();
        }
        checkMessage(
                list.getCountsCount() == TYPE_COUNT
                        && list.getFindingsList().stream()
                                .allMatch(finding -> Session.isValidReservationId(finding.getReservationId())
                                        && (!finding.hasDisruption()
                                                || SignalValidator.isValidDisruption(finding.getDisruption()))),
                "the findings are malformed");
        return list;
    }

    void examineUnfinished() {
        StoreSnapshot rows = snapshot.rows();
        long nowS = snapshot.timeMs() / 1000;
        History history = new History(rows);
        for (Hold hold : history.listHolds()) {
            long ageS = nowS - hold.getDecision().getTimeMs() / 1000;
            if (hold.getUpstreamDomain().equals(border.getNeighbourId())
                    && border.isInPeriod(hold.getBillingTimeS())
                    && ageS > MAX_HOLD_AGE.toSeconds()) {
                addFinding(Finding.Type.STALLED_HOLD, hold, ageS);
            }
        }
        rows.scan(Table.PENDING_CREDIT.getFirstKey(), Table.PENDING_CREDIT.getEndKey(), Hold.parser(), hold -> {
            if (hold.getDownstreamDomain().equals(border.getNeighbourId())) {
                AttemptRecord attemptRecord = history.findAttemptRecord(hold.getAttempt());
                long releasedAtS = Objects.requireNonNull(attemptRecord).getReleasedAtS();
                // A deferred credit waits for the origin, and not for this neighbour.
                if (!ReleaseStatuses.isDeferred(attemptRecord)
                        && border.isInPeriod(releasedAtS)
                        && nowS - releasedAtS >= Border.MAX_RELEASE_DELAY.toSeconds()) {
                    addFinding(Finding.Type.PENDING_CREDIT, hold, nowS - releasedAtS);
                }
            }
            return true;
        });
    }

    void examineEntry(BorderEntry entry, LedgerEntry localEntry) {
        boolean localIsUpstream = localEntry.getDownstreamDomain().equals(border.getNeighbourId());
        long commitDelayS = localEntry.getTimeMs() / 1000 - localEntry.getBillingTimeS();
        long releaseDelayS = entry.getBillingTimeS() - localEntry.getBillingTimeS();
        if (!Border.isCredit(entry.getAccount()) && !localIsUpstream && commitDelayS > MAX_COMMIT_DELAY.toSeconds()) {
            addFinding(createFinding(Finding.Type.LATE_CHARGE, entry, commitDelayS));
        } else if (releaseDelayS > 0) {
            addFinding(createFinding(Finding.Type.LATE_RELEASE, entry, releaseDelayS));
        }
        if (!localEntry.getDisruptedAttempt().isEmpty()) {
            examineDisruptions(entry, localEntry.getDisruptedAttempt(), localIsUpstream);
        }
    }

    /** A claim belongs to the border toward the domain that it blames. One that blames this domain has come from upstream. */
    private void examineDisruptions(BorderEntry credit, ByteString attempt, boolean localIsUpstream) {
        AttemptRecord attemptRecord = Objects.requireNonNull(new History(snapshot.rows()).findAttemptRecord(attempt));
        Allocation allocation = attemptRecord.getHold().getAllocation();
        LocalAttempt local = LocalAttempt.parseStored(attempt, border.getLocalId());
        List<String> domainIds = local.attempt().getDomainsList();
        attemptRecord.getDisruptionsList().stream()
                .filter(claim -> Disruptions.overlaps(claim, allocation.getStartS(), allocation.getEndS())
                        && localIsUpstream == (domainIds.indexOf(claim.getDomain()) > local.index())
                        && !isOwnDeclaration(claim, credit.getReservationId()))
                .min(Comparator.comparingLong(Disruption::getStartS))
                .ifPresent(claim -> addFinding(createFinding(
                                Finding.Type.CLAIMED_DISRUPTION,
                                credit,
                                Math.max(0, attemptRecord.getReleasedAtS() - claim.getStartS()))
                        .setDisruption(claim.toBuilder().clearReason())));
        if (!localIsUpstream && attemptRecord.getClaimedTakeoverS() != 0) {
            addFinding(createFinding(
                    Finding.Type.CLAIMED_DISRUPTION,
                    credit,
                    attemptRecord.getReleasedAtS() - attemptRecord.getClaimedTakeoverS()));
        }
    }

    /** Returns whether this domain has a record of {@code claim} that covers its whole interval. */
    private boolean isOwnDeclaration(Disruption claim, String reservationId) {
        if (!claim.getDomain().equals(border.getLocalId())) {
            return false;
        }
        if (Disruptions.isTermination(claim)) {
            Termination termination = snapshot.rows()
                    .get(Table.TERMINATION.createKey(ByteString.copyFromUtf8(reservationId)), Termination.parser());
            return termination != null && termination.getDisruption().getStartS() <= claim.getStartS();
        }
        ConfigChangeEntry entry = snapshot.rows()
                .get(
                        Table.CONFIG_CHANGE.createKey(ConfigChanges.getChangeSeq(claim.getSerial())),
                        ConfigChangeEntry.parser());
        // A recovery gives the declaration another seq.
        return Stream.of(
                        entry == null
                                ? Outage.getDefaultInstance()
                                : entry.getChange().getPutOutage(),
                        Deposits.getRow(snapshot.rows()::get, Table.CONFIG_CHANGE.createKey(claim.getSerial()))
                                .getOutage())
                .anyMatch(outage -> outage.getLink().equals(claim.getLink())
                        && outage.getStartS() <= claim.getStartS()
                        && claim.getEndS() <= outage.getEndS());
    }

    FindingList createList() {
        findings.sort(Comparator.comparing(Finding::getType));
        FindingList.Builder list =
                FindingList.newBuilder().addAllFindings(Statements.limitSize(findings, MAX_FINDING_BYTES));
        for (long count : counts) {
            list.addCounts(count);
        }
        return list.build();
    }

    private void addFinding(Finding.Type type, Hold hold, long delayS) {
        addFinding(Finding.newBuilder()
                .setType(type)
                .setReservationId(hold.getAllocation().getReservationId())
                .setDelayS(delayS)
                .setMbps(hold.getAllocation().getMbps()));
    }

    private static Finding.Builder createFinding(Finding.Type type, BorderEntry entry, long delayS) {
        return Finding.newBuilder()
                .setType(type)
                .setReservationId(entry.getReservationId())
                .setDelayS(delayS)
                .setMicros(entry.getMicros());
    }

    private void addFinding(Finding.Builder finding) {
        if (++counts[finding.getTypeValue()] <= MAX_NAMED_COUNT_PER_TYPE) {
            findings.add(finding.build());
        }
    }
}
