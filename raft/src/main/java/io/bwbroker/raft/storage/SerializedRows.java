package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/**
 * An append-only sequence of rows in the representation of RocksDB's {@code WriteBatch} (db/write_batch.cc), which is also
 * that of its write-ahead log. A row is serialized while its message is in the processor's cache, and the writer passes all
 * rows on in one call. See journal/history-store.md.
 */
final class SerializedRows {
    /** A sequence number, which RocksDB assigns, and the row count. */
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private static final byte PUT_TAG = 1;
    private static final int INITIAL_BYTES = 4 << 10;

    private final Map<ByteString, ByteString> valuesByKey = new HashMap<>();
    private final BiConsumer<ByteString, ByteString> indexer = valuesByKey::put;
    private byte[] data = new byte[INITIAL_BYTES];
    private int length;
    private int rowCount;
    private int indexedBytes;

    /** Returns a view of the present rows for another thread, which must not add any. */
    SerializedRows createView() {
        SerializedRows view = new SerializedRows();
        view.data = data;
        view.length = length;
        view.rowCount = rowCount;
        return view;
    }

    /** Returns the size of the row. */
    int addRow(ByteString key, MessageLite value) {
        int rowBytes =
                1 + CodedOutputStream.computeBytesSizeNoTag(key) + CodedOutputStream.computeMessageSizeNoTag(value);
        if (length + rowBytes > data.length) {
            data = Arrays.copyOf(data, Math.max(4 * data.length, length + rowBytes));
        }
        try {
            CodedOutputStream output = CodedOutputStream.newInstance(data, length, rowBytes);
            output.writeRawByte(PUT_TAG);
            output.writeBytesNoTag(key);
            output.writeMessageNoTag(value);
        } catch (IOException e) {
            throw new UncheckedIOException("a row does not fit rowBytes=" + rowBytes, e);
        }
        length += rowBytes;
        rowCount++;
        return rowBytes;
    }

    /** Visits the key and the value of each row after the first {@code skippedBytes}. */
    void visitRows(int skippedBytes, BiConsumer<ByteString, ByteString> visitor) {
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(data, skippedBytes, length - skippedBytes)
                .newCodedInput();
        input.enableAliasing(true);
        try {
            while (!input.isAtEnd()) {
                input.readRawByte();
                visitor.accept(input.readBytes(), input.readBytes());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("skippedBytes=" + skippedBytes + " is not at the start of a row", e);
        }
    }

    /** Builds its index on demand, because a follower looks nothing up, and a leader only in two tables. */
    @Nullable
    ByteString findValue(ByteString key) {
        if (indexedBytes < length) {
            visitRows(indexedBytes, indexer);
            indexedBytes = length;
        }
        return valuesByKey.get(key);
    }

    static WriteBatch createBatch(Collection<SerializedRows> parts) {
        int byteCount = parts.stream().mapToInt(part -> part.length).sum();
        ByteBuffer representation =
                ByteBuffer.allocate(HEADER_BYTES + byteCount).order(ByteOrder.LITTLE_ENDIAN);
        representation
                .putLong(0)
                .putInt(parts.stream().mapToInt(part -> part.rowCount).sum());
        parts.forEach(part -> representation.put(part.data, 0, part.length));
        return new WriteBatch(representation.array());
    }
}
