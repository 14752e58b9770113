package io.bwbroker.node.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import io.bwbroker.core.api.InvalidInputException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A value of a request body or a file, with its path there. Accessors coerce no type, and throw
 * {@link InvalidInputException} with that path. It needs only Jackson's streaming parser, so a node loads no data
 * binding at start-up.
 */
public record JsonReader(String path, @Nullable Object value) {
    private static final String DOCUMENT = "document";
    private static final String BODY = "body";

    /** Reports a repeated field with its line. */
    private static final JsonFactory TEXT_FACTORY =
            Json.FACTORY.copy().enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);

    public static JsonReader parse(String json) {
        return parse(TEXT_FACTORY, json);
    }

    /** {@code factory} selects the syntax, such as YAML, and its limits. */
    public static JsonReader parse(JsonFactory factory, String json) {
        try (JsonParser parser = factory.createParser(json.startsWith("\uFEFF") ? json.substring(1) : json)) {
            return readDocument(DOCUMENT, parser);
        } catch (IOException e) {
            throw createSyntaxError(DOCUMENT, factory, e);
        }
    }

    /** Parses a request body, which must be one object with no other fields than {@code knownNames}. */
    public static JsonReader parseBody(byte[] body, List<String> knownNames) {
        try (JsonParser parser = Json.FACTORY.createParser(body)) {
            JsonReader root = readDocument(BODY, parser);
            if (!(root.value instanceof Map)) {
                throw new InvalidInputException(BODY, "must be a JSON object");
            }
            root.rejectUnknownFields(knownNames);
            return root;
        } catch (IOException e) {
            throw createSyntaxError(BODY, Json.FACTORY, e);
        }
    }

    private static JsonReader readDocument(String name, JsonParser parser) throws IOException {
        if (parser.nextToken() == null) {
            throw new InvalidInputException(name, "is empty");
        }
        Object value = readValue(parser);
        if (parser.nextToken() != null) {
            throw new InvalidInputException(name, "has content after the top-level value");
        }
        return new JsonReader("", value);
    }

    private static InvalidInputException createSyntaxError(String name, JsonFactory factory, IOException failure) {
        String detail = ": " + failure.getMessage();
        if (failure instanceof JsonProcessingException error) {
            JsonLocation location = error.getLocation();
            String position =
                    location == null ? "" : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
            detail = position + ": " + error.getOriginalMessage();
        }
        return new InvalidInputException(name, "is not valid " + factory.getFormatName() + detail);
    }

    private static @Nullable Object readValue(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                Map<String, @Nullable Object> fields = new LinkedHashMap<>();
                while (parser.nextToken() != JsonToken.END_OBJECT) {
                    String name = parser.currentName();
                    if (fields.containsKey(name)) {
                        throw new InvalidInputException(getPath(parser.getParsingContext()), "occurs more than once");
                    }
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
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> readNumber(parser);
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            default -> null;
        };
    }

    private static BigDecimal readNumber(JsonParser parser) throws IOException {
        try {
            return parser.getDecimalValue();
        } catch (NumberFormatException e) {
            throw new JsonReader(getPath(parser.getParsingContext()), null)
                    .createError("is not a number in the supported range: " + parser.getText());
        }
    }

    private static String getPath(JsonStreamContext context) {
        if (context.inRoot()) {
            return "";
        }
        String parentPath = getPath(context.getParent());
        return context.inArray()
                ? parentPath + "[" + context.getCurrentIndex() + "]"
                : joinPath(parentPath, context.getCurrentName());
    }

    private static String joinPath(String parentPath, String name) {
        return parentPath.isEmpty() ? name : parentPath + "." + name;
    }

    /** Returns false for an absent field and for {@code null}. */
    public boolean isPresent() {
        return value != null;
    }

    public JsonReader getField(String name) {
        return new JsonReader(
                joinPath(path, name), getValue(Map.class, "an object").get(name));
    }

    /** Returns the names in the order of the document, including those of {@code null} fields. */
    @SuppressWarnings("unchecked") // readValue creates every map.
    public Set<String> getFieldNames() {
        return getValue(Map.class, "an object").keySet();
    }

    public void rejectUnknownFields(List<String> knownNames) {
        for (String name : getFieldNames()) {
            if (!knownNames.contains(name)) {
                throw getField(name)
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

    public String getStringOrDefault(String defaultValue) {
        return isPresent() ? getString() : defaultValue;
    }

    public List<String> getStrings() {
        List<String> strings = new ArrayList<>();
        for (Object element : getValue(List.class, "an array of strings")) {
            if (!(element instanceof String string)) {
                throw createError("must be an array of strings");
            }
            strings.add(string);
        }
        return strings;
    }

    /** Returns the Unix seconds of an RFC 3339 time. */
    public long getTimeS() {
        return Timestamps.parseTime(path, getString());
    }

    public boolean getBoolean() {
        return getValue(Boolean.class, "true or false");
    }

    public boolean getBooleanOrFalse() {
        return isPresent() && getBoolean();
    }

    double getDouble() {
        return getValue(Number.class, "a number").doubleValue();
    }

    public long getLong() {
        return getLong(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    /** Both limits are inclusive. Any notation is accepted: {@code 6000}, {@code 6000.0} and {@code 6e3} are equal. */
    public long getLong(long minimum, long maximum) {
        BigDecimal number = getValue(BigDecimal.class, "an integer");
        if (number.compareTo(BigDecimal.valueOf(minimum)) < 0 || number.compareTo(BigDecimal.valueOf(maximum)) > 0) {
            throw createError("must be from " + minimum + " to " + maximum + ", but is " + number);
        }
        try {
            return number.longValueExact();
        } catch (ArithmeticException e) {
            throw createError("must be an integer, but is " + number);
        }
    }

    public InvalidInputException createError(String problem) {
        return new InvalidInputException(path.isEmpty() ? DOCUMENT : path, problem);
    }

    private <T> T getValue(Class<T> type, String typeDescription) {
        if (!type.isInstance(value)) {
            throw createError((value == null ? "is required and must be " : "must be ") + typeDescription);
        }
        return type.cast(value);
    }
}
