package io.bwbroker.node.backup;

import com.google.common.base.Preconditions;
import io.bwbroker.raft.storage.LogPosition;
import java.time.Duration;
import java.time.Instant;

/**
 * Chooses where the log of a restored domain starts. An attempt ID contains the term and must never repeat, but the
 * backup does not show which terms were used after it, for example by an earlier restore of the same file. So the term
 * is a count of seconds, which grows faster than a domain elects leaders (journal/decisions/carrier-operations.md).
 */
public final class RestorePosition {
    private static final Instant EPOCH = Instant.parse("2020-01-01T00:00:00Z");

    /** Leaves a year of terms below the limit of 32 bits. */
    private static final long MAX_TERM =
            Integer.MAX_VALUE - Duration.ofDays(365).toSeconds();

    /** How far the clock may be behind that of the nodes that made the backup. */
    private static final long MAX_CLOCK_SKEW_S = 60;

    /**
     * The offset is beyond that of every earlier log too. A node that returns with data from before the restore then
     * finds its store behind the log's start and replaces it, instead of continuing it.
     */
    private static final long OFFSETS_PER_TERM = 1 << 20;

    private RestorePosition() {}

    /**
     * @param highestUsed the highest term and offset that the domain is known to have used, which the result exceeds whatever {@code now} is
     * @throws IllegalStateException if {@code now} cannot be the time of a restore of that backup
     */
    public static LogPosition computePosition(BackupHeader header, LogPosition highestUsed, Instant now) {
        long usedTerm = Math.max(highestUsed.term(), highestUsed.offset() / OFFSETS_PER_TERM);
        long term = Math.max(Duration.between(EPOCH, now).toSeconds(), usedTerm + 1);
        Preconditions.checkState(
                term > header.term() && term <= MAX_TERM && now.getEpochSecond() >= header.timeS() - MAX_CLOCK_SKEW_S,
                "the clock shows %s, which gives no safe Raft term for a backup from %s with term=%s; correct the clock",
                now,
                Instant.ofEpochSecond(header.timeS()),
                header.term());
        return new LogPosition(term * OFFSETS_PER_TERM, (int) term);
    }
}
