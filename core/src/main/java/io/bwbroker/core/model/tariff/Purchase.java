package io.bwbroker.core.model.tariff;

import static io.bwbroker.core.model.tariff.PricedParts.WHOLE_SHARE;

import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.PricedPart;
import io.bwbroker.proto.PricedPart.Block;
import io.bwbroker.proto.RefundTier;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** What one domain has sold. It prices any bandwidth and time of that by the rates and terms at which they were bought. */
public record Purchase(Offer offer, Block block) {
    /** For all offers of a path, and for one, so that they fit a commit record and the receipts. */
    private static final int MAX_PATH_PARTS_BYTES = 16 << 10;

    private static final int MAX_OFFER_PARTS_BYTES = 4 << 10;

    private static final BigInteger HUNDRED = BigInteger.valueOf(100);

    public Purchase(Offer offer, Allocation allocation) {
        this(offer, PricedParts.createBlock(allocation.getStartS(), allocation.getEndS(), allocation.getMbps()));
    }

    /** Returns {@code parts} as {@code Offer.parts} has them on a path of {@code domainCount} domains: none if they are uniform or too large. */
    public static List<PricedPart> compactParts(List<PricedPart> parts, int domainCount) {
        if (PricedParts.areUniform(parts)) {
            return List.of();
        }
        List<PricedPart> merged = PricedParts.mergeParts(parts);
        int byteCount = Offer.newBuilder().addAllParts(merged).build().getSerializedSize();
        return byteCount <= Math.min(MAX_OFFER_PARTS_BYTES, MAX_PATH_PARTS_BYTES / domainCount) ? merged : List.of();
    }

    /** Returns the usage price of {@code blocks}, which are disjoint and lie within this purchase, rounded down. */
    public long computeUsageMicros(List<Block> blocks) {
        List<PricedPart> parts = offer.getPartsCount() > 0 ? offer.getPartsList() : listUniformParts();
        List<PricedPart> selected = blocks.stream()
                .flatMap(bounds -> PricedParts.clipParts(parts, bounds).stream())
                .toList();
        return computeShareMicros(offer.getUsageMicros(), parts, selected, _ -> WHOLE_SHARE);
    }

    /** Returns what the tiers refund of the time after {@code releasedAtS}, rounded down. */
    public long computeRefundMicros(long releasedAtS) {
        if (offer.getPartsCount() > 0) {
            return computeRefundMicros(block, releasedAtS);
        }
        // A neighbour must get the same micros, so this does not round through a share.
        return computeRefundableCentimicros(releasedAtS)
                .multiply(BigInteger.valueOf(block.getEndS() - getUnusedStartS(releasedAtS)))
                .divide(BigInteger.valueOf(block.getEndS() - block.getStartS()).multiply(HUNDRED))
                .longValueExact();
    }

    /** Returns hundredths of a micro for the whole of an offer without parts. */
    private BigInteger computeRefundableCentimicros(long releasedAtS) {
        return BigInteger.valueOf(offer.getUsageMicros())
                .multiply(BigInteger.valueOf(getRefundPercent(offer.getRefundTiersList(), releasedAtS)))
                .min(BigInteger.valueOf(offer.getUsageMicros() - offer.getCarriedMicros())
                        .multiply(HUNDRED));
    }

    /** Returns what an offer without parts retains of {@code kept}. Every domain of a path must round alike. */
    private long computeRetainedMicros(Block kept, long takeoverS) {
        long retainedMicros = BigInteger.valueOf(offer.getUsageMicros())
                .multiply(HUNDRED)
                .subtract(computeRefundableCentimicros(takeoverS))
                .divide(HUNDRED)
                .longValueExact();
        List<PricedPart> parts = listUniformParts();
        return computeShareMicros(retainedMicros, parts, PricedParts.clipParts(parts, kept), _ -> WHOLE_SHARE);
    }

    private List<PricedPart> listUniformParts() {
        return List.of(PricedPart.newBuilder().addBlocks(block).addRates(1).build());
    }

    private long computeRefundMicros(Block bounds, long releasedAtS) {
        List<PricedPart> parts = listParts();
        return computeShareMicros(
                offer.getUsageMicros(),
                parts,
                PricedParts.clipParts(parts, PricedParts.intersectBlocks(bounds, getUnusedBlock(releasedAtS))),
                part -> WHOLE_SHARE - getRetainedShare(part, releasedAtS));
    }

    /** Returns the bandwidth and time that {@code replacement} keeps from {@code takeoverS} on. It can be empty. */
    public Block getKeptBlock(Block replacement, long takeoverS) {
        return PricedParts.intersectBlocks(getUnusedBlock(takeoverS), replacement);
    }

    /** Returns how much more the tiers would have refunded of {@code kept} at {@code takeoverS} than at {@code releasedAtS}. */
    public long computeMissedRefundMicros(Block kept, long takeoverS, long releasedAtS) {
        return Math.max(0, computeRefundMicros(kept, takeoverS) - computeRefundMicros(kept, releasedAtS));
    }

    /**
     * Returns what the domain credits beyond its tiers when {@code replacement} takes over: the lower setup fee, and what that carries.
     * After the end of this purchase that is nothing, or the whole price of a replacement that has no later time.
     */
    public long computeReplacementCreditMicros(Offer replacement, long replacementEndS, long takeoverS) {
        if (takeoverS < block.getEndS()) {
            return Math.min(getFeeMicros(offer), getFeeMicros(replacement)) + replacement.getCarriedMicros();
        }
        return replacementEndS <= block.getEndS() ? replacement.getPriceMicros() : 0;
    }

    /**
     * Returns the offer of a replacement that takes over at {@code takeoverS}. The bandwidth and time that it keeps stay under their
     * tiers, cost at most their old price, and carry what those tiers would retain. The setup fee does not rise.
     *
     * @param replacement has the offer of the present terms
     * @param presentTerms prices a block by those terms
     */
    public Offer createReplacementOffer(
            Purchase replacement,
            Function<Block, List<PricedPart>> presentTerms,
            long takeoverS,
            boolean disrupted,
            int domainCount) {
        if (takeoverS >= block.getEndS()) {
            return replacement.offer;
        }
        Block kept = getKeptBlock(replacement.block, takeoverS);
        List<PricedPart> parts = new ArrayList<>();
        for (PricedPart part : PricedParts.clipParts(listParts(), kept)) {
            // The tiers retain nothing of a disrupted reservation.
            long carriedShare = disrupted ? 0 : getRetainedShare(part, takeoverS);
            parts.addAll(selectLowerPrice(
                    part.toBuilder().setCarriedShare(carriedShare).build(), presentTerms));
        }
        long keptMicros = PricedParts.computeUsageMicros(parts).longValueExact();
        PricedParts.subtractBlock(replacement.block, kept).forEach(added -> parts.addAll(presentTerms.apply(added)));
        long usageMicros = PricedParts.computeUsageMicros(parts).longValueExact();
        boolean sameTiers =
                parts.stream().map(PricedPart::getRefundTiersList).distinct().count() == 1;
        return Offer.newBuilder()
                .setPriceMicros(usageMicros + Math.min(getFeeMicros(offer), getFeeMicros(replacement.offer)))
                .setUsageMicros(usageMicros)
                .setCarriedMicros(
                        disrupted || offer.getPartsCount() > 0
                                ? computeShareMicros(usageMicros, parts, parts, PricedPart::getCarriedShare)
                                : Math.min(keptMicros, computeRetainedMicros(kept, takeoverS)))
                .addAllRefundTiers(
                        sameTiers ? parts.getFirst().getRefundTiersList() : replacement.offer.getRefundTiersList())
                .addAllParts(compactParts(parts, domainCount))
                .build();
    }

    /** Returns {@code part}, or its blocks at the present rates if those cost less, with the same tiers and carried amount. */
    private static List<PricedPart> selectLowerPrice(PricedPart part, Function<Block, List<PricedPart>> presentTerms) {
        List<PricedPart> repriced = part.getBlocksList().stream()
                .flatMap(kept -> presentTerms.apply(kept).stream())
                .toList();
        BigInteger oldWeight = PricedParts.computeWeight(part);
        BigInteger presentWeight = PricedParts.sumWeights(repriced);
        if (presentWeight.compareTo(oldWeight) >= 0) {
            return List.of(part);
        }
        long carriedShare = BigInteger.valueOf(part.getCarriedShare())
                .multiply(oldWeight)
                .divide(presentWeight.max(BigInteger.ONE))
                .min(BigInteger.valueOf(WHOLE_SHARE))
                .longValueExact();
        return repriced.stream()
                .map(present -> present.toBuilder()
                        .clearRefundTiers()
                        .addAllRefundTiers(part.getRefundTiersList())
                        .setCarriedShare(carriedShare)
                        .build())
                .toList();
    }

    private List<PricedPart> listParts() {
        return offer.getPartsCount() > 0
                ? offer.getPartsList()
                : List.of(PricedPart.newBuilder()
                        .addBlocks(block)
                        .addRates(PricedParts.computeAverageRate(offer.getUsageMicros(), block))
                        .addAllRefundTiers(offer.getRefundTiersList())
                        .setCarriedShare(BigInteger.valueOf(offer.getCarriedMicros())
                                .multiply(BigInteger.valueOf(WHOLE_SHARE))
                                .divide(BigInteger.valueOf(Math.max(1, offer.getUsageMicros())))
                                .longValueExact())
                        .build());
    }

    private Block getUnusedBlock(long releasedAtS) {
        return block.toBuilder().setStartS(getUnusedStartS(releasedAtS)).build();
    }

    private long getUnusedStartS(long releasedAtS) {
        return Math.clamp(releasedAtS, block.getStartS(), block.getEndS());
    }

    /** The domain retains the larger of the tier's share and the carried one. */
    private long getRetainedShare(PricedPart part, long releasedAtS) {
        int retainedPercent = 100 - getRefundPercent(part.getRefundTiersList(), releasedAtS);
        return Math.max(part.getCarriedShare(), retainedPercent * (WHOLE_SHARE / 100));
    }

    private int getRefundPercent(List<RefundTier> tiers, long releasedAtS) {
        long noticeS = Math.max(0, block.getStartS() - releasedAtS);
        RefundTier selected = null;
        for (RefundTier tier : tiers) {
            if (tier.getMinNoticeS() <= noticeS
                    && (selected == null || tier.getMinNoticeS() > selected.getMinNoticeS())) {
                selected = tier;
            }
        }
        return tiers.isEmpty() ? 100 : selected == null ? 0 : selected.getRefundPercent();
    }

    /** Returns the shares of {@code selected} in {@code usageMicros}, which is the price of {@code parts}, rounded down. */
    private static long computeShareMicros(
            long usageMicros, List<PricedPart> parts, List<PricedPart> selected, ToLongFunction<PricedPart> getShare) {
        return selected.stream()
                .map(part -> PricedParts.computeWeight(part).multiply(BigInteger.valueOf(getShare.applyAsLong(part))))
                .reduce(BigInteger.ZERO, BigInteger::add)
                .multiply(BigInteger.valueOf(usageMicros))
                .divide(PricedParts.sumWeights(parts).max(BigInteger.ONE).multiply(BigInteger.valueOf(WHOLE_SHARE)))
                .longValueExact();
    }

    private static long getFeeMicros(Offer offer) {
        return offer.getPriceMicros() - offer.getUsageMicros();
    }
}
