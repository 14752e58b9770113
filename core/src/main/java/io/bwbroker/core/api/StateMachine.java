package io.bwbroker.core.api;

/** What the replication layer drives. Every method is called on the state thread. */
public interface StateMachine {
    long NO_DEADLINE = Long.MAX_VALUE;

    /** How soon the leader's unproposed records must enter the log. */
    enum Urgency {
        /** There is nothing to propose. */
        NONE,
        /** No answer waits for the records, so they may be held back briefly to share a disk sync. */
        DEFERRED,
        /** An answer waits for the next entry. */
        AWAITED,
        /** An entry has reached its size limit, so a delay would only limit the rate. */
        FULL
    }

    /** Rebuilds all in-memory state from the store: at start-up, and after the store was replaced. Never as leader. */
    void restore();

    /**
     * Applies the next durable entry and writes its effects to the store. Between {@link #onLeadershipGained} and
     * {@link #onLeadershipLost} the entries are exactly those that {@link #pollEntry} returned, in order.
     */
    void applyEntry(byte[] entry);

    /** Called once a record of {@code term} is durable and every earlier entry has been applied. */
    void onLeadershipGained(int term);

    /** Called when this node has caught up with a running leader of {@code term}, or has the vote of a current node that has. */
    default void onLeaderObserved(int term) {}

    /** Returns the least term of {@link #onLeaderObserved} since the last {@link #onRollbackSuspected}, or {@code Integer.MAX_VALUE}. */
    default int getFirstLiveTerm() {
        return Integer.MAX_VALUE;
    }

    /** Called while a majority of the disks is lost or old. The next leader may then lack entries of the leaders observed so far. */
    default void onRollbackSuspected() {}

    /** Discards all state that is not durable. Called before any entry of a later term is applied. */
    void onLeadershipLost();

    Urgency getUrgency();

    /**
     * Returns the Unix time at which the next entry is due if no request's last record may be proposed more than {@code
     * budgetMs} after the request's arrival, or {@link #NO_DEADLINE}.
     */
    default long getDeadlineMs(int budgetMs) {
        return NO_DEADLINE;
    }

    /**
     * Returns the next entry to append, of at most 4 MiB. Requires an urgency other than {@code NONE}. The caller
     * appends it in the term of {@link #onLeadershipGained}, or else calls {@link #onLeadershipLost}.
     */
    byte[] pollEntry();
}
