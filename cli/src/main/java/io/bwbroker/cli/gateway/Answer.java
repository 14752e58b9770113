package io.bwbroker.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Json;
import java.io.IOException;
import java.util.Map;
import org.eclipse.jetty.http.HttpStatus;

/** An HTTP response. */
record Answer(int status, Map<String, String> headers, byte[] body) {
    /** Ends a call with {@link #answer}. */
    static final class Rejection extends RuntimeException {
        private static final long serialVersionUID = 1;

        final transient Answer answer;

        Rejection(Answer answer) {
            super(null, null, false, false);
            this.answer = answer;
        }

        Rejection(int status, String detail) {
            this(createProblem(status, detail));
        }
    }

    static Answer createJson(int status, Object value) {
        return new Answer(
                status,
                Map.of("Content-Type", "application/json"),
                Json.write(value).getBytes(UTF_8));
    }

    static Answer createProblem(int status, String detail) {
        Map<String, Object> problem = Map.of(
                "type", "about:blank", "title", HttpStatus.getMessage(status), "status", status, "detail", detail);
        String mediaType = "application/problem+json";
        Map<String, String> headers = switch (status) {
            case 401 -> Map.of("Content-Type", mediaType, "WWW-Authenticate", "Bearer");
            case 429, 503 -> Map.of("Content-Type", mediaType, "Retry-After", "1");
            default -> Map.of("Content-Type", mediaType);
        };
        return new Answer(status, headers, Json.write(problem).getBytes(UTF_8));
    }

    /** Parses the body of a 200. Any other status becomes the answer of the current call. */
    JsonNode requireJson() {
        if (status != 200) {
            throw new Rejection(this);
        }
        try {
            return Json.MAPPER.readTree(body);
        } catch (IOException failure) {
            throw new BrokerException("an origin's response is not JSON: " + failure.getMessage(), failure);
        }
    }
}
