package io.bwbroker.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.console.ReservationIndex.Page;
import io.bwbroker.cli.console.ReservationIndex.Summary;
import io.bwbroker.client.Hop;
import io.bwbroker.client.Json;
import io.bwbroker.client.Reservation;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReservationIndexTest {
    private final ReservationIndex index = new ReservationIndex(Map.of());

    @Test
    void returnsOnePageOfTheMatchesNewestFirst() {
        for (int number = 0; number < 80_000; number++) {
            index.updateReservation(createReservation(number, number % 2 == 0 ? "active" : "ended"));
        }

        Page page = index.searchReservations(" STADIUM-4 transit ", "active", 1);

        assertThat(page.totalCount()).isEqualTo(80_000);
        assertThat(page.matchCount()).isEqualTo(8_000);
        assertThat(page.reservations())
                .hasSize(50)
                .first()
                .extracting(Summary::requestId)
                .isEqualTo("r79494");
        assertThat(index.searchReservations("", "", Integer.MAX_VALUE)
                        .reservations()
                        .getLast()
                        .requestId())
                .isEqualTo("r0");
        assertThat(index.searchReservations("absent", "", 3).reservations()).isEmpty();
    }

    @Test
    void ignoresAnOlderStateFromASlowListing() {
        index.updateReservation(createReservation(1, "released"));
        index.updateReservation(createReservation(1, "active"));

        assertThat(index.searchReservations("", "", 0).reservations())
                .extracting(Summary::status)
                .containsExactly("released");
    }

    private static Reservation createReservation(int number, String state) {
        Instant time = Instant.ofEpochSecond(number);
        return Json.MAPPER.convertValue(
                Map.ofEntries(
                        Map.entry("reservation_id", "d1/c/r" + number),
                        Map.entry("request_id", "r" + number),
                        Map.entry("outcome", "confirmed"),
                        Map.entry("state", state),
                        Map.entry("source", "stadium-" + number % 10),
                        Map.entry("destination", "studio"),
                        Map.entry("mbps", 6000),
                        Map.entry("start", time),
                        Map.entry("end", time),
                        Map.entry("created_at", time),
                        Map.entry("path", List.of("l1")),
                        Map.entry("hops", List.of(new Hop("transit", "admit", 1L))),
                        Map.entry("total_micros", 1L)),
                Reservation.class);
    }
}
