package io.bwbroker.lab.commands.booking;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.support.Poller;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.lab.cluster.TestCluster;
import io.bwbroker.lab.load.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** Three origins, each with two diverse paths to the studios. Only the site east-small can run out of capacity. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SyncFixture {
    static final String HEADER = "request_id,source,destination,gbps,start,end,backup,match";

    private static final String TOPOLOGY = """
            currency: EUR
            customers: [{id: jelvane}]
            domains:
              - {id: west, nodes: 1, pricing: PRICING}
              - {id: east, nodes: 1, pricing: PRICING}
              - {id: north, nodes: 1, pricing: PRICING}
              - {id: studios, nodes: 1, pricing: PRICING}
            links:
              - {id: west-studios, a: west, b: studios, owner: west, CAPACITY}
              - {id: east-studios, a: east, b: studios, owner: east, CAPACITY}
              - {id: north-studios, a: north, b: studios, owner: north, CAPACITY}
              - {id: west-north, a: west, b: north, owner: west, CAPACITY}
              - {id: east-north, a: east, b: north, owner: east, CAPACITY}
            sites:
              - {id: west-1, domain: west, CAPACITY}
              - {id: west-2, domain: west, CAPACITY}
              - {id: east-1, domain: east, CAPACITY}
              - {id: east-small, domain: east, capacity_mbps: 10000}
              - {id: north-1, domain: north, CAPACITY}
              - {id: studio, domain: studios, CAPACITY}
              - {id: gallery, domain: studios, CAPACITY}
            """.replace(
                    "PRICING", "{setup_fee_micros: 1000000, micros_per_gbps_hour: 1000000}")
            .replace("CAPACITY", "capacity_mbps: 10000000");

    TestCluster cluster;
    FederationClient federation;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = TestCluster.start(TOPOLOGY);
        federation = cluster.createConnection().openFederation();
    }

    @AfterAll
    void stopCluster() {
        federation.close();
        cluster.close();
    }

    String runCommand(int expectedExitCode, String commandLine) {
        CommandResult result = InProcessCommand.run(cluster, expectedExitCode, commandLine);
        return result.stdout() + result.stderr();
    }

    ProcessBuilder createProcess(String commandLine) {
        return CommandResult.createBwbrokerProcess((commandLine + " --dir " + cluster.getDirectory()).split(" "));
    }

    /** Returns the unreleased feeds, at all origins, that have the ID {@code rowId} or one of its retry IDs. */
    List<Feed> listFeeds(String rowId) {
        return federation
                .callAllOrigins(
                        origin -> origin.listFeeds(ReservationFilter.ALL).toList())
                .values()
                .stream()
                .flatMap(List::stream)
                .filter(feed -> !feed.isReleased() && feed.feedId().matches(rowId + "(:r\\d+)?"))
                .toList();
    }

    /** Returns once the origin has recorded the termination. */
    void terminateReservation(Reservation reservation) throws InterruptedException {
        runCommand(0, "carrier terminate " + reservation.reservationId() + " --domain studios --reason fault");
        Reservation terminated = new Poller(Duration.ofSeconds(60), 20)
                .pollValue(
                        () -> federation
                                .getClient(reservation.getOrigin())
                                .get(reservation.requestId())
                                .orElseThrow(),
                        present -> "released".equals(present.state()));
        assertThat(terminated.state()).isEqualTo("released");
    }

    static Map<String, String> readOutcomes(Path file) throws IOException {
        return Files.readAllLines(getResultsFile(file)).stream()
                .skip(1)
                .map(line -> line.split(",", -1))
                .collect(Collectors.toMap(cells -> cells[1], cells -> cells[2]));
    }

    static Path getResultsFile(Path file) {
        return Path.of(file.toString().replace(".csv", ".results.csv"));
    }

    /** Returns "ROLE SOURCE DESTINATION MBPS START END" for each gapless run of equal booked reservations. */
    static List<String> describeLegs(Feed feed) {
        List<String> legs = new ArrayList<>();
        for (Reservation part :
                feed.reservations().stream().filter(Reservation::isBooked).toList()) {
            String service = "%s %s %s %s ".formatted(part.role(), part.source(), part.destination(), part.mbps());
            if (!legs.isEmpty()
                    && legs.getLast().startsWith(service)
                    && legs.getLast().endsWith(part.start().toString())) {
                legs.add(legs.removeLast()
                        .replace(part.start().toString(), part.end().toString()));
            } else {
                legs.add(service + part.start() + " " + part.end());
            }
        }
        return legs;
    }
}
