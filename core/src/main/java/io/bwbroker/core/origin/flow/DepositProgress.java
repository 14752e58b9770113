package io.bwbroker.core.origin.flow;

/** How far the witnesses have stored this domain's deposits. */
public interface DepositProgress {
    /** Returns an ID that covers the deposit of every durable entry. */
    long getLastId();

    /** Returns whether no quorum has stored the deposits up to {@code id}, and a current witness lacks them. */
    boolean isAwaited(long id);

    /** {@code listener} runs whenever {@link #isAwaited} may have become false. */
    void addListener(Runnable listener);
}
