package io.bwbroker.core.model.codec;

import io.bwbroker.proto.flat.CommitSignalDecoder;
import io.bwbroker.proto.flat.CommittedSignalDecoder;
import io.bwbroker.proto.flat.FlatBuffer;
import io.bwbroker.proto.flat.FullSignalDecoder;
import io.bwbroker.proto.flat.HeldSignalDecoder;
import io.bwbroker.proto.flat.HoldSignalDecoder;
import io.bwbroker.proto.flat.MessageHeaderDecoder;
import io.bwbroker.proto.flat.ReceivedCountDecoder;
import java.io.IOException;
import java.util.Objects;

/** Reads the messages of one frame of version 3. A length beyond the frame throws {@link IndexOutOfBoundsException}. */
final class FrameReader {
    /** The fixed field and the variable-length field of the last message that had one. */
    long number;

    byte[] bytes = {};

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final FlatBuffer buffer;
    private int offset;

    FrameReader(byte[] payload) {
        buffer = new FlatBuffer(payload);
    }

    boolean hasMessage() {
        return offset < buffer.array().length;
    }

    /** Returns the template ID of the next message. */
    int readMessage() throws IOException {
        int templateId = header.wrap(buffer, offset).templateId();
        int body = offset + MessageHeaderDecoder.ENCODED_LENGTH;
        offset = switch (templateId) {
            case HoldSignalDecoder.TEMPLATE_ID -> {
                HoldSignalDecoder hold = new HoldSignalDecoder().wrap(buffer, body, HoldSignalDecoder.BLOCK_LENGTH, 0);
                hold.getAttempt(allocateBytes(hold.attemptLength()), 0, bytes.length);
                yield hold.limit();
            }
            case HeldSignalDecoder.TEMPLATE_ID -> {
                HeldSignalDecoder held = new HeldSignalDecoder().wrap(buffer, body, HeldSignalDecoder.BLOCK_LENGTH, 0);
                number = held.number();
                held.getOffers(allocateBytes(held.offersLength()), 0, bytes.length);
                yield held.limit();
            }
            case CommitSignalDecoder.TEMPLATE_ID -> {
                CommitSignalDecoder commit =
                        new CommitSignalDecoder().wrap(buffer, body, CommitSignalDecoder.BLOCK_LENGTH, 0);
                number = commit.number();
                commit.getReceipts(allocateBytes(commit.receiptsLength()), 0, bytes.length);
                yield commit.limit();
            }
            case CommittedSignalDecoder.TEMPLATE_ID -> {
                number = new CommittedSignalDecoder()
                        .wrap(buffer, body, CommittedSignalDecoder.BLOCK_LENGTH, 0)
                        .number();
                yield body + CommittedSignalDecoder.BLOCK_LENGTH;
            }
            case FullSignalDecoder.TEMPLATE_ID -> {
                FullSignalDecoder full = new FullSignalDecoder().wrap(buffer, body, FullSignalDecoder.BLOCK_LENGTH, 0);
                full.getSignal(allocateBytes(full.signalLength()), 0, bytes.length);
                yield full.limit();
            }
            case ReceivedCountDecoder.TEMPLATE_ID -> {
                number = new ReceivedCountDecoder()
                        .wrap(buffer, body, ReceivedCountDecoder.BLOCK_LENGTH, 0)
                        .holdCount();
                yield body + ReceivedCountDecoder.BLOCK_LENGTH;
            }
            default -> throw new IOException("a frame has the unknown templateId=" + templateId);
        };
        return templateId;
    }

    private byte[] allocateBytes(int length) {
        bytes = new byte[Objects.checkIndex(length, buffer.array().length - offset)];
        return bytes;
    }
}
