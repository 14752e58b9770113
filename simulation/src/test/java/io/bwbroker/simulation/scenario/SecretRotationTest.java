package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.RecoveryReport.NeighbourState;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.SecretReport;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.core.signalling.Keyring.Keys;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.Evidence;
import io.bwbroker.proto.LogCounters;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.ReleaseReceipt;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Secret;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.ReplicationGroup.Disk;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The chain d0, d1, d2 rotates its secrets. */
class SecretRotationTest {
    enum Forgery {
        VOTE,
        COMMIT_RECEIPT,
        RELEASE_RECEIPT,
        POSITION,
        SECRET_LIST,
        DEPOSIT
    }

    private static final List<String> DOMAIN_IDS = List.of("d0", "d1", "d2");

    private final ListMultimap<String, Secret> secretsByDomain = ArrayListMultimap.create();
    private RollbackScenario scenario = new RollbackScenario(3, 3);

    /** The next leaders vote again, and each domain later recovers the attempt from its neighbours' records. */
    @ParameterizedTest
    @CsvSource({"d1, d2, HOLD", "d2, d1, HELD", "d1, d0, HELD", "d0, d1, COMMIT", "d1, d2, COMMIT", "d1, d0, COMMITTED"
    })
    void attemptInFlightCommits(String senderId, String receiverId, Signal.Type type) {
        Map<String, Snapshot> backups = new TreeMap<>();
        DOMAIN_IDS.forEach(id -> backups.put(id, scenario.createSnapshot(id)));
        scenario.dropSignals(senderId, receiverId, type);
        scenario.checker.reserve("d0", "r", scenario.createRequest(12_000));
        scenario.runForMs(50);
        DOMAIN_IDS.forEach(this::rotateSecret);
        DOMAIN_IDS.forEach(this::restartLeader);
        scenario.deliverAllSignals();
        scenario.runForMs(5_000);
        assertThat(scenario.reserve("r", 12_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);

        backups.forEach((id, backup) -> {
            restoreWithSecrets(id, backup);
            scenario.startAndResume(id);
            assertThat(scenario.getCounts(id).getChargeCount()).isOne();
        });

        // It fits only if every domain accepts the proof, whose key is its old vote.
        ReservationRequest larger =
                ReservationRequest.newBuilder().setReplaces("r").setMbps(16_000).build();
        assertThat(scenario.await(scenario.checker.reserve("d0", "larger", larger))
                        .getValue()
                        .getPhase())
                .isEqualTo(Phase.CONFIRMED);
        scenario.finish();
    }

    static IntStream listFailoverDelaysMs() {
        return IntStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("listFailoverDelaysMs")
    void failoverDuringRotationLosesNothing(int delayMs) {
        Snapshot snapshot = scenario.createSnapshot("d1");
        createSecret("d1");
        sendSecrets("d1", /* abandonsMissing= */ false);
        for (int i = 0; i < delayMs; i++) {
            scenario.checker.reserve("d0", "r" + i, scenario.createRequest(100));
            scenario.runForMs(1);
        }
        restartLeader("d1");
        scenario.runForMs(5_000);
        assertThat(scenario.reserve("later", 100).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);

        scenario.rollBack("d1", snapshot);
        scenario.start("d1");
        scenario.runForMs(1_000);
        scenario.await(sendSecrets("d1", /* abandonsMissing= */ false)).getValue();
        resumeAfterScans("d1");

        assertThat(scenario.getCounts("d1").getChargeCount()).isEqualTo(delayMs + 1);
        scenario.finish();
    }

    @ParameterizedTest
    @CsvSource({"d0, true", "d1, true", "d2, true", "d0, false", "d1, false", "d2, false"})
    void earlierStateWaitsForItsSecrets(String domainId, boolean isRollback) {
        scenario.reserve("known", 4_000);
        Snapshot snapshot = scenario.createSnapshot(domainId);
        scenario.reserve("first", 4_000);
        rotateSecret(domainId);
        scenario.reserve("second", 4_000);
        rotateSecret(domainId);
        scenario.reserve("third", 4_000);
        scenario.reserve("refused", 16_000);
        scenario.await(scenario.checker.release("d0", "known"));
        scenario.await(scenario.checker.release("d0", "first"));

        if (isRollback) {
            scenario.rollBack(domainId, snapshot);
        } else {
            scenario.restore(domainId, snapshot);
        }
        scenario.start(domainId);
        scenario.runForMs(5_000);
        restartLeader(domainId);
        scenario.runForMs(5_000);

        RecoveryReport report = scenario.getRecovery(domainId);
        assertThat(report.state()).isEqualTo(RecoveryReport.State.RECOVERING);
        assertThat(report.missingSecretIds()).hasSize(2);
        assertThat(report.followsRestore()).isEqualTo(!isRollback);
        assertThat(RestoreTest.getFailureKind(scenario.await(scenario.checker.<RecoveryReport>callLeader(
                        domainId,
                        (node, callback) ->
                                node.getBroker().resumeAdmission("operator", RollbackScenario.ABANDON, callback)))))
                .isEqualTo(Reply.Kind.CONFLICT);
        Secret last = secretsByDomain.get(domainId).removeLast();
        assertThat(RestoreTest.getFailureKind(scenario.await(sendSecrets(domainId, /* abandonsMissing= */ false))))
                .isEqualTo(Reply.Kind.CONFLICT);

        secretsByDomain.put(domainId, last);
        assertThat(scenario.await(sendSecrets(domainId, /* abandonsMissing= */ false))
                        .getValue())
                .isEqualTo(new SecretReport(Keyring.addId(last).getId(), /* acceptsRetiredSecret= */ true));
        resumeAfterScans(domainId);

        assertThat(scenario.getCounts(domainId).getChargeCount()).isEqualTo(4);
        assertThat(scenario.getCounts(domainId).getCreditCount()).isEqualTo(2);
        assertThat(scenario.reserve("refused", 16_000).getValue().getPhase()).isEqualTo(Phase.REFUSED);
        assertThat(scenario.await(sendSecrets(domainId, /* abandonsMissing= */ false))
                        .getValue()
                        .acceptsRetiredSecret())
                .isFalse();
        scenario.finish();
    }

    @Test
    void neighbourThatIsNoWitnessRevealsRollback() {
        scenario.pinWitnesses("d1", "d0").getValue();
        scenario.runForMs(3_000);
        Snapshot snapshot = scenario.createSnapshot("d1");
        rotateSecret("d1");

        scenario.stop("d0");
        scenario.rollBack("d1", snapshot);
        scenario.start("d1");
        scenario.runForMs(1_000);

        assertThat(scenario.getRecovery("d1").missingSecretIds()).hasSize(1);
    }

    @Test
    void abandonedSecretLeavesNamedLosses() {
        Snapshot backup = scenario.createSnapshot("d1");
        scenario.reserve("kept", 1_000);
        rotateSecret("d1");
        scenario.reserve("lost", 1_000);
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(1_000);

        secretsByDomain.get("d1").set(0, Secret.newBuilder().setHigh(-1).build());
        scenario.await(sendSecrets("d1", /* abandonsMissing= */ true)).getValue();
        scenario.runForMs(5_000);

        RecoveryReport report = scenario.getRecovery("d1");
        assertThat(report.missingSecretIds()).isEmpty();
        assertThat(report.neighbours().values()).containsOnly(NeighbourState.UNVERIFIED);
        assertThat(report.conflicts())
                .hasSize(2)
                .allMatch(conflict -> conflict.reservationId().endsWith("lost"));
        assertThat(scenario.getCounts("d1").getChargeCount()).isOne();
        scenario.await(scenario.checker.resume("d1", true)).getValue();
        scenario.runForMs(5_000);
        assertThat(scenario.getRecovery("d1").state()).isEqualTo(RecoveryReport.State.SERVING);
    }

    /** The receipts of the members' holds precede the rotation, and that of the only commit follows it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupHeldAcrossRotationIsRecoveredWhole(boolean backupHasSecret) {
        Snapshot earlier = scenario.createSnapshot("d0");
        scenario.dropSignals("d1", "d0", Signal.Type.HELD);
        scenario.checker.reserveGroup(
                "d0",
                "g",
                new TreeMap<>(Map.of("m0", scenario.createRequest(1_000), "m1", scenario.createRequest(1_000))));
        scenario.runForMs(50);
        rotateSecret("d0");
        Snapshot backup = backupHasSecret ? scenario.createSnapshot("d0") : earlier;
        scenario.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.matches("d0", "d1", Signal.Type.COMMIT)
                        && Envelope.parseAttempt(envelope.signal().getAttempt())
                                .getRequestId()
                                .equals("m1"));
        scenario.federation
                .getScheduler()
                .runUntil(() -> scenario.getCounts("d2").getChargeCount() == 1, 4_000);

        scenario.restore("d0", backup);
        scenario.deliverAllSignals();
        scenario.start("d0");
        scenario.runForMs(6_000);
        scenario.await(sendSecrets("d0", /* abandonsMissing= */ false)).getValue();
        resumeAfterScans("d0");

        assertThat(scenario.getCounts("d2").getChargeCount()).isEqualTo(2);
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(strings = {"d0", "d1", "d2"})
    void laterBackupRecoversReleaseOfEarlierReservation(String domainId) {
        scenario.reserve("released", 1_000);
        scenario.reserve("releasing", 1_000);
        scenario.dropSignals("d1", "d2", Signal.Type.RELEASE);
        scenario.checker.release("d0", "releasing");
        scenario.runForMs(50);
        rotateSecret(domainId);
        Snapshot backup = scenario.createSnapshot(domainId);
        scenario.deliverAllSignals();
        scenario.await(scenario.checker.release("d0", "released"));
        scenario.runForMs(5_000);

        scenario.restore(domainId, backup);
        scenario.startAndResume(domainId);

        assertThat(scenario.getCounts(domainId).getCreditCount()).isEqualTo(2);
        scenario.finish();
    }

    /** Each forgery suspends a domain that has not rotated. */
    @ParameterizedTest
    @EnumSource
    void earlierBackupForgesNoEvidence(Forgery forgery) {
        for (boolean rotates : List.of(false, true)) {
            scenario = new RollbackScenario(3, 1);
            List<Envelope> envelopes = recordSignals();
            scenario.reserve("r", 1_000);
            Keys leaked = readKeys("d1");
            if (rotates) {
                rotateSecret("d1");
            }
            Signal commit = findSignal(envelopes, "d0", "d1", Signal.Type.COMMIT);

            BorderMessage message = BorderMessage.newBuilder()
                    .setEvidence(forgeEvidence(forgery, leaked, commit))
                    .build();
            scenario.federation
                    .getDomain("d1")
                    .getLeader()
                    .getBroker()
                    .onSignal(
                            forgery == Forgery.COMMIT_RECEIPT ? "d2" : "d0",
                            Signal.newBuilder()
                                    .setBorderMessage(message.toByteString())
                                    .build());

            assertThat(scenario.getCounts("d1").hasRecovery()).isEqualTo(!rotates);
        }
    }

    /** d0 has the vote of d1 for its own offer, and alters that of d2. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void earlierBackupAltersNoCommit(boolean rotates) {
        Keys leaked = readKeys("d1");
        if (rotates) {
            rotateSecret("d1");
        }
        List<Envelope> envelopes = new ArrayList<>();
        scenario.federation
                .getNetwork()
                .setInterceptor(
                        envelope -> envelope.matches("d0", "d1", Signal.Type.COMMIT) && envelopes.add(envelope));
        scenario.checker.reserve("d0", "r", scenario.createRequest(1_000));
        scenario.runForMs(100);
        Signal commit = envelopes.getFirst().signal();
        Offer cheaper = commit.getOffers(1).toBuilder()
                .setPriceMicros(0)
                .setUsageMicros(0)
                .build();

        scenario.federation
                .getDomain("d1")
                .getLeader()
                .getBroker()
                .onSignal(
                        "d0",
                        commit.toBuilder()
                                .setOffers(
                                        0,
                                        leaked.signer()
                                                .signOffer(commit.getAttempt(), getOwnOffer(commit), List.of(cheaper)))
                                .setOffers(1, cheaper)
                                .build());

        assertThat(scenario.getCounts("d1").getChargeCount()).isEqualTo(rotates ? 0 : 1);
    }

    @Test
    void earlierBackupOpensNothingLater() {
        Keys leaked = readKeys("d0");
        scenario.reserve("earlier", 1_000);
        rotateSecret("d0");
        Keys active = readKeys("d0");
        List<Envelope> envelopes = recordSignals();
        List<DepositChunk> chunks = new ArrayList<>();
        scenario.rewriteBorderMessages(
                "d0", message -> chunks.addAll(message.getDepositBatch().getChunksList()));

        scenario.reserve("later", 1_000);
        scenario.reserve("refused", 30_000);
        scenario.await(scenario.checker.release("d0", "earlier"));

        Signal commit = findSignal(envelopes, "d0", "d1", Signal.Type.COMMIT);
        Signal release = findSignal(envelopes, "d0", "d1", Signal.Type.RELEASE);
        for (Keys keys : List.of(leaked, active)) {
            assertThat(List.of(
                            keys.sealer().openCommit(commit.getAttempt(), commit.getOffersList(), commit.getReceipts(0))
                                    != null,
                            keys.sealer()
                                            .openRelease(release.getAttempt(), release.getReceipts(0))
                                            .getReleaseTimesSCount()
                                    > 0,
                            keys.sealer().openDeposit(chunks.getFirst()) != null))
                    .containsOnly(keys.equals(active));
        }
    }

    /** {@code commit} is one that d1 has received. */
    private static Evidence.Builder forgeEvidence(Forgery forgery, Keys keys, Signal commit) {
        ByteString invented = Envelope.parseAttempt(commit.getAttempt()).toBuilder()
                .setRequestId("invented")
                .build()
                .toByteString();
        Offer offer = getOwnOffer(commit);
        List<Offer> downstream = List.of(commit.getOffers(1));
        long epoch = Scheduler.EPOCH_MS + 3_600_000;
        Evidence.Builder evidence = Evidence.newBuilder();
        return switch (forgery) {
            case VOTE ->
                evidence.addRecords(BorderRecord.newBuilder()
                        .setAttempt(invented)
                        .addOffers(keys.signer().signOffer(invented, offer, downstream))
                        .addAllOffers(downstream));
            case COMMIT_RECEIPT ->
                evidence.addRecords(BorderRecord.newBuilder()
                        .setAttempt(invented)
                        .addAllOffers(downstream)
                        .addCommitReceipts(keys.sealer()
                                .sealCommit(
                                        invented,
                                        downstream,
                                        CommitReceipt.newBuilder()
                                                .setOffer(offer)
                                                .build())));
            case RELEASE_RECEIPT ->
                evidence.addRecords(BorderRecord.newBuilder()
                        .setAttempt(commit.getAttempt())
                        .addAllOffers(commit.getOffersList())
                        .addReleaseReceipts(keys.sealer()
                                .sealRelease(
                                        commit.getAttempt(),
                                        ReleaseReceipt.newBuilder()
                                                .addAllReleaseTimesS(
                                                        List.of(Scheduler.EPOCH_MS / 1000, Scheduler.EPOCH_MS / 1000))
                                                .build())));
            case POSITION ->
                evidence.setSignedPosition(signPosition(LogCounters.newBuilder().setEpoch(epoch), keys));
            case SECRET_LIST ->
                evidence.setSignedPosition(signPosition(
                        LogCounters.newBuilder()
                                .addSecretIds(7)
                                .addSecretIdsMacs(
                                        keys.secretListMac().hashLong(7).asLong()),
                        keys));
            case DEPOSIT ->
                evidence.setLastDeposit(keys.sealer()
                        .sealDeposit(DepositChunk.newBuilder()
                                .setId(Deposits.getMinId(epoch))
                                .build()));
        };
    }

    private static ByteString signPosition(LogCounters.Builder position, Keys keys) {
        ByteString content = position.build().toByteString();
        return ByteString.copyFrom(
                        keys.positionMac().hashBytes(content.toByteArray()).asBytes())
                .concat(content);
    }

    private static Offer getOwnOffer(Signal commit) {
        return commit.getOffers(0).toBuilder().clearMac().clearPartsMac().build();
    }

    private static Signal findSignal(List<Envelope> envelopes, String senderId, String receiverId, Signal.Type type) {
        return envelopes.stream()
                .filter(envelope -> envelope.matches(senderId, receiverId, type))
                .findFirst()
                .orElseThrow()
                .signal();
    }

    private List<Envelope> recordSignals() {
        List<Envelope> envelopes = new ArrayList<>();
        scenario.federation.getNetwork().setInterceptor(envelope -> !envelopes.add(envelope));
        return envelopes;
    }

    /** Returns the active keys of a backup that is taken now. */
    private Keys readKeys(String domainId) {
        Snapshot backup = scenario.createSnapshot(domainId);
        return new Keyring(scenario.getGroup(domainId).loadState(backup).getSecretTable()).getActiveKeys();
    }

    private void createSecret(String domainId) {
        secretsByDomain.put(
                domainId,
                Secret.newBuilder().setHigh(secretsByDomain.size() + 1).build());
    }

    private void rotateSecret(String domainId) {
        createSecret(domainId);
        assertThat(scenario.await(sendSecrets(domainId, /* abandonsMissing= */ false))
                        .getValue()
                        .activeId())
                .isEqualTo(
                        Keyring.addId(secretsByDomain.get(domainId).getLast()).getId());
    }

    private ClientCall<SecretReport> sendSecrets(String domainId, boolean abandonsMissing) {
        List<Secret> secrets = List.copyOf(secretsByDomain.get(domainId));
        return scenario.checker.callLeader(
                domainId,
                (node, callback) -> node.getBroker().addSecrets("operator", secrets, abandonsMissing, callback));
    }

    private void restoreWithSecrets(String domainId, Snapshot backup) {
        scenario.restore(domainId, backup);
        scenario.getGroup(domainId).addRestoredSecrets(backup, secretsByDomain.get(domainId));
    }

    private void resumeAfterScans(String domainId) {
        scenario.runForMs(10_000);
        scenario.await(scenario.checker.resume(domainId, false)).getValue();
        scenario.runForMs(1_000);
    }

    private void restartLeader(String domainId) {
        SimulatedDomain domain = scenario.federation.getDomain(domainId);
        int index = domain.getLeader().getIndex();
        domain.crash(index);
        domain.restart(index, Disk.INTACT);
    }
}
