package io.bwbroker.client;

/** The broker rejected the call, for example as invalid (400) or as a reuse of a request ID (422). */
public sealed class RejectedException extends BrokerException permits WrittenOffException {
    private static final long serialVersionUID = 1;

    private final int statusCode;

    public RejectedException(int statusCode, String message) {
        super(message);
        this.statusCode = statusCode;
    }

    public int getStatusCode() {
        return statusCode;
    }
}
