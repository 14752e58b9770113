package io.bwbroker.core.model.tariff;

import io.bwbroker.core.api.Limits;
import io.bwbroker.proto.PricedPart;
import io.bwbroker.proto.PricedPart.Block;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The arithmetic of {@link PricedPart}. A weight is a sum of rate times Mbps times seconds, which is a price before its rounding. */
public final class PricedParts {
    /** The {@code carried_share} of a part whose whole price is carried. */
    public static final long WHOLE_SHARE = 1_000_000_000_000_000_000L;

    static final int SECONDS_PER_DAY = 86_400;

    /** Mbps-seconds in one Gbps-hour. */
    static final long PRICE_DIVISOR = 3_600_000;

    private PricedParts() {}

    public static Block createBlock(long startS, long endS, long mbps) {
        return Block.newBuilder()
                .setStartS(startS)
                .setEndS(endS)
                .setToMbps(mbps)
                .build();
    }

    public static BigInteger sumWeights(List<PricedPart> parts) {
        BigInteger weight = BigInteger.ZERO;
        for (PricedPart part : parts) {
            weight = weight.add(computeWeight(part));
        }
        return weight;
    }

    public static BigInteger computeWeight(PricedPart part) {
        BigInteger weight = BigInteger.ZERO;
        for (Block block : part.getBlocksList()) {
            for (int rateIndex = 0; rateIndex < part.getRatesCount(); rateIndex++) {
                long durationS = countSeconds(part, rateIndex, block);
                if (durationS > 0) {
                    weight = weight.add(BigInteger.valueOf(part.getRates(rateIndex))
                            .multiply(BigInteger.valueOf(durationS))
                            .multiply(BigInteger.valueOf(block.getToMbps() - block.getFromMbps())));
                }
            }
        }
        return weight;
    }

    /** Returns the price of {@code parts}, rounded up once. */
    public static BigInteger computeUsageMicros(List<PricedPart> parts) {
        return sumWeights(parts).add(BigInteger.valueOf(PRICE_DIVISOR - 1)).divide(BigInteger.valueOf(PRICE_DIVISOR));
    }

    /** Returns the highest rate at which {@code block} costs at most {@code usageMicros}. */
    public static long computeAverageRate(long usageMicros, Block block) {
        return BigInteger.valueOf(usageMicros)
                .multiply(BigInteger.valueOf(PRICE_DIVISOR))
                .divide(computeWeight(
                        PricedPart.newBuilder().addBlocks(block).addRates(1).build()))
                .min(BigInteger.valueOf(Limits.MAX_PRICE_MICROS))
                .longValueExact();
    }

    /** Returns what {@code parts} have within {@code bounds}. */
    public static List<PricedPart> clipParts(List<PricedPart> parts, Block bounds) {
        List<PricedPart> clippedParts = new ArrayList<>(parts.size());
        for (PricedPart part : parts) {
            PricedPart.Builder clipped = part.toBuilder().clearBlocks();
            for (Block block : part.getBlocksList()) {
                Block common = intersectBlocks(block, bounds);
                if (hasArea(common)) {
                    clipped.addBlocks(common);
                }
            }
            if (clipped.getBlocksCount() > 0) {
                clippedParts.add(clipped.build());
            }
        }
        return clippedParts;
    }

    /** The result can be empty. */
    public static Block intersectBlocks(Block first, Block second) {
        return Block.newBuilder()
                .setStartS(Math.max(first.getStartS(), second.getStartS()))
                .setEndS(Math.min(first.getEndS(), second.getEndS()))
                .setFromMbps(Math.max(first.getFromMbps(), second.getFromMbps()))
                .setToMbps(Math.min(first.getToMbps(), second.getToMbps()))
                .build();
    }

    /** Returns what {@code whole} has before, above and after {@code inner}, which is empty or lies within it. Both start at 0 Mbps. */
    public static List<Block> subtractBlock(Block whole, Block inner) {
        return !hasArea(inner)
                ? List.of(whole)
                : Stream.of(
                                whole.toBuilder().setEndS(inner.getStartS()),
                                inner.toBuilder().setFromMbps(inner.getToMbps()).setToMbps(whole.getToMbps()),
                                whole.toBuilder().setStartS(inner.getEndS()))
                        .map(Block.Builder::build)
                        .filter(PricedParts::hasArea)
                        .toList();
    }

    /** Joins the parts that differ only in their blocks, and the adjacent blocks of each. */
    public static List<PricedPart> mergeParts(List<PricedPart> parts) {
        Map<PricedPart, List<Block>> blocksByTerms = new LinkedHashMap<>();
        for (PricedPart part : parts) {
            List<Block> blocks =
                    blocksByTerms.computeIfAbsent(part.toBuilder().clearBlocks().build(), _ -> new ArrayList<>());
            part.getBlocksList().forEach(block -> addBlock(blocks, block));
        }
        return blocksByTerms.entrySet().stream()
                .map(entry -> entry.getKey().toBuilder()
                        .addAllBlocks(entry.getValue())
                        .build())
                .toList();
    }

    /** Returns whether every second and Mbps of {@code parts} has the same rate, tiers and carried share. */
    public static boolean areUniform(List<PricedPart> parts) {
        Set<List<?>> terms = new HashSet<>();
        for (PricedPart part : parts) {
            for (Block block : part.getBlocksList()) {
                for (int rateIndex = 0; rateIndex < part.getRatesCount(); rateIndex++) {
                    if (countSeconds(part, rateIndex, block) > 0) {
                        terms.add(List.of(part.getRates(rateIndex), part.getRefundTiersList(), part.getCarriedShare()));
                    }
                }
            }
        }
        return terms.size() <= 1;
    }

    /** Returns whether a neighbour's {@code part} is safe to compute with. */
    public static boolean isInRange(PricedPart part) {
        int previousS = 0;
        for (int changeS : part.getRateChangesSList()) {
            if (changeS <= previousS || changeS >= SECONDS_PER_DAY) {
                return false;
            }
            previousS = changeS;
        }
        return part.getRatesCount() == part.getRateChangesSCount() + 1
                && part.getRatesList().stream().allMatch(rate -> rate >= 0)
                && part.getCarriedShare() >= 0
                && part.getCarriedShare() <= WHOLE_SHARE
                && part.getRefundTiersList().stream()
                        .allMatch(tier -> tier.getRefundPercent() >= 0 && tier.getRefundPercent() <= 100)
                && part.getBlocksList().stream()
                        .allMatch(block -> hasArea(block)
                                && block.getStartS() >= 0
                                && block.getEndS() <= Limits.MAX_TIME_S
                                && block.getFromMbps() >= 0);
    }

    private static void addBlock(List<Block> blocks, Block added) {
        for (int index = 0; index < blocks.size(); index++) {
            Block block = blocks.get(index);
            Block common = intersectBlocks(block, added);
            boolean sameTime = block.getStartS() == added.getStartS() && block.getEndS() == added.getEndS();
            boolean sameMbps = block.getFromMbps() == added.getFromMbps() && block.getToMbps() == added.getToMbps();
            if ((sameTime && common.getFromMbps() == common.getToMbps())
                    || (sameMbps && common.getStartS() == common.getEndS())) {
                blocks.remove(index);
                addBlock(
                        blocks,
                        Block.newBuilder()
                                .setStartS(Math.min(block.getStartS(), added.getStartS()))
                                .setEndS(Math.max(block.getEndS(), added.getEndS()))
                                .setFromMbps(Math.min(block.getFromMbps(), added.getFromMbps()))
                                .setToMbps(Math.max(block.getToMbps(), added.getToMbps()))
                                .build());
                return;
            }
        }
        blocks.add(added);
    }

    private static boolean hasArea(Block block) {
        return block.getStartS() < block.getEndS() && block.getFromMbps() < block.getToMbps();
    }

    /** Returns the seconds of {@code block} that have the rate at {@code rateIndex}. */
    private static long countSeconds(PricedPart part, int rateIndex, Block block) {
        int fromS = rateIndex == 0 ? 0 : part.getRateChangesS(rateIndex - 1);
        int toS = rateIndex < part.getRateChangesSCount() ? part.getRateChangesS(rateIndex) : SECONDS_PER_DAY;
        return countSeconds(fromS, toS, block.getStartS(), block.getEndS());
    }

    /** Counts the seconds of {@code [startS, endS)} whose second of the day lies in {@code [fromS, toS)}. */
    static long countSeconds(int fromS, int toS, long startS, long endS) {
        return countSecondsUntil(endS, fromS, toS) - countSecondsUntil(startS, fromS, toS);
    }

    private static long countSecondsUntil(long timeS, int fromS, int toS) {
        return Math.floorDiv(timeS, SECONDS_PER_DAY) * (toS - fromS)
                + Math.clamp(Math.floorMod(timeS, SECONDS_PER_DAY), fromS, toS);
    }
}
