package io.bwbroker.core.signalling;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SipHasherTest {
    /** Stored MACs, and those of votes in flight during an upgrade, were computed with Guava. */
    @Property(tries = 300)
    void equalsGuavaForEveryAlignment(@ForAll long key0, @ForAll long key1, @ForAll long seed) {
        Random random = new Random(seed);
        SipHasher hasher = new SipHasher(key0, key1);
        for (int valueCount = 0; valueCount < 40; valueCount++) {
            hasher.reset();
            Hasher expected = Hashing.sipHash24(key0, key1).newHasher();
            for (int i = 0; i < valueCount; i++) {
                long value = random.nextLong();
                switch (random.nextInt(3)) {
                    case 0 -> {
                        hasher.putLong(value);
                        expected.putLong(value);
                    }
                    case 1 -> {
                        hasher.putInt((int) value);
                        expected.putInt((int) value);
                    }
                    default -> {
                        byte[] bytes = new byte[random.nextInt(40)];
                        random.nextBytes(bytes);
                        hasher.putBytes(bytes);
                        expected.putBytes(bytes);
                    }
                }
            }
            assertThat(hasher.computeHash()).isEqualTo(expected.hash().asLong());
        }
    }
}
