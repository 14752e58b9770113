package io.bwbroker.core.model.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.ReleaseRecord;
import io.bwbroker.proto.ReleaseStatus;
import io.bwbroker.proto.Reservation;
import java.util.List;
import java.util.Objects;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class EncodedReleaseTest {
    private static final Hold HOLD = Hold.newBuilder()
            .setAttempt(ByteString.copyFromUtf8("attempt"))
            .setDecision(Decision.newBuilder().setSeq(5).setTimeMs(7))
            .setAllocation(Allocation.newBuilder().addLinks("b.c").setMbps(2000).setEndS(200))
            .setOffer(Offer.newBuilder().setPriceMicros(1100).setMac(-1))
            .setDownstreamDomain("c")
            .build();

    @Property(tries = 100)
    void leaderAndFollowerReadTheFieldsOfTheMessage(
            @ForAll boolean freesAllocation,
            @ForAll boolean allocationFreed,
            @ForAll boolean isOrigin,
            @ForAll @LongRange(min = 0) long creditSeq) {
        Hold hold = HOLD.toBuilder().setUpstreamDomain(isOrigin ? "" : "a").build();
        AttemptRecord attemptRecord = AttemptRecord.newBuilder()
                .setHold(hold)
                .setAllocationFreed(allocationFreed)
                .setReleaseStatus(ReleaseStatus.PRESUMED)
                .addReleaseReceipts(ByteString.copyFrom(new byte[300]))
                .build();
        ReleaseRecord.Builder release = ReleaseRecord.newBuilder().setAttemptRecord(attemptRecord);
        if (creditSeq > 0) {
            release.getCreditBuilder().setSeq(creditSeq).setAmountMicros(9);
        }
        LogRecord.Builder other = LogRecord.newBuilder();
        if (isOrigin) {
            other.setReservation(Reservation.newBuilder().setRequestId("r1"));
        }
        LogRecord record = setRelease(other, freesAllocation, release.build());
        LogRecord expectedExtension = isOrigin
                ? setRelease(other, freesAllocation, ReleaseRecord.getDefaultInstance())
                : LogRecord.getDefaultInstance();

        for (LoggedRecord logged :
                List.of(RecordCodec.encodeRelease(record), RecordCodec.decodeLoggedRecord(record.toByteString()))) {
            LoggedRecord.Release decoded = (LoggedRecord.Release) logged;
            EncodedAttemptRecord fields = decoded.rows().attemptRecord();
            assertThat(decoded.toLogRecord()).isEqualTo(record);
            assertThat(decoded.freesAllocation()).isEqualTo(freesAllocation);
            assertThat(decoded.extension()).isEqualTo(expectedExtension);
            assertThat(decoded.rows().creditSeq()).isEqualTo(creditSeq);
            assertThat(decoded.rows().credit() == null).isEqualTo(creditSeq == 0);
            assertThat(EncodedMessage.decode(
                            Objects.requireNonNullElse(decoded.rows().credit(), LedgerEntry.getDefaultInstance())))
                    .isEqualTo(release.getCredit());
            assertThat(fields.getRow().toByteArray()).isEqualTo(attemptRecord.toByteArray());
            assertThat(fields.getHold().toByteArray()).isEqualTo(hold.toByteArray());
            assertThat(fields.getAllocation()
                            .wrapInParent(Event.getDefaultInstance(), Event.ALLOCATION_FIELD_NUMBER)
                            .toByteArray())
                    .isEqualTo(Event.newBuilder()
                            .setAllocation(hold.getAllocation())
                            .build()
                            .toByteArray());
            assertThat(fields.getAttempt()).isEqualTo(hold.getAttempt());
            assertThat(fields.getHoldSeq()).isEqualTo(5);
            assertThat(fields.getUpstreamDomain()).isEqualTo(hold.getUpstreamDomain());
            assertThat(fields.getDownstreamDomain()).isEqualTo("c");
            assertThat(fields.isAllocationFreed()).isEqualTo(allocationFreed);
            assertThat(ReleaseStatuses.isPresumed(fields)).isTrue();
        }
    }

    @Example
    void presumptionOfFormatVersion4IsRecognized() {
        AttemptRecord.Builder legacy = AttemptRecord.newBuilder().setHold(HOLD).setReleasedAtS(9);
        assertThat(ReleaseStatuses.isPresumed(EncodedAttemptRecord.fromMessage(legacy.build())))
                .isFalse();
        assertThat(ReleaseStatuses.isPresumed(EncodedAttemptRecord.fromMessage(
                        legacy.setLegacyReleasePresumed(true).build())))
                .isTrue();
    }

    @Example
    void releaseThatCrossesNoBorderStaysAMessage() {
        LogRecord record = createRecord(HOLD.toBuilder().clearDownstreamDomain().build());
        LoggedRecord expected = new LoggedRecord.Message(record, record.toByteString());
        assertThat(RecordCodec.encodeRelease(record)).isEqualTo(expected);
        assertThat(RecordCodec.decodeLoggedRecord(record.toByteString())).isEqualTo(expected);
    }

    @Example
    void releaseIsTheFirstFieldOfItsRecord() {
        assertThat(LogRecord.getDescriptor().getFields())
                .filteredOn(field -> field.getRealContainingOneof() == null)
                .map(FieldDescriptor::getNumber)
                .allMatch(number -> number > Math.max(LogRecord.RELEASE_FIELD_NUMBER, LogRecord.CREDIT_FIELD_NUMBER));
    }

    @Example
    void truncatedReleaseIsRejected() {
        ByteString record = createRecord(HOLD).toByteString();
        assertThatThrownBy(() -> RecordCodec.decodeLoggedRecord(record.substring(0, record.size() - 1)))
                .isInstanceOf(IllegalStateException.class);
    }

    private static LogRecord createRecord(Hold hold) {
        return LogRecord.newBuilder()
                .setRelease(ReleaseRecord.newBuilder()
                        .setAttemptRecord(AttemptRecord.newBuilder().setHold(hold)))
                .build();
    }

    private static LogRecord setRelease(LogRecord.Builder record, boolean freesAllocation, ReleaseRecord release) {
        return (freesAllocation ? record.setRelease(release) : record.setCredit(release)).build();
    }
}
