package io.bwbroker.core.model.codec;

import io.bwbroker.core.api.Limits;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.flat.FlatBuffer;
import io.bwbroker.proto.flat.FlatOfferEncoder;
import io.bwbroker.proto.flat.FlatTierEncoder;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Offers in their flat encoding, which a setup copies between signals and records without decoding them. Only {@link #get} builds a
 * message. The encoding omits {@code replacement_credit_micros}, which only a quote has. Immutable.
 */
public final class OfferList extends AbstractList<Offer> {
    public static final OfferList EMPTY = new OfferList(new byte[0], 0, 0);

    private static final int OFFER_BYTES = FlatOfferEncoder.BLOCK_LENGTH;
    private static final int TIER_BYTES = FlatTierEncoder.BLOCK_LENGTH;

    // The offsets of the fields. The generated decoders would be allocated for every offer and tier.
    private static final int PRICE = FlatOfferEncoder.priceMicrosEncodingOffset();
    private static final int USAGE = FlatOfferEncoder.usageMicrosEncodingOffset();
    private static final int MAC = FlatOfferEncoder.macEncodingOffset();
    private static final int CARRIED = FlatOfferEncoder.carriedMicrosEncodingOffset();
    private static final int TIER_COUNT = FlatOfferEncoder.tierCountEncodingOffset();
    private static final int MIN_NOTICE = FlatTierEncoder.minNoticeSEncodingOffset();
    private static final int REFUND_PERCENT = FlatTierEncoder.refundPercentEncodingOffset();

    /** The offers reach from {@code offset} to the end. */
    final byte[] bytes;

    final int offset;
    private final int count;

    private OfferList(byte[] bytes, int offset, int count) {
        this.bytes = bytes;
        this.offset = offset;
        this.count = count;
    }

    public static OfferList copyOf(List<Offer> offers) {
        if (offers instanceof OfferList flat) {
            return flat;
        }
        int byteCount = 0;
        for (Offer offer : offers) {
            byteCount += OFFER_BYTES + offer.getRefundTiersCount() * TIER_BYTES;
        }
        FlatBuffer buffer = new FlatBuffer(new byte[byteCount]);
        int position = 0;
        for (Offer offer : offers) {
            new FlatOfferEncoder()
                    .wrap(buffer, position)
                    .priceMicros(offer.getPriceMicros())
                    .usageMicros(offer.getUsageMicros())
                    .mac(offer.getMac())
                    .carriedMicros(offer.getCarriedMicros())
                    .tierCount(offer.getRefundTiersCount());
            position += OFFER_BYTES;
            for (RefundTier tier : offer.getRefundTiersList()) {
                new FlatTierEncoder()
                        .wrap(buffer, position)
                        .minNoticeS(tier.getMinNoticeS())
                        .refundPercent(tier.getRefundPercent());
                position += TIER_BYTES;
            }
        }
        return new OfferList(buffer.array(), 0, offers.size());
    }

    /** Takes ownership of {@code bytes}. Throws {@link IndexOutOfBoundsException} unless they consist of whole offers. */
    static OfferList wrapBytes(byte[] bytes) {
        int count = 0;
        for (int position = 0; position < bytes.length; count++) {
            long tierBytes = (long) getInt(bytes, position + TIER_COUNT) * TIER_BYTES;
            position = (int)
                    (Objects.checkFromIndexSize((long) position + OFFER_BYTES, tierBytes, bytes.length) + tierBytes);
        }
        return count == 0 ? EMPTY : new OfferList(bytes, 0, count);
    }

    @Override
    public int size() {
        return count;
    }

    @Override
    public Offer get(int index) {
        int position = findPosition(index);
        Offer.Builder offer = Offer.newBuilder()
                .setPriceMicros(getLong(bytes, position + PRICE))
                .setUsageMicros(getLong(bytes, position + USAGE))
                .setMac(getLong(bytes, position + MAC))
                .setCarriedMicros(getLong(bytes, position + CARRIED));
        for (int tier = position + OFFER_BYTES, end = getEnd(position); tier < end; tier += TIER_BYTES) {
            offer.addRefundTiers(RefundTier.newBuilder()
                    .setMinNoticeS(getLong(bytes, tier + MIN_NOTICE))
                    .setRefundPercent(getInt(bytes, tier + REFUND_PERCENT)));
        }
        return offer.build();
    }

    public long getPriceMicros(int index) {
        return getLong(bytes, findPosition(index) + PRICE);
    }

    public long[] listPricesMicros() {
        long[] pricesMicros = new long[count];
        copyPricesMicros(pricesMicros, 0);
        return pricesMicros;
    }

    void copyPricesMicros(long[] target, int firstIndex) {
        for (int index = 0, position = offset; index < count; index++, position = getEnd(position)) {
            target[firstIndex + index] = getLong(bytes, position + PRICE);
        }
    }

    public long getFirstMac() {
        return getLong(bytes, findPosition(0) + MAC);
    }

    public OfferList dropFirst() {
        return new OfferList(bytes, getEnd(findPosition(0)), count - 1);
    }

    /** Returns this list with other amounts in its first offer. */
    public OfferList withFirstPrice(long priceMicros, long usageMicros) {
        OfferList copy = concatenate(EMPTY);
        copy.createEncoder().priceMicros(priceMicros).usageMicros(usageMicros);
        return copy;
    }

    /** Returns this list with {@code mac} in its first offer, followed by {@code downstream}. */
    public OfferList createVote(long mac, OfferList downstream) {
        OfferList vote = concatenate(downstream);
        vote.createEncoder().mac(mac);
        return vote;
    }

    /** Returns whether every amount and refund tier is within its limits. */
    public boolean isInRange() {
        for (int position = offset; position < bytes.length; position = getEnd(position)) {
            long carriedMicros = getLong(bytes, position + CARRIED);
            long usageMicros = getLong(bytes, position + USAGE);
            long priceMicros = getLong(bytes, position + PRICE);
            if (carriedMicros < 0
                    || carriedMicros > usageMicros
                    || usageMicros > priceMicros
                    || priceMicros > Limits.MAX_PRICE_MICROS
                    || getInt(bytes, position + TIER_COUNT) > Limits.MAX_REFUND_TIERS) {
                return false;
            }
            for (int tier = position + OFFER_BYTES, end = getEnd(position); tier < end; tier += TIER_BYTES) {
                int percent = getInt(bytes, tier + REFUND_PERCENT);
                if (percent < 0 || percent > 100) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns an upper bound of the bytes that {@link #writeMacInput} writes. */
    public int getMaxMacInputBytes() {
        return getByteCount() + count * Integer.BYTES;
    }

    /** Writes the offers as their MACs cover them, from {@code outputOffset} on, and returns the next offset. */
    public int writeMacInput(FlatBuffer output, int outputOffset) {
        int next = outputOffset;
        for (int position = offset; position < bytes.length; ) {
            int carriedOffset = position + CARRIED;
            next = copyRange(position, carriedOffset, output, next);
            position = getEnd(position);
            if (getLong(bytes, carriedOffset) == 0) {
                next = copyRange(carriedOffset + Long.BYTES, position, output, next);
            } else {
                // No count of tiers is negative, so an offer without the field keeps the MAC that is stored for it.
                output.putInt(next, -1, ByteOrder.LITTLE_ENDIAN);
                next = copyRange(carriedOffset, position, output, next + Integer.BYTES);
            }
        }
        return next;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof OfferList flat
                ? this == flat || Arrays.equals(bytes, offset, bytes.length, flat.bytes, flat.offset, flat.bytes.length)
                : super.equals(other);
    }

    @Override
    public int hashCode() {
        return List.copyOf(this).hashCode();
    }

    public int getByteCount() {
        return bytes.length - offset;
    }

    private int copyRange(int from, int to, FlatBuffer output, int outputOffset) {
        output.putBytes(outputOffset, bytes, from, to - from);
        return outputOffset + to - from;
    }

    private OfferList concatenate(OfferList next) {
        byte[] joined = Arrays.copyOfRange(bytes, offset, bytes.length + next.getByteCount());
        System.arraycopy(next.bytes, next.offset, joined, getByteCount(), next.getByteCount());
        return new OfferList(joined, 0, count + next.count);
    }

    private FlatOfferEncoder createEncoder() {
        return new FlatOfferEncoder().wrap(new FlatBuffer(bytes), offset);
    }

    private int findPosition(int index) {
        int position = offset;
        for (int remaining = Objects.checkIndex(index, count); remaining > 0; remaining--) {
            position = getEnd(position);
        }
        return position;
    }

    /** Returns the end of the offer at {@code position}. */
    private int getEnd(int position) {
        return position + OFFER_BYTES + getInt(bytes, position + TIER_COUNT) * TIER_BYTES;
    }

    private static int getInt(byte[] bytes, int index) {
        return new FlatBuffer(bytes).getInt(index, ByteOrder.LITTLE_ENDIAN);
    }

    private static long getLong(byte[] bytes, int index) {
        return new FlatBuffer(bytes).getLong(index, ByteOrder.LITTLE_ENDIAN);
    }
}
