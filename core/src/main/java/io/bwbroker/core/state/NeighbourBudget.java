package io.bwbroker.core.state;

import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Siblings;
import io.bwbroker.proto.Signal;
import java.util.HashMap;
import java.util.Map;

/**
 * Shares a limit on the heap that signals occupy between the neighbours that sent them. A neighbour may use half of what the others
 * leave, so none can exclude another. The domain's own attempts, whose neighbour ID is empty, do not count.
 */
public final class NeighbourBudget {
    /** For each collection that keeps signals until they are handled or answered. */
    public static final long MAX_SIGNAL_BYTES = 32 << 20;

    /** The heap of an element of a repeated field, whose encoding may have only two bytes. */
    private static final int ELEMENT_BYTES = 96;

    private final long maxBytes;
    private final Map<String, Long> bytesByNeighbour = new HashMap<>();
    private long totalBytes;

    public NeighbourBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public static long estimateBytes(AttemptContext context) {
        return context.getSerializedSize()
                + ELEMENT_BYTES
                        * (context.getDisruptionsCount()
                                + (context.hasSiblings() ? countElements(context.getSiblings()) : 0));
    }

    /** Counts the fields whose size the sender chooses. */
    public static long estimateBytes(Signal signal) {
        return signal.getSerializedSize()
                + estimateBytes(signal.getContext())
                + (long) ELEMENT_BYTES
                        * (signal.getReceiptsCount() + signal.getOffersCount() + signal.getPriceScopesCount());
    }

    /** Returns 0 for a hold without a context, since the number of holds is limited too. */
    public static long estimateBytes(LoggedHold hold) {
        Hold extension = hold.getExtension();
        return !extension.hasContext()
                ? 0
                : hold.getRecord().size()
                        + estimateBytes(extension.getContext())
                        + ELEMENT_BYTES
                                * extension.getOverlapsList().stream()
                                        .mapToLong(overlap -> 1L + overlap.getLoadsCount())
                                        .sum();
    }

    private static long countElements(Siblings siblings) {
        return siblings.getReplacedAllocationsCount()
                + (long) siblings.getSequencesCount() * Long.BYTES / ELEMENT_BYTES
                + siblings.getPlannedLoadsList().stream()
                        .mapToLong(load -> 1L + load.getLinksCount())
                        .sum();
    }

    /** Returns how many bytes {@code neighbourId} may use in all. */
    public long getLimitBytes(String neighbourId) {
        return (maxBytes - totalBytes + getUsedBytes(neighbourId)) / 2;
    }

    public boolean hasCapacity(String neighbourId, long byteCount) {
        return byteCount == 0
                || neighbourId.isEmpty()
                || getUsedBytes(neighbourId) + byteCount <= getLimitBytes(neighbourId);
    }

    /** A negative {@code byteCount} returns bytes to the budget. */
    public void addBytes(String neighbourId, long byteCount) {
        if (byteCount != 0 && !neighbourId.isEmpty()) {
            bytesByNeighbour.merge(neighbourId, byteCount, Long::sum);
            totalBytes += byteCount;
        }
    }

    private long getUsedBytes(String neighbourId) {
        return bytesByNeighbour.getOrDefault(neighbourId, 0L);
    }
}
