package io.bwbroker.client;

import org.jspecify.annotations.Nullable;

/** A call failed. A refusal is not a failure: it is returned as a {@link Reservation}. */
public class BrokerException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public BrokerException(String message) {
        super(message);
    }

    public BrokerException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
