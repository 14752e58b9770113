package io.bwbroker.image;

import com.oracle.svm.core.SubstrateGCOptions;
import com.oracle.svm.core.annotate.Alias;
import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import com.oracle.svm.core.genscavenge.HeapImpl;
import com.oracle.svm.core.heap.GCCause;
import org.graalvm.word.UnsignedWord;
import org.graalvm.word.WordFactory;

/**
 * Sizes the young generation by the allocation rate, with {@code -Xmn} as its minimum. Each collection promotes all setups
 * in progress, so a hub that collected several times a second would soon need a full collection. A large fixed size would
 * cost memory in every node. The old generation's garbage hardly reduces it, because {@code HeapTrimmer} collects that first.
 * See journal/decisions/sustained-rate.md and journal/decisions/burst-start.md.
 */
@TargetClass(className = "com.oracle.svm.core.genscavenge.BasicCollectionPolicies", innerClass = "BasicPolicy")
final class YoungGenerationSubstitution {
    private static final class Sizing {
        static final double TARGET_INTERVAL_NANOS = 3e9;
        static final double MAX_GROWTH_FACTOR = 4;
        static final int MAX_HEAP_PERCENT = 30;

        static long lastCollectionNanos;
        static long sizeBytes;
    }

    private YoungGenerationSubstitution() {}

    @Alias
    native UnsignedWord getMaximumHeapSize();

    @Substitute
    public UnsignedWord getMaximumYoungGenerationSize() {
        return WordFactory.unsigned(Math.max(Sizing.sizeBytes, SubstrateGCOptions.MaxNewSize.getValue()));
    }

    @Substitute
    public void onCollectionEnd(boolean complete, GCCause cause) {
        long nowNanos = System.nanoTime();
        double factor = Math.min(
                Sizing.MAX_GROWTH_FACTOR, Sizing.TARGET_INTERVAL_NANOS / (nowNanos - Sizing.lastCollectionNanos));
        long heapBytes = getMaximumHeapSize().rawValue();
        long freeBytes = heapBytes - HeapImpl.getAccounting().getOldUsedBytes().rawValue();
        long maxBytes = Math.min(heapBytes / 100 * Sizing.MAX_HEAP_PERCENT, freeBytes / 2);
        // An idle node runs a complete collection to return its memory.
        Sizing.sizeBytes =
                complete ? 0 : Math.min((long) (getMaximumYoungGenerationSize().rawValue() * factor), maxBytes);
        Sizing.lastCollectionNanos = nowNanos;
    }
}
