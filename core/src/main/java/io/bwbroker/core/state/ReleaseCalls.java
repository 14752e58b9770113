package io.bwbroker.core.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.bwbroker.proto.ReleaseCall;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The recently logged releases that have not been carried out. They are in the memory of each replica, and in no row. A rollback keeps
 * them, because their calls did arrive. See journal/decisions/waiting-releases.md.
 */
public final class ReleaseCalls {
    /** A client repeats a call within a {@code Retry-After} of at most 10 s, and a failover may come on top. */
    private static final long RETENTION_MS = 30_000;

    private static final int MAX_CALL_COUNT = 1 << 16;

    private record LoggedCall(ReleaseCall call, long loggedMs) {}

    /** The oldest is first. */
    private final SequencedMap<ByteString, LoggedCall> callsByKey = new LinkedHashMap<>();

    private final Multiset<String> customers = HashMultiset.create();

    /** {@code timeMs} is the domain's time. */
    public @Nullable ReleaseCall findCall(ByteString key, long timeMs) {
        removeExpired(timeMs);
        LoggedCall logged = callsByKey.get(key);
        return logged == null ? null : logged.call;
    }

    /** A customer may take three quarters of what the others leave. */
    public boolean hasCapacity(String customer) {
        return customers.count(customer) < 3 * (MAX_CALL_COUNT - callsByKey.size());
    }

    void addCall(ReleaseCall call, long timeMs) {
        if (callsByKey.putLast(call.getKey(), new LoggedCall(call, timeMs)) == null) {
            customers.add(call.getCustomer());
        }
    }

    void removeExpired(long timeMs) {
        while (!callsByKey.isEmpty()
                && Math.abs(timeMs - callsByKey.firstEntry().getValue().loggedMs) >= RETENTION_MS) {
            customers.remove(callsByKey.pollFirstEntry().getValue().call.getCustomer());
        }
    }
}
