package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Rate;
import io.bwbroker.simulation.federation.Scheduler;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;

/** Checks the price of each hold of one domain. It knows rates for neighbours, but none for times of day. */
final class PriceChecker {
    /** {@code rate} and {@code feeMicros} are those in force at the hold. {@code replaced} is null unless the hold takes over from it. */
    private record Sale(Hold hold, long takeoverS, long rate, long feeMicros, Sale replaced) {
        /** Sums rate times Mbps times seconds, where each has the lowest rate since it was bought, and at most {@code maxRate}. */
        BigInteger sumRates(long startS, long endS, long mbps, long maxRate) {
            long lowestRate = Math.min(rate, maxRate);
            BigInteger sum = multiply(lowestRate, mbps, endS - startS);
            if (replaced == null) {
                return sum;
            }
            Allocation old = replaced.hold.getAllocation();
            long keptStartS = Math.max(takeoverS, Math.max(startS, old.getStartS()));
            long keptEndS = Math.max(keptStartS, Math.min(endS, old.getEndS()));
            long keptMbps = Math.min(mbps, old.getMbps());
            return sum.subtract(multiply(lowestRate, keptMbps, keptEndS - keptStartS))
                    .add(replaced.sumRates(keptStartS, keptEndS, keptMbps, lowestRate));
        }

        int countReplaced() {
            return replaced == null ? 0 : 1 + replaced.countReplaced();
        }
    }

    private final Map<ByteString, Sale> salesByAttempt = new HashMap<>();

    void checkHold(Hold hold, Pricing pricing, long simulationTimeMs) {
        long takeoverS = computeTakeoverS(hold, simulationTimeMs);
        long rate = pricing.getRatesList().stream()
                .filter(candidate -> candidate.getNeighbour().equals(hold.getUpstreamDomain()))
                .mapToLong(Rate::getMicrosPerGbpsHour)
                .findFirst()
                .orElse(pricing.getMicrosPerGbpsHour());
        Sale old = hold.hasReplacement() ? salesByAttempt.get(hold.getContext().getReplacedAttempt()) : null;
        Sale sale = old == null || old.hold.getAllocation().getEndS() <= takeoverS
                ? new Sale(hold, takeoverS, rate, pricing.getSetupFeeMicros(), null)
                : new Sale(hold, takeoverS, rate, Math.min(old.feeMicros, pricing.getSetupFeeMicros()), old);
        salesByAttempt.put(hold.getAttempt(), sale);
        Allocation allocation = hold.getAllocation();
        long expectedMicros = sale.feeMicros
                + sale.sumRates(allocation.getStartS(), allocation.getEndS(), allocation.getMbps(), rate)
                        .add(BigInteger.valueOf(3_599_999))
                        .divide(BigInteger.valueOf(3_600_000))
                        .longValueExact();
        // Each earlier price was rounded up.
        long excessMicros = hold.getOffer().getPriceMicros() - expectedMicros;
        verify(
                excessMicros >= 0 && excessMicros <= sale.countReplaced(),
                "expectedMicros=%s in %s",
                expectedMicros,
                hold);
    }

    /** A domain takes its own time in place of an arrival that is ahead of its clocks and of the true time, as after their correction. */
    private static long computeTakeoverS(Hold hold, long simulationTimeMs) {
        long holdTimeS = hold.getDecision().getTimeMs() / 1000;
        long maxTimeS =
                Math.max(holdTimeS, (Scheduler.EPOCH_MS + simulationTimeMs) / 1000) + ClockGuard.MAX_SIGNAL_DELAY_S;
        return hold.getBillingTimeS() > maxTimeS ? holdTimeS : hold.getBillingTimeS();
    }

    private static BigInteger multiply(long rate, long mbps, long durationS) {
        return BigInteger.valueOf(rate).multiply(BigInteger.valueOf(mbps)).multiply(BigInteger.valueOf(durationS));
    }
}
