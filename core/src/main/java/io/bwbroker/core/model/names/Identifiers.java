package io.bwbroker.core.model.names;

import io.bwbroker.core.api.InvalidInputException;
import java.nio.charset.StandardCharsets;

/** The syntax of names and request IDs. */
public final class Identifiers {
    public static final int MAX_NAME_LENGTH = 64;

    public static final int MAX_REQUEST_ID_LENGTH = 128;

    private Identifiers() {}

    /** Names identify domains, nodes, links, sites, customers, rules and credentials. */
    public static boolean isValidName(String name) {
        return isValid(name, MAX_NAME_LENGTH);
    }

    public static boolean isValidRequestId(String requestId) {
        return isValid(requestId, MAX_REQUEST_ID_LENGTH);
    }

    public static void checkName(String field, String name) {
        checkIdentifier(field, name, MAX_NAME_LENGTH);
    }

    public static void checkRequestId(String field, String requestId) {
        checkIdentifier(field, requestId, MAX_REQUEST_ID_LENGTH);
    }

    public static String createReservationId(String origin, String customer, String requestId) {
        return origin + '/' + customer + '/' + requestId;
    }

    private static void checkIdentifier(String field, String text, int maxLength) {
        if (!isValid(text, maxLength)) {
            String excerpt = text.length() > maxLength ? text.substring(0, maxLength) + "..." : text;
            throw new InvalidInputException(
                    field,
                    "\"" + excerpt + "\" must be 1 to " + maxLength
                            + " ASCII letters, digits and . _ : -, and start with a letter or digit");
        }
    }

    /** Checks the {@code length} bytes from {@code offset} on. */
    public static boolean isValid(byte[] bytes, int offset, int length, int maxLength) {
        if (length == 0 || length > maxLength || !isAlphanumeric(bytes[offset])) {
            return false;
        }
        for (int i = offset + 1; i < offset + length; i++) {
            if (!isAllowed(bytes[i])) {
                return false;
            }
        }
        return true;
    }

    private static boolean isValid(String text, int maxLength) {
        return text.length() <= maxLength
                && isValid(text.getBytes(StandardCharsets.UTF_8), 0, text.length(), maxLength);
    }

    private static boolean isAllowed(byte c) {
        return isAlphanumeric(c) || c == '-' || c == '.' || c == '_' || c == ':';
    }

    private static boolean isAlphanumeric(byte c) {
        return (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9') || (c >= 'A' && c <= 'Z');
    }
}
