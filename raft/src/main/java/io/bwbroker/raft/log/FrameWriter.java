package io.bwbroker.raft.log;

import static java.nio.file.StandardOpenOption.DSYNC;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.bwbroker.raft.storage.DurableFiles;
import io.bwbroker.raft.storage.FailureLatch;
import io.bwbroker.raft.storage.Sectors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Collects operations into frames and writes each frame synchronously to unused blocks, so a torn write cannot touch
 * durable data. A frame's ID is its position. The state thread calls all methods.
 */
final class FrameWriter implements AutoCloseable {
    private static final int MAX_WRITE_BYTES = 1 << 20;

    private record Frame(long position, byte[][] parts, long endOffset, long releasePosition) {}

    private final SegmentDirectory directory;
    private final SegmentAllocator allocator;
    private final FailureLatch failureLatch;
    private final Executor stateThread;
    private final AtomicReference<@Nullable Runnable> syncListener = new AtomicReference<>();
    private final SyncTimer syncTimer = new SyncTimer(System::nanoTime);
    private final WriterThread writerThread = new WriterThread(this::writeInBackground);
    private volatile long durableEndOffset;

    // The open frame, guarded by this object's monitor, which is never held during I/O.
    @GuardedBy("this")
    private final List<byte[]> parts = new ArrayList<>();

    @GuardedBy("this")
    private long framePosition;

    @GuardedBy("this")
    private int payloadLength;

    @GuardedBy("this")
    private long endOffset;

    @GuardedBy("this")
    private long releasePosition;

    // Guarded by writeLock, which orders the frames.
    private final ReentrantLock writeLock = new ReentrantLock();
    private ByteBuffer writeBuffer = DurableFiles.allocateBlocks(32 << 10);
    private @Nullable Segment openSegment;
    private @Nullable FileChannel channel;

    FrameWriter(
            SegmentDirectory directory,
            long position,
            long endOffset,
            FailureLatch failureLatch,
            Executor stateThread) {
        this.directory = directory;
        this.allocator = new SegmentAllocator(directory, failureLatch);
        this.framePosition = position;
        this.durableEndOffset = endOffset;
        this.failureLatch = failureLatch;
        this.stateThread = stateThread;
    }

    long getDurableEndOffset() {
        return durableEndOffset;
    }

    SyncTimer getSyncTimer() {
        return syncTimer;
    }

    /** Runs {@code listener} on the state thread once the background thread has made another frame durable. */
    void notifyAfterNextSync(Runnable listener) {
        syncListener.set(listener);
    }

    /** Adds an operation, after which the log ends at {@code newEndOffset}, and returns the location of its body. */
    synchronized Location append(Operation operation, byte[] body, long newEndOffset) {
        byte[] header = operation.encodeHeader(body.length);
        Location location = new Location(framePosition, payloadLength + header.length);
        parts.add(header);
        parts.add(body);
        payloadLength += header.length + body.length;
        endOffset = newEndOffset;
        return location;
    }

    /** Adds a checkpoint. Once it is durable, the frames before both it and {@code firstLivePosition} are freed. */
    synchronized void appendCheckpoint(Checkpoint checkpoint, long newEndOffset, long firstLivePosition) {
        append(Operation.CHECKPOINT, checkpoint.encode(), newEndOffset);
        releasePosition = Math.min(framePosition, firstLivePosition);
    }

    /** Returns once all operations are durable. */
    void flush() {
        writeOpenFrame();
    }

    void startFlush() {
        writerThread.requestRun();
    }

    private void writeInBackground() {
        try {
            Runnable listener = writeOpenFrame() ? syncListener.getAndSet(null) : null;
            if (listener != null) {
                stateThread.execute(listener);
            }
        } catch (RuntimeException exception) {
            failureLatch.reportFailure(exception);
        }
    }

    private synchronized @Nullable Frame closeFrame() {
        if (parts.isEmpty()) {
            return null;
        }
        Frame frame = new Frame(framePosition, parts.toArray(new byte[parts.size()][]), endOffset, releasePosition);
        framePosition += Sectors.getFrameBytes(payloadLength);
        parts.clear();
        payloadLength = 0;
        releasePosition = 0;
        return frame;
    }

    private boolean writeOpenFrame() {
        writeLock.lock();
        try {
            failureLatch.throwIfFailed();
            Frame frame = closeFrame();
            if (frame == null) {
                return false;
            }
            syncTimer.beginSync();
            writePayload(frame.position(), Bytes.concat(frame.parts()));
            syncTimer.endSync();
            durableEndOffset = frame.endOffset();
            if (frame.releasePosition() > directory.getStartPosition()) {
                allocator.releaseBefore(frame.releasePosition());
            }
            return true;
        } catch (IOException | RuntimeException | Error exception) {
            throw failureLatch.recordFailure(exception);
        } finally {
            writeLock.unlock();
        }
    }

    /** Needs one write, unless the frame crosses the end of a segment or exceeds {@link #MAX_WRITE_BYTES}. */
    private void writePayload(long position, byte[] payload) throws IOException {
        int frameBytes = Sectors.getFrameBytes(payload.length);
        allocator.awaitSpace(position + frameBytes);
        if (writeBuffer.capacity() < Math.min(frameBytes, MAX_WRITE_BYTES)) {
            writeBuffer = DurableFiles.allocateBlocks(Math.min(2 * frameBytes, MAX_WRITE_BYTES));
        }
        for (int offset = 0; offset < frameBytes; offset += writeBuffer.limit()) {
            Segment segment = openSegment;
            if (channel == null || segment == null || !segment.contains(position + offset)) {
                segment = directory.findSegment(position + offset);
                closeChannel();
                channel = directory.openForWriting(segment, DSYNC);
                openSegment = segment;
            }
            long length = Math.min(frameBytes, segment.endPosition() - position) - offset;
            writeBuffer.clear().limit((int) Math.min(length, writeBuffer.capacity()));
            Sectors.encodeFrame(position, payload, offset / Sectors.SECTOR_BYTES, writeBuffer);
            DurableFiles.writeFully(channel, writeBuffer, position + offset - segment.startPosition());
        }
    }

    private void closeChannel() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }

    @Override
    public void close() throws IOException {
        writerThread.close();
        try (allocator) {
            if (!failureLatch.hasFailed()) {
                flush();
            }
        } finally {
            closeChannel();
        }
    }
}
