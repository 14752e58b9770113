package io.bwbroker.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Hold;
import org.junit.jupiter.api.Test;

class HoldTableTest {
    @Test
    void onlyHeavySendersExceedTheEqualShare() {
        HoldTable table = new HoldTable();
        for (int seq = 0; seq < 12; seq++) {
            table.add(createHold(seq, seq < 8 ? "heavy" : "light"));
        }
        assertThat(table.exceedsEqualShare("heavy")).isTrue();
        assertThat(table.exceedsEqualShare("light")).isFalse();
        assertThat(table.exceedsEqualShare("")).isFalse();

        for (int seq = 0; seq < 8; seq++) {
            table.remove(createHold(seq, "heavy"));
        }
        assertThat(table.exceedsEqualShare("heavy")).isFalse();
        assertThat(table.exceedsEqualShare("light")).isTrue();
    }

    private static LoggedHold createHold(long seq, String upstreamDomain) {
        return new LoggedHold(Hold.newBuilder()
                .setDecision(Decision.newBuilder().setSeq(seq))
                .setUpstreamDomain(upstreamDomain)
                .build());
    }
}
