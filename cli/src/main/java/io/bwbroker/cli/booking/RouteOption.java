package io.bwbroker.cli.booking;

import com.google.common.base.Strings;
import io.bwbroker.cli.support.text.Delays;
import io.bwbroker.cli.support.text.InvalidValueException;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.RouteOptions;
import io.bwbroker.client.RouteOptions.Objective;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One field of {@link RouteOptions}, as the commands show and compare it. */
public enum RouteOption {
    OPTIMIZE,
    MAX_DELAY,
    MAX_DELAY_DIFFERENCE,
    EXCLUDE_DOMAINS;

    public static Objective parseObjective(String text) throws InvalidValueException {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "hops" -> Objective.HOPS;
            case "price", "cost", "cheapest" -> Objective.PRICE;
            case "delay", "latency", "fastest" -> Objective.DELAY;
            default -> throw new InvalidValueException("is not hops, price or delay");
        };
    }

    public String getDisplayName() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    /** Returns null for the default. A {@link RowLabel} hashes the result, so its format must stay. */
    public @Nullable String formatValue(RouteOptions options) {
        return switch (this) {
            case OPTIMIZE ->
                options.optimize() == null || options.optimize() == Objective.HOPS
                        ? null
                        : options.optimize().toString();
            case MAX_DELAY -> Delays.formatDelay(options.maxDelayUs());
            case MAX_DELAY_DIFFERENCE -> Delays.formatDelay(options.maxDelayDifferenceUs());
            case EXCLUDE_DOMAINS -> Strings.emptyToNull(String.join(" ", options.excludeDomains()));
        };
    }

    /** Returns {@code target} with the value of {@code source}. */
    public RouteOptions copyValue(RouteOptions source, RouteOptions target) {
        return switch (this) {
            case OPTIMIZE -> target.withOptimize(source.optimize());
            case MAX_DELAY -> target.withMaxDelayUs(source.maxDelayUs());
            case MAX_DELAY_DIFFERENCE -> target.withMaxDelayDifferenceUs(source.maxDelayDifferenceUs());
            case EXCLUDE_DOMAINS -> target.withExcludeDomains(source.excludeDomains());
        };
    }

    /** Returns {@code revision} with the value of {@code source}. */
    public FeedRevision copyValue(RouteOptions source, FeedRevision revision) {
        return switch (this) {
            case OPTIMIZE -> revision.withOptimize(source.optimize());
            case MAX_DELAY -> revision.withMaxDelayUs(source.maxDelayUs());
            case MAX_DELAY_DIFFERENCE -> revision.withMaxDelayDifferenceUs(source.maxDelayDifferenceUs());
            case EXCLUDE_DOMAINS -> revision.withExcludeDomains(source.excludeDomains());
        };
    }
}
