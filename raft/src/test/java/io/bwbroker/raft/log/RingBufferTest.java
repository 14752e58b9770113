package io.bwbroker.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class RingBufferTest {
    private final RingBuffer ring = new RingBuffer(5);

    @Test
    void keepsTheLastBytesAcrossItsEnd() {
        long first = ring.add(new byte[] {1, 2});
        long second = ring.add(new byte[] {3, 4});
        assertThat(ring.contains(first)).isTrue();
        long third = ring.add(new byte[] {5, 6, 7});
        assertThat(ring.contains(first)).isFalse();
        assertThat(ring.contains(second)).isTrue();
        ByteBuffer target = ByteBuffer.allocate(5);
        ring.copyTo(second, 2, target);
        ring.copyTo(third, 3, target);
        assertThat(target.array()).containsExactly(3, 4, 5, 6, 7);
    }

    @Test
    void skipsWhatExceedsItsCapacity() {
        long first = ring.add(new byte[1]);
        assertThat(ring.contains(ring.add(new byte[6]))).isFalse();
        assertThat(ring.contains(first)).isTrue();
    }
}
