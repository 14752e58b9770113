package io.bwbroker.node.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class FrameDecoderTest {
    private static final int MAX_PAYLOAD_BYTES = 100;

    /** Encodes the decoded frames again. */
    private static final class RecordingHandler implements FrameDecoder.Handler {
        final ByteArrayOutputStream frames = new ByteArrayOutputStream();

        @Override
        public int getMaxPayloadBytes() {
            return MAX_PAYLOAD_BYTES;
        }

        @Override
        public void onFrame(FrameType type, byte[] payload) {
            assertThat(payload.length).isLessThanOrEqualTo(MAX_PAYLOAD_BYTES);
            frames.writeBytes(RawPeer.encodeFrame(type, payload));
        }
    }

    @Provide
    Arbitrary<byte[]> createValidStreams() {
        return Combinators.combine(
                        Arbitraries.of(FrameType.class),
                        Arbitraries.bytes().array(byte[].class).ofMaxSize(MAX_PAYLOAD_BYTES))
                .as(RawPeer::encodeFrame)
                .list()
                .ofMinSize(1)
                .ofMaxSize(10)
                .map(frames -> Bytes.concat(frames.toArray(byte[][]::new)));
    }

    @Property
    void decodesValidStreamAtAnyFragmentation(
            @ForAll("createValidStreams") byte[] stream, @ForAll @IntRange(min = 1, max = 200) int fragmentBytes) {
        assertThat(decodeStream(stream, fragmentBytes)).isEqualTo(stream);
    }

    @Property
    void decodesOnlyPrefixOfCorruptStream(
            @ForAll("createValidStreams") byte[] validStream,
            @ForAll List<@IntRange(max = 1000) Integer> corruptIndexes,
            @ForAll byte corruptValue,
            @ForAll @IntRange(min = 1, max = 200) int fragmentBytes) {
        byte[] stream = validStream.clone();
        corruptIndexes.forEach(index -> stream[index % stream.length] = corruptValue);

        byte[] decoded = decodeStream(stream, fragmentBytes);

        assertThat(decoded).isEqualTo(Arrays.copyOf(stream, decoded.length));
    }

    @Example
    void rejectsOversizedFrameFromItsHeader() {
        for (int length : new int[] {MAX_PAYLOAD_BYTES + 1, Integer.MAX_VALUE, -1}) {
            FrameDecoder decoder = new FrameDecoder(new RecordingHandler());

            assertThatThrownBy(() -> decoder.decode(
                            ByteBuffer.allocate(5).putInt(length).put((byte) 1).flip()))
                    .isInstanceOf(ProtocolException.class);
        }
    }

    private static byte[] decodeStream(byte[] stream, int fragmentBytes) {
        RecordingHandler handler = new RecordingHandler();
        FrameDecoder decoder = new FrameDecoder(handler);
        try {
            for (int offset = 0; offset < stream.length; offset += fragmentBytes) {
                decoder.decode(ByteBuffer.wrap(stream, offset, Math.min(fragmentBytes, stream.length - offset)));
            }
        } catch (IOException e) {
            assertThat(e).isInstanceOf(ProtocolException.class);
        }
        return handler.frames.toByteArray();
    }
}
