package io.bwbroker.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;

/** Splits a stream into frames: a 32-bit payload length, an 8-bit type, and the payload. */
final class FrameDecoder extends ByteToMessageDecoder {
    static final int HEADER_BYTES = Integer.BYTES + 1;

    interface Handler {
        /** Is called for every header, so a frame can change the limit of the next one. */
        int getMaxPayloadBytes();

        /** {@code payload} is valid only during the call. An exception ends the decoding of the stream. */
        void onFrame(FrameType type, ByteBuf payload) throws IOException;
    }

    private final Handler handler;
    private boolean failed;

    FrameDecoder(Handler handler) {
        this.handler = handler;
    }

    static void checkLength(FrameType type, ByteBuf payload, int minimumBytes) throws ProtocolException {
        if (payload.readableBytes() < minimumBytes) {
            throw new ProtocolException(
                    type + " frame has " + payload.readableBytes() + " bytes instead of at least " + minimumBytes);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (!failed) {
            try {
                decodeFrame(input);
            } catch (IOException e) {
                failed = true;
                context.fireExceptionCaught(e);
            }
        }
        if (failed) {
            input.skipBytes(input.readableBytes());
        }
    }

    private void decodeFrame(ByteBuf input) throws IOException {
        if (input.readableBytes() < HEADER_BYTES) {
            return;
        }
        long payloadBytes = input.getUnsignedInt(input.readerIndex());
        if (payloadBytes > handler.getMaxPayloadBytes()) {
            throw new ProtocolException(
                    "frame of " + payloadBytes + " bytes exceeds the limit of " + handler.getMaxPayloadBytes());
        }
        FrameType type = FrameType.fromCode(input.getUnsignedByte(input.readerIndex() + Integer.BYTES));
        if (input.readableBytes() >= HEADER_BYTES + payloadBytes) {
            handler.onFrame(type, input.skipBytes(HEADER_BYTES).readSlice((int) payloadBytes));
        }
    }
}
