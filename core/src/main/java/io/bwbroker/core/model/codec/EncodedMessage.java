package io.bwbroker.core.model.codec;

import com.google.protobuf.AbstractMessageLite;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A row in its serialized form, which is parsed only if it is read. A store that keeps rows as objects returns them through
 * {@link #decode}. Any thread may read it: a race parses twice.
 */
@SuppressWarnings("rawtypes") // Its builder is that of the prototype.
public final class EncodedMessage extends AbstractMessageLite {
    private final MessageLite prototype;
    final byte[] bytes;
    private volatile @Nullable MessageLite message;

    /** Takes ownership of {@code bytes}. {@code message} is their content, or null if they have not been parsed. */
    EncodedMessage(MessageLite prototype, byte[] bytes, @Nullable MessageLite message) {
        this.prototype = prototype;
        this.bytes = bytes;
        if (message != null) {
            this.message = message;
        }
    }

    /** Returns {@code row} as an instance of its generated class. */
    public static MessageLite decode(MessageLite row) {
        return row instanceof EncodedMessage encoded ? encoded.getMessage() : row;
    }

    private MessageLite getMessage() {
        MessageLite parsed = message;
        if (parsed == null) {
            parsed = RecordCodec.parseMessage(getParserForType(), UnsafeByteOperations.unsafeWrap(bytes));
            message = parsed;
        }
        return parsed;
    }

    @Override
    public int getSerializedSize() {
        return bytes.length;
    }

    @Override
    public byte[] toByteArray() {
        return bytes.clone();
    }

    /** Returns a message of the type of {@code parent} whose only field, with {@code fieldNumber}, is this one. */
    public EncodedMessage wrapInParent(MessageLite parent, int fieldNumber) {
        byte[] wrapped = new byte[CodedOutputStream.computeByteArraySize(fieldNumber, bytes)];
        try {
            CodedOutputStream.newInstance(wrapped).writeByteArray(fieldNumber, bytes);
        } catch (IOException e) {
            throw new IllegalStateException("cannot write fieldNumber=" + fieldNumber, e);
        }
        return new EncodedMessage(parent, wrapped, null);
    }

    @Override
    public void writeTo(CodedOutputStream output) throws IOException {
        output.writeRawBytes(bytes);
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
        return getMessage().toBuilder();
    }

    @Override
    public boolean isInitialized() {
        return true;
    }
}
