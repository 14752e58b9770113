package io.bwbroker.core.model.calendar;

import io.bwbroker.proto.MaintenanceWindow;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The capacity and the load of one link. */
public final class LinkCalendar {
    /** The ID of the window in which a recovery blocks the link. No operator's ID has a slash. */
    public static final String CONFLICT_WINDOW_ID = "/conflict";

    /** The ID of the window of each outage. */
    public static final String OUTAGE_WINDOW_ID = "/outage";

    private final Calendar committed = new Calendar();
    private final Calendar total = new Calendar();
    private long capacityMbps;
    private List<MaintenanceWindow> maintenanceWindows = List.of();
    /** Derived from {@code maintenanceWindows} on first use, so that a run of changes builds it once. */
    private @Nullable MaintenanceSchedule schedule;

    public void setCapacity(long newCapacityMbps, List<MaintenanceWindow> newMaintenanceWindows) {
        capacityMbps = newCapacityMbps;
        if (!maintenanceWindows.equals(newMaintenanceWindows)) {
            maintenanceWindows = newMaintenanceWindows;
            schedule = null;
        }
    }

    public long getCapacityMbps() {
        return capacityMbps;
    }

    /** Returns the load of committed reservations. */
    public Calendar getCommitted() {
        return committed;
    }

    /** Returns the load of committed reservations plus holds. */
    public Calendar getTotal() {
        return total;
    }

    /** Returns the least capacity that committed reservations leave in the interval. */
    public long getUncommittedMbps(long startS, long endS) {
        return getRemainingMbps(committed, startS, endS);
    }

    /** As {@link #getUncommittedMbps}, as if the link had no outage and no maintenance window. */
    long getNominalUncommittedMbps(long startS, long endS) {
        return capacityMbps - committed.getPeak(startS, endS);
    }

    /** Returns whether an outage or a maintenance window in the interval lowers the capacity from {@code mbps} or more to less. */
    public boolean isReducedBelow(long startS, long endS, long mbps) {
        return mbps <= capacityMbps && getRemainingMbps(new Calendar(), startS, endS) < mbps;
    }

    public boolean isBlockedByConflict(long startS, long endS) {
        return maintenanceWindows.stream()
                .anyMatch(window -> window.getId().equals(CONFLICT_WINDOW_ID)
                        && window.getStartS() < endS
                        && startS < window.getEndS());
    }

    /** Returns the least capacity that committed reservations and holds leave in the interval. */
    public long getFreeMbps(long startS, long endS) {
        return getRemainingMbps(total, startS, endS);
    }

    /** As {@link #getFreeMbps(long, long)}, with {@code windows} in place of the link's own. */
    public long getFreeMbps(long startS, long endS, List<MaintenanceWindow> windows) {
        return Math.min(
                capacityMbps - total.getPeak(startS, endS),
                new MaintenanceSchedule(windows).getRemainingMbps(total, startS, endS));
    }

    /** Returns whether {@link #getFreeMbps(long, long)} is at least {@code mbps}. It reads no calendar on a link that is far from full. */
    public boolean hasFreeCapacity(long startS, long endS, long mbps) {
        return (maintenanceWindows.isEmpty() && total.getPeakBound() + mbps <= capacityMbps)
                || getFreeMbps(startS, endS) >= mbps;
    }

    /** Returns times beyond {@code timeS}, in the direction of {@code step}, among which {@link #getUncommittedMbps} changes first. */
    public LongStream listNearestChangesS(long timeS, int step) {
        return LongStream.concat(
                committed.findNearestChangeS(timeS, step).stream(),
                schedule == null ? LongStream.empty() : schedule.listNearestTimesS(timeS));
    }

    /** Replaces the committed and the total load with that of {@code builder}, whose times are after {@code horizonS}. */
    public void setLoad(Calendar.Builder builder, long horizonS) {
        ChangeTree tree = builder.buildTree();
        committed.setTree(tree, horizonS);
        total.setTree(tree.copy(), horizonS);
    }

    public void prune(long horizonS) {
        committed.prune(horizonS);
        total.prune(horizonS);
    }

    private long getRemainingMbps(Calendar load, long startS, long endS) {
        long remainingMbps = capacityMbps - load.getPeak(startS, endS);
        if (maintenanceWindows.isEmpty()) {
            return remainingMbps;
        }
        if (schedule == null) {
            schedule = new MaintenanceSchedule(maintenanceWindows);
        }
        return Math.min(remainingMbps, schedule.getRemainingMbps(load, startS, endS));
    }
}
