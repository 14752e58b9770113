package io.bwbroker.cli.carrier.reconcile;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * The result for two neighbours: the API's signed statement, or the reason why there is none. {@code responder} is null
 * if the initiator's neighbours could not be listed.
 */
record PairResult(
        String initiator,
        @Nullable String responder,
        @Nullable JsonNode statement,
        @Nullable String error) {
    boolean isDifferent() {
        return statement != null && !statement.path("agreed").asBoolean();
    }
}
