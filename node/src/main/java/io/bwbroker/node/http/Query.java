package io.bwbroker.node.http;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.node.json.Timestamps;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;

/** The query parameters of a call. An empty value counts as absent. Methods throw {@link InvalidInputException}. */
public final class Query {
    private final Map<String, List<String>> parameters;

    Query(String uri) {
        try {
            // A plus sign stays one, as in the offset of a time.
            parameters = QueryStringDecoder.builder()
                    .htmlQueryDecoding(false)
                    .build(uri)
                    .parameters();
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("query", "has an invalid percent-encoding");
        }
    }

    void checkNames(List<String> knownNames) {
        parameters.forEach((name, values) -> {
            if (!knownNames.contains(name)) {
                throw new InvalidInputException(
                        name,
                        knownNames.isEmpty()
                                ? "is not a known parameter; this call has no query parameters"
                                : "is not a known parameter; the parameters are " + String.join(", ", knownNames));
            }
            if (values.size() > 1) {
                throw new InvalidInputException(name, "occurs more than once");
            }
        });
    }

    /** Returns the empty string for an absent parameter. */
    public String getString(String name) {
        return parameters.getOrDefault(name, List.of("")).getFirst();
    }

    /** Returns one of {@code choices}, or the empty string for an absent parameter. */
    public String getChoice(String name, List<String> choices) {
        String value = getString(name);
        if (!value.isEmpty() && !choices.contains(value)) {
            throw new InvalidInputException(name, "must be one of " + String.join(", ", choices));
        }
        return value;
    }

    public long getInteger(String name, long minimum, long maximum, long defaultValue) {
        String text = getString(name);
        try {
            long value = text.isEmpty() ? defaultValue : Long.parseLong(text);
            InvalidInputException.checkRange(name, value, minimum, maximum);
            return value;
        } catch (NumberFormatException e) {
            throw new InvalidInputException(name, "must be a whole number from " + minimum + " to " + maximum);
        }
    }

    /** Also accepts an offset without a colon, as generated Python clients send it. */
    public long getTimeS(String name, long defaultTimeS) {
        String text = getString(name).replaceFirst("([+-]\\d\\d)(\\d\\d)$", "$1:$2");
        return text.isEmpty() ? defaultTimeS : Timestamps.parseTime(name, text);
    }
}
