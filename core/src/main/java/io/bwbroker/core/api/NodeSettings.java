package io.bwbroker.core.api;

import java.util.Locale;
import java.util.Properties;
import java.util.function.Function;

/**
 * Reads the properties {@code bwbroker.NAME}. An absent property gives the default, and an invalid one an
 * {@link IllegalArgumentException} that names the property and its value.
 */
public record NodeSettings(Properties properties) {
    public int readInteger(String name, int defaultValue) {
        return readValue(name, defaultValue, "an integer", Integer::valueOf);
    }

    public long readLong(String name, long defaultValue) {
        return readValue(name, defaultValue, "an integer", Long::valueOf);
    }

    public boolean readBoolean(String name, boolean defaultValue) {
        return readValue(name, defaultValue, "true or false", text -> switch (text.toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException(text);
        });
    }

    private <T> T readValue(String name, T defaultValue, String expectedForm, Function<String, T> parser) {
        String key = "bwbroker." + name;
        String text = properties.getProperty(key);
        try {
            return text == null ? defaultValue : parser.apply(text);
        } catch (IllegalArgumentException failure) {
            throw new IllegalArgumentException(key + "=" + text + " is not " + expectedForm, failure);
        }
    }
}
