package io.bwbroker.raft.replica;

import com.google.errorprone.annotations.Immutable;
import io.bwbroker.core.api.NodeSettings;
import java.util.Properties;

/**
 * The timeouts and pacing of a replica. {@code docs/internals/replication.md} lists the property of each value.
 *
 * @param heartbeatIntervalMs how long the leader leaves a fetch unanswered when it has no new entry, or the
 *     follower is lazy
 * @param fetchTimeoutMs how long a follower waits for the leader before it starts an election
 * @param electionTimeoutMs the minimum duration of an undecided election; the maximum is twice as long
 * @param maxInFlightEntries how many entries may be appended but not yet applied
 * @param minEntryIntervalMs the lower limit of the delay that {@link Pacer} gives an entry
 * @param maxEntryIntervalMs its upper limit, unless that is below the lower one
 * @param deferredEntryDelayMs how long records that no answer waits for are held back
 * @param promotionDelayMs how long an eager follower may delay a commit before a lazy follower replaces it
 * @param followerApplyIntervalMs how long a follower collects committed entries before it applies them
 * @param progressWriteIntervalMs the minimum time between two writes of the members' progress counters
 * @param checkpointIntervalBytes the log bytes between two store flushes; the log retains one to two intervals
 * @param checkpointIntervalEntries the same limit in entries
 * @param transferChunkBytes the size of one chunk of a store transfer
 */
@Immutable
public record ReplicaOptions(
        int heartbeatIntervalMs,
        int fetchTimeoutMs,
        int electionTimeoutMs,

        int maxInFlightEntries,
        int minEntryIntervalMs,
        int maxEntryIntervalMs,

        int deferredEntryDelayMs,

        int promotionDelayMs,

        int followerApplyIntervalMs,
        int progressWriteIntervalMs,
        int checkpointIntervalBytes,
        int checkpointIntervalEntries,
        int transferChunkBytes) {
    public static final ReplicaOptions DEFAULT = fromProperties(new Properties());

    public ReplicaOptions {
        requireRange("heartbeatIntervalMs", heartbeatIntervalMs, 1, fetchTimeoutMs / 2);
        requireRange("electionTimeoutMs", electionTimeoutMs, 1, 60_000);
        requireRange("maxInFlightEntries", maxInFlightEntries, 1, 1024);
        requireRange("minEntryIntervalMs", minEntryIntervalMs, 0, 1000);
        requireRange("maxEntryIntervalMs", maxEntryIntervalMs, 0, 1000);
        requireRange("deferredEntryDelayMs", deferredEntryDelayMs, 0, 1000);
        requireRange("promotionDelayMs", promotionDelayMs, 1, 60_000);
        requireRange("followerApplyIntervalMs", followerApplyIntervalMs, 0, 10_000);
        requireRange("progressWriteIntervalMs", progressWriteIntervalMs, 0, 60_000);
        requireRange("checkpointIntervalBytes", checkpointIntervalBytes, 1, Integer.MAX_VALUE);
        requireRange("checkpointIntervalEntries", checkpointIntervalEntries, 1, Integer.MAX_VALUE);
        requireRange("transferChunkBytes", transferChunkBytes, 1, GroupTransport.MAX_MESSAGE_BYTES / 4);
    }

    /** Reads each value from the key {@code bwbroker.NAME}, and uses its default if the key is absent. */
    public static ReplicaOptions fromProperties(Properties properties) {
        NodeSettings settings = new NodeSettings(properties);
        return new ReplicaOptions(
                settings.readInteger("heartbeatIntervalMs", 180),
                settings.readInteger("fetchTimeoutMs", 500),
                settings.readInteger("electionTimeoutMs", 200),
                settings.readInteger("maxInFlightEntries", 1),
                // Raise it where many nodes share a machine without Linux's /proc.
                // See journal/decisions/pressure-pacing.md.
                settings.readInteger("minEntryIntervalMs", 0),
                settings.readInteger("maxEntryIntervalMs", 40),
                settings.readInteger("deferredEntryDelayMs", 50),
                settings.readInteger("promotionDelayMs", 25),
                settings.readInteger("followerApplyIntervalMs", 300),
                settings.readInteger("progressWriteIntervalMs", 500),
                settings.readInteger("checkpointIntervalBytes", 32 << 20),
                settings.readInteger("checkpointIntervalEntries", 8_000),
                settings.readInteger("transferChunkBytes", 512 << 10));
    }

    private static void requireRange(String name, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    "bwbroker." + name + "=" + value + " is outside [" + minimum + ", " + maximum + "]");
        }
    }
}
