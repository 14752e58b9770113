package io.bwbroker.core.model.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.bwbroker.proto.LogEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Serializes one {@link LogEntry} after another in a reused buffer. A record is copied on arrival, while it is in the processor's cache. */
public final class EntryEncoder {
    private byte[] records = {};
    private int size;

    public void addRecord(ByteString record) {
        int fieldBytes = CodedOutputStream.computeBytesSize(LogEntry.RECORDS_FIELD_NUMBER, record);
        if (records.length - size < fieldBytes) {
            records = Arrays.copyOf(records, 2 * (size + fieldBytes));
        }
        try {
            CodedOutputStream.newInstance(records, size, fieldBytes).writeBytes(LogEntry.RECORDS_FIELD_NUMBER, record);
        } catch (IOException e) {
            throw new UncheckedIOException("a record exceeds fieldBytes=" + fieldBytes, e);
        }
        size += fieldBytes;
    }

    /** Returns the entry with the records since the previous call. */
    public byte[] finishEntry(int formatVersion, long timeMs) {
        byte[] header = LogEntry.newBuilder()
                .setFormatVersion(formatVersion)
                .setTimeMs(timeMs)
                .build()
                .toByteArray();
        byte[] entry = Arrays.copyOf(header, header.length + size);
        System.arraycopy(records, 0, entry, header.length, size);
        size = 0;
        return entry;
    }
}
