package io.bwbroker.core.signalling;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.ReleaseReceipt;
import io.bwbroker.proto.Secret;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReceiptSealerTest {
    private static final Secret SECRET =
            Secret.newBuilder().setHigh(11).setLow(-7).build();
    private static final ByteString ATTEMPT = ByteString.copyFromUtf8("attempt-1");
    private static final ByteString OTHER_ATTEMPT = ByteString.copyFromUtf8("attempt-2");
    private static final Offer OFFER = Offer.newBuilder()
            .setPriceMicros(900)
            .setUsageMicros(800)
            .setCarriedMicros(5)
            .addRefundTiers(RefundTier.newBuilder().setMinNoticeS(60).setRefundPercent(50))
            .build();
    private static final List<Offer> DOWNSTREAM_OFFERS =
            List.of(Offer.newBuilder().setPriceMicros(70).setMac(3).build());
    private static final CommitReceipt COMMIT =
            CommitReceipt.newBuilder().setOffer(OFFER).build();
    private static final ReleaseReceipt RELEASE =
            ReleaseReceipt.newBuilder().addReleaseTimesS(1234).build();
    private static final long MAC_OF_AFA51D9 = 4482461335661713639L;

    private final ReceiptSealer sealer = new ReceiptSealer(SECRET);

    @Test
    void concurrentThreadsComputeTheStoredMac() {
        OfferSigner signer = new OfferSigner(SECRET);
        Hold hold = Hold.newBuilder().setAttempt(ATTEMPT).setOffer(OFFER).build();

        assertThat(IntStream.range(0, 200_000)
                        .parallel()
                        .filter(_ -> signer.computeMac(hold, DOWNSTREAM_OFFERS) != MAC_OF_AFA51D9)
                        .count())
                .isZero();
    }

    @Test
    void opensReceiptsOfAfa51d9() {
        checkReceipts(
                ByteString.fromHex("e2700b7e2970b19ab06e7eb7c40ed9268d2e24693924c88f"),
                ByteString.fromHex("c8873be9fd0e1055dc6392b912dba7719309e97390309201"),
                ByteString.fromHex("3a5956909ccccb35dc31d486"));
    }

    @Test
    void opensOwnReceipts() {
        checkReceipts(
                sealer.sealCommit(ATTEMPT, DOWNSTREAM_OFFERS, COMMIT),
                sealer.sealHold(ATTEMPT, COMMIT),
                sealer.sealRelease(ATTEMPT, RELEASE));
    }

    @Test
    void nonceDependsOnSubjectAndContent() {
        assertThat(Stream.of(
                                sealer.sealRelease(ATTEMPT, RELEASE),
                                sealer.sealRelease(OTHER_ATTEMPT, RELEASE),
                                sealer.sealRelease(
                                        ATTEMPT,
                                        RELEASE.toBuilder()
                                                .setReleaseTimesS(0, 1235)
                                                .build()))
                        .map(receipt -> receipt.substring(1, 9)))
                .doesNotHaveDuplicates();
    }

    private void checkReceipts(ByteString commit, ByteString hold, ByteString release) {
        assertThat(sealer.openCommit(ATTEMPT, DOWNSTREAM_OFFERS, commit)).isEqualTo(COMMIT);
        assertThat(sealer.openHold(ATTEMPT, hold)).isEqualTo(COMMIT);
        assertThat(sealer.openRelease(ATTEMPT, release)).isEqualTo(RELEASE);

        assertThat(sealer.openCommit(OTHER_ATTEMPT, DOWNSTREAM_OFFERS, commit)).isNull();
        assertThat(sealer.openCommit(ATTEMPT, List.of(OFFER), commit)).isNull();
        assertThat(sealer.openCommit(ATTEMPT, DOWNSTREAM_OFFERS, hold)).isNull();
        assertThat(sealer.openHold(OTHER_ATTEMPT, hold)).isNull();
        assertThat(sealer.openHold(ATTEMPT, release)).isNull();
        assertThat(sealer.openRelease(OTHER_ATTEMPT, release)).isEqualTo(ReleaseReceipt.getDefaultInstance());
        assertThat(new ReceiptSealer(SECRET.toBuilder().setLow(8).build()).openHold(ATTEMPT, hold))
                .isNull();
        for (int index = 0; index < commit.size(); index++) {
            byte[] corrupted = commit.toByteArray();
            corrupted[index] ^= 1;
            assertThat(sealer.openCommit(ATTEMPT, DOWNSTREAM_OFFERS, ByteString.copyFrom(corrupted)))
                    .isNull();
            assertThat(sealer.openCommit(ATTEMPT, DOWNSTREAM_OFFERS, commit.substring(0, index)))
                    .isNull();
        }
    }
}
