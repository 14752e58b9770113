package io.bwbroker.client;

/**
 * A write-off of a carrier has ended the request before the origin could establish its outcome (410). This is final:
 * nothing of the request stays booked, every charge is credited, and another try needs a new ID.
 */
public final class WrittenOffException extends RejectedException {
    static final int STATUS_CODE = 410;
    private static final long serialVersionUID = 1;

    public WrittenOffException(String message) {
        super(STATUS_CODE, message);
    }
}
