package io.bwbroker.cli.booking.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.RouteOptions;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OriginWorkersTest {
    @Test
    void skipsOnlyTheRemainingRowsOfAnOriginThatFails() {
        // No call is made, so the endpoint is never contacted.
        var endpoint = new DomainEndpoint("d", List.of(URI.create("https://127.0.0.1:1")), Path.of("ca.pem"));
        List<ScheduleRow> rows = IntStream.range(0, 600)
                .mapToObj(index -> new ScheduleRow(
                        index,
                        "r" + index,
                        index % 2 == 0 ? "up" : "down",
                        "studio",
                        1,
                        Instant.MIN,
                        Instant.MAX,
                        false,
                        null,
                        null,
                        RouteOptions.NONE,
                        Map.of()))
                .toList();
        Map<String, Integer> rowCountsBySource = new ConcurrentHashMap<>();

        try (var federation = new FederationClient(
                Map.of("a", new BrokerClient(endpoint, "token"), "b", new BrokerClient(endpoint, "token")),
                Map.of("up", "a", "down", "b"))) {
            OriginWorkers.run(rows, row -> federation.findOrigin(row.source()), 1, federation, (row, _) -> {
                rowCountsBySource.merge(row.source(), 1, Integer::sum);
                return row.source().equals("up");
            });
        }

        assertThat(rowCountsBySource).isEqualTo(Map.of("up", 300, "down", 256));
    }
}
