package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.bwbroker.core.signalling.NumberedAttempts.Entry;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.SignalBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One end of a session: encodes and decodes its frames, as {@code SignalBatch} in signalling.proto describes. A setup's
 * attempt and offers cross the border once, and its later signals decode to the same objects. Only known fields are kept,
 * so that nothing else can be relayed or enter the log. Every encoded frame must arrive, in order. Not thread-safe.
 */
public final class SignalCodec {
    /** A frame exceeds the sum of {@link #getMaxBytes} by at most this. */
    public static final int MAX_HEADER_BYTES = 16;

    static final int WINDOW = 2048;

    private static final int VERSION = 2;
    /** A reference is shorter than such an attempt. */
    private static final int MIN_ATTEMPT_BYTES = 16;
    /** These two limits bound the memory that a neighbour can occupy with numbered attempts. */
    private static final int MAX_ATTEMPT_BYTES = 1024;

    private static final int MAX_OFFER_AND_TIER_COUNT = 64;

    private static final int BYTES = WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final Parser<Signal> SIGNAL_PARSER = DiscardUnknownFieldsParser.wrap(Signal.parser());
    private static final Parser<Offer> OFFER_PARSER = DiscardUnknownFieldsParser.wrap(Offer.parser());

    /** The neighbour refers to a window of what it has received, and this end may be a window ahead of that. */
    private final NumberedAttempts sent = new NumberedAttempts(2 * WINDOW);

    private final NumberedAttempts received = new NumberedAttempts(WINDOW);
    private boolean versionSent;
    private boolean neighbourDecodesNumbers;
    /** The last {@code received_count} from the neighbour, and to it. */
    private long acknowledgedCount;

    private long reportedCount;

    public static int getMaxBytes(Signal signal) {
        return CodedOutputStream.computeMessageSize(SignalBatch.SIGNALS_FIELD_NUMBER, signal);
    }

    /** Returns the payload of one frame. */
    public ByteBuffer encodeSignals(List<Signal> signals) {
        int maxBytes = MAX_HEADER_BYTES;
        for (int i = 0; i < signals.size(); i++) {
            maxBytes += getMaxBytes(signals.get(i));
        }
        byte[] payload = new byte[maxBytes];
        CodedOutputStream output = CodedOutputStream.newInstance(payload);
        try {
            if (!versionSent) {
                versionSent = true;
                output.writeUInt32(SignalBatch.VERSION_FIELD_NUMBER, VERSION);
            }
            for (int i = 0; i < signals.size(); i++) {
                if (!writeNumberedSignal(signals.get(i), output)) {
                    output.writeMessage(SignalBatch.SIGNALS_FIELD_NUMBER, signals.get(i));
                }
            }
            if (reportedCount != received.getCount()) {
                reportedCount = received.getCount();
                output.writeUInt64(SignalBatch.RECEIVED_COUNT_FIELD_NUMBER, reportedCount);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("the signals do not fit maxBytes=" + maxBytes, e);
        }
        return ByteBuffer.wrap(payload, 0, output.getTotalBytesWritten());
    }

    /** @throws IOException if {@code payload} is malformed. The session must then end. */
    public List<Signal> decodeSignals(byte[] payload) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(payload);
        ExtensionRegistryLite extensions = ExtensionRegistryLite.getEmptyRegistry();
        List<Signal> signals = new ArrayList<>();
        Signal.Builder next = Signal.newBuilder();
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            Signal signal = null;
            switch (tag) {
                case SignalBatch.SIGNALS_FIELD_NUMBER << 3 | BYTES ->
                    signals.add(input.readMessage(SIGNAL_PARSER, extensions));
                case SignalBatch.VERSION_FIELD_NUMBER << 3 -> neighbourDecodesNumbers = input.readUInt32() >= VERSION;
                case SignalBatch.RECEIVED_COUNT_FIELD_NUMBER << 3 -> acknowledgedCount = input.readUInt64();
                case SignalBatch.HOLD_FIELD_NUMBER << 3 | BYTES -> signal = decodeHold(input.readBytes(), next);
                case SignalBatch.OFFERS_FIELD_NUMBER << 3 | BYTES ->
                    next.addOffers(input.readMessage(OFFER_PARSER, extensions));
                case SignalBatch.HELD_FIELD_NUMBER << 3 -> signal = decodeHeld(input.readUInt64(), next);
                case SignalBatch.RECEIPTS_FIELD_NUMBER << 3 | BYTES -> next.addReceipts(input.readBytes());
                case SignalBatch.COMMIT_FIELD_NUMBER << 3 -> signal = decodeCommit(input.readUInt64(), next);
                case SignalBatch.COMMITTED_FIELD_NUMBER << 3 -> signal = decodeCommitted(input.readUInt64(), next);
                default -> input.skipField(tag);
            }
            if (signal != null) {
                signals.add(signal);
                next.clear();
            }
        }
        return signals;
    }

    /** Returns false, having written nothing, if {@code signal} must be sent in full. */
    private boolean writeNumberedSignal(Signal signal, CodedOutputStream output) throws IOException {
        return neighbourDecodesNumbers
                && switch (signal.getType()) {
                    case HOLD -> writeHold(signal, output);
                    case HELD -> writeHeld(signal, output);
                    case COMMIT -> writeCommit(signal, output);
                    case COMMITTED -> writeCommitted(signal, output);
                    default -> false;
                };
    }

    private boolean writeHold(Signal hold, CodedOutputStream output) throws IOException {
        if (hold.hasContext()
                || !hasNumberableSize(hold.getAttempt())
                || sent.getCount() - acknowledgedCount >= WINDOW) {
            return false;
        }
        sent.add(hold.getAttempt());
        output.writeBytes(SignalBatch.HOLD_FIELD_NUMBER, hold.getAttempt());
        return true;
    }

    private Signal decodeHold(ByteString attempt, Signal.Builder hold) throws IOException {
        if (!hasNumberableSize(attempt)) {
            throw new InvalidProtocolBufferException("a numbered attempt has size=" + attempt.size());
        }
        received.add(attempt);
        return hold.setType(Signal.Type.HOLD).setAttempt(attempt).build();
    }

    private boolean writeHeld(Signal held, CodedOutputStream output) throws IOException {
        Entry entry = received.find(held);
        if (entry == null) {
            return false;
        }
        for (int i = 0; i < held.getOffersCount(); i++) {
            output.writeMessage(SignalBatch.OFFERS_FIELD_NUMBER, held.getOffers(i));
        }
        output.writeUInt64(SignalBatch.HELD_FIELD_NUMBER, entry.number);
        recordVote(received, entry, held);
        return true;
    }

    private Signal decodeHeld(long number, Signal.Builder builder) throws IOException {
        Entry entry = getEntry(sent, number, Signal.Type.HELD);
        Signal held =
                builder.setType(Signal.Type.HELD).setAttempt(entry.attempt).build();
        recordVote(sent, entry, held);
        return held;
    }

    private boolean writeCommit(Signal commit, CodedOutputStream output) throws IOException {
        Entry entry = sent.find(commit);
        if (entry == null || sent.getCount() - entry.number > WINDOW || !entry.offers.equals(commit.getOffersList())) {
            return false;
        }
        for (int i = 0; i < commit.getReceiptsCount(); i++) {
            output.writeBytes(SignalBatch.RECEIPTS_FIELD_NUMBER, commit.getReceipts(i));
        }
        output.writeUInt64(SignalBatch.COMMIT_FIELD_NUMBER, entry.number);
        entry.nextType = Signal.Type.COMMITTED;
        return true;
    }

    private Signal decodeCommit(long number, Signal.Builder commit) throws IOException {
        Entry entry = getEntry(received, number, Signal.Type.COMMIT);
        entry.nextType = Signal.Type.COMMITTED;
        return commit.setType(Signal.Type.COMMIT)
                .setAttempt(entry.attempt)
                .addAllOffers(entry.offers)
                .build();
    }

    private boolean writeCommitted(Signal committed, CodedOutputStream output) throws IOException {
        Entry entry = received.find(committed);
        if (entry == null) {
            return false;
        }
        output.writeUInt64(SignalBatch.COMMITTED_FIELD_NUMBER, entry.number);
        received.remove(entry);
        return true;
    }

    private Signal decodeCommitted(long number, Signal.Builder committed) throws IOException {
        Entry entry = getEntry(sent, number, Signal.Type.COMMITTED);
        sent.remove(entry);
        return committed
                .setType(Signal.Type.COMMITTED)
                .setAttempt(entry.attempt)
                .build();
    }

    /** Both ends forget an attempt whose offers are too large to keep. */
    private static void recordVote(NumberedAttempts attempts, Entry entry, Signal held) {
        int objectCount = 0;
        for (int i = 0; i < held.getOffersCount(); i++) {
            objectCount += 1 + held.getOffers(i).getRefundTiersCount();
        }
        entry.offers = held.getOffersList();
        entry.nextType = Signal.Type.COMMIT;
        if (objectCount > MAX_OFFER_AND_TIER_COUNT) {
            attempts.remove(entry);
        }
    }

    private static Entry getEntry(NumberedAttempts attempts, long number, Signal.Type type) throws IOException {
        Entry entry = attempts.find(number, type);
        if (entry == null) {
            throw new InvalidProtocolBufferException("no attempt with number=" + number + " awaits " + type);
        }
        return entry;
    }

    private static boolean hasNumberableSize(ByteString attempt) {
        return attempt.size() >= MIN_ATTEMPT_BYTES && attempt.size() <= MAX_ATTEMPT_BYTES;
    }
}
