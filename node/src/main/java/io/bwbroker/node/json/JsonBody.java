package io.bwbroker.node.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.bwbroker.core.api.InvalidInputException;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A request body that is one JSON object with known fields. A null value means that the field is absent. Each field reads a
 * fixed structure, so deep input fails where it first exceeds that.
 */
public final class JsonBody {
    private static final Object NULL_VALUE = new Object();

    private final Field<?>[] fields;
    private final @Nullable Object[] values;

    private JsonBody(Field<?>[] fields) {
        this.fields = fields;
        this.values = new Object[fields.length];
    }

    /** Throws an {@link InvalidInputException} for anything but such an object. */
    public static JsonBody parse(byte[] body, Field<?>... fields) {
        JsonBody result = new JsonBody(fields);
        String name = "";
        try (JsonParser parser = Json.FACTORY.createParser(body)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new InvalidInputException("body", "must be a JSON object");
            }
            try {
                result.readFields(parser);
            } finally {
                name = parser.getParsingContext().hasCurrentName() ? parser.currentName() : "";
            }
            if (parser.nextToken() != null) {
                throw new InvalidInputException("body", "has content after the JSON object");
            }
        } catch (IOException e) {
            String cause = e instanceof JsonProcessingException error ? error.getOriginalMessage() : e.getMessage();
            String location = name == null || name.isEmpty() ? "" : " at or after the field " + name;
            throw new InvalidInputException("body", "is not valid JSON" + location + ": " + cause);
        }
        return result;
    }

    /** Reads the object that begins at the parser's current token. */
    public static JsonBody readObject(String name, JsonParser parser, Field<?>... fields) throws IOException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw new InvalidInputException(name, "must be a JSON object");
        }
        JsonBody result = new JsonBody(fields);
        try {
            result.readFields(parser);
        } catch (InvalidInputException e) {
            throw e.withPrefix(name + ".");
        }
        return result;
    }

    public <T> T getOrDefault(Field<T> field, T defaultValue) {
        T value = findValue(field);
        return value == null ? defaultValue : value;
    }

    public <T> T getRequired(Field<T> field) {
        T value = findValue(field);
        if (value == null) {
            throw new InvalidInputException(field.name(), "is required");
        }
        return value;
    }

    /** Passes the value of {@code field} to {@code setter} if the field is present. */
    public <T> void copyValue(Field<T> field, Consumer<T> setter) {
        T value = findValue(field);
        if (value != null) {
            setter.accept(value);
        }
    }

    private void readFields(JsonParser parser) throws IOException {
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            readField(parser.currentName(), parser);
        }
    }

    private void readField(String name, JsonParser parser) throws IOException {
        int index = findIndex(name);
        if (values[index] != null) {
            throw new InvalidInputException(name, "occurs more than once");
        }
        values[index] = parser.nextToken() == JsonToken.VALUE_NULL
                ? NULL_VALUE
                : fields[index].reader().readValue(name, parser);
    }

    @SuppressWarnings({"unchecked", "ReferenceEquality"}) // Fields are constants.
    private <T> @Nullable T findValue(Field<T> field) {
        int index = 0;
        while (fields[index] != field) {
            index++;
        }
        return values[index] == NULL_VALUE ? null : (T) values[index];
    }

    private int findIndex(String name) {
        for (int index = 0; index < fields.length; index++) {
            if (fields[index].name().equals(name)) {
                return index;
            }
        }
        String knownNames = Arrays.stream(fields).map(Field::name).collect(Collectors.joining(", "));
        throw new InvalidInputException(name, "is not a known field; the fields are " + knownNames);
    }
}
