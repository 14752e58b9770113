package io.bwbroker.node.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import io.bwbroker.core.api.InvalidInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A JSON value with its path in the document. Accessors convert nothing, and throw {@link InvalidInputException} with
 * that path. It needs only Jackson's streaming parser, so a node loads no data binding at start-up.
 */
public record JsonReader(String path, @Nullable Object value) {
    static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxNestingDepth(32).build())
            .build();

    public static JsonReader parse(String json) {
        return parse(FACTORY, json);
    }

    /** {@code factory} selects the syntax, such as YAML, and its limits. */
    public static JsonReader parse(JsonFactory factory, String json) {
        try (JsonParser parser = factory.createParser(json.startsWith("\uFEFF") ? json.substring(1) : json)) {
            if (parser.nextToken() == null) {
                throw new InvalidInputException("document", "is empty");
            }
            Object value = readValue(parser);
            if (parser.nextToken() != null) {
                throw new InvalidInputException("document", "has content after the top-level value");
            }
            return new JsonReader("", value);
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            String position =
                    location == null ? "" : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
            throw new InvalidInputException(
                    "document", "is not valid " + factory.getFormatName() + position + ": " + e.getOriginalMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static @Nullable Object readValue(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                Map<String, @Nullable Object> fields = new LinkedHashMap<>();
                while (parser.nextToken() != JsonToken.END_OBJECT) {
                    String name = parser.currentName();
                    parser.nextToken();
                    fields.put(name, readValue(parser));
                }
                yield fields;
            }
            case START_ARRAY -> {
                List<@Nullable Object> elements = new ArrayList<>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(readValue(parser));
                }
                yield elements;
            }
            case VALUE_STRING -> parser.getText();
            case VALUE_NUMBER_INT -> parser.getBigIntegerValue();
            case VALUE_NUMBER_FLOAT -> parser.getDoubleValue();
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            default -> null;
        };
    }

    /** Returns false for an absent field and for {@code null}. */
    public boolean isPresent() {
        return value != null;
    }

    public JsonReader getField(String name) {
        return new JsonReader(
                path.isEmpty() ? name : path + "." + name,
                getValue(Map.class, "an object").get(name));
    }

    public void rejectUnknownFields(List<String> knownNames) {
        Set<?> names = getValue(Map.class, "an object").keySet();
        for (Object name : names) {
            if (!knownNames.contains(name.toString())) {
                throw getField(name.toString())
                        .createError("is not a known field; expected one of " + String.join(", ", knownNames));
            }
        }
    }

    public List<JsonReader> getElements() {
        List<JsonReader> elements = new ArrayList<>();
        for (Object element : getValue(List.class, "an array")) {
            elements.add(new JsonReader(path + "[" + elements.size() + "]", element));
        }
        return elements;
    }

    public String getString() {
        return getValue(String.class, "a string");
    }

    public boolean getBoolean() {
        return getValue(Boolean.class, "true or false");
    }

    double getDouble() {
        return getValue(Number.class, "a number").doubleValue();
    }

    /** Both limits are inclusive. */
    public long getLong(long minimum, long maximum) {
        BigInteger number = getValue(BigInteger.class, "an integer");
        if (number.bitLength() >= Long.SIZE || number.longValue() < minimum || number.longValue() > maximum) {
            throw createError("must be from " + minimum + " to " + maximum + ", but is " + number);
        }
        return number.longValue();
    }

    public InvalidInputException createError(String problem) {
        return new InvalidInputException(path.isEmpty() ? "document" : path, problem);
    }

    private <T> T getValue(Class<T> type, String typeDescription) {
        if (!type.isInstance(value)) {
            throw createError((value == null ? "is required and must be " : "must be ") + typeDescription);
        }
        return type.cast(value);
    }
}
