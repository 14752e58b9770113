package io.bwbroker.raft.log;

import static java.nio.file.StandardOpenOption.DSYNC;

import io.bwbroker.raft.storage.DurableFiles;
import io.bwbroker.raft.storage.Sectors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * Writes consecutive frames durably to allocated segments: directly, or through a {@link MappedWindow} while they are small. A window is
 * used up before the next direct write, so the two never overlap. See journal/decisions/entry-cost.md. One thread at a time calls it.
 */
final class SegmentWriter implements AutoCloseable {
    private static final int MAX_WRITE_BYTES = 1 << 20;

    /** A mapping costs processor time for each page, so a larger frame is cheaper without one. */
    private static final int MAX_SMALL_FRAME_BYTES = 2 * Sectors.BLOCK_BYTES;

    /** A window ends at a multiple of this within its segment. */
    private static final int REGION_BYTES = 256 << 10;

    private final SegmentDirectory directory;
    private ByteBuffer writeBuffer = DurableFiles.allocateBlocks(32 << 10);
    private @Nullable Segment openSegment;
    private @Nullable FileChannel channel;
    private @Nullable MappedWindow window;

    /** The end of the region of the last direct write, which has evicted any large folio that a reader had left there. */
    private long regionEndPosition;

    SegmentWriter(SegmentDirectory directory) {
        this.directory = directory;
    }

    /** Needs one sync, unless the frame crosses the end of a segment or window, or exceeds {@link #MAX_WRITE_BYTES}. */
    void writeFrame(long framePosition, byte[] payload) throws IOException {
        int frameBytes = Sectors.getFrameBytes(payload.length);
        if (writeBuffer.capacity() < Math.min(frameBytes, MAX_WRITE_BYTES)) {
            writeBuffer = DurableFiles.allocateBlocks(Math.min(2 * frameBytes, MAX_WRITE_BYTES));
        }
        for (int offset = 0; offset < frameBytes; offset += writeBuffer.limit()) {
            long position = framePosition + offset;
            Segment segment = selectSegment(position);
            if (window == null && frameBytes <= MAX_SMALL_FRAME_BYTES && position + frameBytes < regionEndPosition) {
                window = new MappedWindow(segment, position, regionEndPosition);
            }
            long limitPosition = window != null ? window.getEndPosition() : segment.endPosition();
            long length = Math.min(frameBytes - offset, limitPosition - position);
            writeBuffer.clear().limit((int) Math.min(length, writeBuffer.capacity()));
            Sectors.encodeFrame(framePosition, payload, offset / Sectors.SECTOR_BYTES, writeBuffer);
            if (window == null) {
                writeDirectly(segment, position);
            } else {
                window.write(position, writeBuffer);
                if (position + writeBuffer.limit() == limitPosition) {
                    closeWindow();
                }
            }
        }
    }

    private Segment selectSegment(long position) throws IOException {
        Segment segment = openSegment;
        if (segment == null || !segment.contains(position)) {
            segment = directory.findSegment(position);
            closeChannel();
            openSegment = segment;
        }
        return segment;
    }

    private void writeDirectly(Segment segment, long position) throws IOException {
        if (channel == null) {
            channel = directory.openForWriting(segment, DSYNC);
        }
        long fileOffset = position - segment.startPosition();
        DurableFiles.writeFully(channel, writeBuffer, fileOffset);
        long regionEndOffset = Math.ceilDiv(fileOffset + writeBuffer.limit(), REGION_BYTES) * REGION_BYTES;
        regionEndPosition = Math.min(segment.startPosition() + regionEndOffset, segment.endPosition());
    }

    private void closeWindow() throws IOException {
        try (MappedWindow _ = window) {
            window = null;
        }
    }

    private void closeChannel() throws IOException {
        try (FileChannel _ = channel) {
            channel = null;
        }
    }

    @Override
    public void close() throws IOException {
        try {
            closeWindow();
        } finally {
            closeChannel();
        }
    }
}
