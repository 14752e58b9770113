package io.bwbroker.core.origin.flow;

/** How far the witnesses have stored this domain's deposits. */
public interface DepositProgress {
    /** Returns the ID of the last chunk that a durable entry has deposited. */
    long readDurableId();

    /** Returns whether no quorum has stored the deposits up to {@code id}, and a current witness lacks them. */
    boolean isAwaited(long id);

    /** {@code listener} runs whenever {@link #isAwaited} may have become false. */
    void addListener(Runnable listener);
}
