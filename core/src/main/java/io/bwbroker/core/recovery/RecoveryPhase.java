package io.bwbroker.core.recovery;

/** How much of its data a domain has. Each phase permits every call that an earlier one does. */
public enum RecoveryPhase {
    /** Suspended, and a neighbour may still send records. */
    COLLECTING,
    /** Not admitting, and only conflicts are missing, or the records that a forced resume is applying. A release or a termination may be what resolves one. */
    COLLECTED,
    /** Suspended, and no record is missing. */
    RECOVERED,
    /** Admitting, although a neighbour may still return a record. */
    ADMITTING,
    /** No recovery is active. */
    COMPLETE;

    boolean precedes(RecoveryPhase other) {
        return compareTo(other) < 0;
    }
}
