package io.bwbroker.core.model.codec;

import io.bwbroker.proto.Signal;
import io.bwbroker.proto.flat.CommitSignalEncoder;
import io.bwbroker.proto.flat.CommittedSignalEncoder;
import io.bwbroker.proto.flat.FlatBuffer;
import io.bwbroker.proto.flat.FullSignalEncoder;
import io.bwbroker.proto.flat.HeldSignalEncoder;
import io.bwbroker.proto.flat.HoldSignalEncoder;
import io.bwbroker.proto.flat.MessageHeaderEncoder;
import io.bwbroker.proto.flat.ReceivedCountEncoder;
import io.bwbroker.proto.flat.ShortBytesEncoder;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Writes the messages of one frame of version 3. */
final class FrameWriter {
    /** The greatest size of a message without its variable-length field. */
    static final int MAX_FIXED_BYTES = 16;

    static final int MAX_SHORT_BYTES = ShortBytesEncoder.lengthMaxValue();
    private static final int TYPICAL_SIGNAL_BYTES = 192;

    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private FlatBuffer buffer;
    private int offset;

    FrameWriter(int signalCount) {
        buffer = new FlatBuffer(new byte[signalCount * TYPICAL_SIGNAL_BYTES]);
    }

    void writeHold(AttemptKey attempt) {
        offset = new HoldSignalEncoder()
                .wrapAndApplyHeader(ensureCapacity(attempt.bytes.length), offset, header)
                .putAttempt(attempt.bytes, 0, attempt.bytes.length)
                .limit();
    }

    void writeHeld(long number, OfferList offers) {
        offset = new HeldSignalEncoder()
                .wrapAndApplyHeader(ensureCapacity(offers.getByteCount()), offset, header)
                .number(number)
                .putOffers(offers.bytes, offers.offset, offers.getByteCount())
                .limit();
    }

    void writeCommit(long number, ReceiptList receipts) {
        offset = new CommitSignalEncoder()
                .wrapAndApplyHeader(ensureCapacity(receipts.bytes.length), offset, header)
                .number(number)
                .putReceipts(receipts.bytes, 0, receipts.bytes.length)
                .limit();
    }

    void writeCommitted(long number) {
        offset = new CommittedSignalEncoder()
                .wrapAndApplyHeader(ensureCapacity(0), offset, header)
                .number(number)
                .limit();
    }

    void writeFullSignal(Signal signal) {
        byte[] bytes = signal.toByteArray();
        offset = new FullSignalEncoder()
                .wrapAndApplyHeader(ensureCapacity(bytes.length), offset, header)
                .putSignal(bytes, 0, bytes.length)
                .limit();
    }

    void writeReceivedCount(long count) {
        offset = new ReceivedCountEncoder()
                .wrapAndApplyHeader(ensureCapacity(0), offset, header)
                .holdCount(count)
                .limit();
    }

    ByteBuffer toByteBuffer() {
        return ByteBuffer.wrap(buffer.array(), 0, offset);
    }

    private FlatBuffer ensureCapacity(int variableBytes) {
        int end = offset + MAX_FIXED_BYTES + variableBytes;
        if (end > buffer.array().length) {
            buffer = new FlatBuffer(Arrays.copyOf(buffer.array(), 2 * end));
        }
        return buffer;
    }
}
