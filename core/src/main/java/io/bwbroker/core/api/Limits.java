package io.bwbroker.core.api;

/** Bounds on input and time. Within them, no sum of loads or prices overflows a {@code long}. */
public final class Limits {
    public static final long MAX_MBPS = 1_000_000_000_000L;
    public static final long MAX_DURATION_S = 10L * 366 * 86_400;
    /** The last second of the year 9999. */
    public static final long MAX_TIME_S = 253_402_300_799L;

    public static final long MAX_PRICE_MICROS = 100_000_000_000_000_000L;
    public static final int MAX_PATH_DOMAINS = 64;
    public static final int MAX_GROUP_SIZE = 256;
    public static final long MAX_LINK_DELAY_US = 60_000_000;
    public static final int MAX_RISK_GROUPS = 32;

    /** The most events in one answer. */
    public static final int MAX_EVENT_COUNT = 1000;

    /** A call is answered after this time even if its outcome is not known. */
    public static final long CALL_TIMEOUT_MS = 5000;

    /** A request is refused after this time without progress, and a hold counts as stalled at this age. */
    public static final long DEADLINE_MS = 4000;

    /** The rule that a refusal names if the cause lies in the other members of a group. */
    public static final String GROUP_RULE = "group";

    /** The rule of the tombstone that replaces a written-off hold. */
    public static final String WRITE_OFF_RULE = "written_off";

    /** The rule of a domain's limit on live reservations, and the prefix of the rules of its shares. */
    public static final String LIVE_LIMIT_RULE = "max_live_reservations";

    /** The rule with which the last domain reports an attempt of the same request that the origin has lost. */
    public static final String LOST_ATTEMPT_RULE = "lost_attempt";

    public static final int MAX_REFUND_TIERS = 16;
    public static final int MAX_DETAIL_LENGTH = 512;
    public static final int MAX_DOCUMENT_BYTES = 256 << 10;
    /** Of a configuration without the descriptors of other domains, and of each of those. */
    public static final int MAX_CONFIG_BYTES = 3 << 20;

    /** Of all descriptors together, after an import. The learned ones take at most two thirds of it. */
    public static final int MAX_DIRECTORY_BYTES = 64 << 20;

    private Limits() {}
}
