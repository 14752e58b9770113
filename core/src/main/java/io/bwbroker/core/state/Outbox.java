package io.bwbroker.core.state;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The signals that this domain owes its neighbours. One is repeated only if it can have been lost: in a new session, or once a marker of the
 * {@link PathMonitor} has overtaken it. Toward a silent path only a few are kept, and a {@link Sweep} derives the rest from the replicated
 * state again when the path answers. See journal/decisions/transaction-and-outbox.md.
 */
public final class Outbox {
    public static final long MIN_INTERVAL_MS = 300;

    /** An entry without an answer for this long has stalled, and a path without any is silent. */
    private static final long MAX_INTERVAL_MS = 1000;

    private static final int ROUND_TRIP_FACTOR = 3;
    private static final int PROBES_PER_SILENT_PATH = 8;
    /** For each path and second, of the signals that a marker has overtaken again. Most of those wait for something else. */
    private static final int MAX_REPETITION_RATE = 32;
    /** For each neighbour and second, of the signals that are a deadline old on paths whose markers do not return. */
    private static final int BACKSTOP_RATE = 1;

    /** One signal that awaits its answer. */
    public abstract static class Entry {
        private @Nullable Outbox outbox;
        private Entry previous = this;
        private Entry next = this;
        private long firstSendMs;
        private long lastSendMs;
        /** Set from a timeout until the next answer. */
        private @Nullable OverduePath path;
        /** The sweep whose pass has added this entry. */
        private @Nullable Sweep<?> tracker;
        /** The sources of the entries that this one has replaced. Their passes wait for its answer. */
        private ImmutableSet<Sweep<?>> inheritedSources = ImmutableSet.of();

        private @Nullable List<String> signalPath;
        /** Whether the signal has been repeated, or has been left to its first repetition. */
        private boolean repeated;

        private boolean repeatedAfterDrain;
        private boolean outsideWindow;
        private boolean stalled;

        /** Sends or repeats the signal. It may end the entry. */
        protected abstract void send();

        protected abstract String getNeighbourId();

        protected void repeatAfterTimeout() {
            send();
        }

        /** Returns the domains that the answer depends on. */
        protected List<String> getDomains() {
            return List.of(getNeighbourId());
        }

        /** Returns the domains that the signal crosses, in order and without this one. */
        protected List<String> listSignalPath() {
            return List.of(getNeighbourId());
        }

        /** Returns whether no answer is needed any more. The entry then ends in place of its next repetition. */
        protected boolean isObsolete() {
            return false;
        }

        /** Called at most once. */
        protected void onStalled() {}

        /** Returns the sweep that can find the work again, or null if the entry must stay in memory. */
        protected @Nullable Sweep<?> getSource() {
            return null;
        }

        /** Called when the entry is left to its source. */
        protected void onEvicted() {}

        public final boolean hasStalled() {
            return stalled;
        }

        /** Such an entry stalls after the current handler, and may then be evicted, so waiting for it would only add it again. */
        public final boolean isOnSilentPath() {
            return outbox != null && outbox.isSilent(this);
        }

        public final List<String> getSignalPath() {
            if (signalPath == null) {
                signalPath = listSignalPath();
            }
            return signalPath;
        }

        public final long getFirstSendMs() {
            return firstSendMs;
        }

        public final long getLastSendMs() {
            return lastSendMs;
        }

        /** Reports that no answer is to be expected soon. */
        public final void markStalled() {
            if (!stalled) {
                stalled = true;
                if (outbox != null && path == null) {
                    outbox.addToPath(this);
                }
                onStalled();
            }
        }

        /** Reports an answer that asks for a repetition. The entry then leaves the window of its sweep, and is no evidence that its path is silent. */
        public final void markDeferred() {
            if (outbox != null) {
                leaveWindow(this);
            }
            if (outbox != null && path != null) {
                OverduePath overduePath = path;
                removeFromPath(this);
                outbox.resumeSweeps(overduePath, this, /* answered= */ false);
            }
        }

        /** Ends the repetition, because the path has answered. It does nothing if the entry is not in an outbox. */
        public final void complete() {
            if (outbox != null) {
                outbox.removeEntry(this, /* answered= */ true);
            }
        }

        /** As {@link #complete}, without an answer from the whole path. */
        public final void cancel() {
            if (outbox != null) {
                outbox.removeEntry(this, /* answered= */ false);
            }
        }
    }

    /** An entry whose signal concerns one attempt, and goes downstream unless {@link #getNeighbourId} is overridden. */
    public abstract static class AttemptEntry extends Entry {
        public final LocalAttempt local;

        protected AttemptEntry(LocalAttempt local) {
            this.local = local;
        }

        @Override
        protected String getNeighbourId() {
            return local.getDownstreamDomain();
        }

        @Override
        protected List<String> getDomains() {
            return local.attempt().getDomainsList();
        }

        @Override
        protected List<String> listSignalPath() {
            return getNeighbourId().equals(local.getDownstreamDomain())
                    ? local.listDownstreamDomains()
                    : local.listUpstreamDomains();
        }
    }

    /** A path with entries that have timed out. It is no neighbour, because a dead carrier must delay only what crosses it. */
    private static final class OverduePath {
        final Set<Sweep<?>> interruptedSweeps = new LinkedHashSet<>();
        /** Entries with a source that stay in memory, so that their answer ends the silence. */
        final Set<Entry> probes = new HashSet<>();

        int entryCount;
        long silenceStartMs;
    }

    private final Scheduler scheduler;
    private final Scheduler.PeriodicCheck timeoutCheck;
    private final PathMonitor pathMonitor;
    private final RepetitionLimit repetitionLimit = new RepetitionLimit(MAX_REPETITION_RATE);
    private final RepetitionLimit backstopLimit = new RepetitionLimit(BACKSTOP_RATE);
    /** The entries that were due at the last check, and await a marker. */
    private final Map<List<String>, List<Entry>> dueEntriesByPath = new HashMap<>();

    private final Map<List<String>, OverduePath> overduePaths = new HashMap<>();

    /** The sentinel of a circular list, in the order of the last send. */
    private final Entry head = new Entry() {
        @Override
        protected void send() {}

        @Override
        protected String getNeighbourId() {
            return "";
        }
    };

    private @Nullable Sweep<?> currentTracker;
    private long slowestRoundTripMs;
    private long slowestExpiryMs;

    Outbox(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.timeoutCheck = scheduler.createPeriodicCheck(this::checkTimeouts);
        this.pathMonitor = new PathMonitor(scheduler, this::onPathDrained);
    }

    public PathMonitor getPathMonitor() {
        return pathMonitor;
    }

    /** Sends the signal of {@code entry}, which is new, and repeats it until it ends. */
    public void add(Entry entry) {
        register(entry);
        entry.send();
        if (entry.outbox != null && isSilent(entry)) {
            // The caller may not have finished with the entry.
            scheduler.enqueue(() -> handleTimeout(entry));
        }
    }

    /** As {@link #add}, and ends {@code earlier}. That is no answer, so the source of {@code earlier} completes only after {@code entry}. */
    public void replace(Entry earlier, Entry entry) {
        if (earlier.outbox != null) {
            ImmutableSet.Builder<Sweep<?>> sources =
                    ImmutableSet.<Sweep<?>>builder().addAll(earlier.inheritedSources);
            if (earlier.tracker != null && earlier.tracker == earlier.getSource()) {
                sources.add(earlier.tracker);
            }
            entry.inheritedSources = sources.build();
            entry.inheritedSources.forEach(source -> source.countEntries(1, 0));
            earlier.cancel();
        }
        add(entry);
    }

    /** As {@link #add}, for a signal that is needed only after a loss. It is first sent when a repetition would be. */
    public void addUnsent(Entry entry) {
        register(entry);
        entry.repeated = true;
    }

    private void register(Entry entry) {
        entry.outbox = this;
        entry.firstSendMs = scheduler.getMonotonicMs();
        entry.tracker = currentTracker;
        if (currentTracker != null) {
            currentTracker.countEntries(1, 1);
        }
        timeoutCheck.ensureScheduled();
        moveToEnd(entry, entry.firstSendMs);
    }

    /** Repeats what the previous session may have lost. */
    public void onNeighbourConnected(String neighbourId) {
        long nowMs = scheduler.getMonotonicMs();
        for (Entry entry : listEntries(nowMs)) {
            if (entry.outbox != null && entry.getNeighbourId().equals(neighbourId)) {
                moveToEnd(entry, nowMs);
                entry.send();
            }
        }
    }

    /** Keeps signals that merely wait in a queue from being repeated. */
    public void recordRoundTrip(long roundTripMs, long nowMs) {
        if (roundTripMs >= slowestRoundTripMs || nowMs >= slowestExpiryMs) {
            slowestRoundTripMs = roundTripMs;
            slowestExpiryMs = nowMs + roundTripMs + MIN_INTERVAL_MS;
        }
    }

    /** Counts the entries that {@code action} adds against the window of {@code sweep}. */
    void trackEntries(Sweep<?> sweep, Runnable action) {
        Sweep<?> outer = currentTracker;
        currentTracker = sweep;
        action.run();
        currentTracker = outer;
    }

    private boolean checkTimeouts() {
        long nowMs = scheduler.getMonotonicMs();
        long queueingMs =
                nowMs < slowestExpiryMs ? Math.min(ROUND_TRIP_FACTOR * slowestRoundTripMs, Limits.DEADLINE_MS) : 0;
        dueEntriesByPath.clear();
        for (Entry entry : listEntries(nowMs - Math.max(MIN_INTERVAL_MS, queueingMs))) {
            checkEntry(entry, nowMs);
        }
        return head.next != head;
    }

    private void onPathDrained(List<String> signalPath) {
        long nowMs = scheduler.getMonotonicMs();
        for (Entry entry : Objects.requireNonNullElse(dueEntriesByPath.remove(signalPath), List.<Entry>of())) {
            checkEntry(entry, nowMs);
        }
    }

    private void checkEntry(Entry entry, long nowMs) {
        long idleMs = nowMs - entry.lastSendMs;
        if (entry.outbox == null
                || idleMs < Math.clamp((nowMs - entry.firstSendMs) / 2, MIN_INTERVAL_MS, MAX_INTERVAL_MS)) {
            return;
        }
        if (entry.isObsolete()) {
            entry.cancel();
            return;
        }
        List<String> signalPath = entry.getSignalPath();
        boolean drained = pathMonitor.hasDrained(signalPath, entry.lastSendMs);
        if (!drained) {
            dueEntriesByPath.computeIfAbsent(signalPath, _ -> new ArrayList<>()).add(entry);
            if (idleMs < Limits.DEADLINE_MS || !pathMonitor.isMarkerOverdue(signalPath)) {
                return;
            }
        }
        handleTimeout(entry);
        if (entry.outbox != null && mayRepeat(entry, drained, nowMs)) {
            entry.repeated = true;
            entry.repeatedAfterDrain = drained;
            moveToEnd(entry, nowMs);
            entry.repeatAfterTimeout();
        }
    }

    private boolean mayRepeat(Entry entry, boolean drained, long nowMs) {
        return drained
                ? !entry.repeated || repetitionLimit.tryAcquire(entry.getSignalPath(), nowMs)
                : !pathMonitor.isMarkerQueued(entry.getSignalPath())
                        && backstopLimit.tryAcquire(List.of(entry.getNeighbourId()), nowMs);
    }

    private void handleTimeout(Entry entry) {
        if (entry.outbox == null) {
            return;
        }
        OverduePath path = entry.path != null ? entry.path : addToPath(entry);
        if (isSilent(entry) || scheduler.getMonotonicMs() - entry.firstSendMs >= MAX_INTERVAL_MS) {
            entry.markStalled();
        }
        Sweep<?> source = entry.outbox != null && isSilent(entry) ? entry.getSource() : null;
        if (source != null && path.probes.size() < PROBES_PER_SILENT_PATH) {
            path.probes.add(entry);
        } else if (source != null && !path.probes.contains(entry)) {
            for (Sweep<?> interrupted : Iterables.concat(List.of(source), entry.inheritedSources)) {
                interrupted.markInterrupted();
                path.interruptedSweeps.add(interrupted);
            }
            detachEntry(entry);
            entry.onEvicted();
        }
    }

    private OverduePath addToPath(Entry entry) {
        OverduePath path = overduePaths.computeIfAbsent(entry.getDomains(), _ -> new OverduePath());
        if (path.entryCount++ == 0) {
            path.silenceStartMs = scheduler.getMonotonicMs();
        }
        entry.path = path;
        leaveWindow(entry);
        return path;
    }

    private static void leaveWindow(Entry entry) {
        if (entry.tracker != null && !entry.outsideWindow) {
            entry.tracker.countEntries(0, -1);
        }
        entry.outsideWindow = true;
    }

    private static void removeFromPath(Entry entry) {
        if (entry.path != null) {
            entry.path.entryCount--;
            entry.path.probes.remove(entry);
            entry.path = null;
        }
    }

    private void removeEntry(Entry entry, boolean answered) {
        if (entry.repeatedAfterDrain) {
            repetitionLimit.recordSuccess(entry.getSignalPath());
        }
        OverduePath path = findPath(entry);
        detachEntry(entry);
        if (path != null) {
            resumeSweeps(path, entry, answered);
        }
    }

    /** Called after {@code entry} has left {@code path}. */
    private void resumeSweeps(OverduePath path, Entry entry, boolean answered) {
        if (answered || path.entryCount == 0) {
            path.silenceStartMs = scheduler.getMonotonicMs();
            path.interruptedSweeps.forEach(sweep -> scheduler.enqueue(sweep::start));
            path.interruptedSweeps.clear();
            if (path.entryCount == 0) {
                overduePaths.remove(entry.getDomains());
            }
        }
    }

    private void detachEntry(Entry entry) {
        entry.outbox = null;
        unlinkEntry(entry);
        removeFromPath(entry);
        if (entry.tracker != null) {
            entry.tracker.countEntries(-1, entry.outsideWindow ? 0 : -1);
        }
        entry.inheritedSources.forEach(source -> source.countEntries(-1, 0));
    }

    private void moveToEnd(Entry entry, long nowMs) {
        unlinkEntry(entry);
        entry.previous = head.previous;
        entry.next = head;
        head.previous.next = entry;
        head.previous = entry;
        entry.lastSendMs = nowMs;
    }

    private static void unlinkEntry(Entry entry) {
        entry.previous.next = entry.next;
        entry.next.previous = entry.previous;
        entry.previous = entry;
        entry.next = entry;
    }

    /** Returns a copy, because sending may add and remove entries. */
    private List<Entry> listEntries(long maxLastSendMs) {
        List<Entry> entries = new ArrayList<>();
        for (Entry entry = head.next; entry != head && entry.lastSendMs <= maxLastSendMs; entry = entry.next) {
            entries.add(entry);
        }
        return entries;
    }

    private @Nullable OverduePath findPath(Entry entry) {
        return overduePaths.isEmpty() ? null : overduePaths.get(entry.getDomains());
    }

    private boolean isSilent(Entry entry) {
        OverduePath path = findPath(entry);
        return path != null
                && scheduler.getMonotonicMs() - path.silenceStartMs >= MAX_INTERVAL_MS
                && !pathMonitor.isSlow(entry.getSignalPath());
    }
}
