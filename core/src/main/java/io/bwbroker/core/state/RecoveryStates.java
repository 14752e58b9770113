package io.bwbroker.core.state;

import io.bwbroker.proto.RecoveryState;

/** Operations on {@code RecoveryState}. */
public final class RecoveryStates {
    private RecoveryStates() {}

    /** Returns the start of a recovery from every neighbour. It keeps the deferred records and the lost configuration of {@code previous}. */
    public static RecoveryState.Builder createSuspended(
            RecoveryState previous, boolean awaitsOperator, long lostConfigVersion) {
        long version = Math.max(lostConfigVersion, previous.getSuspended() ? previous.getLostConfigVersion() : 0);
        return previous.toBuilder()
                .clearRecoveredNeighbours()
                .clearScans()
                .clearIncarnation()
                .setSuspended(true)
                .setAwaitsOperator(awaitsOperator || version > 0)
                .setLostConfigVersion(version);
    }

    /** Returns whether the domain may accept tokens that it had revoked. */
    public static boolean hasLostConfig(RecoveryState state) {
        return state.getSuspended() && state.getLostConfigVersion() > 0;
    }
}
