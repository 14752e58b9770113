package io.bwbroker.cli.text;

/** A value cannot be read. The message continues a sentence that begins with the value, as in "is not a number". */
public final class InvalidValueException extends Exception {
    private static final long serialVersionUID = 1;

    public InvalidValueException(String message) {
        super(message);
    }
}
