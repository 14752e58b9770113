package io.bwbroker.core.model.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.core.model.codec.NumberedAttempts.Entry;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.SignalBatch;
import io.bwbroker.proto.flat.CommitSignalDecoder;
import io.bwbroker.proto.flat.CommittedSignalDecoder;
import io.bwbroker.proto.flat.FullSignalDecoder;
import io.bwbroker.proto.flat.HeldSignalDecoder;
import io.bwbroker.proto.flat.HoldSignalDecoder;
import io.bwbroker.proto.flat.MessageHeaderDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One end of a session: encodes and decodes its frames, which sbe/flat.xml and {@code SignalBatch} describe. A setup's attempt and
 * offers cross the border once, and its later signals decode to the same objects. Only known fields are kept, so that nothing else
 * can be relayed or enter the log. Every encoded frame must arrive, in order. Not thread-safe.
 */
public final class SignalCodec {
    /** A frame exceeds the sum of {@link #getMaxBytes} by at most this. */
    private static final int MAX_HEADER_BYTES = 16;

    /** Every release ends a session that has a larger frame. */
    public static final int MAX_FRAME_BYTES = 256 << 10;

    /** The limit of {@link #getMaxBytes}, summed over the signals of a frame. */
    public static final int MAX_SIGNAL_BYTES = MAX_FRAME_BYTES - MAX_HEADER_BYTES;

    static final int WINDOW = 2048;
    private static final int VERSION = 3;
    /** These two limits bound the memory that a neighbour can occupy with numbered attempts. */
    private static final int MAX_ATTEMPT_BYTES = 1024;

    private static final int MAX_OFFER_BYTES = 2048;
    private static final int BYTES = WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final Parser<Signal> SIGNAL_PARSER = DiscardUnknownFieldsParser.wrap(Signal.parser());

    /** The neighbour refers to a window of what it has received, and this end may be a window ahead of that. */
    private final NumberedAttempts sent = new NumberedAttempts(2 * WINDOW);

    private final NumberedAttempts received = new NumberedAttempts(WINDOW);
    private boolean versionSent;
    private boolean neighbourDecodesFlat;
    /** The last {@code ReceivedCount} from the neighbour, and to it. */
    private long acknowledgedCount;

    private long reportedCount;

    public static int getMaxBytes(PeerSignal signal) {
        return FrameWriter.MAX_FIXED_BYTES + signal.getMaxBytes();
    }

    /** Returns the payload of one frame. */
    public ByteBuffer encodeSignals(List<? extends PeerSignal> signals) {
        if (!neighbourDecodesFlat) {
            return encodeBatch(signals);
        }
        FrameWriter frame = new FrameWriter(signals.size());
        for (int i = 0; i < signals.size(); i++) {
            PeerSignal signal = signals.get(i).evaluate();
            if (!(signal instanceof AttemptSignal plain && plain.isPlain() && writeNumberedSignal(plain, frame))) {
                frame.writeFullSignal(signal.toMessage());
            }
        }
        if (reportedCount != received.getCount()) {
            reportedCount = received.getCount();
            frame.writeReceivedCount(reportedCount);
        }
        return frame.toByteBuffer();
    }

    /** @throws IOException if {@code payload} is malformed. The session must then end. */
    public List<PeerSignal> decodeSignals(byte[] payload) throws IOException {
        if (payload.length == 0 || payload[0] != MessageHeaderDecoder.SCHEMA_ID) {
            return decodeBatch(payload);
        }
        // A neighbour that has learnt this end's version before its first frame announces its own by using it.
        neighbourDecodesFlat = true;
        List<PeerSignal> signals = new ArrayList<>();
        FrameReader frame = new FrameReader(payload);
        try {
            while (frame.hasMessage()) {
                switch (frame.readMessage()) {
                    case HoldSignalDecoder.TEMPLATE_ID -> signals.add(decodeHold(frame.bytes));
                    case HeldSignalDecoder.TEMPLATE_ID ->
                        signals.add(decodeHeld(frame.number, OfferList.wrapBytes(frame.bytes)));
                    case CommitSignalDecoder.TEMPLATE_ID ->
                        signals.add(decodeCommit(frame.number, ReceiptList.wrapBytes(frame.bytes)));
                    case CommittedSignalDecoder.TEMPLATE_ID -> signals.add(decodeCommitted(frame.number));
                    case FullSignalDecoder.TEMPLATE_ID ->
                        signals.add(new PeerSignal.Message(SIGNAL_PARSER.parseFrom(frame.bytes)));
                    default -> acknowledgedCount = frame.number;
                }
            }
        } catch (IndexOutOfBoundsException e) {
            throw new IOException("a length exceeds the frame of size=" + payload.length, e);
        }
        return signals;
    }

    private ByteBuffer encodeBatch(List<? extends PeerSignal> signals) {
        SignalBatch.Builder batch = SignalBatch.newBuilder().setVersion(versionSent ? 0 : VERSION);
        versionSent = true;
        signals.forEach(signal -> batch.addSignals(signal.toMessage()));
        return ByteBuffer.wrap(batch.build().toByteArray());
    }

    private List<PeerSignal> decodeBatch(byte[] payload) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(payload);
        List<PeerSignal> signals = new ArrayList<>();
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (tag) {
                case SignalBatch.SIGNALS_FIELD_NUMBER << 3 | BYTES ->
                    signals.add(new PeerSignal.Message(
                            input.readMessage(SIGNAL_PARSER, ExtensionRegistryLite.getEmptyRegistry())));
                case SignalBatch.VERSION_FIELD_NUMBER << 3 -> neighbourDecodesFlat = input.readUInt32() >= VERSION;
                default -> input.skipField(tag);
            }
        }
        return signals;
    }

    /** Returns false, having written nothing, if {@code signal} must be sent in full. */
    private boolean writeNumberedSignal(AttemptSignal signal, FrameWriter frame) {
        return switch (signal.type()) {
            case HOLD -> writeHold(signal.attempt(), frame);
            case HELD -> writeHeld(signal, frame);
            case COMMIT -> writeCommit(signal, frame);
            case COMMITTED -> writeCommitted(signal, frame);
            default -> false;
        };
    }

    private boolean writeHold(AttemptKey attempt, FrameWriter frame) {
        if (attempt.bytes.length > MAX_ATTEMPT_BYTES || sent.getCount() - acknowledgedCount >= WINDOW) {
            return false;
        }
        sent.add(attempt);
        frame.writeHold(attempt);
        return true;
    }

    private AttemptSignal decodeHold(byte[] bytes) throws IOException {
        if (bytes.length > MAX_ATTEMPT_BYTES) {
            throw new IOException("a numbered attempt has size=" + bytes.length);
        }
        AttemptKey attempt = new AttemptKey(bytes);
        return new AttemptSignal(Signal.Type.HOLD, attempt, OfferList.EMPTY, ReceiptList.EMPTY, received.add(attempt));
    }

    private boolean writeHeld(AttemptSignal held, FrameWriter frame) {
        Entry entry = received.find(held);
        if (entry == null || held.offers().hasParts() || held.offers().getByteCount() > FrameWriter.MAX_SHORT_BYTES) {
            return false;
        }
        frame.writeHeld(entry.number, held.offers());
        recordVote(received, entry, held.offers());
        return true;
    }

    private AttemptSignal decodeHeld(long number, OfferList offers) throws IOException {
        if (offers.hasParts()) {
            throw new IOException("the flat offers of number=" + number + " have an extension");
        }
        Entry entry = getEntry(sent, number, Signal.Type.HELD);
        recordVote(sent, entry, offers);
        return new AttemptSignal(Signal.Type.HELD, entry.attempt, offers, ReceiptList.EMPTY, number);
    }

    private boolean writeCommit(AttemptSignal commit, FrameWriter frame) {
        Entry entry = sent.find(commit);
        if (entry == null
                || sent.getCount() - entry.number > WINDOW
                || !entry.offers.equals(commit.offers())
                || commit.receipts().bytes.length > FrameWriter.MAX_SHORT_BYTES) {
            return false;
        }
        frame.writeCommit(entry.number, commit.receipts());
        entry.nextType = Signal.Type.COMMITTED;
        return true;
    }

    private AttemptSignal decodeCommit(long number, ReceiptList receipts) throws IOException {
        Entry entry = getEntry(received, number, Signal.Type.COMMIT);
        entry.nextType = Signal.Type.COMMITTED;
        return new AttemptSignal(Signal.Type.COMMIT, entry.attempt, entry.offers, receipts, number);
    }

    private boolean writeCommitted(AttemptSignal committed, FrameWriter frame) {
        Entry entry = received.find(committed);
        if (entry == null) {
            return false;
        }
        frame.writeCommitted(entry.number);
        received.remove(entry);
        return true;
    }

    private AttemptSignal decodeCommitted(long number) throws IOException {
        Entry entry = getEntry(sent, number, Signal.Type.COMMITTED);
        sent.remove(entry);
        return new AttemptSignal(Signal.Type.COMMITTED, entry.attempt, OfferList.EMPTY, ReceiptList.EMPTY, number);
    }

    /** Both ends forget an attempt whose offers are too large to keep. */
    private static void recordVote(NumberedAttempts attempts, Entry entry, OfferList offers) {
        entry.offers = offers;
        entry.nextType = Signal.Type.COMMIT;
        if (offers.getByteCount() > MAX_OFFER_BYTES) {
            attempts.remove(entry);
        }
    }

    private static Entry getEntry(NumberedAttempts attempts, long number, Signal.Type type) throws IOException {
        Entry entry = attempts.find(number, type);
        if (entry == null) {
            throw new IOException("no attempt with number=" + number + " awaits " + type);
        }
        return entry;
    }
}
