package io.bwbroker.node.peer;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a stream into frames: a 32-bit payload length, an 8-bit type, and the payload. */
final class FrameDecoder {
    static final int HEADER_BYTES = Integer.BYTES + 1;

    interface Handler {
        /** Is called for every header, so a frame can change the limit of the next one. */
        int getMaxPayloadBytes();

        /** The handler may keep {@code payload}. */
        void onFrame(FrameType type, byte[] payload) throws IOException;
    }

    private final Handler handler;
    private final byte[] header = new byte[HEADER_BYTES];
    private FrameType type = FrameType.HELLO;
    /** Is null while the header is incomplete. */
    private byte @Nullable [] payload;
    /** The received bytes of the incomplete header or payload. */
    private int filledBytes;

    FrameDecoder(Handler handler) {
        this.handler = handler;
    }

    static void checkLength(FrameType type, ByteBuffer payload, int minimumBytes) throws ProtocolException {
        if (payload.remaining() < minimumBytes) {
            throw new ProtocolException(
                    type + " frame has " + payload.remaining() + " bytes instead of at least " + minimumBytes);
        }
    }

    /** Consumes all of {@code input}. After an exception the decoder must not be used again. */
    void decode(ByteBuffer input) throws IOException {
        while (fillArray(payload == null ? header : payload, input)) {
            byte[] completePayload = payload;
            if (completePayload == null) {
                decodeHeader();
            } else {
                payload = null;
                handler.onFrame(type, completePayload);
            }
        }
    }

    boolean hasPartialFrame() {
        return payload != null;
    }

    /** Returns whether {@code target} is complete. */
    private boolean fillArray(byte[] target, ByteBuffer input) {
        int byteCount = Math.min(target.length - filledBytes, input.remaining());
        if (byteCount > 0) {
            input.get(target, filledBytes, byteCount);
            filledBytes += byteCount;
        }
        if (filledBytes < target.length) {
            return false;
        }
        filledBytes = 0;
        return true;
    }

    private void decodeHeader() throws ProtocolException {
        long payloadBytes = Integer.toUnsignedLong(Ints.fromBytes(header[0], header[1], header[2], header[3]));
        if (payloadBytes > handler.getMaxPayloadBytes()) {
            throw new ProtocolException(
                    "frame of " + payloadBytes + " bytes exceeds the limit of " + handler.getMaxPayloadBytes());
        }
        type = FrameType.fromCode(Byte.toUnsignedInt(header[Integer.BYTES]));
        payload = new byte[(int) payloadBytes];
    }
}
