package io.bwbroker.core.state;

/**
 * The replication rounds of a setup, which share one time budget that counts from the request's arrival. A round that ends
 * early leaves the next one more time to collect records. See journal/decisions/request-deadlines.md.
 */
public enum SetupRound {
    HOLD(40),
    COMMIT(80),
    CONFIRMATION(100);

    /** The share of the budget after which the round's record is proposed. */
    final int budgetPercent;

    SetupRound(int budgetPercent) {
        this.budgetPercent = budgetPercent;
    }
}
