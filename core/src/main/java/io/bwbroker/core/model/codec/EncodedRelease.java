package io.bwbroker.core.model.codec;

import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.ReleaseRecord;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ReleaseRecord} as the rows that it stores.
 *
 * @param credit the {@link LedgerEntry} with {@code creditSeq}, or null if the credit is pending
 */
public record EncodedRelease(
        EncodedAttemptRecord attemptRecord, @Nullable EncodedMessage credit, long creditSeq) {
    public static EncodedRelease fromMessage(ReleaseRecord release) {
        return read(new FieldReader(release.toByteArray()), release);
    }

    /** {@code message} is the content of {@code fields}, or null if that is unknown. */
    static EncodedRelease read(FieldReader fields, @Nullable ReleaseRecord message) {
        EncodedAttemptRecord attemptRecord = null;
        EncodedMessage credit = null;
        long creditSeq = 0;
        for (int number = fields.readField(); number != 0; number = fields.readField()) {
            if (number == ReleaseRecord.ATTEMPT_RECORD_FIELD_NUMBER) {
                attemptRecord = new EncodedAttemptRecord(
                        fields.copyContent(), message == null ? null : message.getAttemptRecord());
            } else if (number == ReleaseRecord.CREDIT_FIELD_NUMBER) {
                credit = fields.copyMessage(LedgerEntry.getDefaultInstance(), null);
                creditSeq = fields.findVarint(LedgerEntry.SEQ_FIELD_NUMBER);
            }
        }
        return new EncodedRelease(
                Objects.requireNonNull(attemptRecord, "a release record has no attempt_record"), credit, creditSeq);
    }
}
