package io.bwbroker.lab.audit;

import com.google.common.primitives.ImmutableLongArray;
import io.bwbroker.client.Hop;
import io.bwbroker.client.Refusal;
import io.bwbroker.client.Reservation;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the audit keeps of a reservation document.
 *
 * @param creditsMicros by hop; {@link #ABSENT} before a release
 * @param firstPresumedIndex of the first hop with a presumed credit, or the number of hops
 */
record OriginRecord(
        Progress progress,
        boolean ended,
        boolean writtenOff,
        boolean replacement,
        Outcome outcome,
        ImmutableLongArray creditsMicros,
        int firstPresumedIndex,
        long createdAtS) {
    /** Stands for an amount that the document omits. */
    static final long ABSENT = Long.MIN_VALUE;

    private static final ImmutableLongArray NO_AMOUNTS = ImmutableLongArray.of();

    static final OriginRecord UNKNOWN = new OriginRecord(
            Progress.UNKNOWN,
            false,
            false,
            false,
            new Outcome(false, new Route("", "", List.of(), List.of(), List.of()), 0, 0, 0, NO_AMOUNTS, ABSENT, null),
            NO_AMOUNTS,
            0,
            0);

    /** {@code domains} and {@code decisions} are by hop. */
    record Route(String source, String destination, List<String> links, List<String> domains, List<String> decisions) {
        /** Returns the IDs of all links that the route loads, the access links included. */
        Stream<String> streamLinks() {
            return Stream.concat(Stream.of(source, destination), links.stream());
        }
    }

    /** The fields that never change once the reservation is decided. */
    record Outcome(
            boolean confirmed,
            Route route,
            long mbps,
            long startS,
            long endS,
            ImmutableLongArray chargesMicros,
            long totalMicros,
            @Nullable Refusal refusal) {}

    static OriginRecord summarizeReservation(Reservation document) {
        List<Hop> hops = document.hops();
        Route route = new Route(
                document.source(),
                document.destination(),
                document.path(),
                hops.stream().map(Hop::domain).toList(),
                hops.stream().map(Hop::decision).toList());
        Outcome outcome = new Outcome(
                document.isConfirmed(),
                route,
                document.mbps(),
                document.start().getEpochSecond(),
                document.end().getEpochSecond(),
                collectAmounts(hops, Hop::chargeMicros),
                Objects.requireNonNullElse(document.totalMicros(), ABSENT),
                document.refusal());
        Progress progress = Progress.classifyReservation(document);
        return new OriginRecord(
                progress,
                "ended".equals(document.state()),
                document.writtenOff(),
                document.replaces() != null,
                outcome,
                progress.isAtLeast(Progress.RELEASING) ? collectAmounts(hops, document::findCreditMicros) : NO_AMOUNTS,
                hops.size() - document.presumedDomains().size(),
                document.createdAt().getEpochSecond());
    }

    private static ImmutableLongArray collectAmounts(List<Hop> hops, Function<Hop, @Nullable Long> amount) {
        return ImmutableLongArray.copyOf(
                hops.stream().mapToLong(hop -> Objects.requireNonNullElse(amount.apply(hop), ABSENT)));
    }

    /** Returns whether it is confirmed, and no release has begun. */
    boolean isBooked() {
        return progress == Progress.DECIDED && outcome.confirmed();
    }

    boolean isRefused() {
        return progress == Progress.DECIDED && !outcome.confirmed();
    }

    String describeState() {
        return progress == Progress.DECIDED ? (isRefused() ? "refused" : "confirmed") : progress.getLabel();
    }
}
