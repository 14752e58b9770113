package io.bwbroker.node.reconcile;

import static io.bwbroker.node.reconcile.ReconciliationException.checkMessage;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.node.reconcile.Border.LedgerPosition;
import io.bwbroker.node.reconcile.LocalDomain.LedgerSnapshot;
import io.bwbroker.node.security.CertifiedKey;
import io.bwbroker.node.security.Signatures;
import io.bwbroker.proto.reconcile.Account;
import io.bwbroker.proto.reconcile.BorderEntry;
import io.bwbroker.proto.reconcile.InFlightClaim;
import io.bwbroker.proto.reconcile.LedgerSummary;
import io.bwbroker.proto.reconcile.Mismatch;
import io.bwbroker.proto.reconcile.PartySignature;
import io.bwbroker.proto.reconcile.ReconcileMessage;
import io.bwbroker.proto.reconcile.SignedStatement;
import io.bwbroker.proto.reconcile.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * One party's run of the protocol, on a thread of its own. Both parties run the same steps and exchange one message at
 * each, so their scans overlap and each builds the statement from its own data.
 */
record Session(LocalDomain domain, Border border, Channel channel) {
    private static final int MAX_SIGNATURE_BYTES = 16 << 10;

    interface Channel {
        /** Sends this party's message and returns the neighbour's message, which may be of any step. */
        ReconcileMessage exchangeMessages(ReconcileMessage.Builder message);
    }

    /** Returns once both domains have replicated the statement. */
    SignedStatement run() {
        exchangeMessages(ReconcileMessage.newBuilder().setProposal(border.proposal()));
        try (LedgerSnapshot snapshot = domain.openSnapshot()) {
            ByteString statement = compareLedgers(snapshot).toByteString();
            SignedStatement signedStatement = signStatement(statement, snapshot);
            domain.storeDocument(
                    Statements.createName(border.getNeighbourId(), snapshot.timeMs(), statement),
                    signedStatement.toByteString());
            exchangeMessages(ReconcileMessage.newBuilder().setStored(true));
            return signedStatement;
        }
    }

    private ReconcileMessage exchangeMessages(ReconcileMessage.Builder message) {
        ReconcileMessage answer = channel.exchangeMessages(message);
        if (answer.hasError()) {
            throw new ReconciliationException(
                    "domain " + border.getNeighbourId() + " reports: " + Messages.getError(answer));
        }
        checkMessage(
                answer.getStepCase() == message.getStepCase(),
                "step=" + answer.getStepCase() + " instead of " + message.getStepCase());
        return answer;
    }

    private Statement compareLedgers(LedgerSnapshot snapshot) {
        BucketDigests digests = new BucketDigests();
        Findings findings = new Findings(border, snapshot);
        findings.examineUnfinished();
        LedgerPosition position = border.scanEntries(snapshot, LedgerPosition.START, (entry, localEntry) -> {
            digests.addEntry(entry);
            findings.examineEntry(entry, localEntry);
        });
        LedgerSummary local = digests.createSummary().toBuilder()
                .setFindings(findings.createList().toByteString())
                .build();
        LedgerSummary neighbour = exchangeMessages(ReconcileMessage.newBuilder().setSummary(local))
                .getSummary();
        BucketDigests.Plan plan = digests.planPages(neighbour);
        Statement.Builder statement = Statements.createBuilder(
                        border.proposal(),
                        snapshot.getDescriptor(border.proposal().getInitiator()).getCurrency(),
                        border.initiator() ? local : neighbour,
                        border.initiator() ? neighbour : local)
                .setUnexaminedBucketCount(plan.unexaminedBucketCount());
        if (!plan.pages().isEmpty()) {
            classifyMismatches(compareEntries(snapshot, plan.pages()), position, statement);
        }
        return statement.build();
    }

    private List<EntryComparison> compareEntries(LedgerSnapshot snapshot, List<BitSet> pageBuckets) {
        List<List<BorderEntry>> pages = pageBuckets.stream()
                .<List<BorderEntry>>map(_ -> new ArrayList<>())
                .toList();
        border.scanEntries(snapshot, LedgerPosition.START, entry -> {
            int bucket = BucketDigests.getBucketIndex(entry);
            for (int index = 0; index < pages.size(); index++) {
                if (pageBuckets.get(index).get(bucket)) {
                    pages.get(index).add(entry);
                }
            }
        });
        List<EntryComparison> mismatches = new ArrayList<>();
        for (int index = 0; index < pages.size(); index++) {
            List<BorderEntry> local = pages.get(index);
            List<BorderEntry> neighbour = Messages.decodeEntries(
                    exchangeMessages(ReconcileMessage.newBuilder().setEntries(Messages.encodeEntries(local)))
                            .getEntries());
            checkPage(neighbour, pageBuckets.get(index));
            mismatches.addAll(EntryComparison.findMismatches(local, neighbour));
        }
        mismatches.sort((first, second) -> EntryKey.ORDER.compare(first.key(), second.key()));
        return mismatches;
    }

    /** An entry from outside the page or period would make this party sign that it lacks an entry that it has. */
    private void checkPage(List<BorderEntry> page, BitSet buckets) {
        for (BorderEntry entry : page) {
            checkMessage(
                    entry.getAccount() != Account.UNRECOGNIZED && isValidReservationId(entry.getReservationId()),
                    "an entry has an invalid account or reservation ID");
            checkMessage(
                    buckets.get(BucketDigests.getBucketIndex(entry)) && border.isInPeriod(entry.getBillingTimeS()),
                    "an entry is outside the page or the period");
        }
    }

    static boolean isValidReservationId(String reservationId) {
        String[] parts = reservationId.split("/", 3);
        return parts.length == 3
                && Identifiers.isValidName(parts[0])
                && Identifiers.isValidName(parts[1])
                && Identifiers.isValidRequestId(parts[2]);
    }

    private void classifyMismatches(
            List<EntryComparison> mismatches, LedgerPosition comparedPosition, Statement.Builder statement) {
        InFlightClaim localClaim;
        try (LedgerSnapshot laterSnapshot = domain.openSnapshot()) {
            localClaim = new InFlightCheck(border, laterSnapshot, comparedPosition).createClaim(mismatches);
        }
        InFlightClaim neighbourClaim = exchangeMessages(
                        ReconcileMessage.newBuilder().setInFlight(localClaim))
                .getInFlight();
        BitSet inFlightIndexes = new BitSet();
        localClaim.getMismatchIndexesList().forEach(inFlightIndexes::set);
        for (int index : neighbourClaim.getMismatchIndexesList()) {
            checkMessage(
                    index >= 0
                            && index < mismatches.size()
                            && mismatches.get(index).mayBeInFlightAtNeighbour(),
                    "a mismatch that cannot be in flight is claimed to be");
            inFlightIndexes.set(index);
        }
        List<Mismatch> differences = new ArrayList<>();
        List<Mismatch> inFlight = new ArrayList<>();
        for (int index = 0; index < mismatches.size(); index++) {
            (inFlightIndexes.get(index) ? inFlight : differences)
                    .add(mismatches.get(index).toMismatch(border.initiator()));
        }
        Statements.addMismatches(statement, differences, inFlight);
    }

    private SignedStatement signStatement(ByteString statement, LedgerSnapshot snapshot) {
        byte[] data = statement.toByteArray();
        CertifiedKey signer = domain.identity().getCertifiedKey();
        PartySignature local = PartySignature.newBuilder()
                .setCertificatePem(signer.getCertificatePem())
                .setSignature(ByteString.copyFrom(signer.sign(data)))
                .build();
        PartySignature neighbour = exchangeMessages(
                        ReconcileMessage.newBuilder().setSignature(local))
                .getSignature();
        checkMessage(
                neighbour.getSerializedSize() <= MAX_SIGNATURE_BYTES
                        && Signatures.verify(
                                snapshot.getDescriptor(border.getNeighbourId()),
                                neighbour.getCertificatePem(),
                                data,
                                neighbour.getSignature().toByteArray()),
                "the signature of domain " + border.getNeighbourId() + " does not match the statement");
        return SignedStatement.newBuilder()
                .setStatement(statement)
                .setInitiator(border.initiator() ? local : neighbour)
                .setResponder(border.initiator() ? neighbour : local)
                .build();
    }
}
