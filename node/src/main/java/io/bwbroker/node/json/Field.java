package io.bwbroker.node.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import io.bwbroker.core.api.InvalidInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The name and type of a field of a request body. */
public record Field<T>(String name, ValueReader<T> reader) {
    /** Reads the value at the parser's current token, or throws an {@link InvalidInputException} that names the field. */
    public interface ValueReader<T> {
        T readValue(String name, JsonParser parser) throws IOException;
    }

    public static Field<String> ofString(String name) {
        return new Field<>(name, Field::readString);
    }

    /** The number must be whole, in any notation: {@code 6000}, {@code 6000.0} and {@code 6e3} are equal. */
    public static Field<Long> ofInteger(String name) {
        return new Field<>(name, Field::readInteger);
    }

    public static Field<Boolean> ofBoolean(String name) {
        return new Field<>(name, (_, parser) -> {
            if (!parser.currentToken().isBoolean()) {
                throw new InvalidInputException(name, "must be true or false");
            }
            return parser.getBooleanValue();
        });
    }

    /** The value is in Unix seconds. */
    public static Field<Long> ofTime(String name) {
        return new Field<>(name, (_, parser) -> Timestamps.parseTime(name, readString(name, parser)));
    }

    public static Field<List<String>> ofStrings(String name) {
        return new Field<>(name, Field::readStrings);
    }

    public static Field<Map<String, String>> ofStringMap(String name) {
        return new Field<>(name, Field::readStringMap);
    }

    private static Map<String, String> readStringMap(String name, JsonParser parser) throws IOException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw new InvalidInputException(name, "must be an object of strings");
        }
        Map<String, String> values = new LinkedHashMap<>();
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            String key = parser.currentName();
            parser.nextToken();
            if (values.put(key, readString(name + "." + key, parser)) != null) {
                throw new InvalidInputException(name + "." + key, "occurs more than once");
            }
        }
        return values;
    }

    private static String readString(String name, JsonParser parser) throws IOException {
        if (parser.currentToken() != JsonToken.VALUE_STRING) {
            throw new InvalidInputException(name, "must be a string");
        }
        return parser.getText();
    }

    private static long readInteger(String name, JsonParser parser) throws IOException {
        if (!parser.currentToken().isNumeric()) {
            throw new InvalidInputException(name, "must be a whole number");
        }
        try {
            return parser.currentToken() == JsonToken.VALUE_NUMBER_INT
                    ? parser.getLongValue()
                    : parser.getDecimalValue().longValueExact();
        } catch (InputCoercionException | ArithmeticException | NumberFormatException e) {
            throw new InvalidInputException(name, "must be a whole number of at most 63 bits, not " + parser.getText());
        }
    }

    private static List<String> readStrings(String name, JsonParser parser) throws IOException {
        List<String> values = new ArrayList<>();
        if (parser.currentToken() == JsonToken.START_ARRAY) {
            while (parser.nextToken() == JsonToken.VALUE_STRING) {
                values.add(parser.getText());
            }
        }
        if (parser.currentToken() != JsonToken.END_ARRAY) {
            throw new InvalidInputException(name, "must be an array of strings");
        }
        return values;
    }
}
