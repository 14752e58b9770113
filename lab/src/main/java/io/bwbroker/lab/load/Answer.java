package io.bwbroker.lab.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.bwbroker.client.Json;
import java.io.IOException;

/**
 * One HTTP response to a call, or the lack of one.
 *
 * @param status the HTTP status, {@link #TIMED_OUT} or {@link #ABANDONED}
 * @param sentNanos the {@link System#nanoTime()} at which the answered HTTP request was sent
 */
public record Answer(LoadCall call, int status, byte[] body, long sentNanos, long receivedNanos) {
    /** No final answer arrived within {@link RetryPolicy#deadlineMs()}. */
    public static final int TIMED_OUT = 0;

    /** The client gave up on purpose, as {@link RetryPolicy#abandonPercent()} asks. */
    public static final int ABANDONED = -1;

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
