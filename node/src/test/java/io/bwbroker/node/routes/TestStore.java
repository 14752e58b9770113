package io.bwbroker.node.routes;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.model.store.MemoryStore;
import io.bwbroker.raft.storage.LogPosition;
import io.bwbroker.raft.storage.ReplicaStore;
import io.bwbroker.raft.storage.StoreSnapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** A store on the heap that counts its snapshots and the rows read from them, and can fail a read. */
final class TestStore extends MemoryStore implements ReplicaStore {
    /** The raw content of a snapshot is this many chunks of zeros, which is more than the buffers of a connection hold. */
    static final int CHUNK_COUNT = 640;

    final AtomicInteger openSnapshotCount = new AtomicInteger();
    final AtomicLong scannedRowCount = new AtomicLong();
    volatile long failingRowNumber = Long.MAX_VALUE;

    @Override
    public StoreSnapshot openSnapshot() {
        openSnapshotCount.incrementAndGet();
        Snapshot snapshot = new Snapshot();
        rows.forEach(snapshot::put);
        return snapshot;
    }

    @Override
    public void markApplied(LogPosition position) {
        throw new UnsupportedOperationException();
    }

    @Override
    public LogPosition getAppliedPosition() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<LogPosition> flush() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Import beginImport() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}

    private final class Snapshot extends MemoryStore implements StoreSnapshot {
        @Override
        public <T extends MessageLite> void scan(
                ByteString fromKey, ByteString toKey, Parser<T> parser, Predicate<T> visitor) {
            super.scan(fromKey, toKey, parser, row -> {
                if (scannedRowCount.incrementAndGet() == failingRowNumber) {
                    throw new IllegalStateException("injected read failure");
                }
                return visitor.test(row);
            });
        }

        @Override
        public LogPosition getPosition() {
            return LogPosition.START;
        }

        @Override
        public Chunk readChunk(ByteString fromKey, int maxBytes) {
            int index = fromKey.isEmpty() ? 0 : Integer.parseInt(fromKey.toStringUtf8());
            return new Chunk(
                    ByteString.copyFrom(new byte[maxBytes]),
                    index + 1 < CHUNK_COUNT ? ByteString.copyFromUtf8(Integer.toString(index + 1)) : null);
        }

        @Override
        public void close() {
            openSnapshotCount.decrementAndGet();
        }
    }
}
