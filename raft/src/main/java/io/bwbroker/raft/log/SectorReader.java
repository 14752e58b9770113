package io.bwbroker.raft.log;

import static io.bwbroker.raft.storage.Sectors.PAYLOAD_BYTES;
import static io.bwbroker.raft.storage.Sectors.SECTOR_BYTES;

import io.bwbroker.raft.storage.CorruptDataException;
import io.bwbroker.raft.storage.Sectors;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads and verifies sectors through a read-ahead buffer. Use it only for sectors written before its creation. */
final class SectorReader {
    private static final int BUFFER_BYTES = 128 << 10;

    private final SegmentDirectory directory;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
    private long bufferPosition;

    SectorReader(SegmentDirectory directory) {
        this.directory = directory;
    }

    /**
     * Returns the header of the sector at {@code position}, or null if the sector is unused: zero, or left from before
     * its file was recycled.
     *
     * @throws CorruptDataException if the sector is damaged
     */
    Sectors.@Nullable Header readHeader(long position) throws IOException {
        if (position < bufferPosition || position >= bufferPosition + buffer.limit()) {
            bufferPosition = position;
            buffer.clear().limit((int) Math.min(BUFFER_BYTES, directory.getEndPosition() - position));
            directory.read(position, buffer);
        }
        int start = (int) (position - bufferPosition);
        Sectors.Header header = Sectors.decodeHeader(buffer, start);
        if (header == null) {
            if (Sectors.isZero(buffer, start)) {
                return null;
            }
            throw createCorruptionException("checksum mismatch", position);
        }
        long writtenPosition = header.frameId() + (long) header.sectorIndex() * SECTOR_BYTES;
        if (writtenPosition == position) {
            return header;
        }
        if (writtenPosition < directory.findSegment(position).startPosition()) {
            return null;
        }
        throw createCorruptionException("sector of position=" + writtenPosition, position);
    }

    /** Fills {@code target} with the payload from {@code location} on. Returns false if a sector of it is absent. */
    boolean readPayload(Location location, ByteBuffer target) throws IOException {
        int skippedBytes = location.payloadOffset() % PAYLOAD_BYTES;
        for (long position = location.getSectorPosition(); target.hasRemaining(); position += SECTOR_BYTES) {
            Sectors.Header header = readHeader(position);
            if (header == null || header.frameId() != location.framePosition()) {
                return false;
            }
            Sectors.copyPayload(buffer, (int) (position - bufferPosition), skippedBytes, target);
            skippedBytes = 0;
        }
        return true;
    }

    CorruptDataException createCorruptionException(String cause, long position) {
        Segment segment = directory.findSegment(position);
        return new CorruptDataException("log is damaged: " + cause + " in file=" + segment.file() + " at byte "
                + (position - segment.startPosition()));
    }
}
