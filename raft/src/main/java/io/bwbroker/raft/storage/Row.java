package io.bwbroker.raft.storage;

import com.google.common.base.Preconditions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A key and its serialized value. */
record Row(byte[] key, byte[] value) {

    static final Comparator<Row> KEY_ORDER = (first, second) -> Arrays.compareUnsigned(first.key, second.key);

    /** Returns a row that hides {@code key}. Its value is no message, because no field has the tag 0. */
    static Row createTombstone(byte[] key) {
        return new Row(key, new byte[1]);
    }

    static boolean isTombstone(byte[] value) {
        return value.length == 1 && value[0] == 0;
    }

    byte[] createSuccessorKey() {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Returns the size of the key and the value, each with a length prefix. */
    int getSize() {
        return 2 * Integer.BYTES + key.length + value.length;
    }

    /** Returns the length-prefixed keys and values of {@code rows}, after {@code headerBytes} zeros. */
    static byte[] encodeRows(int headerBytes, List<Row> rows) {
        int byteCount = headerBytes;
        for (Row row : rows) {
            byteCount += row.getSize();
        }
        ByteBuffer output = ByteBuffer.allocate(byteCount).position(headerBytes);
        for (Row row : rows) {
            output.putInt(row.key.length).put(row.key).putInt(row.value.length).put(row.value);
        }
        return output.array();
    }

    /** @throws IllegalArgumentException if the rest of {@code input} ends within a row */
    static List<Row> decodeRows(ByteBuffer input) {
        List<Row> rows = new ArrayList<>();
        while (input.hasRemaining()) {
            rows.add(new Row(readField(input), readField(input)));
        }
        return rows;
    }

    private static byte[] readField(ByteBuffer input) {
        byte[] field = new byte[readLength(input)];
        input.get(field);
        return field;
    }

    private static int readLength(ByteBuffer input) {
        int length = input.remaining() < Integer.BYTES ? -1 : input.getInt();
        Preconditions.checkArgument(length >= 0 && length <= input.remaining(), "chunk or block has a truncated row");
        return length;
    }
}
