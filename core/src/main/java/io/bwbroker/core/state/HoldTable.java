package io.bwbroker.core.state;

import io.bwbroker.proto.Hold;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The unresolved holds of a domain, and their totals for each upstream neighbour. */
public final class HoldTable {
    /** What one neighbour holds. */
    public record Usage(int holdCount, long heldMbps) {}

    private static final Usage NO_USAGE = new Usage(0, 0);

    private final Map<Long, Hold> holdsBySeq = new LinkedHashMap<>();
    private final Map<String, Usage> usageByNeighbour = new HashMap<>();

    public Collection<Hold> getHolds() {
        return Collections.unmodifiableCollection(holdsBySeq.values());
    }

    public Usage getUsage(String upstreamDomain) {
        return usageByNeighbour.getOrDefault(upstreamDomain, NO_USAGE);
    }

    void add(Hold hold) {
        holdsBySeq.put(hold.getDecision().getSeq(), hold);
        addUsage(hold, 1);
    }

    void remove(Hold hold) {
        holdsBySeq.remove(hold.getDecision().getSeq());
        addUsage(hold, -1);
    }

    Hold get(long seq) {
        Hold hold = holdsBySeq.get(seq);
        if (hold == null) {
            throw new IllegalStateException("no hold with seq=" + seq);
        }
        return hold;
    }

    private void addUsage(Hold hold, int sign) {
        Usage usage = getUsage(hold.getUpstreamDomain());
        usageByNeighbour.put(
                hold.getUpstreamDomain(),
                new Usage(
                        usage.holdCount + sign,
                        usage.heldMbps + sign * hold.getAllocation().getMbps()));
    }
}
