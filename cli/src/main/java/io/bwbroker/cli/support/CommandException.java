package io.bwbroker.cli.support;

/** A failure that the user can correct. Its message is printed without a stack trace. */
public final class CommandException extends RuntimeException {
    /** Exit code 1 is left for a negative result, such as a refusal or a violation. */
    public static final int EXIT_CODE = 2;

    private static final long serialVersionUID = 1;

    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
    }
}
