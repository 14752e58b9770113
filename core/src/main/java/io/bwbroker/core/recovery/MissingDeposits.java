package io.bwbroker.core.recovery;

import com.google.common.collect.ImmutableSortedSet;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.core.signalling.SessionTable;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.witness.DepositStore;
import io.bwbroker.core.witness.WitnessTable;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.DepositRange;
import io.bwbroker.proto.RecoveryState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the deposits that a recovery lacks because every witness has dropped them. */
record MissingDeposits(
        StoreReader reader, Keyring keyring, SessionTable sessions, WitnessTable witnesses, StagedDeposits staged) {
    /** Keeps what {@code neighbourId} has dropped, so that the next leader needs no evidence to know it. */
    void recordDroppedChunk(String neighbourId, RecoveryState.Builder recovery) {
        DepositChunk dropped = sessions.getEvidence(neighbourId).getLastDroppedDeposit();
        if (keyring.hasSignedDeposit(dropped) && isMissing(dropped)) {
            recovery.putDroppedDeposits(neighbourId, dropped);
        }
    }

    /**
     * Returns the time until which deposits are missing, or 0. Each neighbour returns all chunks after its last dropped one, so
     * none is missing if this domain has each of those.
     */
    long findGapEndMs(RecoveryState recovery) {
        return streamMissingChunks(recovery)
                .mapToLong(dropped -> Math.max(dropped.getStoredAtMs(), Deposits.getEpoch(dropped.getId())))
                .max()
                .orElse(0);
    }

    /** Passes the ranges that end with a dropped chunk and that this domain lacks to {@code consumer}. Without one it does so at once. */
    void readGaps(RecoveryState recovery, Consumer<List<DepositRange>> consumer) {
        ImmutableSortedSet<Long> droppedIds = streamMissingChunks(recovery)
                .map(DepositChunk::getId)
                .collect(ImmutableSortedSet.toImmutableSortedSet(Long::compare));
        long startId = recovery.getScanStart().getDepositId();
        if (droppedIds.isEmpty()) {
            consumer.accept(List.of());
        } else {
            reader.readHistory(history -> listGaps(history, startId, droppedIds), consumer);
        }
    }

    private static List<DepositRange> listGaps(History history, long startId, ImmutableSortedSet<Long> droppedIds) {
        Map<Long, DepositRange> gapsByAfterId = new TreeMap<>();
        long[] presentId = {startId};
        for (long droppedId : droppedIds) {
            DepositStore.scanChunks(history.view(), "", presentId[0], chunk -> {
                presentId[0] = chunk.getId() < droppedId ? chunk.getId() : presentId[0];
                return chunk.getId() < droppedId;
            });
            gapsByAfterId.put(
                    presentId[0],
                    DepositRange.newBuilder()
                            .setAfterId(presentId[0])
                            .setBeforeId(droppedId + 1)
                            .build());
        }
        return List.copyOf(gapsByAfterId.values());
    }

    private Stream<DepositChunk> streamMissingChunks(RecoveryState recovery) {
        return recovery.getDroppedDepositsMap().values().stream()
                .filter(dropped -> recovery.getSuspended() && isMissing(dropped));
    }

    /** The loss of an abandoned chunk is accepted, but not that of the chunks before its range. */
    private boolean isMissing(DepositChunk dropped) {
        long id = witnesses.findLastRetainedId(dropped.getId());
        return id > 0
                && !staged.containsChunk(id)
                && reader.log().find(StoreKeys.createDepositKey("", id), DepositChunk.parser()) == null;
    }
}
