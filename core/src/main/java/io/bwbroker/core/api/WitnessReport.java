package io.bwbroker.core.api;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.Immutable;

/**
 * The neighbours that store a domain's deposits and positions, as its leader sees them.
 *
 * @param hasQuorum whether enough witnesses are current for an answer to survive the loss of the domain's disks
 * @param pinnedIds the operator's choice of witnesses, or empty
 * @param absentIds the neighbours that a restart does not wait for
 * @param backupTimeMs the time of the latest recorded backup, or 0
 */
@Immutable
public record WitnessReport(
        boolean hasQuorum,
        ImmutableList<Witness> witnesses,
        ImmutableList<String> pinnedIds,
        ImmutableList<String> absentIds,
        long backupTimeMs) {
    public enum State {
        /** Answers wait for it. */
        CURRENT,
        CATCHING_UP,
        /** It is connected, but acknowledges too late or stores nothing more. */
        STALLED,
        DISCONNECTED
    }

    public enum Role {
        MEMBER,
        JOINING,
        LEAVING
    }

    /**
     * @param maxWindowBytes 0 if the witness has not reported its window
     * @param windowStartMs when the witness had stored the last deposit that it has dropped, or 0
     */
    @Immutable
    public record Witness(
            String domainId, Role role, State state, long windowBytes, long maxWindowBytes, long windowStartMs) {}
}
