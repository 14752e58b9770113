package io.bwbroker.cli.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.primitives.Longs;
import io.bwbroker.cli.gateway.Answer.Rejection;
import io.bwbroker.client.Json;
import io.bwbroker.node.http.transport.ApiLimits;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated HTTP request.
 *
 * @param path decoded
 * @param originId the header {@link Origin#HEADER}
 */
record Call(
        String method,
        String path,
        Map<String, String> query,
        @Nullable String originId,
        byte[] body) {
    /** Rejects what exceeds a node's limit. A node would close the connection for a much longer target, with all other calls on it. */
    static String formatTarget(String path, Map<String, String> query) {
        String target = query.isEmpty()
                ? path
                : query.entrySet().stream()
                        .map(parameter -> encode(parameter.getKey()) + "=" + encode(parameter.getValue()))
                        .collect(Collectors.joining("&", path + "?", ""));
        if (target.length() > ApiLimits.MAX_TARGET_BYTES) {
            throw new Rejection(414, "the path and query exceed " + ApiLimits.MAX_TARGET_BYTES + " bytes");
        }
        return target;
    }

    /** Returns a missing node for invalid JSON. */
    JsonNode parseBody() {
        try {
            return Json.MAPPER.readTree(body);
        } catch (IOException _) {
            return MissingNode.getInstance();
        }
    }

    void requireKnownParameters(String... names) {
        for (String name : query.keySet()) {
            if (!Set.of(names).contains(name)) {
                throw new Rejection(400, "unknown query parameter '" + name + "'");
            }
        }
    }

    int parseInteger(String name, int min, int max, int defaultValue) {
        Long value = Longs.tryParse(query.getOrDefault(name, String.valueOf(defaultValue)));
        if (value == null || value < min || value > max) {
            throw new Rejection(400, name + " must be an integer from " + min + " to " + max);
        }
        return value.intValue();
    }

    private static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
