package io.bwbroker.raft.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** The encoding of a {@link StoreSnapshot.Chunk}: a CRC32C of the rest, a version, and length-prefixed keys and values. */
final class ChunkCodec {
    static final int ROW_OVERHEAD_BYTES = 8;
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 8;

    private ChunkCodec() {}

    static ByteString encodeRows(List<Row> rows) {
        int rowBytes = rows.stream()
                .mapToInt(row -> ROW_OVERHEAD_BYTES + row.getSize())
                .sum();
        ByteBuffer output =
                ByteBuffer.allocate(HEADER_BYTES + rowBytes).putInt(0).putInt(FORMAT_VERSION);
        for (Row row : rows) {
            output.putInt(row.key().length).put(row.key());
            output.putInt(row.value().length).put(row.value());
        }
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
        checkArgument(version == FORMAT_VERSION, "chunk has unsupported formatVersion=%s", version);
        List<Row> rows = new ArrayList<>();
        while (input.hasRemaining()) {
            byte[] key = readField(input);
            checkArgument(Arrays.compareUnsigned(key, Database.RESERVED_KEY_START) < 0, "chunk has a reserved key");
            rows.add(new Row(key, readField(input)));
        }
        return rows;
    }

    private static byte[] readField(ByteBuffer input) {
        int length = input.remaining() < Integer.BYTES ? -1 : input.getInt();
        checkArgument(length >= 0 && length <= input.remaining(), "chunk has a truncated row");
        byte[] field = new byte[length];
        input.get(field);
        return field;
    }

    private static int computeChecksum(ByteBuffer chunk) {
        CRC32C checksum = new CRC32C();
        checksum.update(chunk.slice(Integer.BYTES, chunk.limit() - Integer.BYTES));
        return (int) checksum.getValue();
    }
}
