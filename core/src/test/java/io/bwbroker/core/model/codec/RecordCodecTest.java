package io.bwbroker.core.model.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.CommitRecord;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Replacement;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RecordCodecTest {
    private static final Attempt ATTEMPT = Attempt.newBuilder()
            .setTerm(3)
            .setSequence(900)
            .addAllDomains(List.of("a", "b", "c"))
            .addAllLinks(List.of("a.b", "b.c"))
            .setCustomer("tv")
            .setRequestId("r1")
            .setSource("s")
            .setDestination("d")
            .setMbps(2000)
            .setStartS(100)
            .setEndS(200)
            .setArrivalMs(50_999)
            .build();
    private static final Offer OFFER = Offer.newBuilder()
            .setPriceMicros(1100)
            .setUsageMicros(1000)
            .setCarriedMicros(7)
            .addRefundTiers(RefundTier.newBuilder().setMinNoticeS(3600).setRefundPercent(75))
            .build();

    @Example
    void holdDecodesToTheMessageOfFormatVersion2() {
        Hold extension = Hold.newBuilder()
                .setReplacement(Replacement.newBuilder().setReplacedSeq(4))
                .build();
        Hold expected = extension.toBuilder()
                .setAttempt(ATTEMPT.toByteString())
                .setDecision(Decision.newBuilder()
                        .setSeq(5)
                        .setReservationId("a/tv/r1")
                        .setAttempt("a/3/900")
                        .setAdmitted(true)
                        .setTimeMs(51_000))
                .setAllocation(Allocation.newBuilder()
                        .setReservationId("a/tv/r1")
                        .addLinks("b.c")
                        .setMbps(2000)
                        .setStartS(100)
                        .setEndS(200)
                        .setUpstreamDomain("a")
                        .setIngress("a.b")
                        .setEgress("b.c")
                        .setAttemptTerm(3)
                        .setAttemptSequence(900))
                .setOffer(OFFER)
                .setUpstreamDomain("a")
                .setDownstreamDomain("c")
                .setPayer("a")
                .setBillingTimeS(50)
                .build();
        assertThat(RecordCodec.decodeRecord(encodeHold(extension)).getHold()).isEqualTo(expected);

        LoggedHold legacy = RecordCodec.decodeHoldRecord(
                LogRecord.newBuilder().setHold(expected).build().toByteString());
        assertThat(legacy.toHold()).isEqualTo(expected);
        assertThat(legacy.getAttempt().index()).isEqualTo(1);
        assertThat(legacy.getLoad()).isEqualTo(new Load(List.of("b.c"), 2000, 100, 200, "a"));
    }

    /** The ledger keeps these bytes forever. */
    @Example
    void layoutsAreThoseOfFormatVersion3() {
        String offer = "3000" + "4c04000000000000" + "e803000000000000" + "0000000000000000" + "0700000000000000"
                + "01000000" + "100e000000000000" + "4b000000";
        assertThat(encodeHold(Hold.getDefaultInstance()))
                .isEqualTo(ByteString.fromHex("00010012" + "0500000000000000" + "38c7000000000000" + "0102" + "3200")
                        .concat(ATTEMPT.toByteString())
                        .concat(ByteString.fromHex(offer + "00000000")));
        assertThat(RecordCodec.decodeRecord(ByteString.fromHex("00020010" + "0500000000000000" + "0900000000000000"
                                + offer + "0a000000" + "02000000abcd" + "00000000" + "00000000"))
                        .getCommit())
                .isEqualTo(CommitRecord.newBuilder()
                        .setHoldSeq(5)
                        .setTimeMs(9)
                        .addDownstreamOffers(OFFER)
                        .addReceipts(ByteString.fromHex("abcd"))
                        .addReceipts(ByteString.EMPTY)
                        .build());
        assertThat(RecordCodec.encodeCompletion(ByteString.fromHex("71")).getRecord())
                .isEqualTo(ByteString.fromHex("00030000010071"));
    }

    @Example
    void rejectsEveryTruncatedRecord() {
        ByteString commit = LoggedCommit.fromMessage(CommitRecord.newBuilder()
                        .addDownstreamOffers(OFFER)
                        .addReceipts(ByteString.fromHex("abcd"))
                        .build())
                .getRecord();
        for (ByteString record : List.of(encodeHold(Hold.getDefaultInstance()), commit)) {
            for (int size = 1; size < record.size(); size++) {
                ByteString truncated = record.substring(0, size);
                assertThatThrownBy(() -> RecordCodec.decodeRecord(truncated)).isInstanceOf(IllegalStateException.class);
            }
        }
    }

    @Property(tries = 20_000)
    void decodesAttemptsAsGeneratedCodeDoes(@ForAll long seed) {
        Random random = new Random(seed);
        ByteString valid = ATTEMPT.toBuilder()
                .setTerm(random.nextInt(-1, 2))
                .setSequence(random.nextLong() >> random.nextInt(64))
                .setRequestId("r".repeat(random.nextBoolean() ? 1 : random.nextInt(126, 131)))
                .build()
                .toByteString();
        int offset = random.nextInt(valid.size());
        byte[] inserted = new byte[random.nextInt(3)];
        random.nextBytes(inserted);
        ByteString key = valid.substring(0, offset)
                .concat(ByteString.copyFrom(inserted))
                .concat(valid.substring(Math.min(valid.size(), offset + random.nextInt(3))));

        Attempt expected = parseValidAttempt(key);
        DecodedAttempt decoded = DecodedAttempt.decodeUntrusted(new AttemptKey(key), "b");
        assertThat(decoded == null).as("%s", expected).isEqualTo(expected == null);
        if (expected != null) {
            assertThat(List.of(
                            decoded.getTerm(),
                            decoded.getSequence(),
                            decoded.getOrigin(),
                            decoded.getCustomer(),
                            decoded.getRequestId(),
                            decoded.getMbps(),
                            decoded.getStartS(),
                            decoded.getEndS(),
                            decoded.getArrivalMs()))
                    .isEqualTo(List.of(
                            expected.getTerm(),
                            expected.getSequence(),
                            expected.getDomains(0),
                            expected.getCustomer(),
                            expected.getRequestId(),
                            expected.getMbps(),
                            expected.getStartS(),
                            expected.getEndS(),
                            expected.getArrivalMs()));
            int index = expected.getDomainsList().indexOf("b");
            assertThat(decoded.getIngress())
                    .isEqualTo(index == 0 ? expected.getSource() : expected.getLinks(index - 1));
            assertThat(decoded.getEgress())
                    .isEqualTo(
                            index == expected.getLinksCount() ? expected.getDestination() : expected.getLinks(index));
            assertThat(decoded.isCanonical()).isEqualTo(expected.toByteString().equals(key));
        }
    }

    private static Attempt parseValidAttempt(ByteString key) {
        Attempt attempt;
        try {
            attempt = DiscardUnknownFieldsParser.wrap(Attempt.parser()).parseFrom(key);
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
        boolean valid = Stream.of(
                                attempt.getDomainsList(),
                                attempt.getLinksList(),
                                List.of(attempt.getCustomer(), attempt.getSource(), attempt.getDestination()))
                        .flatMap(List::stream)
                        .allMatch(Identifiers::isValidName)
                && Identifiers.isValidRequestId(attempt.getRequestId())
                && attempt.getDomainsList().contains("b")
                && Set.copyOf(attempt.getDomainsList()).size() == attempt.getDomainsCount()
                && attempt.getLinksCount() == attempt.getDomainsCount() - 1
                && !attempt.getSource().equals(attempt.getDestination())
                && attempt.getMbps() > 0
                && attempt.getStartS() < attempt.getEndS()
                && attempt.getEndS() - attempt.getStartS() <= Limits.MAX_DURATION_S;
        return valid ? attempt : null;
    }

    private static ByteString encodeHold(Hold extension) {
        DecodedAttempt attempt = DecodedAttempt.decodeUntrusted(new AttemptKey(ATTEMPT.toByteString()), "b");
        return RecordCodec.encodeHold(
                        attempt,
                        5,
                        51_000,
                        Load.create(attempt, false, true),
                        OfferList.copyOf(List.of(OFFER)),
                        extension)
                .getRecord();
    }
}
