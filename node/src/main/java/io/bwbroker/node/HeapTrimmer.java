package io.bwbroker.node;

import io.bwbroker.raft.replica.RaftReplica;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the garbage in the old generation. The serial collector grows it to {@code -Xmx} before it collects it, so
 * without this every node would grow to its maximum heap. See journal/decisions/long-life.md.
 */
final class HeapTrimmer {
    static final long MAX_GARBAGE_BYTES = 40L << 20;
    /** A full collection pauses the node, so it waits for the end of a burst, but at most for this many checks. */
    static final int MAX_BUSY_CHECK_COUNT = 60;

    private static final long CHECK_INTERVAL_S = 2;
    /** A node that applies at most this many entries between two checks is idle. */
    private static final long MAX_IDLE_ENTRY_COUNT = 10;

    /** From this use of the heap it collects at once, because the collector's own full collection would come unannounced. */
    private static final int FULL_HEAP_PERCENT = 80;

    /** A saturated leader promotes over 100 MB a second. */
    private static final long FULL_HEAP_CHECK_INTERVAL_MS = 250;

    /** A heap that is full of live objects is not collected in every check. */
    private static final int MIN_GARBAGE_PERCENT = 10;

    private final long maxBytes;
    private final LongSupplier usedBytes;
    private final Runnable fullCollection;
    private long liveBytes;
    private long lastAppliedOffset;
    private int busyCheckCount;

    HeapTrimmer(long maxBytes, LongSupplier usedBytes, Runnable fullCollection) {
        this.maxBytes = maxBytes;
        this.usedBytes = usedBytes;
        this.fullCollection = fullCollection;
        liveBytes = usedBytes.getAsLong();
    }

    /** {@code eventLoop} is the state thread. */
    static void scheduleChecks(EventLoop eventLoop, RaftReplica replica) {
        Runtime runtime = Runtime.getRuntime();
        HeapTrimmer trimmer =
                new HeapTrimmer(runtime.maxMemory(), () -> runtime.totalMemory() - runtime.freeMemory(), () -> {
                    replica.announcePause();
                    System.gc();
                });
        eventLoop.execute(() -> trimmer.scheduleFullHeapCheck(eventLoop));
        eventLoop.scheduleWithFixedDelay(
                () -> trimmer.checkHeap(replica.getStatistics().appliedOffset(), replica.isLagging()),
                CHECK_INTERVAL_S,
                CHECK_INTERVAL_S,
                TimeUnit.SECONDS);
    }

    /** A node that lags applies few entries because it is slow, and a full collection would pause it for longest. */
    void checkHeap(long appliedOffset, boolean isLagging) {
        boolean idle = !isLagging && appliedOffset - lastAppliedOffset <= MAX_IDLE_ENTRY_COUNT;
        lastAppliedOffset = appliedOffset;
        busyCheckCount = idle ? 0 : Math.min(busyCheckCount + 1, MAX_BUSY_CHECK_COUNT);
        long currentBytes = usedBytes.getAsLong();
        liveBytes = Math.min(liveBytes, currentBytes);
        // A collection costs in proportion to liveBytes, so a large live heap is collected less often.
        boolean isDue = currentBytes - liveBytes > Math.max(liveBytes, MAX_GARBAGE_BYTES)
                && (idle || busyCheckCount == MAX_BUSY_CHECK_COUNT);
        if (isDue) {
            collectGarbage();
        }
    }

    /** Returns the milliseconds until the next call. */
    long checkFullHeap() {
        long currentBytes = usedBytes.getAsLong();
        liveBytes = Math.min(liveBytes, currentBytes);
        if (currentBytes >= maxBytes / 100 * FULL_HEAP_PERCENT
                && currentBytes - liveBytes >= maxBytes / 100 * MIN_GARBAGE_PERCENT) {
            collectGarbage();
        }
        return currentBytes > maxBytes / 4 ? FULL_HEAP_CHECK_INTERVAL_MS : TimeUnit.SECONDS.toMillis(CHECK_INTERVAL_S);
    }

    private void scheduleFullHeapCheck(EventLoop eventLoop) {
        eventLoop.schedule(() -> scheduleFullHeapCheck(eventLoop), checkFullHeap(), TimeUnit.MILLISECONDS);
    }

    private void collectGarbage() {
        busyCheckCount = 0;
        fullCollection.run();
        liveBytes = usedBytes.getAsLong();
    }
}
