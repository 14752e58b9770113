package io.bwbroker.node.storage;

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
import java.util.function.BiConsumer;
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

    private byte[] data = new byte[INITIAL_BYTES];
    private int length = HEADER_BYTES;
    private int rowCount;

    /** Returns a view of the present rows for another thread, which must not add any. */
    SerializedRows createView() {
        SerializedRows view = new SerializedRows();
        view.data = data;
        view.length = length;
        view.rowCount = rowCount;
        return view;
    }

    int getByteCount() {
        return length - HEADER_BYTES;
    }

    void addRow(ByteString key, MessageLite value) {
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
    }

    /** Visits the key and the value of each row after the first {@code skippedBytes}, an earlier {@link #getByteCount}. */
    void visitRows(int skippedBytes, BiConsumer<ByteString, ByteString> visitor) {
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(
                        data, HEADER_BYTES + skippedBytes, getByteCount() - skippedBytes)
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

    WriteBatch createBatch() {
        byte[] representation = Arrays.copyOf(data, length);
        ByteBuffer.wrap(representation).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, rowCount);
        return new WriteBatch(representation);
    }
}
