package io.bwbroker.core.api;

/** Input that cannot be accepted. The message names the field and the cause. */
public final class InvalidInputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Reply.Kind kind;
    private final String field;

    public InvalidInputException(String field, String problem) {
        this(Reply.Kind.INVALID, field, problem);
    }

    public InvalidInputException(Reply.Kind kind, String field, String problem) {
        super(field.isEmpty() ? problem : field + ": " + problem, null, false, false);
        this.kind = kind;
        this.field = field;
    }

    /** Throws unless {@code value} is in {@code [minimum, maximum]}. */
    public static void checkRange(String field, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new InvalidInputException(field, "must be from " + minimum + " to " + maximum + ", but is " + value);
        }
    }

    /** Returns the same error for a field inside the element that {@code prefix} names. */
    public InvalidInputException withPrefix(String prefix) {
        return new InvalidInputException(
                kind, prefix + field, String.valueOf(getMessage()).substring(field.length() + 2));
    }

    public String getField() {
        return field;
    }

    public <T> Reply<T> toReply() {
        return new Reply.Failure<>(kind, field, String.valueOf(getMessage()));
    }
}
