package io.bwbroker.core.signalling;

import static io.bwbroker.proto.Signal.Type.ABORT;
import static io.bwbroker.proto.Signal.Type.BLOCKED;
import static io.bwbroker.proto.Signal.Type.BUSY;
import static io.bwbroker.proto.Signal.Type.CLEAR;
import static io.bwbroker.proto.Signal.Type.COMMIT;
import static io.bwbroker.proto.Signal.Type.COMMITTED;
import static io.bwbroker.proto.Signal.Type.HELD;
import static io.bwbroker.proto.Signal.Type.HOLD;
import static io.bwbroker.proto.Signal.Type.OVERLOADED;
import static io.bwbroker.proto.Signal.Type.PROBE;
import static io.bwbroker.proto.Signal.Type.PROBE_REFUSED;
import static io.bwbroker.proto.Signal.Type.QUEUED;
import static io.bwbroker.proto.Signal.Type.QUOTE;
import static io.bwbroker.proto.Signal.Type.REFUSED;
import static io.bwbroker.proto.Signal.Type.UNREACHABLE;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Signal;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/**
 * When this leader has sent the latest signals of setups. It is a ring without references or an index, so that a setup pays only for
 * sequential writes, and a trace for a scan. See journal/decisions/setup-traces.md.
 */
final class SentSignals {
    /** A transit domain sends four for a plain setup. */
    private static final int MAX_COUNT = 1 << 16;

    private static final int TYPE_BITS = 8;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final Set<Signal.Type> RECORDED_TYPES = EnumSet.of(
            HOLD,
            PROBE,
            QUOTE,
            COMMIT,
            ABORT,
            HELD,
            CLEAR,
            COMMITTED,
            QUEUED,
            BLOCKED,
            REFUSED,
            PROBE_REFUSED,
            BUSY,
            OVERLOADED,
            UNREACHABLE);

    private final Scheduler scheduler;
    private long[] attemptHashes = {};
    /** Apart from the attempt's hash, so that no choice of a sequence number shows a neighbour the attempt of another. */
    private int[] upstreamHashes = {};

    private long[] timesAndTypes = {};
    private long sentCount;

    SentSignals(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void addSignal(LocalAttempt local, Signal.Type type) {
        if (!RECORDED_TYPES.contains(type)) {
            return;
        }
        int index = (int) (sentCount++ % MAX_COUNT);
        if (index == attemptHashes.length) {
            int length = Math.max(64, 2 * index);
            attemptHashes = Arrays.copyOf(attemptHashes, length);
            upstreamHashes = Arrays.copyOf(upstreamHashes, length);
            timesAndTypes = Arrays.copyOf(timesAndTypes, length);
        }
        attemptHashes[index] = hashAttempt(local.getOrigin(), local.getTerm(), local.getSequence());
        upstreamHashes[index] = local.getUpstreamDomain().hashCode();
        timesAndTypes[index] = scheduler.getMonotonicMs() << TYPE_BITS | type.getNumber();
    }

    /** Returns the monotonic time of the attempt's first signal of each type. {@code upstreamId} is empty at the origin. */
    Map<Signal.Type, Long> findTimesMs(String originId, int term, long sequence, String upstreamId) {
        Map<Signal.Type, Long> timesMs = new EnumMap<>(Signal.Type.class);
        long attemptHash = hashAttempt(originId, term, sequence);
        int count = (int) Math.min(sentCount, MAX_COUNT);
        for (int index = 0; index < count; index++) {
            if (attemptHashes[index] == attemptHash && upstreamHashes[index] == upstreamId.hashCode()) {
                timesMs.merge(
                        Signal.Type.forNumber((int) (timesAndTypes[index] & ((1 << TYPE_BITS) - 1))),
                        timesAndTypes[index] >> TYPE_BITS,
                        Math::min);
            }
        }
        return timesMs;
    }

    private static long hashAttempt(String originId, int term, long sequence) {
        return (originId.hashCode() * MULTIPLIER + term) * MULTIPLIER + sequence;
    }
}
