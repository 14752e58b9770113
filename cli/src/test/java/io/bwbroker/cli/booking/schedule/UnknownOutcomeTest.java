package io.bwbroker.cli.booking.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.FederationClient.OriginResults;
import io.bwbroker.client.RouteOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The origin has answered the lookups, and then gives no answer to any request. */
class UnknownOutcomeTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsSentRowsAsUnknownAndSendsNoMore(boolean sync) throws IOException {
        Instant start = Instant.now().plusSeconds(3600);
        List<ScheduleRow> rows = IntStream.range(0, 300)
                .mapToObj(index -> new ScheduleRow(
                        index,
                        "r" + index,
                        "stadium",
                        "studio",
                        1,
                        start,
                        start.plusSeconds(60),
                        index == 0,
                        null,
                        null,
                        RouteOptions.NONE,
                        Map.of()))
                .toList();
        var booked = new BookedFeeds(
                new OriginResults<>(new TreeMap<>(Map.of("a", Map.of())), new TreeMap<>()),
                Map.of(),
                Set.of(),
                Set.of());
        var endpoint = new DomainEndpoint("a", List.of(URI.create("https://127.0.0.1:1")), Path.of("ca.pem"));
        var federation = new FederationClient(Map.of("a", new BrokerClient(endpoint, "token")), Map.of("stadium", "a"));
        // A closed client opens no connection, and ends each call as a timeout does.
        federation.close();

        var options = new ScheduleComparison.Options(null, sync, false, ZoneOffset.UTC, Instant.now());
        var schedule = new Schedule(
                "schedule",
                false,
                "",
                "",
                List.of(),
                List.of(),
                new EarlierResults(Path.of(""), Set.of(), federation),
                new DeletedRows(Path.of("")));
        BookingPlan plan = new ScheduleComparison(federation, booked, schedule, options).createPlan(rows);
        List<BookingResult> results = new BatchSender(federation, sync, rows).applyPlan(plan, () -> {});

        var report = new BookingReport(results, "EUR");
        StringWriter output = new StringWriter();
        report.printSummary(new PrintWriter(output), sync, null, _ -> "a");
        report.writeResults(output, _ -> "");
        assertThat(report.getExitCode()).isEqualTo(2);
        assertThat(output.toString())
                .contains(
                        (sync ? "257" : "1 skipped, 256") + " unknown, 44 not_sent",
                        "Total price: 0.00 EUR",
                        "Run the same command again")
                .contains(
                        "0,r0,unknown,", sync ? "0,r0:backup,unknown," : "0,r0:backup,skipped,", "299,r299,not_sent,");
    }
}
