package io.bwbroker.node;

import static io.bwbroker.node.HeapTrimmer.MAX_BUSY_CHECK_COUNT;
import static io.bwbroker.node.HeapTrimmer.MAX_GARBAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapTrimmerTest {
    private static final long MIB = 1 << 20;
    private static final long BUSY_ENTRY_COUNT = 200;

    private long liveBytes = 15 * MIB;
    private long garbageBytes;
    private long appliedOffset;
    private int collectionCount;
    private final HeapTrimmer trimmer = new HeapTrimmer(1000 * MIB, () -> liveBytes + garbageBytes, () -> {
        garbageBytes = 0;
        collectionCount++;
    });

    @Test
    void boundsGarbageUnderLightLoad() {
        for (int i = 0; i < 1000; i++) {
            runInterval(BUSY_ENTRY_COUNT, MIB / 2);
            assertThat(garbageBytes).isLessThanOrEqualTo(MAX_GARBAGE_BYTES);
        }
    }

    @Test
    void collectsRarelyUnderHeavyLoad() {
        for (int i = 0; i < 3 * MAX_BUSY_CHECK_COUNT; i++) {
            runInterval(BUSY_ENTRY_COUNT, 5 * MIB);
        }
        assertThat(collectionCount).isEqualTo(3);
    }

    @Test
    void defersCollectionUntilBurstEnds() {
        runInterval(BUSY_ENTRY_COUNT, 2 * MAX_GARBAGE_BYTES);
        assertThat(collectionCount).isZero();
        runInterval(0, 0);
        assertThat(collectionCount).isOne();
    }

    @Test
    void collectsFullHeapDuringBurstButOnlyIfItHasGarbage() {
        runInterval(BUSY_ENTRY_COUNT, 780 * MIB);
        assertThat(collectionCount).isZero();

        liveBytes = 850 * MIB;
        garbageBytes = 0;
        for (int i = 0; i < 10; i++) {
            runInterval(BUSY_ENTRY_COUNT, MIB);
        }
        assertThat(collectionCount).isOne();
    }

    @Test
    void defersCollectionWhileNodeLags() {
        garbageBytes = 2 * MAX_GARBAGE_BYTES;
        trimmer.checkHeap(appliedOffset, /* isLagging= */ true);
        assertThat(collectionCount).isZero();

        runInterval(0, 0);
        assertThat(collectionCount).isOne();
    }

    @Test
    void collectsLargeLiveHeapOnlyOnce() {
        liveBytes = 200 * MIB;
        for (int i = 0; i < 10; i++) {
            runInterval(0, 10 * MIB);
        }
        assertThat(collectionCount).isOne();
    }

    private void runInterval(long entryCount, long promotedBytes) {
        appliedOffset += entryCount;
        garbageBytes += promotedBytes;
        trimmer.checkFullHeap();
        trimmer.checkHeap(appliedOffset, /* isLagging= */ false);
    }
}
