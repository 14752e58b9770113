package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import io.bwbroker.core.api.StateMachine;
import io.bwbroker.core.model.store.KeyValueStore;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Stores each entry as a row, and checks the {@link StateMachine} contract and that all members agree with one shared
 * history of applied entries.
 */
final class HistoryStateMachine implements StateMachine {
    /** What the whole group has done, across all processes. */
    static final class History {
        final List<Long> appliedValues = new ArrayList<>();
        final Set<Integer> termsWithLeader = new HashSet<>();
        long nextValue = 1;
        private final Map<SimulatedDisk, List<Long>> appliedValuesByDisk = new HashMap<>();
        private boolean forkAllowed;

        /** The target members from each applied count on. */
        private final NavigableMap<Integer, List<String>> targetsByCount = new TreeMap<>();

        /** Makes the next entry that the group applies carry {@code nodeIds}, as a change of the configuration does. */
        void setTargetMembers(List<String> nodeIds) {
            targetsByCount.put(appliedValues.size() + 1, List.copyOf(nodeIds));
        }

        /**
         * Lets the members' entries differ, for a fault that makes the group lose some. Each member must still keep the
         * entries that it has applied from its present disk.
         */
        void allowFork() {
            forkAllowed = true;
        }

        List<Long> getAppliedValues(SimulatedDisk disk) {
            return appliedValuesByDisk.computeIfAbsent(disk, _ -> new ArrayList<>());
        }

        /** Requires only the first {@code entryCount} entries to survive, and lets terms repeat. No member may be running. */
        void rollBack(int entryCount) {
            appliedValues.subList(entryCount, appliedValues.size()).clear();
            termsWithLeader.clear();
        }
    }

    private final History history;
    private final KeyValueStore store;
    private final List<Long> localValues;
    private final Queue<Long> proposedValues = new ArrayDeque<>();
    private Runnable stateListener = () -> {};
    private int appliedCount;
    private int restoreCount;
    private boolean leading;
    private Urgency urgency = Urgency.NONE;
    private int entryBytes;
    private WeakReference<byte[]> lastProposedEntry = new WeakReference<>(null);
    private long arrivalMs = NO_DEADLINE;

    HistoryStateMachine(History history, KeyValueStore store, SimulatedDisk disk) {
        this.history = history;
        this.store = store;
        localValues = history.getAppliedValues(disk);
    }

    /** Returns the target members in this member's state. */
    List<String> getTargetMembers() {
        Map.Entry<Integer, List<String>> target = history.targetsByCount.floorEntry(appliedCount);
        return target == null ? List.of() : target.getValue();
    }

    /** {@code listener} runs whenever the state changes. */
    void setStateListener(Runnable listener) {
        stateListener = listener;
    }

    int getAppliedCount() {
        return appliedCount;
    }

    /** Returns the applied count at which the next proposed entry will have been applied. Requires leadership. */
    int getNextEntryNumber() {
        return appliedCount + proposedValues.size() + 1;
    }

    int getRestoreCount() {
        return restoreCount;
    }

    WeakReference<byte[]> getLastProposedEntry() {
        return lastProposedEntry;
    }

    /** Makes the leader propose one entry of {@code sizeBytes}. Requests merge until it is proposed. */
    void requestEntry(Urgency requestedUrgency, int sizeBytes) {
        if (leading) {
            urgency = requestedUrgency;
            entryBytes = sizeBytes;
        }
    }

    /** Adds the last record of a request that arrived at {@code requestArrivalMs} to the next entry. */
    void addRequest(long requestArrivalMs) {
        requestEntry(Urgency.AWAITED, Long.BYTES);
        arrivalMs = Math.min(arrivalMs, requestArrivalMs);
    }

    @Override
    public void restore() {
        assertThat(leading).as("leading during restore").isFalse();
        List<Long> values = new ArrayList<>();
        store.scan(createKey(0), createKey(Integer.MAX_VALUE), Int64Value.parser(), row -> values.add(row.getValue()));
        if (!history.forkAllowed) {
            assertThat(values).isEqualTo(history.appliedValues.subList(0, values.size()));
        }
        for (int index = 0; index < values.size(); index++) {
            recordValue(localValues, index, values.get(index));
        }
        appliedCount = values.size();
        restoreCount++;
        stateListener.run();
    }

    @Override
    public void applyEntry(byte[] entry) {
        long value = ByteBuffer.wrap(entry).getLong();
        if (leading) {
            assertThat(value).as("entry applied by the leader").isEqualTo(proposedValues.poll());
        }
        if (!history.forkAllowed || appliedCount == history.appliedValues.size()) {
            recordValue(history.appliedValues, appliedCount, value);
        }
        recordValue(localValues, appliedCount, value);
        store.insert(createKey(appliedCount++), Int64Value.of(value));
        stateListener.run();
    }

    @Override
    public void onLeadershipGained(int term) {
        assertThat(leading).as("leading before onLeadershipGained").isFalse();
        assertThat(history.termsWithLeader.add(term) || history.forkAllowed)
                .as("first leader of term=%s", term)
                .isTrue();
        leading = true;
    }

    @Override
    public void onLeadershipLost() {
        assertThat(leading).as("leading before onLeadershipLost").isTrue();
        leading = false;
        urgency = Urgency.NONE;
        arrivalMs = NO_DEADLINE;
        proposedValues.clear();
    }

    @Override
    public Urgency getUrgency() {
        return urgency;
    }

    @Override
    public long getDeadlineMs(int budgetMs) {
        return arrivalMs == NO_DEADLINE ? NO_DEADLINE : arrivalMs + budgetMs;
    }

    @Override
    public byte[] pollEntry() {
        assertThat(urgency).isNotEqualTo(Urgency.NONE);
        urgency = Urgency.NONE;
        arrivalMs = NO_DEADLINE;
        long value = history.nextValue++;
        proposedValues.add(value);
        // Random bytes keep their size in the log and on the network, where zeros would be compressed.
        byte[] entry = new byte[entryBytes];
        new SplittableRandom(value).nextBytes(entry);
        ByteBuffer.wrap(entry).putLong(value);
        lastProposedEntry = new WeakReference<>(entry);
        return entry;
    }

    private static void recordValue(List<Long> values, int index, long value) {
        if (index == values.size()) {
            values.add(value);
        } else if (values.get(index) != value) {
            throw new AssertionError(
                    "entry at index=" + index + " has value=" + value + ", expected " + values.get(index));
        }
    }

    private static ByteString createKey(int index) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
    }
}
