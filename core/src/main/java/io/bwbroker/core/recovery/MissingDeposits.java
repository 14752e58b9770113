package io.bwbroker.core.recovery;

import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.signalling.ReceiptSealer;
import io.bwbroker.core.signalling.SessionTable;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.witness.WitnessTable;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.RecoveryState;

/** Finds the deposits that a recovery lacks because every witness has dropped them. */
record MissingDeposits(LeaderLog log, ReceiptSealer sealer, SessionTable sessions, WitnessTable witnesses) {
    /** Keeps what {@code neighbourId} has dropped, so that the next leader needs no evidence to know it. */
    void recordDroppedChunk(String neighbourId, RecoveryState.Builder recovery) {
        DepositChunk dropped = sessions.getEvidence(neighbourId).getLastDroppedDeposit();
        if (sealer.hasSignedDeposit(dropped) && isMissing(dropped)) {
            recovery.putDroppedDeposits(neighbourId, dropped);
        }
    }

    /**
     * Returns the time until which deposits are missing, or 0. Each neighbour returns all chunks after its last dropped one, so
     * none is missing if this domain has each of those.
     */
    long findGapEndMs(RecoveryState recovery) {
        return recovery.getDroppedDepositsMap().values().stream()
                .filter(dropped -> recovery.getSuspended() && isMissing(dropped))
                .mapToLong(dropped -> Math.max(dropped.getStoredAtMs(), Deposits.getEpoch(dropped.getId())))
                .max()
                .orElse(0);
    }

    private boolean isMissing(DepositChunk chunk) {
        return !witnesses.isAbandoned(chunk)
                && log.find(StoreKeys.createDepositKey("", chunk.getId()), DepositChunk.parser()) == null;
    }
}
