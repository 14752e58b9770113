package io.bwbroker.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Random;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntrySerdeTest {
    private static final int VALUE_OFFSET = 7;

    private final EntrySerde serde = new EntrySerde();

    @ParameterizedTest
    @ValueSource(ints = {EntrySerde.MIN_COMPRESSED_ENTRY_BYTES, 65_537, 1 << 20})
    void compressesLargeEntry(int length) {
        byte[] entry = createRepetitiveEntry(length);
        ByteBuffer value = encodeEntry(entry);

        assertThat(value.remaining()).isLessThan(length / 2);
        assertThat(EntrySerde.decodeEntry(value)).isEqualTo(entry);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, EntrySerde.MIN_COMPRESSED_ENTRY_BYTES - 1})
    void writesSmallEntryUnchanged(int length) {
        assertUncompressed(createRepetitiveEntry(length));
    }

    @Test
    void writesIncompressibleEntryUnchanged() {
        byte[] entry = new byte[100_000];
        new Random(1).nextBytes(entry);

        assertUncompressed(entry);
    }

    @Test
    void keepsIdentityOfBarrier() {
        assertThat(EntrySerde.decodeEntry(encodeEntry(EntrySerde.BARRIER))).isSameAs(EntrySerde.BARRIER);
    }

    @Test
    void rejectsBlockThatIsShorterThanItsStatedLength() {
        ByteBuffer value = encodeEntry(createRepetitiveEntry(10_000)).putInt(1, 10_001);

        assertThatThrownBy(() -> EntrySerde.decodeEntry(value))
                .hasMessage("compressed log record has length=10000, expected 10001");
    }

    private void assertUncompressed(byte[] entry) {
        ByteBuffer value = encodeEntry(entry);

        assertThat(value)
                .isEqualTo(ByteBuffer.allocate(1 + entry.length)
                        .put((byte) 1)
                        .put(entry)
                        .flip());
        assertThat(EntrySerde.decodeEntry(value)).isEqualTo(entry).isNotSameAs(EntrySerde.BARRIER);
    }

    /** Returns a slice in the middle of an array, as the value of a record in a batch is. */
    private ByteBuffer encodeEntry(byte[] entry) {
        ObjectSerializationCache cache = new ObjectSerializationCache();
        int size = serde.recordSize(entry, cache);
        ByteBuffer value = ByteBuffer.allocate(size + 2 * VALUE_OFFSET).slice(VALUE_OFFSET, size);
        serde.write(entry, cache, new ByteBufferAccessor(value));
        assertThat(value.remaining()).isZero();
        return value.flip();
    }

    private static byte[] createRepetitiveEntry(int length) {
        byte[] entry = new byte[length];
        for (int index = 0; index < length; index++) {
            entry[index] = (byte) (index % 251 + index / 3000);
        }
        return entry;
    }
}
