package io.bwbroker.core.model.store;

import com.google.protobuf.AbstractMessageLite;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A message in its serialized form. Most of a setup's rows are parts of its log records, and copying their bytes costs a
 * fraction of serializing them again on every node (journal/cpu-per-setup.md). Whoever returns a row that it has kept as an
 * object passes it through {@link #decode}.
 */
@SuppressWarnings("rawtypes") // Its builder is that of the prototype.
public final class EncodedMessage extends AbstractMessageLite {
    private final MessageLite prototype;
    private final ByteString bytes;
    /** A field that follows {@code bytes}. */
    private final @Nullable MessageLite addedField;

    private final int addedFieldNumber;
    private final int size;

    /** {@code bytes} is what generated code has written for a message of the type of {@code prototype}. */
    public EncodedMessage(MessageLite prototype, ByteString bytes) {
        this(prototype, bytes, 0, null);
    }

    private EncodedMessage(
            MessageLite prototype, ByteString bytes, int addedFieldNumber, @Nullable MessageLite addedField) {
        this.prototype = prototype;
        this.bytes = bytes;
        this.addedFieldNumber = addedFieldNumber;
        this.addedField = addedField;
        size = bytes.size()
                + (addedField == null ? 0 : CodedOutputStream.computeMessageSize(addedFieldNumber, addedField));
    }

    public static EncodedMessage encode(MessageLite message) {
        return new EncodedMessage(message.getDefaultInstanceForType(), message.toByteString());
    }

    /** Returns {@code row} as an instance of its generated class. */
    public static MessageLite decode(MessageLite row) {
        try {
            return row instanceof EncodedMessage ? row.getParserForType().parseFrom(row.toByteString()) : row;
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the singular message field {@code fieldNumber}, which has the type of {@code fieldPrototype}. */
    public EncodedMessage getField(int fieldNumber, MessageLite fieldPrototype) {
        ByteString fields = toByteString();
        CodedInputStream input = fields.newCodedInput();
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == fieldNumber) {
                    int length = input.readRawVarint32();
                    int offset = input.getTotalBytesRead();
                    return new EncodedMessage(fieldPrototype, fields.substring(offset, offset + length));
                }
                input.skipField(tag);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new EncodedMessage(fieldPrototype, ByteString.EMPTY);
    }

    /** Returns a message of the type of {@code newPrototype}, with the fields whose number passes {@code filter}. */
    public EncodedMessage selectFields(IntPredicate filter, MessageLite newPrototype) {
        ByteString fields = toByteString();
        CodedInputStream input = fields.newCodedInput();
        ByteString selected = ByteString.EMPTY;
        int runOffset = 0;
        int fieldOffset = 0;
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                input.skipField(tag);
                if (!filter.test(WireFormat.getTagFieldNumber(tag))) {
                    selected = selected.concat(fields.substring(runOffset, fieldOffset));
                    runOffset = input.getTotalBytesRead();
                }
                fieldOffset = input.getTotalBytesRead();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new EncodedMessage(newPrototype, selected.concat(fields.substring(runOffset)));
    }

    /** Returns this message with its absent message field {@code fieldNumber} set to {@code value}. */
    public EncodedMessage withField(int fieldNumber, MessageLite value) {
        return new EncodedMessage(prototype, toByteString(), fieldNumber, value);
    }

    @Override
    public int getSerializedSize() {
        return size;
    }

    @Override
    public void writeTo(CodedOutputStream output) throws IOException {
        output.writeRawBytes(bytes);
        if (addedField != null) {
            output.writeMessage(addedFieldNumber, addedField);
        }
    }

    @Override
    public ByteString toByteString() {
        return addedField == null ? bytes : super.toByteString();
    }

    @Override
    public Parser<? extends MessageLite> getParserForType() {
        return prototype.getParserForType();
    }

    @Override
    public MessageLite getDefaultInstanceForType() {
        return prototype;
    }

    @Override
    public MessageLite.Builder newBuilderForType() {
        return prototype.newBuilderForType();
    }

    @Override
    public MessageLite.Builder toBuilder() {
        return decode(this).toBuilder();
    }

    @Override
    public boolean isInitialized() {
        return true;
    }
}
