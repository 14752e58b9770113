package io.bwbroker.node.http.listing;

import io.bwbroker.core.model.ledger.History;
import io.bwbroker.proto.Allocation;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A scan that can be resumed, so that it occupies no thread while the client reads. */
public interface RowCursor<T> {
    /** One of the scans of {@link History} by sequence number. */
    interface SeqScan<T> {
        void scanAfter(History history, long afterSeq, Predicate<T> visitor);
    }

    /** Visits the rows after the last one visited, until they end or {@code visitor} returns false. */
    void resumeScan(Predicate<T> visitor);

    /** Returns how many rows the next scan should visit so that the cost of resuming it stays in proportion. */
    default long getMinBatchRowCount() {
        return 1;
    }

    static <T> RowCursor<T> ofList(List<T> rows) {
        Iterator<T> iterator = rows.iterator();
        return visitor -> {
            boolean resumed = true;
            while (resumed && iterator.hasNext()) {
                resumed = visitor.test(iterator.next());
            }
        };
    }

    static <T> RowCursor<T> ofSequence(History history, SeqScan<T> scan, ToLongFunction<T> getSeq, long afterSeq) {
        return new RowCursor<>() {
            private long lastSeq = afterSeq;

            @Override
            public void resumeScan(Predicate<T> visitor) {
                scan.scanAfter(history, lastSeq, row -> {
                    lastSeq = getSeq.applyAsLong(row);
                    return visitor.test(row);
                });
            }
        };
    }

    /**
     * A scan of allocations starts only at an end time, so it resumes by skipping the visited rows of the last end
     * time. Batches grow with that count, which keeps the total cost linear when a whole kickoff ends in one second.
     */
    static RowCursor<Allocation> ofAllocations(History history, long nowS) {
        return new RowCursor<>() {
            private long lastEndS = nowS + 1;
            private long visitedCount;
            private long skipCount;

            @Override
            public void resumeScan(Predicate<Allocation> visitor) {
                skipCount = visitedCount;
                history.scanAllocations(lastEndS - 1, allocation -> {
                    if (skipCount > 0) {
                        skipCount--;
                        return true;
                    }
                    visitedCount = allocation.getEndS() == lastEndS ? visitedCount + 1 : 1;
                    lastEndS = allocation.getEndS();
                    return visitor.test(allocation);
                });
            }

            @Override
            public long getMinBatchRowCount() {
                return visitedCount / 16;
            }
        };
    }
}
