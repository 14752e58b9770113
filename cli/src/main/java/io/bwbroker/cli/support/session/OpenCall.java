package io.bwbroker.cli.support.session;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.bwbroker.client.RetryRules;

/** A call that a {@link DomainSession} repeats unchanged. Its methods run on the session's event loop, and must not block. */
public abstract class OpenCall {
    final String method;
    final String target;
    final byte[] body;
    final long startNanos = System.nanoTime();
    boolean abandoned;
    volatile boolean finished;
    int awaitedExchangeCount;

    /**
     * @param target the path and query, URL-encoded
     * @param body JSON, or empty
     */
    protected OpenCall(String method, String target, byte[] body) {
        this.method = method;
        this.target = target;
        this.body = body;
    }

    /** Prevents further attempts. Any thread may call it. */
    public final void cancel() {
        finished = true;
    }

    /** Is called at most once, after {@link #recordResponse}. */
    protected abstract void handleFinalResponse(NodeResponse response);

    /** Sees every response, including those to duplicates of a finished call. */
    protected void recordResponse(NodeResponse response) {}

    /** The call is repeated for lack of a response. */
    protected void recordResend() {}

    protected boolean isFinalStatus(int status) {
        return RetryRules.isFinal(status);
    }

    /** Returns whether {@link RetryPolicy#duplicatePercent()} and {@link RetryPolicy#abandonPercent()} apply to it. */
    protected boolean allowsInjectedFaults() {
        return false;
    }

    final long getAgeMs() {
        return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
