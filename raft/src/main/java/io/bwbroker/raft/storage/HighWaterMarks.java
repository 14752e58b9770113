package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.AttemptRecordKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import java.util.HashMap;
import java.util.Map;

/**
 * The greatest key of each origin in the table of attempt records. A greater key is absent, so a new attempt needs no lookup. The
 * marks are derived from the stored keys, so a key that is far ahead makes lookups slower, and never makes an answer wrong.
 */
final class HighWaterMarks {
    /** Bounds the memory. The keys of further origins are always looked up. */
    static final int MAX_ORIGIN_COUNT = 10_000;

    private final Map<ByteString, ByteString> marksByPrefix = new HashMap<>();

    /** Returns true only if {@code key} was never written. */
    boolean isAboveMark(ByteString key) {
        if (!Table.ATTEMPT_RECORD.containsKey(key)) {
            return false;
        }
        ByteString mark = marksByPrefix.isEmpty() ? null : marksByPrefix.get(AttemptRecordKeys.getOriginPrefix(key));
        return mark == null
                ? marksByPrefix.size() < MAX_ORIGIN_COUNT
                : ByteString.unsignedLexicographicalComparator().compare(key, mark) > 0;
    }

    /** Records a write of {@code key}. */
    void raiseMark(ByteString key) {
        if (isAboveMark(key)) {
            marksByPrefix.put(AttemptRecordKeys.getOriginPrefix(key), key);
        }
    }
}
