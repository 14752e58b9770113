package io.bwbroker.core.model.codec;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;

/** A log record and its bytes. Those of a plain setup are plain objects, which build a message only on request. */
public sealed interface LoggedRecord
        permits LoggedHold,
                LoggedCommit,
                LoggedRecord.Request,
                LoggedRecord.Completion,
                LoggedRecord.Release,
                LoggedRecord.Message {
    /** Returns the bytes in the log, which {@link RecordCodec} decodes. */
    ByteString getRecord();

    LogRecord toLogRecord();

    /** An undecided reservation that changes no other. */
    record Request(ByteString reservationKey, EncodedMessage reservation, ByteString getRecord)
            implements LoggedRecord {
        @Override
        public LogRecord toLogRecord() {
            return LogRecord.newBuilder()
                    .setReservation((Reservation) EncodedMessage.decode(reservation))
                    .build();
        }
    }

    /** As {@code LogRecord.complete_reservation}. */
    record Completion(ByteString reservationKey, ByteString getRecord) implements LoggedRecord {
        @Override
        public LogRecord toLogRecord() {
            return LogRecord.newBuilder().setCompleteReservation(reservationKey).build();
        }
    }

    /**
     * A record in protobuf with {@code LogRecord.release} if {@code freesAllocation}, and otherwise with {@code LogRecord.credit}.
     *
     * @param extension the record with that field empty, or the default instance if it has no other field
     */
    record Release(boolean freesAllocation, EncodedRelease rows, LogRecord extension, ByteString getRecord)
            implements LoggedRecord {
        @Override
        public LogRecord toLogRecord() {
            return RecordCodec.parseMessage(LogRecord.parser(), getRecord);
        }
    }

    /** A record in protobuf: a rare one, or any of format versions 1 and 2. */
    record Message(LogRecord toLogRecord, ByteString getRecord) implements LoggedRecord {}
}
