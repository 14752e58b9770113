package io.bwbroker.cli.support.text;

import io.bwbroker.cli.support.CommandException;
import org.jspecify.annotations.Nullable;

/** Reads the text of an option or a cell. */
public interface ValueParser<T> {
    T parse(String text) throws InvalidValueException;

    /** Returns null for a null {@code text}, and names {@code option} in the error for an invalid one. */
    static <T> @Nullable T parseOption(String option, @Nullable String text, ValueParser<T> parser) {
        try {
            return text == null ? null : parser.parse(text);
        } catch (InvalidValueException failure) {
            throw new CommandException(option + " '" + text + "' " + failure.getMessage(), failure);
        }
    }
}
