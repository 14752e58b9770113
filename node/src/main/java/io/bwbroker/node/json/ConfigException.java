package io.bwbroker.node.json;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A configuration, certificate or key file cannot be used. The message names the file and the cause. */
public final class ConfigException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ConfigException(Path file, String problem) {
        super(file + ": " + problem);
    }

    public ConfigException(Path file, Exception cause) {
        super(file + ": " + describeCause(cause), cause);
    }

    private static String describeCause(Exception cause) {
        return switch (cause) {
            case NoSuchFileException _ -> "the file does not exist";
            case AccessDeniedException _ -> "permission denied";
            case IOException _ -> "cannot be read: " + cause.getMessage();
            default -> String.valueOf(cause.getMessage());
        };
    }
}
