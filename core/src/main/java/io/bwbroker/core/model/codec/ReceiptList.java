package io.bwbroker.core.model.codec;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.flat.FlatBuffer;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Sealed receipts in one array, each preceded by its length. Immutable. */
public final class ReceiptList extends AbstractList<ByteString> {
    public static final ReceiptList EMPTY = new ReceiptList(new byte[0], 0);

    final byte[] bytes;
    private final int count;

    private ReceiptList(byte[] bytes, int count) {
        this.bytes = bytes;
        this.count = count;
    }

    public static ReceiptList copyOf(List<ByteString> receipts) {
        if (receipts instanceof ReceiptList flat) {
            return flat;
        }
        byte[] bytes = new byte[receipts.size() * Integer.BYTES + sumContentBytes(receipts)];
        int offset = 0;
        for (ByteString receipt : receipts) {
            offset = writeReceipt(receipt, bytes, offset);
        }
        return new ReceiptList(bytes, receipts.size());
    }

    /** Takes ownership of {@code bytes}. Throws {@link IndexOutOfBoundsException} unless they consist of whole receipts. */
    static ReceiptList wrapBytes(byte[] bytes) {
        int count = 0;
        for (int offset = 0; offset < bytes.length; count++) {
            offset = getEnd(bytes, offset);
        }
        return count == 0 ? EMPTY : new ReceiptList(bytes, count);
    }

    public ReceiptList withReceipt(ByteString receipt) {
        byte[] extended = Arrays.copyOf(bytes, bytes.length + Integer.BYTES + receipt.size());
        writeReceipt(receipt, extended, bytes.length);
        return new ReceiptList(extended, count + 1);
    }

    /** Returns the sum of the sizes of {@code receipts}. */
    public static int sumContentBytes(List<ByteString> receipts) {
        if (receipts instanceof ReceiptList flat) {
            return flat.bytes.length - flat.count * Integer.BYTES;
        }
        int byteCount = 0;
        for (int index = 0; index < receipts.size(); index++) {
            byteCount += receipts.get(index).size();
        }
        return byteCount;
    }

    @Override
    public int size() {
        return count;
    }

    @Override
    public ByteString get(int index) {
        int offset = 0;
        for (int remaining = Objects.checkIndex(index, count); remaining > 0; remaining--) {
            offset = getEnd(bytes, offset);
        }
        return ByteString.copyFrom(bytes, offset + Integer.BYTES, getEnd(bytes, offset) - offset - Integer.BYTES);
    }

    private static int getEnd(byte[] bytes, int offset) {
        int length = new FlatBuffer(bytes).getInt(offset, ByteOrder.LITTLE_ENDIAN);
        return Objects.checkFromIndexSize(offset + Integer.BYTES, length, bytes.length) + length;
    }

    private static int writeReceipt(ByteString receipt, byte[] bytes, int offset) {
        new FlatBuffer(bytes).putInt(offset, receipt.size(), ByteOrder.LITTLE_ENDIAN);
        receipt.copyTo(bytes, offset + Integer.BYTES);
        return offset + Integer.BYTES + receipt.size();
    }
}
