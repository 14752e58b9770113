package io.bwbroker.cli.console;

import io.bwbroker.client.Feed;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;

/** The credit of a running feed falls with each second, so a shown amount allows for the time until it is accepted. */
final class RunningCosts {
    static final Duration VALIDITY = Duration.ofMinutes(1);

    private RunningCosts() {}

    /** Returns by how much {@code creditMicros} for {@code feed} can fall within {@link #VALIDITY}. */
    static long computeMaxDecreaseMicros(Feed feed, long creditMicros) {
        Instant now = Instant.now();
        double runningMicros = feed.reservations().stream()
                .filter(part ->
                        part.start().isBefore(now.plus(VALIDITY)) && part.end().isAfter(now))
                .mapToDouble(part -> (double) Objects.requireNonNull(part.totalMicros())
                        * VALIDITY.toSeconds()
                        / Duration.between(part.start(), part.end()).toSeconds())
                .sum();
        return Math.min(creditMicros, (long) Math.ceil(runningMicros));
    }
}
