package io.bwbroker.core.broker;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.model.codec.EncodedMessage;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.model.store.MemoryStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Buffers, serializes and parses rows as a node's store does, for a benchmark. It has no disk, and a scan is slow. */
final class SerializingStore extends MemoryStore {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int ROW_OVERHEAD_BYTES = 96;

    private final Map<ByteString, MessageLite> bufferedRows = new HashMap<>();
    private final Map<ByteString, ByteString> serializedRows = new HashMap<>();
    private final SequencedSet<Runnable> deferredWriters = new LinkedHashSet<>();
    private long bufferedBytes;

    /** Of the rows that would reach the disk. */
    long writtenBytes;

    long writtenRowCount;

    @Override
    @SuppressWarnings("unchecked")
    public <T extends MessageLite> @Nullable T get(ByteString key, Parser<T> parser) {
        MessageLite buffered = bufferedRows.get(key);
        if (buffered != null) {
            return (T) EncodedMessage.decode(buffered);
        }
        ByteString serialized = serializedRows.get(key);
        return serialized == null ? null : RecordCodec.parseMessage(parser, serialized);
    }

    @Override
    public <T extends MessageLite> void scan(
            ByteString fromKey, ByteString toKey, Parser<T> parser, Predicate<T> visitor) {
        runDeferredWriters();
        Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
        for (ByteString key : Sets.union(bufferedRows.keySet(), serializedRows.keySet()).stream()
                .filter(key -> order.compare(fromKey, key) <= 0 && order.compare(key, toKey) < 0)
                .sorted(order)
                .toList()) {
            if (!visitor.test(Objects.requireNonNull(get(key, parser)))) {
                return;
            }
        }
    }

    @Override
    public void insert(ByteString key, MessageLite value) {
        put(key, value);
    }

    @Override
    public void put(ByteString key, MessageLite value) {
        bufferedRows.put(key, value);
        bufferedBytes += ROW_OVERHEAD_BYTES + key.size() + value.getSerializedSize();
    }

    @Override
    public void putFinal(ByteString key, MessageLite value) {
        bufferedRows.remove(key);
        writeRow(key, value);
        bufferedBytes += ROW_OVERHEAD_BYTES + key.size() + value.getSerializedSize();
    }

    @Override
    public void delete(ByteString key) {
        bufferedRows.remove(key);
        serializedRows.remove(key);
    }

    @Override
    public void deferWrites(Runnable writer) {
        deferredWriters.add(writer);
    }

    /** Call it between two entries. */
    void writeBatchIfFull() {
        if (bufferedBytes >= BATCH_BYTES) {
            runDeferredWriters();
            bufferedRows.forEach(this::writeRow);
            bufferedRows.clear();
            bufferedBytes = 0;
        }
    }

    private void runDeferredWriters() {
        while (!deferredWriters.isEmpty()) {
            deferredWriters.removeFirst().run();
        }
    }

    private void writeRow(ByteString key, MessageLite value) {
        serializedRows.put(key, value.toByteString());
        writtenBytes += key.size() + value.getSerializedSize();
        writtenRowCount++;
    }
}
