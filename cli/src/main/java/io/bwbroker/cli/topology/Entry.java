package io.bwbroker.cli.topology;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import io.bwbroker.cli.CommandException;
import io.bwbroker.core.config.Identifiers;
import java.util.ArrayList;
import java.util.List;

/**
 * A value in a topology file. Accessors convert no types, and their errors name the file and {@code location}.
 *
 * @param location the path from the root, such as {@code links[3] (l004).owner}; empty for the root
 */
record Entry(String fileName, String location, JsonNode value) {
    private static final int MAX_QUOTED_LENGTH = 80;

    CommandException createError(String cause) {
        return new CommandException(fileName + ": " + (location.isEmpty() ? "" : location + ": ") + cause);
    }

    /** Requires an object that has no field outside {@code fieldNames}. */
    void requireObject(List<String> fieldNames) {
        if (!value.isObject()) {
            throw createTypeError("an object");
        }
        value.fieldNames().forEachRemaining(name -> {
            if (!fieldNames.contains(name)) {
                throw createError("unknown field " + quote(TextNode.valueOf(name)) + "; expected one of "
                        + String.join(", ", fieldNames));
            }
        });
    }

    boolean hasField(String name) {
        return value.hasNonNull(name);
    }

    Entry getField(String name) {
        if (!hasField(name)) {
            throw createError("the field \"" + name + "\" is required");
        }
        return new Entry(fileName, location.isEmpty() ? name : location + "." + name, value.get(name));
    }

    List<Entry> getElements() {
        if (!value.isArray()) {
            throw createTypeError("a list");
        }
        List<Entry> elements = new ArrayList<>();
        for (JsonNode element : value) {
            String id = element.path("id").asText();
            String label = Identifiers.isValidName(id) ? " (" + id + ")" : "";
            elements.add(new Entry(fileName, location + "[" + elements.size() + "]" + label, element));
        }
        return elements;
    }

    String getString() {
        if (!value.isTextual()) {
            throw createTypeError("a string");
        }
        return value.textValue();
    }

    String getName() {
        if (!Identifiers.isValidName(getString())) {
            throw createTypeError("1 to 64 letters, digits or \"._:-\" that start with a letter or digit");
        }
        return getString();
    }

    long getInteger(long minimum, long maximum) {
        if (!value.isIntegralNumber()
                || !value.canConvertToLong()
                || value.longValue() < minimum
                || value.longValue() > maximum) {
            throw createTypeError("an integer from " + minimum + " to " + maximum);
        }
        return value.longValue();
    }

    boolean getBoolean() {
        if (!value.isBoolean()) {
            throw createTypeError("true or false");
        }
        return value.booleanValue();
    }

    private CommandException createTypeError(String expected) {
        return createError("must be " + expected + ", but is " + quote(value));
    }

    private static String quote(JsonNode node) {
        return Ascii.truncate(node.toString(), MAX_QUOTED_LENGTH, "...");
    }
}
