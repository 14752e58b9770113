package io.bwbroker.core.witness;

import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.DepositRange;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.StateHeaderOrBuilder;
import io.bwbroker.proto.WitnessSet;
import io.bwbroker.proto.WitnessState;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Reads and changes the replicated {@code WitnessState}, and defines the quorums. See model/witness.pml. */
public final class WitnessTable {
    private static final int MAX_ABANDONED_RANGE_COUNT = 16;

    private final DomainState state;
    private final LeaderLog log;
    private WitnessState row;

    public WitnessTable(DomainState state, LeaderLog log) {
        this.state = state;
        this.log = log;
        row = Objects.requireNonNullElse(
                log.find(Table.WITNESS_STATE.getFirstKey(), WitnessState.parser()), WitnessState.getDefaultInstance());
    }

    /** One of one or two witnesses, or two of three. It intersects every read quorum. */
    static boolean isWriteQuorum(int count, int memberCount) {
        return 2 * count >= memberCount;
    }

    public WitnessState getRow() {
        return row;
    }

    public WitnessSet getSet() {
        return row.getSet();
    }

    /** Returns the neighbours that get deposits and positions: all of them until the domain has chosen. */
    Set<String> listRecipients() {
        Set<String> ids = new TreeSet<>(getSet().getMemberIdsList());
        ids.addAll(getSet().getNextMemberIdsList());
        return ids.isEmpty() ? getNeighbours() : ids;
    }

    Set<String> getNeighbours() {
        return state.getConfig().getTopology().getNeighbours(state.getDomainId());
    }

    /**
     * Returns the witnesses that are not {@code heard} and may have a deposit or position that no heard one has. It is empty once a
     * majority of each set has been heard.
     *
     * @param neighbourIds the neighbours that the operator has not given up
     * @param intact whether a heard witness has kept all that it has acknowledged
     */
    public Set<String> listAwaitedWitnesses(
            Collection<String> neighbourIds, Predicate<String> heard, Predicate<String> intact) {
        Set<String> awaitedIds = new TreeSet<>();
        if (getSet().getMemberIdsCount() == 0) {
            awaitedIds.addAll(neighbourIds);
        }
        for (List<String> ids : List.of(getSet().getMemberIdsList(), getSet().getNextMemberIdsList())) {
            if (2 * ids.stream().filter(heard.and(intact)).count() <= ids.size()) {
                awaitedIds.addAll(ids);
            }
        }
        awaitedIds.removeIf(id -> heard.test(id) || !neighbourIds.contains(id));
        return awaitedIds;
    }

    /** Takes over the set in a position that this domain has signed, if its lost state had changed the witnesses. */
    public void importSet(WitnessSet signed) {
        if (signed.getVersion() > getSet().getVersion()) {
            appendRow(row.toBuilder().setSet(signed));
        }
    }

    /** Returns whether a restart need not wait for {@code neighbourId}, once the witnesses have shown no loss. */
    public boolean isAbsent(String neighbourId) {
        return row.getAbsentIdsCount() > 0 && row.getAbsentIdsList().contains(neighbourId);
    }

    public void recordBackup(long timeMs) {
        if (timeMs > row.getBackupTimeMs()) {
            appendRow(row.toBuilder().setBackupTimeMs(timeMs));
        }
    }

    /** Gives up the missing deposits from before the present recovery: {@code gaps}, and all after the last recovered chunk. */
    public void abandonDeposits(List<DepositRange> gaps) {
        StateHeaderOrBuilder header = state.getHeaderView();
        long beforeId = Deposits.getMinId(header.getIncarnation());
        appendRow(row.toBuilder().setAbandonedBeforeId(beforeId));
        WitnessSet.Builder changed = getSet().toBuilder()
                .addAllAbandonedRanges(gaps)
                .addAbandonedRanges(DepositRange.newBuilder()
                        .setAfterId(header.getLastRecoveredDepositId())
                        .setBeforeId(beforeId));
        while (changed.getAbandonedRangesCount() > MAX_ABANDONED_RANGE_COUNT) {
            changed.removeAbandonedRanges(0);
        }
        changeSet(changed);
    }

    public boolean isAbandoned(DepositChunk chunk) {
        return findLastRetainedId(chunk.getId()) != chunk.getId();
    }

    /** Returns the highest ID up to {@code maxId} that the operator has not given up, or 0 if no earlier chunk may be imported. */
    public long findLastRetainedId(long maxId) {
        for (DepositRange range : getSet().getAbandonedRangesList()) {
            if (range.getAfterId() < maxId && maxId < range.getBeforeId()) {
                return findLastRetainedId(range.getAfterId());
            }
        }
        return maxId < row.getAbandonedBeforeId() ? 0 : maxId;
    }

    void changeSet(WitnessSet.Builder changed) {
        long minVersion = Deposits.getMinId(state.getHeaderView().getEpoch());
        appendRow(row.toBuilder().setSet(changed.setVersion(Math.max(getSet().getVersion(), minVersion) + 1)));
    }

    void appendRow(WitnessState.Builder changed) {
        row = changed.build();
        log.append(LogRecord.newBuilder().setWitnessState(row)).markAwaited();
    }
}
