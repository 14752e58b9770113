package io.bwbroker.core.model.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Attempt;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class AttemptRecordKeysTest {
    private static ByteString createAttempt(String origin, int term, long sequence) {
        return Attempt.newBuilder()
                .setTerm(term)
                .setSequence(sequence)
                .addDomains(origin)
                .build()
                .toByteString();
    }

    @Example
    void keysAscendByOriginTermAndSequence() {
        assertThat(Stream.of(
                                createAttempt("a", 1, 255),
                                createAttempt("a", 1, 256),
                                createAttempt("a", 255, 1),
                                createAttempt("a", 256, 0),
                                createAttempt("ab", 1, 1))
                        .map(Table.ATTEMPT_RECORD::createKey))
                .isSortedAccordingTo(ByteString.unsignedLexicographicalComparator());
    }

    @Property
    void keyContainsAnyBytesAsItsAttempt(@ForAll byte[] bytes) {
        ByteString attempt = ByteString.copyFrom(bytes);
        assertThat(AttemptRecordKeys.getAttempt(Table.ATTEMPT_RECORD.createKey(attempt)))
                .isEqualTo(attempt);
    }

    @Property
    void attemptWithAZeroByteGivesTheSuccessorKey(@ForAll String origin, @ForAll int term, @ForAll long sequence) {
        ByteString attempt = createAttempt(origin, term, sequence);
        ByteString zeroByte = ByteString.copyFrom(new byte[1]);
        ByteString key = Table.ATTEMPT_RECORD.createKey(attempt);
        assertThat(Table.ATTEMPT_RECORD.createKey(attempt.concat(zeroByte))).isEqualTo(key.concat(zeroByte));
        assertThat(AttemptRecordKeys.getAttempt(key)).isEqualTo(attempt);
    }
}
