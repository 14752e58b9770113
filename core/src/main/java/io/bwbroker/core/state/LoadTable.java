package io.bwbroker.core.state;

import io.bwbroker.core.model.calendar.Calendar;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.ledger.Ledger;
import io.bwbroker.core.model.ledger.LedgerChange;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What occupies the links: the holds, the calendars with their overlaps, and the live counts, which change together. */
final class LoadTable {
    /** The change that a record makes to the hold table and to the two loads of a hold's links: 1, 0 or -1 each. */
    enum Transition {
        ADD(1, 1, 0),
        ABORT(-1, -1, 0),
        COMMIT(-1, 0, 1),
        IMPORT(0, 1, 1),
        RELEASE(0, -1, -1);

        final int holdSign;
        final int totalSign;
        final int committedSign;

        Transition(int holdSign, int totalSign, int committedSign) {
            this.holdSign = holdSign;
            this.totalSign = totalSign;
            this.committedSign = committedSign;
        }
    }

    /** {@code hold} is null unless the transition changes the hold table. */
    private record Reversal(
            LoadTable table, Load load, @Nullable LoggedHold hold, Transition transition) implements Runnable {
        @Override
        public void run() {
            table.changeTables(load, hold, transition, -1);
        }
    }

    final LinkTable links;
    final HoldTable holds = new HoldTable();
    final OverlapTable overlaps;
    private final Ledger ledger;
    private LiveCounts liveCounts = new LiveCounts();
    /** The horizon of the calendars. It follows that of the header when its record is durable. */
    private long prunedUntilS;
    /** The rollback actions of the records that this node has applied as the leader and that are not durable. */
    private Supplier<Stream<Runnable>> pendingActions = Stream::empty;

    LoadTable(Ledger ledger, LinkTable links) {
        this.ledger = ledger;
        this.links = links;
        overlaps = new OverlapTable(links);
    }

    LiveCounts getLiveCounts() {
        return liveCounts;
    }

    long getPrunedUntilS() {
        return prunedUntilS;
    }

    void setPendingActions(Supplier<Stream<Runnable>> actions) {
        pendingActions = actions;
    }

    /** Reads the store. The links must have their capacities. */
    void load(long horizonS) {
        ledger.readHistory(history -> {
            overlaps.load(history.view());
            history.listLoggedHolds().forEach(holds::add);
        });
        loadCalendars(horizonS);
    }

    void placeHold(LoggedHold logged, Transaction transaction) {
        links.checkFreeCapacity(logged);
        if (logged.getExtension().getOverlapsCount() > 0) {
            overlaps.onHoldPlaced(logged.toHold(), transaction);
        }
        applyTransition(logged.getLoad(), logged, Transition.ADD, transaction);
    }

    LoggedHold resolveHold(long seq, Transition transition, Transaction transaction) {
        LoggedHold logged = holds.get(seq);
        applyTransition(logged.getLoad(), logged, transition, transaction);
        if (transition == Transition.ABORT) {
            transaction.addLedgerChange(new LedgerChange.Aborted(seq));
        }
        if (logged.getExtension().getOverlapsCount() > 0) {
            overlaps.onHoldResolved(logged.toHold(), transition == Transition.COMMIT, transaction);
        }
        return logged;
    }

    /** Makes {@code IMPORT} or {@code RELEASE}, which involve no hold. */
    void changeAllocation(Load load, Transition transition, Transaction transaction) {
        applyTransition(load, null, transition, transaction);
    }

    private void applyTransition(Load load, @Nullable LoggedHold hold, Transition transition, Transaction transaction) {
        changeTables(load, hold, transition, 1);
        transaction.onRollback(new Reversal(this, load, hold, transition));
    }

    /** A horizon moves back after wrong clocks. The store keeps the past, so the calendars are loaded again. */
    void moveHorizon(long horizonS) {
        if (horizonS < prunedUntilS) {
            loadCalendars(horizonS);
        } else {
            pruneCalendars(horizonS);
        }
    }

    private void pruneCalendars(long horizonS) {
        prunedUntilS = horizonS;
        links.prune(horizonS);
        liveCounts.prune(horizonS);
    }

    private void loadCalendars(long horizonS) {
        if (!links.hasCalendars()) {
            return;
        }
        links.clearLoads();
        liveCounts = new LiveCounts();
        pruneCalendars(horizonS);

        Map<String, Calendar.Builder> buildersByLink = new HashMap<>();
        ledger.readLoadChanges(
                horizonS,
                series -> series.getIsPayer()
                        ? (endS, count) -> liveCounts.add(series.getName(), endS, Math.toIntExact(count))
                        : buildersByLink.computeIfAbsent(series.getName(), _ -> new Calendar.Builder())::appendChange);
        buildersByLink.forEach((linkId, builder) -> links.getCalendar(linkId).setLoad(builder, horizonS));
        ledger.readHistory(history -> history.listLoggedHolds().forEach(hold -> addLoad(hold.getLoad(), 1, 0)));
        overlaps.subtractLoads();
        pendingActions.get().forEach(action -> {
            if (action instanceof Reversal(var _, Load load, var _, Transition transition)) {
                addLoad(load, transition.totalSign, transition.committedSign);
            }
        });
    }

    /** {@code direction} is 1 to make the transition and -1 to revert it. */
    private void changeTables(Load load, @Nullable LoggedHold hold, Transition transition, int direction) {
        if (hold != null && transition.holdSign == direction) {
            holds.add(hold);
        } else if (hold != null) {
            holds.remove(hold);
        }
        addLoad(load, direction * transition.totalSign, direction * transition.committedSign);
    }

    private void addLoad(Load load, int totalSign, int committedSign) {
        links.addLoad(load, totalSign, committedSign);
        liveCounts.add(load.payerKey(), load.endS(), totalSign);
    }
}
