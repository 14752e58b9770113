package io.bwbroker.raft.log;

import com.google.common.base.Preconditions;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.UnalignedMemoryRecords;
import org.apache.kafka.common.record.internal.UnalignedRecords;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.snapshot.RawSnapshotReader;
import org.apache.kafka.snapshot.RawSnapshotWriter;

/** A Raft snapshot. It holds no application state, so it stays in memory and is stored in every {@link Checkpoint}. */
public record SnapshotMarker(OffsetAndEpoch snapshotId, byte[] content) implements RawSnapshotReader {
    static final int MAX_BYTES = 64 << 10;

    @Override
    public long sizeInBytes() {
        return content.length;
    }

    @Override
    public UnalignedRecords slice(long position, int size) {
        int start = Math.toIntExact(position);
        return new UnalignedMemoryRecords(
                ByteBuffer.wrap(content).slice(start, Math.min(size, content.length - start)));
    }

    @Override
    public Records records() {
        return MemoryRecords.readableRecords(ByteBuffer.wrap(content));
    }

    public static final class Writer implements RawSnapshotWriter {
        private final OffsetAndEpoch snapshotId;
        private final Consumer<SnapshotMarker> onFrozen;
        private final ByteArrayOutputStream content = new ByteArrayOutputStream();
        private boolean frozen;

        public Writer(OffsetAndEpoch snapshotId, Consumer<SnapshotMarker> onFrozen) {
            this.snapshotId = snapshotId;
            this.onFrozen = onFrozen;
        }

        @Override
        public OffsetAndEpoch snapshotId() {
            return snapshotId;
        }

        @Override
        public long sizeInBytes() {
            return content.size();
        }

        @Override
        public void append(MemoryRecords records) {
            appendBytes(records.buffer());
        }

        @Override
        public void append(UnalignedMemoryRecords records) {
            appendBytes(records.buffer());
        }

        private void appendBytes(ByteBuffer bytes) {
            checkNotFrozen();
            Preconditions.checkArgument(
                    bytes.remaining() <= MAX_BYTES - content.size(),
                    "snapshotId=%s exceeds maxBytes=%s",
                    snapshotId,
                    MAX_BYTES);
            content.writeBytes(Utils.toArray(bytes));
        }

        @Override
        public boolean isFrozen() {
            return frozen;
        }

        @Override
        public void freeze() {
            checkNotFrozen();
            frozen = true;
            onFrozen.accept(new SnapshotMarker(snapshotId, content.toByteArray()));
        }

        private void checkNotFrozen() {
            Preconditions.checkState(!frozen, "snapshotId=%s is already frozen", snapshotId);
        }

        @Override
        public void close() {}
    }
}
