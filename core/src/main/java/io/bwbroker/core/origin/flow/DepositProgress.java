package io.bwbroker.core.origin.flow;

/** How far the neighbours have stored this domain's deposits. */
public interface DepositProgress {
    /** Returns an ID that covers the deposit of every durable entry. */
    long getLastId();

    /** Returns whether a connected neighbour keeps deposits, and none has stored those up to {@code id}. */
    boolean isAwaited(long id);

    /** {@code listener} runs whenever {@link #isAwaited} may have become false. */
    void setListener(Runnable listener);
}
