package io.bwbroker.raft.replica;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.server.common.serialization.RecordSerde;

/** The value of a library record: a type byte, followed by the state machine's entry unless it is a barrier. */
final class EntrySerde implements RecordSerde<byte[]> {
    /** A record that is not passed to the state machine. It is recognized by identity. */
    static final byte[] BARRIER = new byte[0];

    private static final byte BARRIER_TYPE = 0;
    private static final byte ENTRY_TYPE = 1;

    /** Returns the entry in {@code value}, or {@link #BARRIER}. */
    static byte[] decodeEntry(ByteBuffer value) {
        byte type = value.get();
        if (type == BARRIER_TYPE) {
            return BARRIER;
        }
        if (type != ENTRY_TYPE) {
            throw new IllegalStateException("log record has unknown type=" + type);
        }
        byte[] entry = new byte[value.remaining()];
        value.get(entry);
        return entry;
    }

    @Override
    public int recordSize(byte[] entry, ObjectSerializationCache cache) {
        return 1 + entry.length;
    }

    @Override
    public void write(byte[] entry, ObjectSerializationCache cache, Writable output) {
        output.writeByte(entry == BARRIER ? BARRIER_TYPE : ENTRY_TYPE);
        output.writeByteArray(entry);
    }

    @Override
    public byte[] read(org.apache.kafka.common.protocol.Readable input, int size) {
        return decodeEntry(input.readByteBuffer(size));
    }
}
