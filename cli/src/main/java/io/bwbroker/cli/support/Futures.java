package io.bwbroker.cli.support;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Waits for background work of a command. */
public final class Futures {
    private Futures() {}

    /** Returns the result of {@code future}, or throws the unchecked exception of its task without a wrapper. */
    public static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }
}
