package io.bwbroker.core.model.tariff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.core.api.Limits;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Rate;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TariffTest {
    @Property
    void saturatedPriceEqualsTheExactPriceUpToTheLongRange(@ForAll long seed) {
        Random random = new Random(seed);
        Tariff tariff = Tariff.parse(Pricing.newBuilder()
                .setMicrosPerGbpsHour(random.nextLong(Limits.MAX_PRICE_MICROS) >> random.nextInt(60))
                .build());
        long mbps = 1 + (random.nextLong(Limits.MAX_MBPS) >> random.nextInt(40));
        long endS = 1 + (random.nextLong(Limits.MAX_DURATION_S) >> random.nextInt(30));
        assertThat(tariff.computeSaturatedUsageMicros("", mbps, 0, endS))
                .isEqualTo(tariff.computeUsageMicros("", mbps, 0, endS)
                        .min(BigInteger.valueOf(Long.MAX_VALUE))
                        .longValueExact());
    }

    @Test
    void roundsTheUsagePriceUp() {
        Tariff tariff = Tariff.parse(
                Pricing.newBuilder().setMicrosPerGbpsHour(1_200_000).build());
        assertThat(tariff.computeUsageMicros("", 6000, 0, 10_800)).isEqualTo(21_600_000);
        assertThat(tariff.computeUsageMicros("", 1, 0, 1)).isEqualTo(1);
        assertThat(tariff.computeUsageMicros("", 4, 0, 1)).isEqualTo(2);
    }

    @Test
    void computesPricesWhoseProductExceedsALong() {
        Tariff tariff = Tariff.parse(
                Pricing.newBuilder().setMicrosPerGbpsHour(3_600_000_000L).build());
        assertThat(tariff.computeUsageMicros("", 400_000, 0, 31_536_000)).isEqualTo(12_614_400_000_000_000L);
    }

    /** The intervals lie around the night on which clocks in Berlin go back. */
    @Property(tries = 60)
    void pricesEachSecondByItsFirstMatchingRate(@ForAll long seed) {
        Random random = new Random(seed);
        ZoneId zone = ZoneId.of("Europe/Berlin");
        Pricing.Builder pricing = Pricing.newBuilder().setMicrosPerGbpsHour(7).setTimeZone(zone.getId());
        for (int i = 0; i < 3; i++) {
            pricing.addRates(Rate.newBuilder()
                    .setNeighbour(List.of("", "a", "b").get(random.nextInt(3)))
                    .setFrom(LocalTime.of(random.nextInt(24), 30).toString())
                    .setTo(LocalTime.of(random.nextInt(24), 0).toString())
                    .setMicrosPerGbpsHour(random.nextInt(1000)));
        }
        long startS = Instant.parse("2027-10-30T12:00:00Z").getEpochSecond() + 60L * random.nextInt(1000);
        long endS = startS + 60L * random.nextInt(1, 3000);
        long expectedMicros = 0;
        for (long timeS = startS; timeS < endS; timeS += 60) {
            LocalTime time = LocalTime.ofInstant(Instant.ofEpochSecond(timeS), zone);
            expectedMicros += 60
                    * pricing.getRatesList().stream()
                            .filter(rate -> !rate.getNeighbour().equals("b") && coversTime(rate, time))
                            .map(Rate::getMicrosPerGbpsHour)
                            .findFirst()
                            .orElse(7L);
        }
        assertThat(Tariff.parse(pricing.build()).computeUsageMicros("a", 3_600_000, startS, endS))
                .isEqualTo(expectedMicros);
    }

    /** The zones have half-hour offsets, a half-hour shift, four shifts a year, and a skipped day. */
    @Property(tries = 40)
    void pricesYearsAsTheSumOfTheirQuarterHours(@ForAll long seed) {
        Random random = new Random(seed);
        ZoneId zone =
                ZoneId.of(List.of("UTC", "America/St_Johns", "Australia/Lord_Howe", "Africa/Casablanca", "Pacific/Apia")
                        .get(random.nextInt(5)));
        Pricing.Builder pricing = Pricing.newBuilder().setMicrosPerGbpsHour(7).setTimeZone(zone.getId());
        for (int count = random.nextInt(1, 25); count > 0; count--) {
            pricing.addRates(Rate.newBuilder()
                    .setNeighbour(List.of("", "a", "b").get(random.nextInt(3)))
                    .setFrom(LocalTime.ofSecondOfDay(900L * random.nextInt(96)).toString())
                    .setTo(LocalTime.ofSecondOfDay(900L * random.nextInt(96)).toString())
                    .setMicrosPerGbpsHour(random.nextLong(Limits.MAX_PRICE_MICROS)));
        }
        Tariff tariff = Tariff.parse(pricing.build());
        long startS =
                Instant.parse("2011-12-01T00:00:00Z").getEpochSecond() + random.nextLong(1L << random.nextInt(1, 33));
        long endS = startS + 1 + random.nextLong(Limits.MAX_DURATION_S >> random.nextInt(12));
        for (String payer : List.of("a", "")) {
            Map<LocalTime, Long> ratesByTime = new HashMap<>();
            BigInteger expectedMicros = BigInteger.ZERO;
            for (long timeS = startS / 900 * 900; timeS < endS; timeS += 900) {
                long rateMicros = ratesByTime.computeIfAbsent(
                        LocalTime.ofInstant(Instant.ofEpochSecond(timeS), zone),
                        time -> pricing.getRatesList().stream()
                                .filter(rate ->
                                        List.of("", payer).contains(rate.getNeighbour()) && coversTime(rate, time))
                                .map(Rate::getMicrosPerGbpsHour)
                                .findFirst()
                                .orElse(7L));
                long durationS = Math.min(endS, timeS + 900) - Math.max(startS, timeS);
                expectedMicros =
                        expectedMicros.add(BigInteger.valueOf(rateMicros).multiply(BigInteger.valueOf(durationS)));
            }
            assertThat(tariff.computeUsageMicros(payer, 3_600_000, startS, endS))
                    .isEqualTo(expectedMicros);
        }
    }

    @Test
    void rejectsAnUnknownZoneAndAMalformedTime() {
        assertThatThrownBy(() -> Tariff.parse(
                        Pricing.newBuilder().setTimeZone("Mars/Base").build()))
                .hasMessageContaining("pricing.time_zone");
        assertThatThrownBy(() -> Tariff.parse(Pricing.newBuilder()
                        .addRates(Rate.newBuilder().setFrom("18:00"))
                        .build()))
                .hasMessageContaining("pricing.rates.to");
    }

    private static boolean coversTime(Rate rate, LocalTime time) {
        LocalTime from = LocalTime.parse(rate.getFrom());
        LocalTime to = LocalTime.parse(rate.getTo());
        return from.isBefore(to)
                ? !time.isBefore(from) && time.isBefore(to)
                : !time.isBefore(from) || time.isBefore(to);
    }
}
