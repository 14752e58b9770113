package io.bwbroker.node.http.listing;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.proto.Allocation;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A scan that can be resumed, so that it occupies no thread while the client reads. */
public interface RowCursor<T> {
    /** One of the scans of {@link History} by sequence number. */
    interface SeqScan<T> {
        void scanAfter(History history, long afterSeq, Predicate<T> visitor);
    }

    /** Visits the rows after the last one visited, until they end or {@code visitor} returns false. */
    void resumeScan(Predicate<T> visitor);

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

    static RowCursor<Allocation> ofAllocations(History history, long nowS) {
        return new RowCursor<>() {
            private @Nullable ByteString cursor = ByteString.EMPTY;
            private boolean resumed;

            @Override
            public void resumeScan(Predicate<Allocation> visitor) {
                resumed = true;
                while (resumed && cursor != null) {
                    cursor = history.scanAllocations(cursor, nowS, allocation -> {
                        resumed = visitor.test(allocation);
                        return resumed;
                    });
                }
            }
        };
    }
}
