package io.bwbroker.raft.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.raft.Isolation;
import org.apache.kafka.raft.RaftLog;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.snapshot.RawSnapshotWriter;

final class TestBatches {
    private TestBatches() {}

    /** The content depends only on the parameters. */
    static MemoryRecords createBatch(long baseOffset, int epoch, int recordCount, int valueBytes) {
        Random random = new Random(baseOffset * 31 + epoch);
        SimpleRecord[] records = new SimpleRecord[recordCount];
        for (int i = 0; i < recordCount; i++) {
            byte[] value = new byte[valueBytes];
            random.nextBytes(value);
            records[i] = new SimpleRecord(1, value);
        }
        return MemoryRecords.withRecords(baseOffset, Compression.NONE, epoch, records);
    }

    static void appendAndFlush(RaftLog log, int batchCount, int valueBytes) {
        for (int i = 0; i < batchCount; i++) {
            log.appendAsLeader(createBatch(log.endOffset().offset(), 1, 1, valueBytes), 1);
            log.flush(true);
        }
    }

    static void freezeSnapshot(RawSnapshotWriter writer) {
        try (writer) {
            writer.append(createSnapshotContent(writer.snapshotId()));
            writer.freeze();
        }
    }

    static MemoryRecords createSnapshotContent(OffsetAndEpoch snapshotId) {
        return createBatch(snapshotId.offset(), snapshotId.epoch(), 1, 30);
    }

    /** Returns the bytes of each batch from the start of the log to its end. */
    static List<ByteBuffer> readAllBatches(RaftLog log) {
        List<ByteBuffer> batches = new ArrayList<>();
        for (long offset = log.startOffset(); offset < log.endOffset().offset(); ) {
            for (RecordBatch batch : log.read(offset, Isolation.UNCOMMITTED, Integer.MAX_VALUE)
                    .records
                    .batches()) {
                ByteBuffer bytes = ByteBuffer.allocate(batch.sizeInBytes());
                batch.writeTo(bytes);
                batches.add(bytes.flip());
                offset = batch.nextOffset();
            }
        }
        return batches;
    }
}
