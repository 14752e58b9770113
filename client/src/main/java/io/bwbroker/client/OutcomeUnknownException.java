package io.bwbroker.client;

import org.jspecify.annotations.Nullable;

/** No final answer arrived in time. The call may still take effect; repeat it with the same request ID. */
public final class OutcomeUnknownException extends BrokerException {
    private static final long serialVersionUID = 1;

    public OutcomeUnknownException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
