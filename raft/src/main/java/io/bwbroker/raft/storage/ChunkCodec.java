package io.bwbroker.raft.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.core.state.DomainState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The encoding of a {@link StoreSnapshot.Chunk}: a CRC32C of the rest, the format version of the state, and length-prefixed keys and
 * values. Version 1 has other keys for attempt records, which {@link StoreMigration} converts.
 */
final class ChunkCodec {
    private static final int HEADER_BYTES = 8;

    private ChunkCodec() {}

    static ByteString encodeRows(List<Row> rows) {
        ByteBuffer output =
                ByteBuffer.wrap(Row.encodeRows(HEADER_BYTES, rows)).putInt(Integer.BYTES, DomainState.FORMAT_VERSION);
        return UnsafeByteOperations.unsafeWrap(
                output.putInt(0, computeChecksum(output)).array());
    }

    /** @throws IllegalArgumentException if {@code data} is not a valid chunk */
    static List<Row> decodeRows(ByteString data) {
        ByteBuffer input = data.asReadOnlyByteBuffer().slice();
        checkArgument(
                input.remaining() >= HEADER_BYTES && input.getInt() == computeChecksum(input),
                "chunk of size=%s has a checksum mismatch",
                data.size());
        int version = input.getInt();
        checkArgument(
                version >= 1 && version <= DomainState.FORMAT_VERSION,
                "chunk has formatVersion=%s, but this release reads 1 to %s",
                version,
                DomainState.FORMAT_VERSION);
        List<Row> rows = Row.decodeRows(input);
        for (Row row : rows) {
            checkArgument(
                    row.key().length > 0 && Arrays.compareUnsigned(row.key(), Database.RESERVED_KEY_START) < 0,
                    "chunk has a reserved key");
        }
        return rows;
    }

    private static int computeChecksum(ByteBuffer chunk) {
        CRC32C checksum = new CRC32C();
        checksum.update(chunk.slice(Integer.BYTES, chunk.limit() - Integer.BYTES));
        return (int) checksum.getValue();
    }
}
