package io.bwbroker.cli.console;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import io.bwbroker.client.Json;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The JSON body of a call from the page. A missing or mistyped field ends the call with status 400. */
record Parameters(JsonNode body) {
    String getText(String field) {
        if (!body.path(field).isTextual()) {
            throw new HttpException(400, field + " must be a string");
        }
        return body.path(field).asText();
    }

    int getCount(String field) {
        if (!body.path(field).isInt() || body.path(field).asInt() < 0) {
            throw new HttpException(400, field + " must be an integer from 0 to " + Integer.MAX_VALUE);
        }
        return body.path(field).asInt();
    }

    /** An absent {@code field} gives an empty map. */
    Map<String, String> getTextsByName(String field) {
        Parameters object = getObject(field);
        return object.body()
                .propertyStream()
                .collect(Collectors.toMap(Map.Entry::getKey, property -> object.getText(property.getKey())));
    }

    /** An absent {@code field} gives an object without fields. */
    Parameters getObject(String field) {
        if (hasField(field) && !body.path(field).isObject()) {
            throw new HttpException(400, field + " must be an object");
        }
        return new Parameters(body.path(field));
    }

    List<Parameters> getObjects(String field) {
        JsonNode array = body.path(field);
        if (!array.isArray() || array.isEmpty() || !array.valueStream().allMatch(JsonNode::isObject)) {
            throw new HttpException(400, field + " must be a non-empty array of objects");
        }
        return array.valueStream().map(Parameters::new).toList();
    }

    /** The page sends money as strings of digits, because a JavaScript number is not exact beyond 2^53. */
    <T> T getValue(String field, Class<T> type) {
        try {
            JsonNode value = body.required(field).deepCopy();
            value.propertyStream()
                    .filter(property -> property.getKey().endsWith("_micros")
                            && property.getValue().isTextual())
                    .forEach(property -> property.setValue(
                            LongNode.valueOf(Long.parseLong(property.getValue().asText()))));
            return Json.MAPPER.treeToValue(value, type);
        } catch (JsonProcessingException | IllegalArgumentException failure) {
            throw new HttpException(400, field + " must be a valid " + type.getSimpleName());
        }
    }

    ZoneId getZone(String field) {
        try {
            return ZoneId.of(getText(field));
        } catch (DateTimeException failure) {
            throw new HttpException(400, field + " must be a time zone such as Europe/London");
        }
    }

    Instant getTime(String field) {
        try {
            return Instant.parse(getText(field));
        } catch (DateTimeParseException failure) {
            throw new HttpException(400, field + " must be an RFC 3339 time");
        }
    }

    boolean hasField(String field) {
        return body.hasNonNull(field);
    }

    boolean getFlag(String field) {
        return body.path(field).booleanValue();
    }
}
