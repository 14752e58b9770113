package io.bwbroker.lab.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.bwbroker.cli.support.session.NodeResponse;
import io.bwbroker.client.Json;
import java.io.IOException;

/**
 * One HTTP response to a call, or the lack of one.
 *
 * @param status the HTTP status, {@link NodeResponse#TIMED_OUT} or {@link NodeResponse#ABANDONED}
 * @param sentNanos the {@link System#nanoTime()} at which the answered HTTP request was sent
 */
public record Answer(LoadCall call, int status, byte[] body, long sentNanos, long receivedNanos) {
    public boolean isConfirmed() {
        return call.kind().isBooking() && status == 201;
    }

    public boolean isRefused() {
        return call.kind().isBooking() && status == 409;
    }

    boolean isRefusedQuote() {
        return call.kind() == LoadCall.Kind.QUOTE && parseBody().hasNonNull("refusal");
    }

    public String getRefusalReason() {
        return parseBody().at("/refusal/reason").asText("unknown");
    }

    /** Returns the empty string if the refusal names no rule. */
    String getRefusalRule() {
        return parseBody().at("/refusal/rule").asText("");
    }

    /** Returns a missing node if the body is empty or is not JSON. */
    public JsonNode parseBody() {
        try {
            return Json.MAPPER.readTree(body);
        } catch (IOException notJson) {
            return MissingNode.getInstance();
        }
    }
}
