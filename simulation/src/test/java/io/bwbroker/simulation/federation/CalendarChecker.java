package io.bwbroker.simulation.federation;

import static com.google.common.base.Verify.verify;

import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.StateView;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Overlap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Compares calendars that were loaded from the load index with a rebuild from the allocations, holds and overlaps of the same store. */
public final class CalendarChecker {
    private static final long SECONDS_PER_DAY = 86_400;

    /** The changes of the committed and of the total load. */
    private final Map<String, NavigableMap<Long, long[]>> changesByLink = new HashMap<>();

    private final long horizonS;
    private int liveCount;

    private CalendarChecker(long horizonS) {
        this.horizonS = horizonS;
    }

    /** Checks what a restart of {@code node} would load now. */
    public static void checkStore(SimulatedNode node) {
        DomainState state = new DomainState(node.getDomain().getId(), node.getDiskStore(), _ -> {});
        checkView(
                node,
                new StateView(state, node, node.getDomain().getFederation().getBrokerOptions(), null));
    }

    /** {@code view} has just been loaded from the store of {@code node}. */
    static void checkView(SimulatedNode node, DomainView view) {
        History history = new History(node.getDiskStore());
        CalendarChecker checker = new CalendarChecker(view.getCounts().getHorizonS());
        history.scanAllocations(checker.horizonS, allocation -> {
            checker.addReservation(allocation, /* committed= */ true);
            return true;
        });
        history.listHolds().forEach(hold -> checker.addReservation(hold.getAllocation(), /* committed= */ false));
        for (Overlap overlap : history.listRows(Table.OVERLAP, Overlap.parser())) {
            boolean committed = !overlap.getCommittedAttempt().isEmpty();
            overlap.getLoadsList().forEach(load -> checker.addLoad(load, -load.getMbps(), committed));
        }
        verify(
                view.getLiveReservationCount() == checker.liveCount,
                "%s has loaded liveCount=%s, expected %s",
                node,
                view.getLiveReservationCount(),
                checker.liveCount);
        view.listLinks().forEach(link -> checker.checkLink(node, view, link.id()));
    }

    private void addReservation(Allocation allocation, boolean committed) {
        liveCount += allocation.getEndS() / SECONDS_PER_DAY > horizonS / SECONDS_PER_DAY ? 1 : 0;
        addLoad(allocation, allocation.getMbps(), committed);
    }

    private void addLoad(Allocation allocation, long mbps, boolean committed) {
        for (String linkId : allocation.getLinksList()) {
            addChange(linkId, allocation.getStartS(), mbps, committed);
            addChange(linkId, allocation.getEndS(), -mbps, committed);
        }
    }

    private void addChange(String linkId, long timeS, long mbps, boolean committed) {
        long[] changes = getChanges(linkId).computeIfAbsent(Math.max(timeS, horizonS), _ -> new long[2]);
        changes[0] += committed ? mbps : 0;
        changes[1] += mbps;
    }

    private NavigableMap<Long, long[]> getChanges(String linkId) {
        return changesByLink.computeIfAbsent(linkId, _ -> new TreeMap<>(Map.of(horizonS, new long[2])));
    }

    /** The load at the start of each constant interval shows a missing change, and its peak an additional one. */
    private void checkLink(SimulatedNode node, DomainView view, String linkId) {
        NavigableMap<Long, long[]> changes = getChanges(linkId);
        long committedMbps = 0;
        long totalMbps = 0;
        for (Map.Entry<Long, long[]> change : changes.entrySet()) {
            long startS = change.getKey();
            long nextS = startS == changes.lastKey() ? Long.MAX_VALUE / 2 : changes.higherKey(startS);
            committedMbps += change.getValue()[0];
            totalMbps += change.getValue()[1];
            List<DomainView.CalendarStep> expected =
                    List.of(new DomainView.CalendarStep(startS, committedMbps, totalMbps));
            for (long endS : new long[] {startS + 1, nextS}) {
                List<DomainView.CalendarStep> loaded = view.listCalendarSteps(linkId, startS, endS, 1);
                verify(expected.equals(loaded), "%s has loaded %s on %s, expected %s", node, loaded, linkId, expected);
            }
        }
    }
}
