package io.bwbroker.core.model.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.ReleaseStatus;
import org.jspecify.annotations.Nullable;

/** The serialized record of a committed attempt, and the few fields that a replica needs to store it. */
public final class EncodedAttemptRecord {
    private static final EncodedMessage EMPTY_HOLD = new EncodedMessage(Hold.getDefaultInstance(), new byte[0], null);
    private static final EncodedMessage EMPTY_ALLOCATION =
            new EncodedMessage(Allocation.getDefaultInstance(), new byte[0], null);

    private final EncodedMessage row;
    private EncodedMessage hold = EMPTY_HOLD;
    private EncodedMessage allocation = EMPTY_ALLOCATION;
    private ByteString attempt = ByteString.EMPTY;
    private String upstreamDomain = "";
    private String downstreamDomain = "";
    private long holdSeq;
    private ReleaseStatus releaseStatus = ReleaseStatus.UNRELEASED;
    private boolean allocationFreed;

    /** Takes ownership of {@code bytes}. {@code message} is their content, or null if they have not been parsed. */
    EncodedAttemptRecord(byte[] bytes, @Nullable AttemptRecord message) {
        row = new EncodedMessage(AttemptRecord.getDefaultInstance(), bytes, message);
        FieldReader fields = new FieldReader(bytes);
        for (int number = fields.readField(); number != 0; number = fields.readField()) {
            switch (number) {
                case AttemptRecord.HOLD_FIELD_NUMBER -> readHold(fields, message == null ? null : message.getHold());
                case AttemptRecord.ALLOCATION_FREED_FIELD_NUMBER -> allocationFreed = fields.getVarint() != 0;
                case AttemptRecord.RELEASE_STATUS_FIELD_NUMBER ->
                    releaseStatus = ReleaseStatus.forNumber((int) fields.getVarint());
                default -> {}
            }
        }
    }

    public static EncodedAttemptRecord fromMessage(AttemptRecord message) {
        return new EncodedAttemptRecord(message.toByteArray(), message);
    }

    private void readHold(FieldReader parent, @Nullable Hold message) {
        hold = parent.copyMessage(Hold.getDefaultInstance(), message);
        FieldReader fields = parent.openMessage();
        for (int number = fields.readField(); number != 0; number = fields.readField()) {
            switch (number) {
                case Hold.ATTEMPT_FIELD_NUMBER -> attempt = UnsafeByteOperations.unsafeWrap(fields.copyContent());
                case Hold.DECISION_FIELD_NUMBER -> holdSeq = fields.findVarint(Decision.SEQ_FIELD_NUMBER);
                case Hold.ALLOCATION_FIELD_NUMBER ->
                    allocation = fields.copyMessage(
                            Allocation.getDefaultInstance(), message == null ? null : message.getAllocation());
                case Hold.UPSTREAM_DOMAIN_FIELD_NUMBER -> upstreamDomain = fields.getName();
                case Hold.DOWNSTREAM_DOMAIN_FIELD_NUMBER -> downstreamDomain = fields.getName();
                default -> {}
            }
        }
    }

    /** Returns the whole {@link AttemptRecord}. */
    public EncodedMessage getRow() {
        return row;
    }

    public EncodedMessage getHold() {
        return hold;
    }

    public EncodedMessage getAllocation() {
        return allocation;
    }

    public ByteString getAttempt() {
        return attempt;
    }

    public String getUpstreamDomain() {
        return upstreamDomain;
    }

    public String getDownstreamDomain() {
        return downstreamDomain;
    }

    public long getHoldSeq() {
        return holdSeq;
    }

    /** Returns the field, which format versions 1 to 4 do not set. */
    public ReleaseStatus getReleaseStatus() {
        return releaseStatus;
    }

    public boolean isAllocationFreed() {
        return allocationFreed;
    }

    public AttemptRecord toMessage() {
        return (AttemptRecord) EncodedMessage.decode(row);
    }
}
