package io.bwbroker.core.state;

import io.bwbroker.core.api.Limits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tells a lost signal from one that waits in a queue. Sessions deliver in order, so a marker that has travelled to the end of a path and
 * back has followed every earlier signal through its queues. A path is the list of domains that a signal crosses, without this one. Its
 * markers are sent only on demand, at a rate that is independent of its backlog. See journal/decisions/path-markers.md.
 */
public final class PathMonitor {
    /** A path is slow while a marker takes this long. It is also the longest interval between two markers that are in demand. */
    public static final long SLOW_ROUND_TRIP_MS = 1000;

    private static final long IDLE_TIMEOUT_MS = 2 * Limits.DEADLINE_MS;

    /** Carries markers. Their answers go to {@link #onMarkerReturned}. */
    public interface Transport {
        /** Returns whether {@code neighbourId} has a session and relays markers. */
        boolean acceptsMarkers(String neighbourId);

        void sendMarker(List<String> path, long sentMs);
    }

    private static final class PathState {
        /** The send time of the latest marker. */
        long sentMs = Long.MIN_VALUE / 2;
        /** The send time of the latest marker that has returned. */
        long drainedMs = sentMs;
        /** Since when a marker has been outstanding without an answer. */
        long waitStartMs;

        long roundTripMs;
        long queryMs;

        boolean isAwaitingMarker() {
            return drainedMs < sentMs;
        }
    }

    private final Scheduler scheduler;
    private final Consumer<List<String>> drainListener;
    private final Map<List<String>, PathState> statesByPath = new HashMap<>();
    private Transport transport = new Transport() {
        @Override
        public boolean acceptsMarkers(String neighbourId) {
            return false;
        }

        @Override
        public void sendMarker(List<String> path, long sentMs) {
            throw new IllegalStateException("no transport is set for path=" + path);
        }
    };
    private boolean expiryScheduled;

    /** {@code drainListener} receives the path of each marker that returns. */
    PathMonitor(Scheduler scheduler, Consumer<List<String>> drainListener) {
        this.scheduler = scheduler;
        this.drainListener = drainListener;
    }

    public void setTransport(Transport newTransport) {
        transport = newTransport;
    }

    /** Returns whether {@code path} is alive, as far as its sessions show, and delays its signals. It measures that while it is asked. */
    public boolean isSlow(List<String> path) {
        if (!acceptsMarkers(path)) {
            return false;
        }
        long nowMs = scheduler.getMonotonicMs();
        PathState state = getState(path, nowMs);
        if (nowMs - state.sentMs >= SLOW_ROUND_TRIP_MS) {
            sendMarker(path, state, nowMs);
        }
        return state.roundTripMs >= SLOW_ROUND_TRIP_MS
                || (state.isAwaitingMarker() && nowMs - state.waitStartMs >= SLOW_ROUND_TRIP_MS);
    }

    /** {@code sentMs} comes from a neighbour, so it may be any value. */
    public void onMarkerReturned(List<String> path, long sentMs) {
        PathState state = statesByPath.get(path);
        if (state != null && sentMs > state.drainedMs && sentMs <= state.sentMs) {
            long nowMs = scheduler.getMonotonicMs();
            state.drainedMs = sentMs;
            state.roundTripMs = nowMs - sentMs;
            state.waitStartMs = nowMs;
            drainListener.accept(path);
        }
    }

    /** Forgets the delays of {@code path}, because a session on it has ended, and its markers may be lost. */
    public void resetPath(List<String> path) {
        statesByPath.remove(path);
    }

    /**
     * Returns false while a signal that was sent at {@code sendMs} may be waiting in a queue of {@code path}, and then sends a marker
     * after it. Nothing is known of the queues beyond a border that accepts no markers, so they count as empty.
     */
    boolean hasDrained(List<String> path, long sendMs) {
        if (!acceptsMarkers(path)) {
            return true;
        }
        long nowMs = scheduler.getMonotonicMs();
        PathState state = getState(path, nowMs);
        if (state.drainedMs > sendMs) {
            return true;
        }
        if (!state.isAwaitingMarker()
                || nowMs - state.sentMs
                        >= Math.clamp((nowMs - state.waitStartMs) / 2, Outbox.MIN_INTERVAL_MS, SLOW_ROUND_TRIP_MS)) {
            sendMarker(path, state, nowMs);
        }
        return false;
    }

    private boolean acceptsMarkers(List<String> path) {
        if (!path.isEmpty() && transport.acceptsMarkers(path.getFirst())) {
            return true;
        }
        resetPath(path);
        return false;
    }

    private void sendMarker(List<String> path, PathState state, long nowMs) {
        if (!state.isAwaitingMarker()) {
            state.waitStartMs = nowMs;
        }
        state.sentMs = nowMs;
        transport.sendMarker(path, nowMs);
    }

    private PathState getState(List<String> path, long nowMs) {
        PathState state = statesByPath.computeIfAbsent(path, _ -> new PathState());
        state.queryMs = nowMs;
        scheduleExpiry();
        return state;
    }

    private void scheduleExpiry() {
        if (!expiryScheduled && !statesByPath.isEmpty()) {
            expiryScheduled = true;
            scheduler.schedule(IDLE_TIMEOUT_MS, () -> {
                expiryScheduled = false;
                long nowMs = scheduler.getMonotonicMs();
                statesByPath.values().removeIf(state -> nowMs - state.queryMs >= IDLE_TIMEOUT_MS);
                scheduleExpiry();
            });
        }
    }
}
