package io.bwbroker.core.state;

import io.bwbroker.proto.RecoveryState;
import io.bwbroker.proto.ScanStart;
import io.bwbroker.proto.StateHeaderOrBuilder;
import java.util.List;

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
                .clearAppliesDeferredRecords()
                .clearFollowsRollback()
                .clearLostNeighbours()
                .addAllLostNeighbours(listLostNeighbours(previous))
                .setSuspended(true)
                .setAwaitsOperator(awaitsOperator || version > 0)
                .setLostConfigVersion(version);
    }

    /** Returns the start of the scans for a loss from {@code lossStart} on. They also finish a recovery that is active in {@code header}. */
    public static ScanStart combineScanStarts(StateHeaderOrBuilder header, ScanStart lossStart) {
        ScanStart previous = header.hasRecovery() ? header.getRecovery().getScanStart() : lossStart;
        return ScanStart.newBuilder()
                .setDecisionSeq(Math.min(previous.getDecisionSeq(), lossStart.getDecisionSeq()))
                .setDepositId(Math.min(previous.getDepositId(), lossStart.getDepositId()))
                .build();
    }

    /** Returns the neighbours that only the lost configuration has. The operator gives them up by a forced resume. */
    public static List<String> listLostNeighbours(RecoveryState state) {
        return state.getSuspended() ? state.getLostNeighboursList() : List.of();
    }

    /** Returns whether a neighbour may still return a record. */
    public static boolean hasPendingScans(RecoveryState state) {
        return state.getScansCount() > 0;
    }

    /** Returns whether the domain may accept tokens that it had revoked. */
    public static boolean hasLostConfig(RecoveryState state) {
        return state.getSuspended() && state.getLostConfigVersion() > 0;
    }
}
