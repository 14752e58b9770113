package io.bwbroker.core.model.codec;

import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.proto.Signal;

/**
 * A signal about one attempt, with the fields of a plain setup as plain values.
 *
 * @param number the session's number for the attempt, or {@link #NO_NUMBER}. It is only a hint: the codec verifies it.
 * @param extension the whole message if the signal has any other field, and otherwise the default instance
 */
public record AttemptSignal(
        Signal.Type type, AttemptKey attempt, OfferList offers, ReceiptList receipts, long number, Signal extension)
        implements PeerSignal {
    public static final long NO_NUMBER = -1;

    private static final int MAX_FIXED_BYTES = 16;

    public AttemptSignal(Signal.Type type, AttemptKey attempt, OfferList offers, ReceiptList receipts, long number) {
        this(type, attempt, offers, receipts, number, Signal.getDefaultInstance());
    }

    public static AttemptSignal fromMessage(Signal signal) {
        return new AttemptSignal(
                signal.getType(),
                new AttemptKey(signal.getAttempt()),
                OfferList.copyOf(signal.getOffersList()),
                ReceiptList.copyOf(signal.getReceiptsList()),
                NO_NUMBER,
                signal);
    }

    public boolean isPlain() {
        return extension == Signal.getDefaultInstance();
    }

    @Override
    public Signal toMessage() {
        return isPlain()
                ? Signal.newBuilder()
                        .setType(type)
                        .setAttempt(attempt.toByteString())
                        .addAllOffers(offers)
                        .addAllReceipts(receipts)
                        .build()
                : extension;
    }

    @Override
    public int getMaxBytes() {
        return isPlain()
                ? getMaxPlainBytes(attempt, offers.getByteCount() + receipts.bytes.length)
                : extension.getSerializedSize();
    }

    /** {@code flatBytes} is the size of the offers and receipts, which take at most twice as many bytes in protobuf. */
    public static int getMaxPlainBytes(AttemptKey attempt, int flatBytes) {
        return MAX_FIXED_BYTES + attempt.size + 2 * flatBytes;
    }
}
