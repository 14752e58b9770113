package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.recovery.ScanResponder;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.Evidence;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ScanChecksum;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a neighbour in the chain d0, d1 can do with false border messages. */
class DishonestRecoveryTest {
    private final RollbackScenario scenario = new RollbackScenario(2, 1);

    @ParameterizedTest
    @CsvSource({"d0,d1", "d1,d0"})
    void importsOnlyWhatItHasSigned(String restoredId, String dishonestId) {
        Snapshot backup = scenario.createSnapshot(restoredId);
        scenario.reserve("kept", 8_000);
        scenario.reserve("released", 8_000);
        scenario.await(scenario.checker.release("d0", "released"));
        List<BorderRecord> honestRecords = new ArrayList<>();
        rewritePages(dishonestId, records -> {
            honestRecords.addAll(records);
            List<BorderRecord> forged = new ArrayList<>();
            for (BorderRecord record : records) {
                BorderRecord.Builder overpriced = record.toBuilder();
                overpriced
                        .getOffersBuilder(0)
                        .setPriceMicros(record.getOffers(0).getPriceMicros() + 1);
                forged.add(overpriced.build());
                forged.add(record.toBuilder()
                        .setAttempt(Envelope.parseAttempt(record.getAttempt()).toBuilder()
                                .setRequestId("invented")
                                .build()
                                .toByteString())
                        .build());
                // The release of the other reservation, at the earliest time.
                BorderRecord.Builder released =
                        record.toBuilder().clearReleaseTimesS().addReleaseTimesS(0);
                records.forEach(other -> released.addAllReleaseReceipts(other.getReleaseReceiptsList()));
                forged.add(record.getReleaseReceiptsCount() == 0 ? released.build() : record);
            }
            return forged;
        });

        scenario.restore(restoredId, backup);
        scenario.start(restoredId);
        scenario.runForMs(10_000);
        assertThat(scenario.getRecovery(restoredId).conflicts()).hasSize(4);
        scenario.await(scenario.checker.resume(restoredId, true)).getValue();

        assertThat(honestRecords).hasSize(2);
        assertThat(scenario.getCounts(restoredId).getChargeCount()).isEqualTo(2);
        assertThat(scenario.getCounts(restoredId).getCreditCount()).isOne();
        scenario.finish();
    }

    /** d0 keeps the votes of two attempts that it has aborted, and claims that it has committed both. */
    @Test
    void cannotOverbookOrSuspendWithAbortedVotes() {
        Snapshot backup = scenario.createSnapshot("d1");
        List<BorderRecord> votes = new ArrayList<>();
        scenario.federation.getNetwork().setInterceptor(envelope -> {
            if (envelope.matches("d1", "d0", Signal.Type.HELD)) {
                votes.add(BorderRecord.newBuilder()
                        .setAttempt(envelope.signal().getAttempt())
                        .addAllOffers(envelope.signal().getOffersList())
                        .build());
            }
            return false;
        });
        for (String requestId : List.of("first", "second")) {
            scenario.await(scenario.checker.reserve(
                    "d0",
                    requestId,
                    scenario.createRequest(16_000).toBuilder()
                            .setMaxPriceMicros(1)
                            .build()));
        }
        assertThat(votes).hasSizeGreaterThanOrEqualTo(2);
        rewritePages("d0", _ -> votes);

        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(1_000);

        assertThat(scenario.getCounts("d1").getChargeCount()).isOne();
        assertThat(scenario.getRecovery("d1").conflicts()).isNotEmpty();
        rewritePages("d0", _ -> List.of());
        scenario.restore("d1", backup);
        scenario.startAndResume("d1");
        deliver(
                "d0",
                "d1",
                BorderMessage.newBuilder()
                        .setEvidence(Evidence.newBuilder().addAllRecords(votes))
                        .build()
                        .toByteString());
        assertThat(scenario.getRecovery("d1").state()).isEqualTo(RecoveryReport.State.SERVING);
    }

    /** Every message of a real recovery is repeated with a few bytes changed, to a domain that has lost nothing. */
    @Test
    void survivesDamagedMessages() {
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.reserve("r", 1_000);
        scenario.await(scenario.checker.release("d0", "r"));
        scenario.dropSignals("d1", "d0", Signal.Type.HELD);
        scenario.checker.reserve("d0", "held", scenario.createRequest(1_000));
        scenario.runForMs(100);
        List<Envelope> envelopes = new ArrayList<>();
        scenario.federation.getNetwork().setBorderRewriter(envelope -> {
            envelopes.add(envelope);
            return envelope;
        });
        scenario.restore("d0", backup);
        scenario.deliverAllSignals();
        scenario.startAndResume("d0");
        List<Envelope> samples = List.copyOf(envelopes);
        Random random = new Random(1);

        for (int i = 0; i < 20_000; i++) {
            Envelope sample = samples.get(random.nextInt(samples.size()));
            byte[] content = sample.signal().getBorderMessage().toByteArray();
            for (int count = random.nextInt(3); count > 0; count--) {
                content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(8));
            }
            deliver(sample.from(), sample.to(), ByteString.copyFrom(content));
            assertThat(scenario.getCounts(sample.to()).hasRecovery()).isFalse();
            scenario.runForMs(1);
        }

        assertThat(scenario.reserve("later", 1_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        scenario.finish();
    }

    private void rewritePages(String senderId, UnaryOperator<List<BorderRecord>> rewriter) {
        scenario.federation.getNetwork().setBorderRewriter(envelope -> {
            BorderMessage.Builder message = envelope.parseBorderMessage().toBuilder();
            if (!envelope.from().equals(senderId) || !message.getScanPage().getLast()) {
                return envelope;
            }
            List<BorderRecord> records = rewriter.apply(message.getScanPage().getRecordsList());
            message.getScanPageBuilder()
                    .setChecksum(ScanResponder.extendChecksum(ScanChecksum.getDefaultInstance(), records))
                    .clearRecords()
                    .addAllRecords(records);
            return createEnvelope(
                    envelope.from(), envelope.to(), message.build().toByteString());
        });
    }

    private void deliver(String from, String to, ByteString message) {
        scenario.federation
                .getNetwork()
                .deliver(
                        createEnvelope(from, to, message),
                        scenario.federation.getDomain(to).getLeader());
    }

    private static Envelope createEnvelope(String from, String to, ByteString message) {
        return new Envelope(
                from, to, Signal.newBuilder().setBorderMessage(message).build());
    }
}
