package io.bwbroker.core.model.names;

import io.bwbroker.core.api.InvalidInputException;

/** The syntax of names and request IDs. */
public final class Identifiers {
    public static final int MAX_NAME_LENGTH = 64;

    private static final int MAX_REQUEST_ID_LENGTH = 128;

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

    private static boolean isValid(String text, int maxLength) {
        if (text.isEmpty() || text.length() > maxLength) {
            return false;
        }
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            boolean alphanumeric = (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9') || (c >= 'A' && c <= 'Z');
            if (!alphanumeric && (i == 0 || (c != '-' && c != '.' && c != '_' && c != ':'))) {
                return false;
            }
        }
        return true;
    }
}
