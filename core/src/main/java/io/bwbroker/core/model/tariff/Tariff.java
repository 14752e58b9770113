package io.bwbroker.core.model.tariff;

import com.google.common.math.LongMath;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.proto.ListPrice;
import io.bwbroker.proto.PricedPart;
import io.bwbroker.proto.PricedPart.Block;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Rate;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Computes a domain's usage price from its base rate and its per-neighbour and time-of-day rates. */
public final class Tariff {
    /** Covers the whole day if {@code fromS} equals {@code toS}. */
    private record DailyRate(String neighbour, int fromS, int toS, long microsPerGbpsHour) {
        boolean coversSecond(int secondOfDay) {
            return fromS < toS ? secondOfDay >= fromS && secondOfDay < toS : secondOfDay >= fromS || secondOfDay < toS;
        }
    }

    private record ProfileKey(String upstreamDomain, int offsetS) {}

    private final long baseRate;
    private final List<DailyRate> rates;
    private final boolean timeOfDayRates;
    private final ZoneRules zone;
    /** Parts without blocks, built on first use. */
    private final Map<ProfileKey, PricedPart> profiles = new HashMap<>();

    private Tariff(long baseRate, List<DailyRate> rates, ZoneRules zone) {
        this.baseRate = baseRate;
        this.rates = rates;
        this.timeOfDayRates = rates.stream().anyMatch(rate -> rate.fromS != rate.toS);
        this.zone = zone;
    }

    /** Throws {@link InvalidInputException} for an unknown zone or a malformed time of day. */
    public static Tariff parse(Pricing pricing) {
        List<DailyRate> rates = new ArrayList<>();
        for (Rate rate : pricing.getRatesList()) {
            boolean wholeDay = rate.getFrom().isEmpty() && rate.getTo().isEmpty();
            rates.add(new DailyRate(
                    rate.getNeighbour(),
                    wholeDay ? 0 : parseTimeOfDay("from", rate.getFrom()),
                    wholeDay ? 0 : parseTimeOfDay("to", rate.getTo()),
                    rate.getMicrosPerGbpsHour()));
        }
        try {
            ZoneId zone = pricing.getTimeZone().isEmpty() ? ZoneOffset.UTC : ZoneId.of(pricing.getTimeZone());
            return new Tariff(pricing.getMicrosPerGbpsHour(), rates, zone.getRules());
        } catch (DateTimeException e) {
            throw new InvalidInputException("pricing.time_zone", "is not an IANA time zone: " + e.getMessage());
        }
    }

    /** Returns whether this runtime has the rules of {@code zoneId}. The empty ID stands for UTC. */
    public static boolean isKnownZone(String zoneId) {
        try {
            return zoneId.isEmpty() || ZoneId.of(zoneId) != null;
        } catch (DateTimeException _) {
            return false;
        }
    }

    /** Returns the price without the setup fee, rounded up once. {@code upstreamDomain} is empty at the origin. */
    public BigInteger computeUsageMicros(String upstreamDomain, long mbps, long startS, long endS) {
        return PricedParts.computeUsageMicros(listParts(upstreamDomain, PricedParts.createBlock(startS, endS, mbps)));
    }

    public boolean hasTimeOfDayRates() {
        return timeOfDayRates;
    }

    /** As {@link #computeUsageMicros}, but at most {@code Long.MAX_VALUE}. A flat rate usually needs no {@code BigInteger}. */
    public long computeSaturatedUsageMicros(String upstreamDomain, long mbps, long startS, long endS) {
        long product = LongMath.saturatedMultiply(LongMath.saturatedMultiply(baseRate, endS - startS), mbps);
        if (rates.isEmpty() && product < Long.MAX_VALUE) {
            return Math.ceilDiv(product, PricedParts.PRICE_DIVISOR);
        }
        BigInteger usageMicros = computeUsageMicros(upstreamDomain, mbps, startS, endS);
        return usageMicros.bitLength() < Long.SIZE ? usageMicros.longValue() : Long.MAX_VALUE;
    }

    /** Returns {@code block} with its rates: one part for each change of the zone's offset, whatever the number of days. */
    public List<PricedPart> listParts(String upstreamDomain, Block block) {
        List<PricedPart> parts = new ArrayList<>();
        for (long timeS = block.getStartS(); timeS < block.getEndS(); ) {
            Instant time = Instant.ofEpochSecond(timeS);
            ProfileKey key = new ProfileKey(upstreamDomain, zone.getOffset(time).getTotalSeconds());
            ZoneOffsetTransition transition = zone.nextTransition(time);
            long untilS = Math.min(block.getEndS(), transition == null ? Long.MAX_VALUE : transition.toEpochSecond());
            parts.add(profiles.computeIfAbsent(key, this::createProfile).toBuilder()
                    .addBlocks(block.toBuilder().setStartS(timeS).setEndS(untilS))
                    .build());
            timeS = untilS;
        }
        return parts;
    }

    /** Returns the rates that {@code upstreamDomain} pays around {@code timeS}, without the setup fee. */
    public ListPrice.Builder createListPrice(String upstreamDomain, long timeS) {
        Instant time = Instant.ofEpochSecond(timeS);
        PricedPart profile = profiles.computeIfAbsent(
                new ProfileKey(upstreamDomain, zone.getOffset(time).getTotalSeconds()), this::createProfile);
        ListPrice.Builder price = ListPrice.newBuilder()
                .addAllRateChangesS(profile.getRateChangesSList())
                .addAllRates(profile.getRatesList());
        if (profile.getRateChangesSCount() > 0) {
            ZoneOffsetTransition previous = zone.previousTransition(time.plusSeconds(1));
            ZoneOffsetTransition next = zone.nextTransition(time);
            if (previous != null) {
                price.setValidFromS(previous.toEpochSecond());
            }
            if (next != null) {
                price.setValidUntilS(next.toEpochSecond());
            }
        }
        return price;
    }

    private PricedPart createProfile(ProfileKey key) {
        List<DailyRate> payerRates = rates.stream()
                .filter(rate -> rate.neighbour.isEmpty() || rate.neighbour.equals(key.upstreamDomain))
                .toList();
        int[] startsS = IntStream.concat(
                        IntStream.of(0),
                        payerRates.stream()
                                .flatMapToInt(rate -> IntStream.of(rate.fromS, rate.toS))
                                .map(localS -> Math.floorMod(localS - key.offsetS, PricedParts.SECONDS_PER_DAY)))
                .sorted()
                .toArray();
        PricedPart.Builder profile = PricedPart.newBuilder();
        for (int startS : startsS) {
            long periodRate = payerRates.stream()
                    .filter(rate -> rate.coversSecond(Math.floorMod(startS + key.offsetS, PricedParts.SECONDS_PER_DAY)))
                    .map(DailyRate::microsPerGbpsHour)
                    .findFirst()
                    .orElse(baseRate);
            if (profile.getRatesCount() == 0) {
                profile.addRates(periodRate);
            } else if (periodRate != profile.getRates(profile.getRatesCount() - 1)) {
                profile.addRateChangesS(startS).addRates(periodRate);
            }
        }
        return profile.build();
    }

    private static int parseTimeOfDay(String field, String text) {
        try {
            return text.equals("24:00") ? 0 : LocalTime.parse(text).toSecondOfDay();
        } catch (DateTimeException e) {
            throw new InvalidInputException(
                    "pricing.rates." + field, "must be a time of day as HH:MM: " + e.getMessage());
        }
    }
}
