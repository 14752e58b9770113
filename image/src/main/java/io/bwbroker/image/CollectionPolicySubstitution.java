package io.bwbroker.image;

import com.oracle.svm.core.SubstrateGCOptions;
import com.oracle.svm.core.SubstrateUtil;
import com.oracle.svm.core.annotate.Alias;
import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import com.oracle.svm.core.genscavenge.HeapImpl;
import com.oracle.svm.core.heap.GCCause;
import org.graalvm.word.UnsignedWord;
import org.graalvm.word.WordFactory;

/**
 * Replaces the sizing of the collection policy {@code Proportionate}. Eden follows the allocation rate, with {@code -Xmn} as its minimum,
 * and the setups in progress die in the survivor space. Only {@code HeapTrimmer} and a full heap cause a complete collection.
 * See journal/decisions/burst-start.md.
 */
@TargetClass(className = "com.oracle.svm.core.genscavenge.ProportionateSpacesPolicy")
final class CollectionPolicySubstitution {
    @TargetClass(className = "com.oracle.svm.core.genscavenge.AbstractCollectionPolicy")
    @SuppressWarnings("NullAway.Init") // The fields are aliases of those of the target class.
    static final class Sizes {
        @Alias
        UnsignedWord edenSize;

        @Alias
        UnsignedWord survivorSize;

        @Alias
        UnsignedWord oldSize;

        private Sizes() {}

        @Alias
        native UnsignedWord getMaximumHeapSize();

        /** The next collection needs as many chunks for its survivors as the last one, and should not map them during its pause. */
        @Substitute
        public UnsignedWord getMaximumFreeAlignedChunksSize() {
            return edenSize.add(HeapImpl.getAccounting().getSurvivorUsedBytes());
        }
    }

    private static final class Sizing {
        static final double TARGET_INTERVAL_NANOS = 3e9;
        /** Eden grows slowly while the pauses take less than this share of the time, because a virtual machine's unused pages are costly. */
        static final double MAX_PAUSE_SHARE = 0.02;

        static final double SLOW_GROWTH_FACTOR = 1.05;
        static final double FAST_GROWTH_FACTOR = 2;
        static final int MAX_HEAP_PERCENT = 30;

        static long previousEndNanos;
        static long startNanos;
    }

    /** While it is 0, a change of the heap's options resets the sizes. */
    @Alias
    private int totalCollections;

    private CollectionPolicySubstitution() {}

    @Substitute
    public boolean shouldCollectCompletely(boolean followsIncrementalCollection) {
        return false;
    }

    @Substitute
    public void onCollectionBegin(boolean complete, long requestNanos) {
        Sizing.startNanos = System.nanoTime();
    }

    @Substitute
    public void onCollectionEnd(boolean complete, GCCause cause) {
        long nowNanos = System.nanoTime();
        long intervalNanos = nowNanos - Sizing.previousEndNanos;
        Sizing.previousEndNanos = nowNanos;
        totalCollections = 1;
        double maxFactor = nowNanos - Sizing.startNanos > Sizing.MAX_PAUSE_SHARE * intervalNanos
                ? Sizing.FAST_GROWTH_FACTOR
                : Sizing.SLOW_GROWTH_FACTOR;
        // An idle node runs a complete collection to return its memory.
        double factor = complete ? 0 : Math.min(maxFactor, Sizing.TARGET_INTERVAL_NANOS / intervalNanos);

        Sizes sizes = SubstrateUtil.cast(this, Sizes.class);
        long heapBytes = sizes.getMaximumHeapSize().rawValue();
        long freeBytes = heapBytes - HeapImpl.getAccounting().getOldUsedBytes().rawValue();
        long maxBytes = Math.min(heapBytes / 100 * Sizing.MAX_HEAP_PERCENT, freeBytes / 2);
        long edenBytes = Math.max(
                SubstrateGCOptions.MaxNewSize.getValue(),
                Math.min((long) (sizes.edenSize.rawValue() * factor), maxBytes));
        sizes.edenSize = WordFactory.unsigned(edenBytes);
        sizes.survivorSize = WordFactory.unsigned(edenBytes / 2);
        sizes.oldSize = WordFactory.unsigned(Math.max(0, heapBytes - edenBytes - edenBytes / 2));
    }
}
