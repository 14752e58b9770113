package io.bwbroker.core.model.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Visits the fields of a message that generated code has serialized, so that a caller can take a few without building the others. */
final class FieldReader {
    private final byte[] bytes;
    private final int startOffset;
    private final CodedInputStream input;
    private int contentOffset;
    private long value;

    FieldReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    private FieldReader(byte[] bytes, int startOffset, int length) {
        this.bytes = bytes;
        this.startOffset = startOffset;
        input = CodedInputStream.newInstance(bytes, startOffset, length);
        input.setRecursionLimit(RecordCodec.MAX_NESTING);
    }

    /** Returns the number of the next field, or 0 at the end. Throws {@link IllegalStateException} if the field is malformed. */
    int readField() {
        try {
            int tag = input.readTag();
            if (tag == 0) {
                return 0;
            }
            switch (WireFormat.getTagWireType(tag)) {
                case WireFormat.WIRETYPE_VARINT -> value = input.readRawVarint64();
                case WireFormat.WIRETYPE_LENGTH_DELIMITED -> {
                    int length = input.readRawVarint32();
                    contentOffset = getEndOffset();
                    input.skipRawBytes(length);
                }
                default -> input.skipField(tag);
            }
            return WireFormat.getTagFieldNumber(tag);
        } catch (IOException e) {
            throw new IllegalStateException("a durable log entry is malformed", e);
        }
    }

    /** Returns the offset in the outermost message at which the current field ends. */
    int getEndOffset() {
        return startOffset + input.getTotalBytesRead();
    }

    long getVarint() {
        return value;
    }

    /** Returns the current field, which is an ASCII string. */
    String getName() {
        return NameCache.getName(bytes, contentOffset, getEndOffset() - contentOffset);
    }

    byte[] copyContent() {
        return Arrays.copyOfRange(bytes, contentOffset, getEndOffset());
    }

    /** Returns the current field, which has the type of {@code prototype}. {@code message} is its content, or null if that is unknown. */
    EncodedMessage copyMessage(MessageLite prototype, @Nullable MessageLite message) {
        return new EncodedMessage(prototype, copyContent(), message);
    }

    FieldReader openMessage() {
        return new FieldReader(bytes, contentOffset, getEndOffset() - contentOffset);
    }

    /** Returns the varint with {@code fieldNumber} in the message of the current field, or 0 if that has none. */
    long findVarint(int fieldNumber) {
        FieldReader fields = openMessage();
        int number = fields.readField();
        while (number != 0 && number != fieldNumber) {
            number = fields.readField();
        }
        return number == 0 ? 0 : fields.value;
    }
}
