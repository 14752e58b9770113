package io.bwbroker.core.api;

/** How much of a disk's reserve remains, best first. See docs/carrier/overload.md. */
public enum DiskSpace {
    SUFFICIENT,
    /** The reserve is in use. New reservations and the neighbours' deposits are shed. */
    LOW,
    /** Half of the reserve is used. The replacements and reroutes of other origins are shed too. */
    CRITICAL
}
