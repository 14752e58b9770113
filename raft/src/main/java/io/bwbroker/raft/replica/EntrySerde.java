package io.bwbroker.raft.replica;

import io.airlift.compress.lz4.Lz4Compressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.server.common.serialization.RecordSerde;

/**
 * The value of a library record: a type byte, followed by the state machine's entry unless it is a barrier, which may carry a {@link Membership}. A large entry is
 * compressed, which halves the bytes that a busy domain sends and syncs (journal/decisions/rate-collapse.md). Not thread-safe.
 */
final class EntrySerde implements RecordSerde<byte[]> {
    /** A record that is not passed to the state machine. It is recognized by identity. */
    static final byte[] BARRIER = new byte[0];

    /** A smaller entry occupies about one disk block either way. */
    static final int MIN_COMPRESSED_ENTRY_BYTES = 4096;

    private static final byte BARRIER_TYPE = 0;
    private static final byte ENTRY_TYPE = 1;
    /** The entry's length follows, and then the entry as one LZ4 block. */
    private static final byte COMPRESSED_ENTRY_TYPE = 2;

    private final Lz4Compressor compressor = new Lz4Compressor();

    /** Is recognized by identity, like {@link #BARRIER}. */
    private byte[] membershipBarrier = BARRIER;

    /** Returns the record to append for {@code membership}. */
    byte[] createBarrier(Membership membership) {
        membershipBarrier = membership.encode();
        return membershipBarrier;
    }

    /** Returns the entry in {@code value}, which has an accessible array, or {@link #BARRIER}. The membership of a barrier remains in {@code value}. */
    static byte[] decodeEntry(ByteBuffer value) {
        byte type = value.get();
        return switch (type) {
            case BARRIER_TYPE -> BARRIER;
            case ENTRY_TYPE -> {
                byte[] entry = new byte[value.remaining()];
                value.get(entry);
                yield entry;
            }
            case COMPRESSED_ENTRY_TYPE -> decompressEntry(value);
            default -> throw new IllegalStateException("log record has unknown type=" + type);
        };
    }

    private static byte[] decompressEntry(ByteBuffer value) {
        byte[] entry = new byte[value.getInt()];
        int length = new Lz4Decompressor()
                .decompress(
                        value.array(),
                        value.arrayOffset() + value.position(),
                        value.remaining(),
                        entry,
                        0,
                        entry.length);
        if (length != entry.length) {
            throw new IllegalStateException(
                    "compressed log record has length=" + length + ", expected " + entry.length);
        }
        return entry;
    }

    @Override
    public int recordSize(byte[] entry, ObjectSerializationCache cache) {
        return 1 + getBody(entry, cache).length;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void write(byte[] entry, ObjectSerializationCache cache, Writable output) {
        byte[] body = getBody(entry, cache);
        output.writeByte(
                entry == BARRIER || entry == membershipBarrier
                        ? BARRIER_TYPE
                        : body == entry ? ENTRY_TYPE : COMPRESSED_ENTRY_TYPE);
        output.writeByteArray(body);
    }

    /** Returns the bytes after the type: {@code entry} itself, unless compression shortens it. */
    private byte[] getBody(byte[] entry, ObjectSerializationCache cache) {
        if (entry.length < MIN_COMPRESSED_ENTRY_BYTES) {
            return entry;
        }
        byte[] body = cache.getSerializedValue(entry);
        if (body == null) {
            body = compressEntry(entry);
            cache.cacheSerializedValue(entry, body);
        }
        return body;
    }

    private byte[] compressEntry(byte[] entry) {
        int maxBlockLength = compressor.maxCompressedLength(entry.length);
        byte[] body = ByteBuffer.allocate(Integer.BYTES + maxBlockLength)
                .putInt(entry.length)
                .array();
        int length = Integer.BYTES + compressor.compress(entry, 0, entry.length, body, Integer.BYTES, maxBlockLength);
        return length < entry.length ? Arrays.copyOf(body, length) : entry;
    }

    @Override
    public byte[] read(org.apache.kafka.common.protocol.Readable input, int size) {
        return decodeEntry(input.readByteBuffer(size));
    }
}
