package io.bwbroker.core.api;

import io.bwbroker.proto.StateHeader;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How far a domain has recovered from a restore or a rollback.
 *
 * @param recoveredCount the commits and releases that the domain has ever taken from its neighbours
 * @param resumedAtMs when the last suspension ended, or 0
 * @param incarnation changes with every loss of data that the domain notices; 0 before the first
 * @param configLost whether the suspended domain has lost changes of its configuration
 * @param followsRestore whether a restore, rather than a rollback, has suspended the domain
 * @param awaitedWitnesses the witnesses that have not answered, while too few others have
 * @param missingDepositsUntilMs the witnesses have dropped deposits that the domain lacks until this time, or 0
 * @param missingSecretIds the secrets of the lost state that the operator must add
 * @param conflicts the first of the records that cannot be applied or verified
 * @param blockedLinks the links that are not sold during the time of such a record
 */
public record RecoveryReport(
        State state,
        long recoveredCount,
        long resumedAtMs,
        long incarnation,
        boolean configLost,
        boolean followsRestore,
        List<String> awaitedWitnesses,
        long missingDepositsUntilMs,
        List<String> missingSecretIds,
        Map<String, NeighbourState> neighbours,
        List<Conflict> conflicts,
        List<String> blockedLinks) {
    public enum State {
        SERVING,
        /** All nodes have restarted, and a neighbour has not attested the state. */
        AWAITING_NEIGHBOUR,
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
        /** Its records have arrived, and some wait for others. */
        APPLYING,
        CONFLICT,
        /** A record lacks this domain's signature, or the scan does not match its checksum. */
        UNVERIFIED,
        RECOVERED
    }

    public record Conflict(String reservationId, String neighbour, String detail) {}

    /** Returns the state that {@code header} shows, on any node. */
    public static State getState(StateHeader header, Set<String> neighbourIds) {
        if (header.getRecovery().getSuspended()) {
            List<String> recoveredIds = header.getRecovery().getRecoveredNeighboursList();
            return recoveredIds.containsAll(neighbourIds)
                            && recoveredIds.containsAll(header.getRecovery().getLostNeighboursList())
                    ? State.AWAITING_RESUME
                    : State.RECOVERING;
        }
        return header.getEpoch() != 0 && header.getVerifiedTerm() == 0 ? State.AWAITING_NEIGHBOUR : State.SERVING;
    }
}
