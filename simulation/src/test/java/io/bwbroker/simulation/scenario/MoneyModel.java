package io.bwbroker.simulation.scenario;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Rate;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Terms;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one domain charges and credits for one reservation, by the manual. It keeps the price of each Mbps of each second, and shares
 * no code with the broker. The rates must make every amount an integer.
 */
final class MoneyModel {
    private record Cell(long priceMicros, long carriedMicros, List<RefundTier> tiers) {}

    private final long startS;
    private final long endS;
    /** By second and Mbps. */
    private final Cell[][] cells;

    private long feeMicros;

    MoneyModel(Terms terms, String upstreamId, long startS, long endS, int mbps) {
        this.startS = startS;
        this.endS = endS;
        feeMicros = terms.getPricing().getSetupFeeMicros();
        cells = new Cell[(int) (endS - startS)][mbps];
        for (long timeS = startS; timeS < endS; timeS++) {
            long priceMicros = getRate(terms.getPricing(), upstreamId, timeS) / 3_600_000;
            Arrays.fill(getCells(timeS), new Cell(priceMicros, 0, terms.getRefundTiersList()));
        }
    }

    /** Makes this the replacement of {@code old} from {@code takeoverS} on. */
    void replaceReservation(MoneyModel old, long takeoverS, RangeSet<Long> disruptedTime) {
        if (takeoverS < old.endS) {
            feeMicros = Math.min(feeMicros, old.feeMicros);
        }
        boolean disrupted = old.isDisrupted(disruptedTime);
        for (long timeS = Math.max(takeoverS, Math.max(startS, old.startS));
                timeS < Math.min(endS, old.endS);
                timeS++) {
            Cell[] row = getCells(timeS);
            for (int index = 0; index < Math.min(row.length, old.getCells(timeS).length); index++) {
                Cell kept = old.getCells(timeS)[index];
                long priceMicros = Math.min(kept.priceMicros, row[index].priceMicros);
                long carriedMicros = disrupted ? 0 : Math.min(priceMicros, old.getRetainedMicros(kept, takeoverS));
                row[index] = new Cell(priceMicros, carriedMicros, kept.tiers);
            }
        }
    }

    long getChargeMicros() {
        return feeMicros + streamCells().mapToLong(Cell::priceMicros).sum();
    }

    /** {@code replacement} is null unless this domain has sold one. */
    long getCreditMicros(long releasedAtS, RangeSet<Long> disruptedTime, MoneyModel replacement) {
        boolean disrupted = isDisrupted(disruptedTime);
        long creditMicros = disrupted ? feeMicros : 0;
        if (replacement != null && !disrupted && releasedAtS < endS) {
            creditMicros += replacement.feeMicros;
            creditMicros +=
                    replacement.streamCells().mapToLong(Cell::carriedMicros).sum();
        }
        for (long timeS = startS; timeS < endS; timeS++) {
            if (timeS >= releasedAtS || disruptedTime.contains(timeS)) {
                for (Cell cell : getCells(timeS)) {
                    creditMicros += cell.priceMicros - (disrupted ? 0 : getRetainedMicros(cell, releasedAtS));
                }
            }
        }
        return creditMicros;
    }

    private boolean isDisrupted(RangeSet<Long> disruptedTime) {
        return disruptedTime.intersects(Range.closedOpen(startS, endS));
    }

    private long getRetainedMicros(Cell cell, long releasedAtS) {
        long percent = cell.tiers.isEmpty() ? 100 : 0;
        long longestNoticeS = -1;
        for (RefundTier tier : cell.tiers) {
            if (tier.getMinNoticeS() <= Math.max(0, startS - releasedAtS) && tier.getMinNoticeS() > longestNoticeS) {
                longestNoticeS = tier.getMinNoticeS();
                percent = tier.getRefundPercent();
            }
        }
        return Math.max(cell.carriedMicros, cell.priceMicros * (100 - percent) / 100);
    }

    private Cell[] getCells(long timeS) {
        return cells[(int) (timeS - startS)];
    }

    private Stream<Cell> streamCells() {
        return Stream.of(cells).flatMap(Stream::of);
    }

    private static long getRate(Pricing pricing, String upstreamId, long timeS) {
        String time = LocalTime.ofInstant(Instant.ofEpochSecond(timeS), ZoneId.of(pricing.getTimeZone()))
                .toString();
        for (Rate rate : pricing.getRatesList()) {
            boolean afterStart = time.compareTo(rate.getFrom()) >= 0;
            boolean beforeEnd = time.compareTo(rate.getTo()) < 0;
            if (List.of("", upstreamId).contains(rate.getNeighbour())
                    && (rate.getFrom().compareTo(rate.getTo()) < 0
                            ? afterStart && beforeEnd
                            : afterStart || beforeEnd)) {
                return rate.getMicrosPerGbpsHour();
            }
        }
        return pricing.getMicrosPerGbpsHour();
    }
}
