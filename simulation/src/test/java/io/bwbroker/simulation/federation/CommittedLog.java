package io.bwbroker.simulation.federation;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.model.store.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The entries that any node of one domain has applied, with their effects. It checks that all replicas agree. */
public final class CommittedLog {
    /** {@code value} is null for a deletion. */
    public record Write(ByteString key, MessageLite value) {}

    private record Entry(byte[] content, List<Write> writes) {}

    private final List<Entry> entries = new ArrayList<>();
    private final Consumer<List<Write>> listener;
    private int lossCount;

    /** {@code listener} receives the visible writes of each entry once, when the first node has applied it. */
    CommittedLog(Consumer<List<Write>> listener) {
        this.listener = listener;
    }

    public int getSize() {
        return entries.size();
    }

    public long sumEntryBytes() {
        return entries.stream().mapToLong(entry -> entry.content().length).sum();
    }

    /** Forgets the entries from {@code index} on, as a domain does that loses all of its disks. */
    void truncate(int index) {
        entries.subList(index, entries.size()).clear();
        lossCount++;
    }

    /** Returns how often the domain has lost all of its disks. */
    public int getLossCount() {
        return lossCount;
    }

    void recordApplication(
            SimulatedNode node, int index, byte[] content, List<Write> writes, Supplier<List<Write>> visibleWrites) {
        if (index == entries.size()) {
            entries.add(new Entry(content, writes));
            listener.accept(visibleWrites.get());
            return;
        }
        Entry expected = entries.get(index);
        verify(Arrays.equals(content, expected.content()), "%s applied a different entry at index=%s", node, index);
        verify(
                writes.equals(expected.writes()),
                "%s wrote %s for index=%s, but another replica wrote %s",
                node,
                writes,
                index,
                expected.writes());
    }

    /** Writes the effects of the entries in {@code [fromIndex, toIndex)} to {@code store}. */
    void copyWrites(int fromIndex, int toIndex, KeyValueStore store) {
        for (Entry entry : entries.subList(fromIndex, toIndex)) {
            for (Write write : entry.writes()) {
                if (write.value() == null) {
                    store.delete(write.key());
                } else {
                    store.put(write.key(), write.value());
                }
            }
        }
        ObservedStore.writeAppliedCount(store, toIndex);
    }
}
