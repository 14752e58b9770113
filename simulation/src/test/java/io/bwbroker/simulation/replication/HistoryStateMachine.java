package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import io.bwbroker.core.api.StateMachine;
import io.bwbroker.core.model.store.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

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
        private boolean forkAllowed;

        /** Ends the comparison of the members' entries, for a fault that makes the group lose some. */
        void allowFork() {
            forkAllowed = true;
        }

        /** Requires only the first {@code entryCount} entries to survive, and lets terms repeat. No member may be running. */
        void rollBack(int entryCount) {
            appliedValues.subList(entryCount, appliedValues.size()).clear();
            termsWithLeader.clear();
        }
    }

    private final History history;
    private final KeyValueStore store;
    private final Queue<Long> proposedValues = new ArrayDeque<>();
    private int appliedCount;
    private int restoreCount;
    private boolean leading;
    private Urgency urgency = Urgency.NONE;
    private int entryBytes;

    HistoryStateMachine(History history, KeyValueStore store) {
        this.history = history;
        this.store = store;
    }

    int getAppliedCount() {
        return appliedCount;
    }

    int getRestoreCount() {
        return restoreCount;
    }

    /** Makes the leader propose one entry of {@code sizeBytes}. Requests merge until it is proposed. */
    void requestEntry(Urgency requestedUrgency, int sizeBytes) {
        if (leading) {
            urgency = requestedUrgency;
            entryBytes = sizeBytes;
        }
    }

    @Override
    public void restore() {
        assertThat(leading).as("leading during restore").isFalse();
        List<Long> values = new ArrayList<>();
        store.scan(createKey(0), createKey(Integer.MAX_VALUE), Int64Value.parser(), row -> values.add(row.getValue()));
        if (!history.forkAllowed) {
            assertThat(values).isEqualTo(history.appliedValues.subList(0, values.size()));
        }
        appliedCount = values.size();
        restoreCount++;
    }

    @Override
    public void applyEntry(byte[] entry) {
        long value = ByteBuffer.wrap(entry).getLong();
        if (leading) {
            assertThat(value).as("entry applied by the leader").isEqualTo(proposedValues.poll());
        }
        if (appliedCount == history.appliedValues.size()) {
            history.appliedValues.add(value);
        } else if (!history.forkAllowed && history.appliedValues.get(appliedCount) != value) {
            throw new AssertionError("entry at index=" + appliedCount + " has value=" + value + ", expected "
                    + history.appliedValues.get(appliedCount));
        }
        store.insert(createKey(appliedCount++), Int64Value.of(value));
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
        proposedValues.clear();
    }

    @Override
    public Urgency getUrgency() {
        return urgency;
    }

    @Override
    public byte[] pollEntry() {
        assertThat(urgency).isNotEqualTo(Urgency.NONE);
        urgency = Urgency.NONE;
        long value = history.nextValue++;
        proposedValues.add(value);
        return ByteBuffer.allocate(entryBytes).putLong(value).array();
    }

    private static ByteString createKey(int index) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
    }
}
