package io.bwbroker.cli.carrier;

import static io.bwbroker.cli.support.text.ValueParser.parseOption;

import io.bwbroker.cli.support.text.Delays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The public properties of a link that a carrier can change. */
final class LinkOptions {
    private static final String NONE = "none";

    @Option(
            names = "--delay",
            paramLabel = "DELAY",
            description = "The one-way delay, such as 12.5ms or 800us, or none.")
    private @Nullable String delay;

    @Option(
            names = {"--risk-group", "--risk-groups"},
            paramLabel = "NAME",
            split = ",",
            description = "All that it shares with other links, such as cables, or none.")
    private @Nullable List<String> riskGroups;

    /** Returns the fields of the request body. Only a change has a delay to clear. */
    Map<String, Object> createFields(boolean isChange) {
        Map<String, Object> fields = new HashMap<>();
        Long delayUs = parseOption("--delay", NONE.equals(delay) ? null : delay, Delays::parseDelayUs);
        if (delayUs != null) {
            fields.put("delay_us", delayUs);
        } else if (delay != null && isChange) {
            fields.put("clear", List.of("delay_us"));
        }
        if (riskGroups != null) {
            fields.put("risk_groups", riskGroups.equals(List.of(NONE)) ? List.of() : riskGroups);
        }
        return fields;
    }
}
