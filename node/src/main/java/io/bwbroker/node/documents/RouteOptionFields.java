package io.bwbroker.node.documents;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bwbroker.node.json.Json;
import io.bwbroker.node.json.JsonReader;
import io.bwbroker.proto.NameList;
import io.bwbroker.proto.RouteOptions;
import java.io.IOException;
import java.util.Locale;

/** Reads and writes {@link RouteOptions} as fields of a request, revision or feed. */
final class RouteOptionFields {
    static final String OPTIMIZE = "optimize";
    static final String MAX_DELAY = "max_delay_us";
    static final String MAX_DELAY_DIFFERENCE = "max_delay_difference_us";
    static final String EXCLUDE_DOMAINS = "exclude_domains";

    private RouteOptionFields() {}

    static void copyField(String name, JsonReader field, RouteOptions.Builder options) {
        switch (name) {
            case OPTIMIZE -> options.setOptimize(parseObjective(field));
            case MAX_DELAY -> options.setMaxDelayUs(field.getLong());
            case MAX_DELAY_DIFFERENCE -> options.setMaxDelayDifferenceUs(field.getLong());
            case EXCLUDE_DOMAINS ->
                options.setExcludeDomains(NameList.newBuilder().addAllNames(field.getStrings()));
            default -> throw new IllegalArgumentException("no route option has name=" + name);
        }
    }

    static void writeOptions(JsonGenerator json, RouteOptions options) throws IOException {
        if (options.hasOptimize()) {
            json.writeStringField(OPTIMIZE, options.getOptimize().name().toLowerCase(Locale.ROOT));
        }
        if (options.hasMaxDelayUs()) {
            json.writeNumberField(MAX_DELAY, options.getMaxDelayUs());
        }
        if (options.hasMaxDelayDifferenceUs()) {
            json.writeNumberField(MAX_DELAY_DIFFERENCE, options.getMaxDelayDifferenceUs());
        }
        if (options.hasExcludeDomains()) {
            Json.writeStrings(json, EXCLUDE_DOMAINS, options.getExcludeDomains().getNamesList());
        }
    }

    private static RouteOptions.Objective parseObjective(JsonReader field) {
        return switch (field.getString()) {
            case "hops" -> RouteOptions.Objective.HOPS;
            case "price" -> RouteOptions.Objective.PRICE;
            case "delay" -> RouteOptions.Objective.DELAY;
            default -> throw field.createError("must be hops, price or delay");
        };
    }
}
