package io.bwbroker.raft.log;

import static io.bwbroker.raft.storage.Sectors.BLOCK_BYTES;
import static io.bwbroker.raft.storage.Sectors.PAYLOAD_BYTES;
import static io.bwbroker.raft.storage.Sectors.SECTOR_BYTES;
import static java.nio.file.StandardOpenOption.DSYNC;

import io.bwbroker.raft.storage.CorruptDataException;
import io.bwbroker.raft.storage.DurableFiles;
import io.bwbroker.raft.storage.Sectors;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Rebuilds the state of a log by replaying its frames, and erases a torn last frame. */
final class LogLoader {
    record Result(BatchIndex index, Checkpoint checkpoint, long nextFramePosition) {}

    private final SegmentDirectory directory;
    private final SectorReader reader;
    private final BatchIndex index;
    private Checkpoint checkpoint = Checkpoint.EMPTY;

    private LogLoader(SegmentDirectory directory, BatchIndex index) {
        this.index = index;
        this.directory = directory;
        this.reader = new SectorReader(directory);
    }

    /** @throws CorruptDataException if the files are in a state that no crash can produce */
    static Result loadLog(SegmentDirectory directory, BatchIndex index) throws IOException {
        return new LogLoader(directory, index).replayFrames();
    }

    private Result replayFrames() throws IOException {
        long position = directory.getStartPosition();
        for (ByteBuffer payload = readFrame(position); payload != null; payload = readFrame(position)) {
            try {
                replayOperations(position, payload);
            } catch (BufferUnderflowException | IndexOutOfBoundsException | KafkaException exception) {
                throw reader.createCorruptionException("malformed frame (" + exception + ")", position);
            }
            position += Sectors.getFrameBytes(payload.limit());
        }
        if (checkpoint == Checkpoint.EMPTY && directory.getStartPosition() > 0) {
            throw reader.createCorruptionException("missing checkpoint", directory.getStartPosition());
        }
        if (!index.isEmpty() && index.get(0).baseOffset != checkpoint.start().offset()) {
            throw reader.createCorruptionException(
                    "missing batch of offset=" + checkpoint.start().offset(), directory.getStartPosition());
        }
        eraseBlocks(position, findTornFrameEnd(position));
        if (position > 0) {
            // A process that was killed during its last write may have left it readable but not durable.
            DurableFiles.syncPath(directory.findSegment(position - 1).file());
        }
        return new Result(index, checkpoint, position);
    }

    /** Returns the payload of the frame at {@code position}, or null if the frame is absent or incomplete. */
    private @Nullable ByteBuffer readFrame(long position) throws IOException {
        Sectors.Header header = position < directory.getEndPosition() ? reader.readHeader(position) : null;
        if (header == null) {
            return null;
        }
        int frameBytes = Sectors.getFrameBytes(header.payloadLength());
        if (header.payloadLength() <= 0 || frameBytes <= 0 || frameBytes > directory.getEndPosition() - position) {
            throw reader.createCorruptionException("invalid payloadLength=" + header.payloadLength(), position);
        }
        ByteBuffer payload = ByteBuffer.allocate(frameBytes / SECTOR_BYTES * PAYLOAD_BYTES);
        return reader.readPayload(new Location(position, 0), payload) ? payload.slice(0, header.payloadLength()) : null;
    }

    private void replayOperations(long framePosition, ByteBuffer payload) {
        while (payload.hasRemaining()) {
            Operation operation = Operation.decode(payload.get());
            int bodyLength = payload.getInt();
            Location location = new Location(framePosition, payload.position());
            ByteBuffer body = payload.slice(payload.position(), bodyLength);
            payload.position(payload.position() + bodyLength);
            switch (operation) {
                case APPEND -> replayAppend(location, body);
                case TRUNCATE -> index.removeAfter(body.getLong());
                case CHECKPOINT -> {
                    checkpoint = Checkpoint.decode(body);
                    index.removeBefore(checkpoint.start().offset());
                }
            }
        }
    }

    private void replayAppend(Location location, ByteBuffer body) {
        RecordBatch batch = MemoryRecords.readableRecords(body).firstBatch();
        if (batch == null || (!index.isEmpty() && batch.baseOffset() != index.getLast().endOffset)) {
            throw reader.createCorruptionException("batch does not continue the log", location.framePosition());
        }
        index.add(new BatchIndex.Entry(batch, location, null));
    }

    /** Frames are written one at a time, so a sector of a later frame proves that this frame was once complete. */
    private long findTornFrameEnd(long framePosition) throws IOException {
        long tornEnd = framePosition;
        for (long position = framePosition; position < directory.getEndPosition(); position += SECTOR_BYTES) {
            Sectors.Header header = reader.readHeader(position);
            if (header != null) {
                if (header.frameId() != framePosition) {
                    throw reader.createCorruptionException("incomplete frame before the last", framePosition);
                }
                tornEnd = position + SECTOR_BYTES;
            }
        }
        return tornEnd;
    }

    /** The next frame gets the ID of the torn one, so their sectors must never mix. */
    private void eraseBlocks(long fromPosition, long toPosition) throws IOException {
        ByteBuffer zeros = DurableFiles.allocateBlocks(BLOCK_BYTES);
        for (long position = fromPosition; position < toPosition; position += BLOCK_BYTES) {
            Segment segment = directory.findSegment(position);
            try (FileChannel channel = directory.openForWriting(segment, DSYNC)) {
                DurableFiles.writeFully(channel, zeros.clear(), position - segment.startPosition());
            }
        }
    }
}
