package io.bwbroker.cli.support.text;

import com.google.errorprone.annotations.FormatMethod;

/** A value cannot be read. The message continues a sentence that begins with the value, as in "is not a number". */
public final class InvalidValueException extends Exception {
    private static final long serialVersionUID = 1;

    private final String format;

    @FormatMethod
    public InvalidValueException(String format, Object... arguments) {
        super(format.formatted(arguments));
        this.format = format;
    }

    /** Returns the message without its arguments, which is equal for all failures with the same cause. */
    public String getFormat() {
        return format;
    }
}
