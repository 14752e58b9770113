package io.bwbroker.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.proto.Attempt;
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
        Attempt message = Attempt.newBuilder()
                .addDomains(upstreamDomain)
                .addDomains("own")
                .addLinks("link")
                .setCustomer("c")
                .setRequestId("r")
                .setSource("s")
                .setDestination("d")
                .setMbps(1)
                .setEndS(1)
                .build();
        LocalAttempt attempt = LocalAttempt.parseStored(message.toByteString(), "own");
        return RecordCodec.encodeHold(
                attempt, seq, 0, Load.create(attempt, true, true), OfferList.EMPTY, Hold.getDefaultInstance());
    }
}
