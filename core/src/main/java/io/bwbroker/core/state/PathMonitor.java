package io.bwbroker.core.state;

import io.bwbroker.core.api.Limits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Tells a lost signal from one that waits in a queue. Sessions deliver in order, so a marker that has travelled to the end of a path and
 * back has followed every earlier signal through its queues. A path is the list of domains that a signal crosses, without this one. Its
 * markers are sent only on demand, at a rate that is independent of its backlog. See journal/decisions/path-markers.md.
 */
public final class PathMonitor {
    /** A path is slow while a marker takes this long. */
    public static final long SLOW_ROUND_TRIP_MS = 1000;

    /** With the wait for the first marker, that is within the timeout of a call. */
    private static final long MARKER_TIMEOUT_MS = 3500;

    /** A lost marker must be replaced well within the 10 s of the third promise. Paths that back off further share this rate. */
    private static final long MAX_MARKER_INTERVAL_MS = 4000;

    /** Markers are this many standing round trips apart, and repeated after that fraction of a long wait. At a fixed rate, those of many paths could take all of a domain's time. */
    private static final int STANDING_ROUND_TRIP_FACTOR = 4;

    /** A shorter queue is not worth backing off. */
    private static final long MIN_STANDING_ROUND_TRIP_MS = 10_000;

    private static final long MAX_STANDING_INTERVAL_MS = 60_000;

    private static final long IDLE_TIMEOUT_MS = 2 * Limits.DEADLINE_MS;

    /** Carries markers. Their answers go to {@link #onMarkerReturned}. */
    public interface Transport {
        /** Returns whether {@code neighbourId} has a session and relays markers. */
        boolean acceptsMarkers(String neighbourId);

        void sendMarker(List<String> path, long sentMs);

        default int getBorderDistanceMs(String neighbourId) {
            return 0;
        }
    }

    private static final class PathState {
        /** The send time of the latest marker. */
        long sentMs = Long.MIN_VALUE / 2;
        /** The send time of the latest marker that has returned. */
        long drainedMs = sentMs;
        /** An earlier time is that of another leader's marker. */
        long firstSentMs = Long.MAX_VALUE;
        /** Since when a marker has been outstanding without an answer. */
        long waitStartMs;

        long roundTripMs;
        /** The least round trip since {@link #sampleStartMs}. Markers that return together may all have met one pause. */
        long sampleMs;

        long sampleStartMs = sentMs;
        long previousSampleMs;
        /** The least of the last three samples. Faults delay two markers now and then. */
        long standingRoundTripMs;

        long queryMs;
        /** When a signal was last found to await a marker. */
        long awaitMs = sentMs;

        boolean reachedEnd;
        /** Set from the end of another path's delay until the next marker. */
        boolean mayHaveRecovered;

        boolean isAwaitingMarker() {
            return drainedMs < sentMs;
        }

        /** Markers are work too, so they become rarer while none returns, and on a slow path follow each other by a round trip. */
        boolean isMarkerDue(long minIntervalMs, long nowMs) {
            return mayHaveRecovered || nowMs - sentMs >= Math.max(minIntervalMs, getMarkerIntervalMs(nowMs));
        }

        /** Returns whether the markers are too rare for the third promise. */
        boolean isBackedOff(long nowMs) {
            return getMarkerIntervalMs(nowMs) > MAX_MARKER_INTERVAL_MS;
        }

        private long getMarkerIntervalMs(long nowMs) {
            long waitMs = isAwaitingMarker() ? nowMs - waitStartMs : 0;
            long backoffMs = Math.clamp(
                    waitMs / STANDING_ROUND_TRIP_FACTOR,
                    Math.min(waitMs / 2, MAX_MARKER_INTERVAL_MS),
                    MAX_STANDING_INTERVAL_MS);
            return Math.max(backoffMs, getPacingIntervalMs());
        }

        long getPacingIntervalMs() {
            return standingRoundTripMs >= MIN_STANDING_ROUND_TRIP_MS
                    ? Math.min(STANDING_ROUND_TRIP_FACTOR * standingRoundTripMs, MAX_STANDING_INTERVAL_MS)
                    : Math.min(roundTripMs, MAX_MARKER_INTERVAL_MS);
        }

        void recordRoundTrip(long markerSentMs, long nowMs) {
            roundTripMs = nowMs - markerSentMs;
            if (nowMs - sampleStartMs >= SLOW_ROUND_TRIP_MS) {
                standingRoundTripMs = Math.min(previousSampleMs, sampleMs);
                previousSampleMs = sampleMs;
                sampleMs = roundTripMs;
                sampleStartMs = nowMs;
            }
            sampleMs = Math.min(sampleMs, roundTripMs);
            standingRoundTripMs = Math.min(standingRoundTripMs, roundTripMs);
        }
    }

    private final Scheduler scheduler;
    private final Consumer<List<String>> drainListener;
    private final Map<List<String>, PathState> statesByPath = new HashMap<>();
    /** When a backed-off path through each neighbour has last sent a marker. */
    private final Map<String, Long> probeTimesMsByNeighbour = new HashMap<>();

    private final NeighbourQueues queues = new NeighbourQueues();
    private final PathDistances distances;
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
        this.distances = new PathDistances(scheduler, this);
    }

    public PathDistances getDistances() {
        return distances;
    }

    Transport getTransport() {
        return transport;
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
        if (state.isMarkerDue(Math.max(SLOW_ROUND_TRIP_MS, getRepetitionIntervalMs(path, state)), nowMs)) {
            sendMarker(path, state, nowMs);
        }
        return state.roundTripMs >= SLOW_ROUND_TRIP_MS
                || (state.isAwaitingMarker() && nowMs - state.waitStartMs >= SLOW_ROUND_TRIP_MS);
    }

    /** Returns whether the latest marker that {@link #isSlow} has caused found a session at every border of {@code path}. */
    public boolean isConnected(List<String> path) {
        PathState state = statesByPath.get(path);
        return path.isEmpty() || (state != null && state.reachedEnd);
    }

    /** {@code sentMs} comes from a neighbour, so it may be any value. */
    public void onMarkerReturned(List<String> path, long sentMs, boolean reachedEnd) {
        PathState state = statesByPath.get(path);
        if (state != null && sentMs > state.drainedMs && sentMs >= state.firstSentMs && sentMs <= state.sentMs) {
            long nowMs = scheduler.getMonotonicMs();
            if (state.isBackedOff(nowMs) && nowMs - sentMs < SLOW_ROUND_TRIP_MS) {
                streamBackedOffStates(path.getFirst(), nowMs).forEach(other -> other.mayHaveRecovered = other != state);
            }
            state.drainedMs = sentMs;
            state.reachedEnd = reachedEnd;
            state.recordRoundTrip(sentMs, nowMs);
            queues.recordRoundTrip(path.getFirst(), state.roundTripMs, nowMs);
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
        state.awaitMs = nowMs;
        if (state.isMarkerDue(getRepetitionIntervalMs(path, state), nowMs) || isProbeDue(path, state, nowMs)) {
            sendMarker(path, state, nowMs);
        }
        return false;
    }

    /** Returns whether the markers of {@code path} have stopped returning, so that they may be lost too. */
    boolean isMarkerOverdue(List<String> path) {
        PathState state = statesByPath.get(path);
        return state != null
                && state.isAwaitingMarker()
                && scheduler.getMonotonicMs() - state.waitStartMs >= MARKER_TIMEOUT_MS + state.getPacingIntervalMs();
    }

    /** Returns whether the queues that other markers have met behind the same neighbour explain why those of {@code path} are overdue. */
    boolean isMarkerQueued(List<String> path) {
        PathState state = statesByPath.get(path);
        return state != null
                && scheduler.getMonotonicMs() - state.waitStartMs
                        < STANDING_ROUND_TRIP_FACTOR * getQueueingMs(path.getFirst());
    }

    /** Returns the longest recent round trip of a slow path through {@code neighbourId}, or 0. It sends no marker. */
    public long getQueueingMs(String neighbourId) {
        return queues.getRoundTripMs(neighbourId, scheduler.getMonotonicMs());
    }

    /**
     * Only a marker shows that a delay has ended. So the backed-off paths through one neighbour take turns to send one at the usual rate,
     * and the first that is fast makes the others send theirs.
     */
    private boolean isProbeDue(List<String> path, PathState state, long nowMs) {
        long lastMs = Math.max(state.sentMs, probeTimesMsByNeighbour.getOrDefault(path.getFirst(), state.sentMs));
        return nowMs - lastMs >= MAX_MARKER_INTERVAL_MS
                && streamBackedOffStates(path.getFirst(), nowMs)
                        .noneMatch(other -> other.sentMs < state.sentMs && nowMs - other.awaitMs < SLOW_ROUND_TRIP_MS);
    }

    private Stream<PathState> streamBackedOffStates(String neighbourId, long nowMs) {
        return statesByPath.entrySet().stream()
                .filter(entry -> entry.getKey().getFirst().equals(neighbourId))
                .map(Map.Entry::getValue)
                .filter(state -> state.isBackedOff(nowMs));
    }

    /** Returns the least time between an outstanding marker and the next one. */
    private long getRepetitionIntervalMs(List<String> path, PathState state) {
        return state.isAwaitingMarker()
                ? Math.clamp(getQueueingMs(path.getFirst()), Outbox.MIN_INTERVAL_MS, MAX_MARKER_INTERVAL_MS)
                : 0;
    }

    private boolean acceptsMarkers(List<String> path) {
        if (!path.isEmpty() && transport.acceptsMarkers(path.getFirst())) {
            return true;
        }
        resetPath(path);
        return false;
    }

    private void sendMarker(List<String> path, PathState state, long nowMs) {
        if (state.isBackedOff(nowMs)) {
            probeTimesMsByNeighbour.put(path.getFirst(), nowMs);
        }
        state.mayHaveRecovered = false;
        if (!state.isAwaitingMarker()) {
            state.waitStartMs = nowMs;
        }
        state.sentMs = nowMs;
        state.firstSentMs = Math.min(state.firstSentMs, nowMs);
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
