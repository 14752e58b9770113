package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.proto.Signal;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * The unanswered {@code PROBE}, {@code QUOTE} and {@code RELEASE} signals that this leader has sent downstream. They have
 * no participation from which a new session could repeat them. One that is dropped here is left to the origin's timer.
 */
final class OpenSignals {
    /** By then the origin has repeated the signal, if it still needs the answer. */
    private static final long RETENTION_MS = 2000;

    private static final int MAX_COUNT = 4096;

    private record Entry(String neighbourId, Signal signal, long sendMs) {}

    /** Oldest first. */
    private final LinkedHashMap<ByteString, Entry> entriesByAttempt = new LinkedHashMap<>();

    static boolean isKept(Signal.Type type) {
        return type == Signal.Type.PROBE || type == Signal.Type.QUOTE || type == Signal.Type.RELEASE;
    }

    void addSignal(LocalAttempt local, Signal signal, long nowMs) {
        entriesByAttempt.putLast(local.key(), new Entry(local.getDownstreamDomain(), signal, nowMs));
        removeOldEntries(nowMs);
    }

    void markAnswered(LocalAttempt local) {
        if (!entriesByAttempt.isEmpty()) {
            entriesByAttempt.remove(local.key());
        }
    }

    List<Signal> listSignals(String neighbourId, long nowMs) {
        removeOldEntries(nowMs);
        return entriesByAttempt.values().stream()
                .filter(entry -> entry.neighbourId.equals(neighbourId))
                .map(Entry::signal)
                .toList();
    }

    private void removeOldEntries(long nowMs) {
        while (entriesByAttempt.size() > MAX_COUNT
                || (!entriesByAttempt.isEmpty()
                        && nowMs - entriesByAttempt.firstEntry().getValue().sendMs > RETENTION_MS)) {
            entriesByAttempt.pollFirstEntry();
        }
    }
}
