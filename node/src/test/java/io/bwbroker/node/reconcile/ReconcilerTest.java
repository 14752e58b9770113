package io.bwbroker.node.reconcile;

import static io.bwbroker.node.reconcile.TestFederation.START_S;
import static io.bwbroker.node.reconcile.TestFederation.awaitResult;
import static io.bwbroker.node.reconcile.TestFederation.createProposal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.node.json.Json;
import io.bwbroker.node.security.Signatures;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.StateHeader;
import io.bwbroker.proto.reconcile.Account;
import io.bwbroker.proto.reconcile.BorderEntry;
import io.bwbroker.proto.reconcile.Finding;
import io.bwbroker.proto.reconcile.FindingList;
import io.bwbroker.proto.reconcile.InFlightClaim;
import io.bwbroker.proto.reconcile.Mismatch;
import io.bwbroker.proto.reconcile.PartySignature;
import io.bwbroker.proto.reconcile.Proposal;
import io.bwbroker.proto.reconcile.ReconcileMessage;
import io.bwbroker.proto.reconcile.SignedStatement;
import io.bwbroker.proto.reconcile.Statement;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReconcilerTest {
    private static final String CUSTOMER = "jelvane";

    private TestFederation federation;

    @BeforeEach
    void startFederation(@TempDir Path directory) throws IOException {
        federation = new TestFederation(directory);
    }

    @AfterEach
    void stopFederation() {
        federation.close();
    }

    private void reserve(String requestId, String from, String to) {
        awaitResult(federation.reserve(CUSTOMER, requestId, from, to));
    }

    private void awaitEntry(String domainId, Table ledger, long seq) {
        await().atMost(Duration.ofMinutes(2))
                .until(() -> federation.query(() -> {
                    StateHeader counts =
                            federation.getDomain(domainId).store.get(Table.HEADER.getFirstKey(), StateHeader.parser());
                    return (ledger == Table.CHARGE ? counts.getChargeCount() : counts.getCreditCount()) >= seq;
                }));
    }

    private List<ByteString> listDocuments(String domainId) {
        List<ByteString> documents = new ArrayList<>();
        federation.runAndWait(() -> new History(federation.getDomain(domainId).store)
                .scanDocuments(Statements.NAME_PREFIX, "", document -> documents.add(document.getContent())));
        return documents;
    }

    @Test
    void leavesBothPartiesTheSameSignedTotalsOfTheirBorderOnly() throws IOException {
        reserve("forward", "a", "c");
        reserve("backward", "c", "a");
        awaitResult(federation.release(CUSTOMER, "forward", "a"));
        // This customer has the name of the neighbour, but its reservation does not cross the border.
        awaitResult(federation.reserve("a", "other-border", "b", "c"));

        SignedStatement signed = federation.reconcileSigned(createProposal("a", "b"));

        Statement statement = Statement.parseFrom(signed.getStatement());
        assertThat(Statements.isAgreed(statement)).isTrue();
        assertThat(statement.getAccountsList())
                .extracting(totals -> tuple(
                        totals.getInitiator().getCount(), totals.getInitiator().getMicros()))
                .containsExactly(tuple(1L, 2200L), tuple(1L, 1100L), tuple(1L, 2000L), tuple(0L, 0L));
        Map<String, PartySignature> signatures = Map.of("a", signed.getInitiator(), "b", signed.getResponder());
        signatures.forEach((domainId, party) -> {
            assertThat(listDocuments(domainId)).containsExactly(signed.toByteString());
            assertThat(Signatures.verify(
                            federation.getDomain(domainId).descriptor,
                            party.getCertificatePem(),
                            signed.getStatement().toByteArray(),
                            party.getSignature().toByteArray()))
                    .isTrue();
        });
    }

    @ParameterizedTest
    @CsvSource({"a,CHARGE", "b,CHARGE", "a,CREDIT", "b,CREDIT"})
    void namesAMissingADoubledAndAnAlteredEntry(String domainId, Table ledger) throws IOException {
        for (int seq = 1; seq <= 5; seq++) {
            reserve("r" + seq, "a", "c");
            awaitResult(federation.release(CUSTOMER, "r" + seq, "a"));
        }
        federation.changeEntry(domainId, ledger, 1, _ -> null);
        federation.changeEntry(
                domainId, ledger, 2, entry -> entry.toBuilder().setSeq(6).build());
        federation.changeEntry(
                domainId,
                ledger,
                3,
                entry -> entry.toBuilder()
                        .setDownstreamMicros(entry.getDownstreamMicros() + 1)
                        .build());

        Statement statement = federation.reconcile("a", "b");

        Account account = ledger == Table.CHARGE ? Account.CHARGES_TO_INITIATOR : Account.CREDITS_TO_INITIATOR;
        long micros = ledger == Table.CHARGE ? 2200 : 2000;
        assertThat(Statements.isAgreed(statement)).isFalse();
        assertThat(statement.getDifferencesList())
                .extracting(
                        Mismatch::getReservationId,
                        Mismatch::getType,
                        Mismatch::getAccount,
                        mismatch ->
                                (domainId.equals("a") ? mismatch.getInitiator() : mismatch.getResponder()).getMicros())
                .containsExactly(
                        tuple("a/jelvane/r1", Mismatch.Type.MISSING, account, 0L),
                        tuple("a/jelvane/r2", Mismatch.Type.DOUBLED, account, 2 * micros),
                        tuple("a/jelvane/r3", Mismatch.Type.ALTERED, account, micros + 1));
    }

    @Test
    void selectsAHalfOpenPeriodByBillingTime() throws IOException {
        for (int second = 0; second < 4; second++) {
            federation.clockOffsetMs = second * 1000L;
            reserve("r" + second, "a", "b");
        }
        federation.changeEntry("b", Table.CHARGE, 4, _ -> null);
        Proposal.Builder proposal =
                createProposal("a", "b").setFromS(START_S + 1).setToS(START_S + 3);
        Statement statement =
                Statement.parseFrom(federation.reconcileSigned(proposal).getStatement());
        assertThat(Statements.isAgreed(statement)).isTrue();
        assertThat(statement.getAccounts(0).getResponder().getCount()).isEqualTo(2);
    }

    @Test
    void chargeWhoseCommitHasNotArrivedIsInFlight() throws IOException {
        federation.signalLoss =
                (receiverId, signal) -> receiverId.equals("b") && signal.getType() == Signal.Type.COMMIT;
        federation.reserve(CUSTOMER, "stalled", "a", "c");
        awaitEntry("a", Table.CHARGE, 1);
        Statement statement = federation.reconcile("b", "a");
        assertThat(Statements.isAgreed(statement)).isTrue();
        assertThat(statement.getInFlightEntriesList())
                .extracting(Mismatch::getReservationId)
                .containsExactly("a/jelvane/stalled");
    }

    @Test
    void creditWhoseAcknowledgementHasNotArrivedIsInFlightUntilItIsOld() throws IOException {
        reserve("stalled", "a", "b");
        federation.signalLoss = (_, signal) -> signal.getType() == Signal.Type.RELEASED;
        federation.release(CUSTOMER, "stalled", "a");
        awaitEntry("b", Table.CREDIT, 1);
        Statement statement = federation.reconcile("a", "b");
        assertThat(Statements.isAgreed(statement)).isTrue();
        assertThat(statement.getInFlightCount()).isOne();

        federation.clockOffsetMs = Border.MAX_RELEASE_DELAY.toMillis();
        assertThat(federation.reconcile("a", "b").getDifferenceCount()).isOne();
    }

    @Test
    void releaseThatNeverCrossesIsAFindingAndThenALateRelease() throws IOException {
        reserve("stalled", "a", "b");
        federation.signalLoss = (_, signal) -> signal.getType() == Signal.Type.RELEASE;
        federation.release(CUSTOMER, "stalled", "a");
        assertThat(federation.reconcile("a", "b")).matches(Statements::isAgreed);

        federation.clockOffsetMs = 900_000;
        Statement statement = federation.reconcile("b", "a");
        assertThat(Statements.isAgreed(statement)).isFalse();
        assertThat(statement.getResponderFindings().getFindingsList())
                .containsExactly(createFinding(Finding.Type.PENDING_CREDIT, 900)
                        .setMbps(1000)
                        .build());

        federation.signalLoss = (_, _) -> false;
        awaitEntry("a", Table.CREDIT, 1);
        statement = federation.reconcile("a", "b");
        assertThat(Statements.isAgreed(statement)).isTrue();
        assertThat(statement.getInitiatorFindings().getFindingsList())
                .containsExactly(createFinding(Finding.Type.LATE_RELEASE, 900)
                        .setMicros(750)
                        .build());
    }

    @Test
    void withheldCommitIsAStalledHoldAndThenALateCharge() throws IOException {
        federation.signalLoss = (_, signal) -> signal.getType() == Signal.Type.COMMIT;
        federation.reserve(CUSTOMER, "stalled", "a", "b");
        awaitEntry("a", Table.CHARGE, 1);

        federation.clockOffsetMs = 900_000;
        Statement statement = federation.reconcile("a", "b");
        assertThat(Statements.isAgreed(statement)).isFalse();
        assertThat(statement.getResponderFindings().getFindingsList())
                .containsExactly(createFinding(Finding.Type.STALLED_HOLD, 900)
                        .setMbps(1000)
                        .build());

        federation.signalLoss = (_, _) -> false;
        awaitEntry("b", Table.CHARGE, 1);
        statement = federation.reconcile("a", "b");
        assertThat(Statements.isAgreed(statement)).isTrue();
        assertThat(statement.getResponderFindings().getFindingsList())
                .containsExactly(createFinding(Finding.Type.LATE_CHARGE, 900)
                        .setMicros(1100)
                        .build());
    }

    /** a adds a disruption to its RELEASE, and blames itself, b or c. */
    @ParameterizedTest
    @CsvSource({"a, site-a, a", "b, b-c, a", "b, '', a", "c, site-c, c"})
    void falseDisruptionIsAFinding(String blamedId, String linkId, String expectedNeighbourId) throws IOException {
        Disruption claim = Disruption.newBuilder()
                .setDomain(blamedId)
                .setLink(linkId)
                .setSerial(1)
                .setStartS(TestFederation.START_S)
                .setEndS(TestFederation.START_S + 3600)
                .build();
        reserve("stalled", "a", "c");
        federation.signalLoss = (receiverId, signal) -> {
            boolean honest = signal.getType() == Signal.Type.RELEASE && signal.getDisruptionsCount() == 0;
            if (honest) {
                federation.deliverSignal(
                        "a",
                        receiverId,
                        signal.toBuilder().addDisruptions(claim).build());
            }
            return honest;
        };
        federation.clockOffsetMs = 900_000;
        federation.release(CUSTOMER, "stalled", "a");
        awaitEntry("a", Table.CREDIT, 1);

        for (String neighbourId : List.of("a", "c")) {
            Statement statement = federation.reconcile("b", neighbourId);
            assertThat(Statements.isAgreed(statement)).isTrue();
            assertThat(statement.getInitiatorFindings().getFindingsList())
                    .hasSize(neighbourId.equals(expectedNeighbourId) ? 1 : 0)
                    .allSatisfy(finding -> assertThat(
                                    finding.toBuilder().clearMicros().build())
                            .isEqualTo(createFinding(Finding.Type.CLAIMED_DISRUPTION, 900)
                                    .setDisruption(claim)
                                    .build()));
        }
    }

    /** a names a replacement that has taken over 15 minutes ago, and that passes neither b nor c. */
    @Test
    void claimedTakeoverIsAFinding() throws IOException {
        ByteString key = ((Reply.Success<Reservation>) awaitResult(federation.reserve(CUSTOMER, "stalled", "a", "c")))
                .value()
                .getAttempt();
        Attempt replacement = Attempt.parseFrom(key).toBuilder()
                .setDomains(1, "x")
                .setDomains(2, "y")
                .build();
        federation.signalLoss = (receiverId, signal) -> {
            boolean honest = signal.getType() == Signal.Type.RELEASE
                    && signal.getReplacementAttempt().isEmpty();
            if (honest) {
                federation.deliverSignal(
                        "a",
                        receiverId,
                        signal.toBuilder()
                                .setReplacementAttempt(replacement.toByteString())
                                .build());
            }
            return honest;
        };
        federation.clockOffsetMs = 900_000;
        federation.release(CUSTOMER, "stalled", "a");
        awaitEntry("a", Table.CREDIT, 1);

        Statement statement = federation.reconcile("b", "c");

        assertThat(Statements.isAgreed(statement)).isTrue();
        assertThat(statement.getInitiatorFindings().getFindingsList()).isEmpty();
        for (FindingList list : List.of(
                statement.getResponderFindings(), federation.reconcile("b", "a").getInitiatorFindings())) {
            assertThat(list.getFindingsList())
                    .extracting(finding -> finding.toBuilder().clearMicros().build())
                    .containsExactly(
                            createFinding(Finding.Type.CLAIMED_DISRUPTION, 900).build());
        }
    }

    @Test
    void terminationIsAFindingOnlyOfTheOtherDomains() throws IOException {
        reserve("stalled", "a", "b");
        federation.execute(
                () -> federation.getDomain("b").broker.terminate("operator", "a/jelvane/stalled", "unpaid", _ -> {}));
        awaitEntry("a", Table.CREDIT, 1);

        Statement statement = federation.reconcile("a", "b");

        assertThat(statement.getResponderFindings().getFindingsList()).isEmpty();
        assertThat(statement.getInitiatorFindings().getFindingsList())
                .extracting(finding -> finding.getDisruption().getDomain())
                .containsExactly("b");
    }

    private static Finding.Builder createFinding(Finding.Type type, long delayS) {
        return Finding.newBuilder()
                .setType(type)
                .setReservationId("a/jelvane/stalled")
                .setDelayS(delayS);
    }

    /** b drops its hold, as if it had voted both ways, and then acknowledges the commit all the same. */
    @Test
    void acknowledgementWithoutCommitIsAMissingCharge() throws IOException {
        CompletableFuture<Signal> commit = new CompletableFuture<>();
        federation.signalLoss = (_, signal) -> {
            if (signal.getType() == Signal.Type.COMMIT) {
                commit.complete(signal);
            }
            return commit.isDone();
        };
        CompletableFuture<?> reply = federation.reserve(CUSTOMER, "r", "a", "b");
        Signal.Builder forged =
                Signal.newBuilder().setAttempt(awaitResult(commit).getAttempt());
        federation.runAndWait(() -> {
            federation
                    .getDomain("b")
                    .broker
                    .onSignal("a", forged.setType(Signal.Type.ABORT).build());
            federation
                    .getDomain("a")
                    .broker
                    .onSignal("b", forged.setType(Signal.Type.COMMITTED).build());
        });
        awaitResult(reply);

        assertThat(federation.reconcile("a", "b").getDifferencesList())
                .extracting(
                        Mismatch::getReservationId,
                        Mismatch::getType,
                        mismatch -> mismatch.getResponder().getCount())
                .containsExactly(tuple("a/jelvane/r", Mismatch.Type.MISSING, 0L));
    }

    @Test
    void sumsAmountsBeyond64Bits() throws IOException {
        for (String domainId : List.of("a", "b")) {
            federation.writeCharges(domainId, 100);
            for (int seq = 1; seq <= 100; seq++) {
                federation.changeEntry(
                        domainId,
                        Table.CHARGE,
                        seq,
                        entry -> entry.toBuilder()
                                .setAmountMicros(0)
                                .setDownstreamMicros(Limits.MAX_PRICE_MICROS)
                                .build());
            }
        }

        SignedStatement signed = federation.reconcileSigned(createProposal("a", "b"));

        assertThat(Statement.parseFrom(signed.getStatement())).matches(Statements::isAgreed);
        ByteArrayOutputStream document = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.createGenerator(document)) {
            json.writeStartObject();
            StatementDocuments.writeStatement(json, signed);
            json.writeEndObject();
        }
        assertThat(document.toString(StandardCharsets.UTF_8))
                .contains("\"count\":100,\"micros\":10000000000000000000}");
    }

    @Test
    void reportsNoDifferenceUnderLoad() throws IOException {
        AtomicBoolean running = new AtomicBoolean(true);
        Random random = new Random(1);
        federation.signalLoss = (_, _) -> random.nextInt(500) == 0;
        List<CompletableFuture<Void>> clients = IntStream.range(0, 30)
                .mapToObj(client ->
                        CompletableFuture.runAsync(() -> runClient(client, running), Thread::startVirtualThread))
                .toList();
        long inFlightCount = 0;
        for (int run = 0; run < 30; run++) {
            Statement statement = federation.reconcile("b", run % 2 == 0 ? "a" : "c");
            assertThat(statement).matches(Statements::isAgreed);
            inFlightCount += statement.getInFlightCount();
        }
        running.set(false);
        clients.forEach(TestFederation::awaitResult);
        assertThat(inFlightCount).isPositive();
    }

    private void runClient(int client, AtomicBoolean running) {
        String origin = client % 2 == 0 ? "a" : "c";
        for (int index = 0; running.get(); index++) {
            reserve(client + "-" + index, origin, origin.equals("a") ? "c" : "a");
            awaitResult(federation.release(CUSTOMER, client + "-" + index, origin));
        }
    }

    @Test
    void sendsOnlyTheBucketsThatDifferOfALargeLedger() throws IOException {
        federation.writeCharges("a", 200_000);
        federation.writeCharges("b", 200_000);
        federation.changeEntry("b", Table.CHARGE, 1, _ -> null);
        List<BorderEntry> sentEntries = new CopyOnWriteArrayList<>();
        federation.requestFilter = request -> {
            sentEntries.addAll(Messages.decodeEntries(request.getEntries()));
            return request;
        };
        assertThat(federation.reconcile("a", "b").getDifferencesList())
                .extracting(Mismatch::getReservationId)
                .containsExactly("a/jelvane/match-4411-camera-200000");
        assertThat(sentEntries).hasSizeBetween(1, 20);
    }

    @Test
    void boundsTheStatementWhenEverythingDiffers() throws IOException {
        federation.writeCharges("a", 60_000);
        SignedStatement signed = federation.reconcileSigned(createProposal("a", "b"));
        Statement statement = Statement.parseFrom(signed.getStatement());
        assertThat(signed.getSerializedSize()).isLessThan(Limits.MAX_DOCUMENT_BYTES);
        assertThat(statement.getDifferencesCount()).isGreaterThan(3000);
        assertThat(statement.getDifferenceCount()).isBetween(47_000L, 48_000L);
        assertThat(statement.getUnexaminedBucketCount()).isPositive();
    }

    @Test
    void repetitionWithTheSameIdReturnsTheSameStatement() {
        Proposal.Builder proposal = createProposal("a", "b");
        assertThat(federation.reconcileSigned(proposal))
                .isEqualTo(federation.reconcileSigned(proposal.setCreatedAtS(5)));
        assertThat(listDocuments("b")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "PROPOSAL,is not between a and b",
        "SUMMARY,wrong lengths",
        "ENTRIES,outside the page",
        "IN_FLIGHT,cannot be in flight",
        "SIGNATURE,does not match the statement"
    })
    void storesNothingAfterAnInvalidMessage(ReconcileMessage.StepCase step, String expectedError) {
        reserve("r1", "a", "b");
        federation.changeEntry(
                "a",
                Table.CHARGE,
                1,
                entry -> entry.toBuilder().setDownstreamMicros(1).build());
        federation.requestFilter = request -> request.getStepCase() == step ? makeInvalid(request) : request;
        assertThatThrownBy(() -> federation.reconcile("a", "b")).hasMessageContaining(expectedError);
        assertThat(listDocuments("b")).isEmpty();
    }

    private static ReconcileMessage makeInvalid(ReconcileMessage request) {
        ReconcileMessage.Builder message = request.toBuilder();
        switch (request.getStepCase()) {
            case PROPOSAL -> message.getProposalBuilder().setInitiator("c");
            case SUMMARY -> message.getSummaryBuilder().addDigests(1);
            case ENTRIES ->
                message.setEntries(Messages.encodeEntries(List.of(
                        BorderEntry.newBuilder().setReservationId("b/other/r9").build())));
            case IN_FLIGHT -> message.setInFlight(InFlightClaim.newBuilder().addMismatchIndexes(0));
            default -> message.getSignatureBuilder().setSignature(ByteString.copyFromUtf8("invalid"));
        }
        return message.build();
    }

    @Test
    void claimedCreditRevealsNoReservationOfAnotherBorder() throws IOException {
        reserve("private", "b", "c");
        federation.changeEntry(
                "a",
                Table.CREDIT,
                1,
                _ -> LedgerEntry.newBuilder()
                        .setSeq(1)
                        .setReservationId("b/jelvane/private")
                        .setPayer("b")
                        .setTimeMs(START_S * 1000)
                        .build());
        Statement statement = federation.reconcile("a", "b");
        assertThat(statement.getInFlightCount()).isZero();
        assertThat(statement.getDifferenceCount()).isOne();
    }

    @Test
    void limitsTheRateOfOneNeighboursSessions() throws IOException {
        assertThatThrownBy(() -> {
                    for (int run = 0; run < 2 * Reconciler.SESSION_BURST_COUNT; run++) {
                        federation.reconcile("a", "b");
                    }
                })
                .hasMessageContaining("too many reconciliations");
        assertThat(listDocuments("b")).hasSizeGreaterThanOrEqualTo(Reconciler.SESSION_BURST_COUNT);
        assertThat(federation.reconcile("c", "b")).matches(Statements::isAgreed);
    }
}
