package io.bwbroker.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.client.Json;
import io.bwbroker.client.Reservation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedSummaryTest {
    @ParameterizedTest
    @CsvSource({"false, pending", "true, written off"})
    void requestThatEndedWith410IsNotPending(boolean writtenOff, String expectedStatus) throws Exception {
        Reservation request = Json.MAPPER.readValue("""
                {"reservation_id": "a/jelvane/stuck", "request_id": "stuck", "outcome": "pending", "written_off": %s,
                 "source": "arena", "destination": "studio", "path": [], "hops": []}
                """.formatted(writtenOff), Reservation.class);

        assertThat(FeedSummary.fromRequest(request).status()).isEqualTo(expectedStatus);
    }
}
