package io.bwbroker.raft.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Keeps the first failure of a storage component. After a failed write the disk's content is unknown, so the component
 * never retries: all its later calls throw. Thread-safe.
 */
public final class FailureLatch {
    private final AtomicReference<RuntimeException> failure = new AtomicReference<>();
    private final Executor stateThread;

    public FailureLatch(Executor stateThread) {
        this.stateThread = stateThread;
    }

    /** Records {@code cause}, and returns an unchecked exception for the caller to throw. */
    public RuntimeException recordFailure(Throwable cause) {
        RuntimeException exception = switch (cause) {
            case RuntimeException unchecked -> unchecked;
            case IOException io -> new UncheckedIOException(io);
            default -> new IllegalStateException(cause);
        };
        failure.compareAndSet(null, exception);
        return exception;
    }

    /** Records a failure of a background thread and throws it on the state thread. */
    public void reportFailure(Throwable cause) {
        recordFailure(cause);
        stateThread.execute(this::throwIfFailed);
    }

    public boolean hasFailed() {
        return failure.get() != null;
    }

    public void throwIfFailed() {
        RuntimeException exception = failure.get();
        if (exception != null) {
            throw exception;
        }
    }
}
