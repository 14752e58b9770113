package io.bwbroker.node.reconcile;

/** A reconciliation ended without a statement. The message is written for the operators of both domains. */
public final class ReconciliationException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ReconciliationException(String message) {
        super(message);
    }

    /** Validates a message of the neighbour. */
    static void checkMessage(boolean valid, String problem) {
        if (!valid) {
            throw new ReconciliationException("invalid reconciliation message: " + problem);
        }
    }
}
