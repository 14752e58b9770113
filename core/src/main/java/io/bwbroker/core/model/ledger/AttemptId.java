package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.bwbroker.proto.Attempt;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/**
 * The fields by which the ledger indexes an attempt. A dishonest origin can give two attempts the same ones, so a reader
 * compares the attempt that it finds.
 */
public record AttemptId(ByteString origin, int term, long sequence, int reservationHash) {
    private static final int TERM_TAG = Attempt.TERM_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int SEQUENCE_TAG = Attempt.SEQUENCE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int DOMAINS_TAG = Attempt.DOMAINS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int CUSTOMER_TAG = Attempt.CUSTOMER_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int REQUEST_ID_TAG =
            Attempt.REQUEST_ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    /** Malformed bytes get the empty origin, which no committed attempt has. */
    public static AttemptId parse(ByteString attempt) {
        ByteString origin = ByteString.EMPTY;
        byte[] customer = {};
        byte[] requestId = {};
        int term = 0;
        long sequence = 0;
        CodedInputStream input = attempt.newCodedInput();
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (tag == TERM_TAG) {
                    term = input.readInt32();
                } else if (tag == SEQUENCE_TAG) {
                    sequence = input.readInt64();
                } else if (tag == DOMAINS_TAG && origin.isEmpty()) {
                    origin = input.readBytes();
                } else if (tag == CUSTOMER_TAG) {
                    customer = input.readByteArray();
                } else if (tag == REQUEST_ID_TAG) {
                    requestId = input.readByteArray();
                } else {
                    input.skipField(tag);
                }
            }
        } catch (IOException e) {
            return new AttemptId(ByteString.EMPTY, 0, 0, 0);
        }
        CRC32C hash = new CRC32C();
        hash.update(origin.toByteArray());
        hash.update('/');
        hash.update(customer);
        hash.update('/');
        hash.update(requestId);
        return new AttemptId(origin, term, sequence, (int) hash.getValue());
    }

    /** Returns the {@link #reservationHash} of the attempts of {@code reservationId}. */
    static int hashReservationId(String reservationId) {
        CRC32C hash = new CRC32C();
        hash.update(reservationId.getBytes(StandardCharsets.UTF_8));
        return (int) hash.getValue();
    }

    ByteString createBucketKey() {
        return Index.ATTEMPTS.createKey(origin, term, sequence);
    }
}
