package io.bwbroker.raft.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a frame, the payload of one durable write, as checksummed sectors that fill whole blocks. A disk writes a
 * sector atomically, so a torn write leaves a mix of old and new sectors that are all valid, and a checksum mismatch
 * always means damage.
 */
public final class Sectors {
    public static final int SECTOR_BYTES = 512;
    public static final int BLOCK_BYTES = 4096;
    public static final int HEADER_BYTES = 20;
    public static final int PAYLOAD_BYTES = SECTOR_BYTES - HEADER_BYTES;

    private static final byte[] ZERO_SECTOR = new byte[SECTOR_BYTES];

    /** Describes sector {@code sectorIndex} of a frame whose whole payload has {@code payloadLength} bytes. */
    public record Header(long frameId, int sectorIndex, int payloadLength) {}

    private Sectors() {}

    /** Returns the encoded size of a frame: at least one block. */
    public static int getFrameBytes(int payloadLength) {
        int blockPayloadBytes = BLOCK_BYTES / SECTOR_BYTES * PAYLOAD_BYTES;
        return Math.max(1, Math.ceilDiv(payloadLength, blockPayloadBytes)) * BLOCK_BYTES;
    }

    /** Fills {@code target} from index 0 to its limit with the frame's sectors, from {@code firstSectorIndex} on. */
    public static void encodeFrame(long frameId, byte[] payload, int firstSectorIndex, ByteBuffer target) {
        for (int start = 0; start < target.limit(); start += SECTOR_BYTES) {
            int sectorIndex = firstSectorIndex + start / SECTOR_BYTES;
            int payloadOffset = Math.min(sectorIndex * PAYLOAD_BYTES, payload.length);
            int length = Math.min(PAYLOAD_BYTES, payload.length - payloadOffset);
            target.putLong(start + 4, frameId)
                    .putInt(start + 12, sectorIndex)
                    .putInt(start + 16, payload.length)
                    .put(start + HEADER_BYTES, payload, payloadOffset, length)
                    .put(start + HEADER_BYTES + length, ZERO_SECTOR, 0, PAYLOAD_BYTES - length)
                    .putInt(start, computeChecksum(target, start));
        }
    }

    /** Returns the header of the sector at index {@code start}, or null if its checksum does not match. */
    public static @Nullable Header decodeHeader(ByteBuffer source, int start) {
        if (source.getInt(start) != computeChecksum(source, start)) {
            return null;
        }
        return new Header(source.getLong(start + 4), source.getInt(start + 12), source.getInt(start + 16));
    }

    public static boolean isZero(ByteBuffer source, int start) {
        return source.slice(start, SECTOR_BYTES).equals(ByteBuffer.wrap(ZERO_SECTOR));
    }

    /** Copies payload from the sector at index {@code start} until the sector ends or {@code target} is full. */
    public static void copyPayload(ByteBuffer source, int start, int skippedBytes, ByteBuffer target) {
        int length = Math.min(PAYLOAD_BYTES - skippedBytes, target.remaining());
        target.put(source.slice(start + HEADER_BYTES + skippedBytes, length));
    }

    private static int computeChecksum(ByteBuffer source, int start) {
        CRC32C checksum = new CRC32C();
        checksum.update(source.slice(start + 4, SECTOR_BYTES - 4));
        return (int) checksum.getValue();
    }
}
