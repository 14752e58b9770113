package io.bwbroker.core.model.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.CommitRecord;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Segment;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EncodedMessageTest {
    private static final Hold HOLD = Hold.newBuilder()
            .setAttempt(ByteString.copyFrom(new byte[300]))
            .setAllocation(Allocation.newBuilder()
                    .setReservationId("north/jelvane/feed")
                    .setMbps(4000))
            .setPayer("north")
            .build();

    @Test
    void fieldHasTheBytesOfItsMessage() {
        EncodedMessage allocation =
                EncodedMessage.encode(HOLD).getField(Hold.ALLOCATION_FIELD_NUMBER, Allocation.getDefaultInstance());
        assertThat(allocation.toByteString()).isEqualTo(HOLD.getAllocation().toByteString());
        assertThat(EncodedMessage.decode(allocation)).isEqualTo(HOLD.getAllocation());
    }

    @Test
    void absentFieldIsTheDefaultInstance() {
        EncodedMessage decision =
                EncodedMessage.encode(HOLD).getField(Hold.DECISION_FIELD_NUMBER, Decision.getDefaultInstance());
        assertThat(EncodedMessage.decode(decision)).isEqualTo(Decision.getDefaultInstance());
    }

    /** {@code ByteString.concat} copies short strings and links long ones. */
    @ParameterizedTest
    @CsvSource({"0,0", "1,0", "0,1", "1,1", "40,40"})
    void selectedAndAddedFieldsFormAnotherMessage(int offerCount, int receiptCount) {
        CommitRecord commit = CommitRecord.newBuilder()
                .setHoldSeq(7)
                .addAllDownstreamOffers(Collections.nCopies(
                        offerCount, Offer.newBuilder().setPriceMicros(5).build()))
                .setTimeMs(9)
                .addAllReceipts(Collections.nCopies(receiptCount, ByteString.copyFromUtf8("receipt")))
                .build();
        Segment expected = Segment.newBuilder()
                .setHold(HOLD)
                .addAllDownstreamOffers(commit.getDownstreamOffersList())
                .addAllCommitReceipts(commit.getReceiptsList())
                .build();

        EncodedMessage segment = EncodedMessage.encode(commit)
                .selectFields(number -> number == 2 || number == 30, Segment.getDefaultInstance())
                .withField(Segment.HOLD_FIELD_NUMBER, EncodedMessage.encode(HOLD));

        assertThat(EncodedMessage.decode(segment)).isEqualTo(expected);
        assertThat(segment.getSerializedSize()).isEqualTo(expected.getSerializedSize());
    }
}
