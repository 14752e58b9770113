package io.bwbroker.simulation.federation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When an injected fault last affected each domain and each border. */
public final class FaultLog {
    private final Scheduler scheduler;

    /** By the ID of a domain, or by the IDs of a border's two domains in either order. */
    private final Map<List<String>, Long> timesMs = new HashMap<>();

    private final Map<List<String>, Integer> activeCounts = new HashMap<>();

    FaultLog(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Records a fault that has no duration, such as a lost signal. */
    void recordFault(String... domainIds) {
        timesMs.put(List.of(domainIds), scheduler.getTimeMs());
    }

    /** Records the start of a fault if {@code isActive}, and otherwise its end. */
    void recordChange(boolean isActive, String... domainIds) {
        recordFault(domainIds);
        activeCounts.merge(List.of(domainIds), isActive ? 1 : -1, Integer::sum);
    }

    /** Returns whether a fault has affected a domain or a border of {@code path} at or after {@code sinceMs}. */
    public boolean hasAffected(List<String> path, long sinceMs) {
        for (int index = 0; index < path.size(); index++) {
            List<String> border = path.subList(Math.max(0, index - 1), index + 1);
            for (List<String> key : List.of(path.subList(index, index + 1), border, border.reversed())) {
                if (activeCounts.getOrDefault(key, 0) > 0 || timesMs.getOrDefault(key, Long.MIN_VALUE) >= sinceMs) {
                    return true;
                }
            }
        }
        return false;
    }
}
