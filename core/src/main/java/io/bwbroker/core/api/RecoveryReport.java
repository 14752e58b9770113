package io.bwbroker.core.api;

import java.util.List;
import java.util.Map;

/**
 * How far a domain has recovered from a restore or a rollback.
 *
 * @param recoveredCount the commits and releases that the domain has ever taken from its neighbours
 * @param resumedAtMs when the last suspension ended, or 0
 * @param conflicts the first of the authentic records that cannot be applied yet
 */
public record RecoveryReport(
        State state,
        long recoveredCount,
        long resumedAtMs,
        Map<String, NeighbourState> neighbours,
        List<Conflict> conflicts) {
    public enum State {
        SERVING,
        RECOVERING,
        AWAITING_RESUME
    }

    public enum NeighbourState {
        /** No session exists, or the neighbour has not answered. */
        UNHEARD,
        SCANNING,
        /** The neighbour has holds from before the recovery, which may still commit. */
        AWAITING_HOLDS,
        /** The neighbour is recovering too, and has not heard all of its own neighbours. */
        AWAITING_NEIGHBOUR,
        CONFLICT,
        RECOVERED
    }

    public record Conflict(String reservationId, String neighbour, String detail) {}
}
