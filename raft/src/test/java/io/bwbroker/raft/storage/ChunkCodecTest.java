package io.bwbroker.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ChunkCodecTest {
    private static byte[] encodeSample() {
        return ChunkCodec.encodeRows(
                        List.of(new Row(new byte[] {1, 2}, new byte[] {3, 4, 5}), new Row(new byte[] {6}, new byte[0])))
                .toByteArray();
    }

    @Property
    void refusesAChangedByte(@ForAll @IntRange(max = 29) int index, @ForAll @IntRange(min = 1, max = 255) int mask) {
        byte[] chunk = encodeSample();
        chunk[index] ^= (byte) mask;
        assertThatIllegalArgumentException().isThrownBy(() -> ChunkCodec.decodeRows(ByteString.copyFrom(chunk)));
    }

    @Property
    void decodesExactlyOrRefusesMutationsWithAValidChecksum(
            @ForAll @IntRange(min = 4, max = 29) int index,
            @ForAll byte value,
            @ForAll @IntRange(min = 4, max = 30) int length) {
        byte[] chunk = encodeSample();
        chunk[index] = value;
        CRC32C checksum = new CRC32C();
        checksum.update(chunk, 4, length - 4);
        ByteBuffer.wrap(chunk).putInt((int) checksum.getValue());
        ByteString data = ByteString.copyFrom(chunk, 0, length);
        try {
            // Version 1 has the same encoding after the header.
            assertThat(ChunkCodec.encodeRows(ChunkCodec.decodeRows(data)).substring(8))
                    .isEqualTo(data.substring(8));
        } catch (IllegalArgumentException exception) {
            assertThat(exception).hasMessageStartingWith("chunk ");
        }
    }

    @Example
    void refusesAReservedKey() {
        ByteString data = ChunkCodec.encodeRows(List.of(new Row(Database.RESERVED_KEY_START, new byte[0])));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ChunkCodec.decodeRows(data))
                .withMessageContaining("reserved");
    }
}
