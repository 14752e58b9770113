package io.bwbroker.simulation.replication;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.raft.storage.LogPosition;
import io.bwbroker.raft.storage.ReplicaStore;
import io.bwbroker.raft.storage.StoreSnapshot;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * A store that loses everything after its last flush when the process ends. A row that was flushed and has not changed
 * or been prefetched since is not resident.
 */
final class SimulatedStore implements ReplicaStore {
    private final SimulatedDisk disk;
    private final Executor diskThread;
    private final Set<ByteString> prefetchedKeys = new HashSet<>();
    private View current;

    /** {@code diskThread} runs a task on the state thread after the duration of a disk access. */
    SimulatedStore(SimulatedDisk disk, Executor diskThread) {
        this.disk = disk;
        this.diskThread = diskThread;
        current = new View(disk.storeRows, disk.storePosition);
    }

    @Override
    public <T extends MessageLite> T get(ByteString key, Parser<T> parser) {
        return current.get(key, parser);
    }

    @Override
    public <T extends MessageLite> void scan(
            ByteString fromKey, ByteString toKey, Parser<T> parser, Predicate<T> visitor) {
        current.scan(fromKey, toKey, parser, visitor);
    }

    @Override
    public void insert(ByteString key, MessageLite value) {
        if (current.rows.put(key, value.toByteString()) != null) {
            throw new AssertionError("insert of a key that exists: key=" + key);
        }
    }

    @Override
    public void put(ByteString key, MessageLite value) {
        current.rows.put(key, value.toByteString());
    }

    @Override
    public void delete(ByteString key) {
        current.rows.remove(key);
    }

    @Override
    public boolean isResident(ByteString key) {
        ByteString flushedValue = disk.storeRows.get(key);
        return flushedValue == null || !flushedValue.equals(current.rows.get(key)) || prefetchedKeys.contains(key);
    }

    @Override
    public void prefetch(ByteString key, Runnable onLoaded) {
        diskThread.execute(() -> {
            prefetchedKeys.add(key);
            onLoaded.run();
        });
    }

    @Override
    public void markApplied(LogPosition position) {
        current.position = position;
    }

    @Override
    public LogPosition getAppliedPosition() {
        return current.position;
    }

    @Override
    public CompletableFuture<LogPosition> flush() {
        View flushed = openSnapshot();
        return CompletableFuture.supplyAsync(
                () -> {
                    if (flushed.position.offset() > disk.storePosition.offset()) {
                        writeToDisk(flushed);
                    }
                    return flushed.position;
                },
                diskThread);
    }

    private void writeToDisk(View view) {
        disk.storeRows = view.rows;
        disk.storePosition = view.position;
    }

    @Override
    public View openSnapshot() {
        return new View(current.rows, current.position);
    }

    @Override
    public Import beginImport() {
        NavigableMap<ByteString, ByteString> rows = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        return new Import() {
            @Override
            public CompletableFuture<Void> addChunk(ByteString data) {
                ByteBuffer input = data.asReadOnlyByteBuffer();
                while (input.hasRemaining()) {
                    rows.put(ByteString.copyFrom(input, input.getInt()), ByteString.copyFrom(input, input.getInt()));
                }
                return CompletableFuture.runAsync(() -> {}, diskThread);
            }

            @Override
            public CompletableFuture<Void> install(LogPosition position) {
                return CompletableFuture.runAsync(
                        () -> {
                            current = new View(rows, position);
                            writeToDisk(openSnapshot());
                        },
                        diskThread);
            }

            @Override
            public void cancel() {}
        };
    }

    @Override
    public void close() {}

    static final class View implements StoreSnapshot {
        private final NavigableMap<ByteString, ByteString> rows;
        private LogPosition position;

        private View(NavigableMap<ByteString, ByteString> rows, LogPosition position) {
            this.rows = new TreeMap<>(rows);
            this.position = position;
        }

        @Override
        public <T extends MessageLite> T get(ByteString key, Parser<T> parser) {
            ByteString value = rows.get(key);
            return value == null ? null : parseValue(value, parser);
        }

        @Override
        public <T extends MessageLite> void scan(
                ByteString fromKey, ByteString toKey, Parser<T> parser, Predicate<T> visitor) {
            for (ByteString value : rows.subMap(fromKey, toKey).values()) {
                if (!visitor.test(parseValue(value, parser))) {
                    return;
                }
            }
        }

        @Override
        public LogPosition getPosition() {
            return position;
        }

        @Override
        public Chunk readChunk(ByteString fromKey, int maxBytes) {
            ByteArrayDataOutput output = ByteStreams.newDataOutput();
            int byteCount = 0;
            for (Map.Entry<ByteString, ByteString> row : rows.tailMap(fromKey).entrySet()) {
                if (byteCount >= maxBytes) {
                    return new Chunk(ByteString.copyFrom(output.toByteArray()), row.getKey());
                }
                for (ByteString field : List.of(row.getKey(), row.getValue())) {
                    output.writeInt(field.size());
                    output.write(field.toByteArray());
                    byteCount += field.size();
                }
            }
            return new Chunk(ByteString.copyFrom(output.toByteArray()), null);
        }

        @Override
        public void close() {}

        private static <T extends MessageLite> T parseValue(ByteString value, Parser<T> parser) {
            try {
                return parser.parseFrom(value);
            } catch (InvalidProtocolBufferException exception) {
                throw new AssertionError("a row was read with the wrong parser", exception);
            }
        }
    }
}
