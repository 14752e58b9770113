package io.bwbroker.raft.storage;

/**
 * Data in the node's data directory is damaged or missing. The node must not use the directory's contents, and has to
 * recover its state from its peers.
 */
public final class CorruptDataException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public CorruptDataException(String message) {
        super(message);
    }

    public CorruptDataException(String message, Throwable cause) {
        super(message, cause);
    }
}
