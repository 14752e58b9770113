package io.bwbroker.core.witness;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.WitnessReport;
import io.bwbroker.core.api.WitnessReport.Role;
import io.bwbroker.core.api.WitnessReport.State;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.signalling.SessionTable;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.DepositAcknowledgement;
import io.bwbroker.proto.WitnessSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the witnesses, and replaces those that are absent or stalled. A change has two steps. The first names both sets, and answers wait
 * for both. The second follows once both have stored a position with the first, and the next set has all earlier deposits. So a domain that
 * returns to any earlier state learns the present set from a quorum of the one that it knows.
 */
public final class WitnessSelector {
    private static final int MAX_WITNESS_COUNT = 3;

    /** A replacement copies the whole window, so a short overload must not cause one. */
    private static final long MAX_STALL_MS = 10_000;

    /** What the next set must have stored. */
    private static final class Handover {
        final long depositId;
        boolean hasPosition;

        Handover(long depositId) {
            this.depositId = depositId;
        }
    }

    private final String domainId;
    private final BrokerEnvironment environment;
    private final Scheduler scheduler;
    private final SessionTable neighbours;
    private final WitnessTable table;
    private final WitnessReplicator replicator;
    private final BooleanSupplier isStateVerified;
    private @Nullable Handover handover;

    /** The witnesses do not change while {@code isStateVerified} is false, because a lost state may have changed them. */
    public WitnessSelector(
            String domainId,
            BrokerEnvironment environment,
            Scheduler scheduler,
            SessionTable neighbours,
            WitnessTable table,
            WitnessReplicator replicator,
            BooleanSupplier isStateVerified) {
        this.domainId = domainId;
        this.environment = environment;
        this.scheduler = scheduler;
        this.neighbours = neighbours;
        this.table = table;
        this.replicator = replicator;
        this.isStateVerified = isStateVerified;
        replicator.addListener(this::onProgress);
    }

    /** Called when a neighbour may have become a candidate, or has ceased to be one. */
    public void reviewWitnesses() {
        if (isStateVerified.getAsBoolean()) {
            beginChange();
        }
        replicator.updateSessions();
        replicator.notifyListeners();
    }

    /** @throws InvalidInputException unless {@code ids} are up to three neighbours. With none, the domain chooses among all. */
    public void pinWitnesses(List<String> ids) {
        if (ids.size() > MAX_WITNESS_COUNT || Set.copyOf(ids).size() < ids.size()) {
            throw new InvalidInputException(
                    Reply.Kind.INVALID, "pinned", "must have up to " + MAX_WITNESS_COUNT + " different neighbours");
        }
        for (String id : ids) {
            Identifiers.checkName("pinned", id);
            if (!table.getNeighbours().contains(id)) {
                throw new InvalidInputException(Reply.Kind.INVALID, "pinned", id + " is no neighbour of " + domainId);
            }
        }
        changeSet(table.getSet().toBuilder().clearPinnedIds().addAllPinnedIds(ids));
        reviewWitnesses();
    }

    public WitnessReport createReport() {
        WitnessSet set = table.getSet();
        return new WitnessReport(
                replicator.hasCurrentQuorum(set.getMemberIdsList()),
                set.getVersion() == 0
                        ? ImmutableList.of()
                        : table.listRecipients().stream()
                                .map(this::describeWitness)
                                .collect(ImmutableList.toImmutableList()),
                ImmutableList.copyOf(set.getPinnedIdsList()),
                ImmutableList.sortedCopyOf(table.getRow().getAbsentIdsList()),
                table.getRow().getBackupTimeMs());
    }

    private WitnessReport.Witness describeWitness(String id) {
        WitnessSet set = table.getSet();
        boolean isLeaving =
                set.getNextMemberIdsCount() > 0 && !set.getNextMemberIdsList().contains(id);
        WitnessSession session = replicator.findSession(id);
        DepositAcknowledgement window =
                session == null ? DepositAcknowledgement.getDefaultInstance() : session.getLastAcknowledgement();
        return new WitnessReport.Witness(
                id,
                isLeaving ? Role.LEAVING : set.getMemberIdsList().contains(id) ? Role.MEMBER : Role.JOINING,
                session == null ? State.DISCONNECTED : session.getState(),
                window.getWindowBytes(),
                window.getMaxWindowBytes(),
                neighbours.getEvidence(id).getLastDroppedDeposit().getStoredAtMs());
    }

    private void onProgress() {
        if (!isStateVerified.getAsBoolean()) {
            return;
        }
        if (listTargetIds().stream().anyMatch(this::hasFailed)) {
            beginChange();
        }
        if (!replicator.hasCurrentQuorum(table.getSet().getNextMemberIdsList())) {
            handover = null;
        } else if (handover == null) {
            // From here on every answer waits for the next set too.
            Handover started = new Handover(replicator.getLastId());
            handover = started;
            replicator.runWhenPositionStored(() -> {
                started.hasPosition = true;
                scheduler.enqueue(this::onProgress);
            });
        } else if (handover.hasPosition && !replicator.isAwaited(handover.depositId)) {
            List<String> memberIds = table.getSet().getNextMemberIdsList();
            changeSet(table.getSet().toBuilder()
                    .clearMemberIds()
                    .addAllMemberIds(memberIds)
                    .clearNextMemberIds());
            environment.logEvent("witnesses_changed", "", "witnesses=" + memberIds);
        }
    }

    /** Replaces the next set of a change that is in progress, since no answer has relied on that alone. */
    private void beginChange() {
        WitnessSet set = table.getSet();
        List<String> selectedIds = selectWitnesses();
        List<String> nextIds = selectedIds.equals(set.getMemberIdsList()) ? List.of() : selectedIds;
        if (!nextIds.equals(set.getNextMemberIdsList())) {
            changeSet(set.toBuilder().clearNextMemberIds().addAllNextMemberIds(nextIds));
        }
    }

    private void changeSet(WitnessSet.Builder changed) {
        handover = null;
        table.changeSet(changed);
        replicator.updateSessions();
        replicator.publishPosition();
        scheduler.enqueue(replicator::notifyListeners);
    }

    /** Prefers the present witnesses, then those that need the fewest deposits. The hash spreads the domains over their neighbours. */
    private List<String> selectWitnesses() {
        List<String> presentIds = listTargetIds();
        List<String> pinnedIds = table.getSet().getPinnedIdsList().stream()
                .filter(table.getNeighbours()::contains)
                .toList();
        return (pinnedIds.isEmpty() ? table.getNeighbours() : pinnedIds)
                .stream()
                        .filter(id -> !table.isAbsent(id)
                                && (presentIds.contains(id) || (neighbours.isConnected(id) && neighbours.isHeard(id))))
                        .sorted(Comparator.comparing(this::hasFailed)
                                .thenComparing(id -> !presentIds.contains(id))
                                .thenComparingLong(id -> -neighbours
                                        .getEvidence(id)
                                        .getLastDeposit()
                                        .getId())
                                .thenComparingInt(id -> Hashing.murmur3_32_fixed()
                                        .hashUnencodedChars(domainId + '/' + id)
                                        .asInt()))
                        .limit(MAX_WITNESS_COUNT)
                        .sorted()
                        .toList();
    }

    private List<String> listTargetIds() {
        WitnessSet set = table.getSet();
        return set.getNextMemberIdsCount() > 0 ? set.getNextMemberIdsList() : set.getMemberIdsList();
    }

    private boolean hasFailed(String id) {
        WitnessSession session = replicator.findSession(id);
        return session != null && session.getStallMs() >= MAX_STALL_MS;
    }
}
