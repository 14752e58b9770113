package io.bwbroker.core.model.codec;

import com.google.common.hash.PrimitiveSink;
import com.google.protobuf.UnsafeByteOperations;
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

    /** In {@code tierCount}: the tiers are followed by a length and an {@code Offer} with only {@code parts} and {@code parts_mac}. */
    private static final int EXTENSION_FLAG = 1 << 30;

    /** Of a list with extensions. The longest path has 15 KiB without its parts, and a commit record holds 64 KiB. */
    private static final int MAX_EXTENDED_BYTES = 40 << 10;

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
            byteCount += hasExtension(offer)
                    ? Integer.BYTES + extractExtension(offer).getSerializedSize()
                    : 0;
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
                    .tierCount(offer.getRefundTiersCount() | (hasExtension(offer) ? EXTENSION_FLAG : 0));
            position += OFFER_BYTES;
            for (RefundTier tier : offer.getRefundTiersList()) {
                new FlatTierEncoder()
                        .wrap(buffer, position)
                        .minNoticeS(tier.getMinNoticeS())
                        .refundPercent(tier.getRefundPercent());
                position += TIER_BYTES;
            }
            if (hasExtension(offer)) {
                byte[] extension = extractExtension(offer).toByteArray();
                buffer.putInt(position, extension.length, ByteOrder.LITTLE_ENDIAN);
                buffer.putBytes(position + Integer.BYTES, extension, 0, extension.length);
                position += Integer.BYTES + extension.length;
            }
        }
        return new OfferList(buffer.array(), 0, offers.size());
    }

    private static boolean hasExtension(Offer offer) {
        return offer.getPartsCount() > 0 || offer.getPartsMac() != 0;
    }

    private static Offer extractExtension(Offer offer) {
        return Offer.newBuilder()
                .addAllParts(offer.getPartsList())
                .setPartsMac(offer.getPartsMac())
                .build();
    }

    /** Takes ownership of {@code bytes}. Throws {@link IndexOutOfBoundsException} unless they consist of whole offers. */
    static OfferList wrapBytes(byte[] bytes) {
        int count = 0;
        for (int position = 0; position < bytes.length; count++) {
            int tierField = getInt(bytes, position + TIER_COUNT);
            long tierBytes = (long) (tierField & ~EXTENSION_FLAG) * TIER_BYTES;
            position = (int)
                    (Objects.checkFromIndexSize((long) position + OFFER_BYTES, tierBytes, bytes.length) + tierBytes);
            if ((tierField & EXTENSION_FLAG) != 0) {
                int length = getInt(bytes, position);
                position = Objects.checkFromIndexSize(position + Integer.BYTES, length, bytes.length) + length;
            }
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
        for (int tier = position + OFFER_BYTES, end = getTiersEnd(position); tier < end; tier += TIER_BYTES) {
            offer.addRefundTiers(RefundTier.newBuilder()
                    .setMinNoticeS(getLong(bytes, tier + MIN_NOTICE))
                    .setRefundPercent(getInt(bytes, tier + REFUND_PERCENT)));
        }
        if (isExtended(position)) {
            int start = getTiersEnd(position) + Integer.BYTES;
            offer.mergeFrom(RecordCodec.parseMessage(
                    Offer.parser(), UnsafeByteOperations.unsafeWrap(bytes, start, getEnd(position) - start)));
        }
        return offer.build();
    }

    /** Returns whether any offer has {@code parts} or {@code parts_mac}. The flat signals have no layout for those. */
    public boolean hasParts() {
        for (int position = offset; position < bytes.length; position = getEnd(position)) {
            if (isExtended(position)) {
                return true;
            }
        }
        return false;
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

    public long getFirstPartsMac() {
        return isExtended(findPosition(0)) ? getFirst().getPartsMac() : 0;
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
                    || getTierCount(position) > Limits.MAX_REFUND_TIERS) {
                return false;
            }
            for (int tier = position + OFFER_BYTES, end = getTiersEnd(position); tier < end; tier += TIER_BYTES) {
                int percent = getInt(bytes, tier + REFUND_PERCENT);
                if (percent < 0 || percent > 100) {
                    return false;
                }
            }
        }
        return !hasParts() || getByteCount() <= MAX_EXTENDED_BYTES;
    }

    /** Returns an upper bound of the bytes that {@link #writeMacInput} writes. */
    public int getMaxMacInputBytes() {
        return getByteCount() + count * Integer.BYTES;
    }

    /** Writes the offers as {@code Offer.mac} covers them, from {@code outputOffset} on, and returns the next offset. */
    public int writeMacInput(FlatBuffer output, int outputOffset) {
        int next = outputOffset;
        for (int position = offset; position < bytes.length; position = getEnd(position)) {
            next = copyRange(position, position + CARRIED, output, next);
            if (getLong(bytes, position + CARRIED) != 0) {
                // No count of tiers is negative, so an offer without the field keeps the MAC that is stored for it.
                output.putInt(next, -1, ByteOrder.LITTLE_ENDIAN);
                next = copyRange(position + CARRIED, position + TIER_COUNT, output, next + Integer.BYTES);
            }
            output.putInt(next, getTierCount(position), ByteOrder.LITTLE_ENDIAN);
            next = copyRange(position + OFFER_BYTES, getTiersEnd(position), output, next + Integer.BYTES);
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

    public void writeBytes(PrimitiveSink sink) {
        sink.putBytes(bytes, offset, getByteCount());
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
        int tiersEnd = getTiersEnd(position);
        return isExtended(position) ? tiersEnd + Integer.BYTES + getInt(bytes, tiersEnd) : tiersEnd;
    }

    private int getTiersEnd(int position) {
        return position + OFFER_BYTES + getTierCount(position) * TIER_BYTES;
    }

    private int getTierCount(int position) {
        return getInt(bytes, position + TIER_COUNT) & ~EXTENSION_FLAG;
    }

    private boolean isExtended(int position) {
        return (getInt(bytes, position + TIER_COUNT) & EXTENSION_FLAG) != 0;
    }

    private static int getInt(byte[] bytes, int index) {
        return new FlatBuffer(bytes).getInt(index, ByteOrder.LITTLE_ENDIAN);
    }

    private static long getLong(byte[] bytes, int index) {
        return new FlatBuffer(bytes).getLong(index, ByteOrder.LITTLE_ENDIAN);
    }
}
