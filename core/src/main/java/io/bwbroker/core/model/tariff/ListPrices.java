package io.bwbroker.core.model.tariff;

import com.google.common.math.LongMath;
import io.bwbroker.core.api.Limits;
import io.bwbroker.proto.ListPrice;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.PricedPart;
import io.bwbroker.proto.PricedPart.Block;
import java.math.BigInteger;
import java.util.List;

/** Computes from a {@link ListPrice} what its domain would ask for another bandwidth or interval. */
public final class ListPrices {
    /** Keeps the price scopes of the longest path within one frame. */
    private static final int MAX_RATE_COUNT = 25;

    private ListPrices() {}

    public static ListPrice createFlat(long setupFeeMicros, long microsPerGbpsHour) {
        return ListPrice.newBuilder()
                .setSetupFeeMicros(setupFeeMicros)
                .addRates(microsPerGbpsHour)
                .build();
    }

    /** Returns the fee and the average rate of {@code offer}, which is for {@code block}. */
    public static ListPrice estimateFromOffer(Offer offer, Block block) {
        return createFlat(
                offer.getPriceMicros() - offer.getUsageMicros(),
                PricedParts.computeAverageRate(offer.getUsageMicros(), block));
    }

    public static boolean isInRange(ListPrice price) {
        return price.getSetupFeeMicros() >= 0
                && price.getRatesCount() <= MAX_RATE_COUNT
                && PricedParts.isInRange(createPart(price).build());
    }

    public static boolean coversInterval(ListPrice price, long startS, long endS) {
        return (!price.hasValidFromS() || startS >= price.getValidFromS())
                && (!price.hasValidUntilS() || endS <= price.getValidUntilS());
    }

    /** The result is at most {@link Limits#MAX_PRICE_MICROS}. */
    public static long computePriceMicros(ListPrice price, long mbps, long startS, long endS) {
        long weight = 0;
        for (int index = 0; index < price.getRatesCount(); index++) {
            long durationS = PricedParts.countSeconds(
                    index == 0 ? 0 : price.getRateChangesS(index - 1),
                    index < price.getRateChangesSCount() ? price.getRateChangesS(index) : PricedParts.SECONDS_PER_DAY,
                    startS,
                    endS);
            weight = LongMath.saturatedAdd(weight, LongMath.saturatedMultiply(price.getRates(index), durationS));
        }
        weight = LongMath.saturatedMultiply(weight, mbps);
        long usageMicros = weight < Long.MAX_VALUE
                ? Math.ceilDiv(weight, PricedParts.PRICE_DIVISOR)
                : PricedParts.computeUsageMicros(List.of(createPart(price)
                                .addBlocks(PricedParts.createBlock(startS, endS, mbps))
                                .build()))
                        .min(BigInteger.valueOf(Limits.MAX_PRICE_MICROS))
                        .longValueExact();
        return Math.min(LongMath.saturatedAdd(price.getSetupFeeMicros(), usageMicros), Limits.MAX_PRICE_MICROS);
    }

    private static PricedPart.Builder createPart(ListPrice price) {
        return PricedPart.newBuilder()
                .addAllRateChangesS(price.getRateChangesSList())
                .addAllRates(price.getRatesList());
    }
}
