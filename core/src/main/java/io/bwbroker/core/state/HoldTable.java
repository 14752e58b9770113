package io.bwbroker.core.state;

import com.google.common.collect.Collections2;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.proto.Hold;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2ObjectHashMap;

/** The unresolved holds of a domain, and their totals for each upstream neighbour. */
public final class HoldTable {
    /** What one neighbour holds. */
    public static final class Usage {
        private int holdCount;
        private long heldMbps;

        public int getHoldCount() {
            return holdCount;
        }

        public long getHeldMbps() {
            return heldMbps;
        }
    }

    private static final Usage NO_USAGE = new Usage();

    /** A quarter of the default heap. One neighbour's half has capacity for the largest group. */
    private static final long MAX_BYTES = 128 << 20;

    private final NeighbourBudget budget = new NeighbourBudget(MAX_BYTES);

    private final Long2ObjectHashMap<LoggedHold> holdsBySeq =
            new Long2ObjectHashMap<>(0, Hashing.DEFAULT_LOAD_FACTOR, /* shouldAvoidAllocation= */ false);
    private final Map<String, Usage> usageByNeighbour = new HashMap<>();
    /** The domain itself counts as the neighbour of the holds that it originates. */
    private int holdingNeighbourCount;

    /** Returns a view, in no particular order. */
    public Collection<Hold> getHolds() {
        return Collections.unmodifiableCollection(Collections2.transform(holdsBySeq.values(), LoggedHold::toHold));
    }

    /** Returns a copy, oldest first. */
    public List<LoggedHold> getLoggedHolds() {
        return holdsBySeq.values().stream()
                .sorted(Comparator.comparingLong(LoggedHold::getSeq))
                .toList();
    }

    public NeighbourBudget getBudget() {
        return budget;
    }

    public Usage getUsage(String upstreamDomain) {
        return usageByNeighbour.getOrDefault(upstreamDomain, NO_USAGE);
    }

    /** Returns whether {@code upstreamDomain} has more than an equal share of the holds, one share being left for a new sender. */
    public boolean exceedsEqualShare(String upstreamDomain) {
        return getUsage(upstreamDomain).holdCount > holdsBySeq.size() / (holdingNeighbourCount + 1);
    }

    void add(LoggedHold logged) {
        holdsBySeq.put(logged.getSeq(), logged);
        addUsage(logged, 1);
    }

    void remove(LoggedHold logged) {
        holdsBySeq.remove(logged.getSeq());
        addUsage(logged, -1);
    }

    LoggedHold get(long seq) {
        LoggedHold hold = holdsBySeq.get(seq);
        if (hold == null) {
            throw new IllegalStateException("no hold with seq=" + seq);
        }
        return hold;
    }

    private void addUsage(LoggedHold hold, int sign) {
        Usage usage = usageByNeighbour.get(hold.getUpstreamDomain());
        if (usage == null) {
            usage = new Usage();
            usageByNeighbour.put(hold.getUpstreamDomain(), usage);
        }
        holdingNeighbourCount += Integer.signum(usage.holdCount + sign) - Integer.signum(usage.holdCount);
        usage.holdCount += sign;
        budget.addBytes(hold.getUpstreamDomain(), sign * NeighbourBudget.estimateBytes(hold));
        usage.heldMbps += sign * hold.getLoad().mbps();
    }
}
