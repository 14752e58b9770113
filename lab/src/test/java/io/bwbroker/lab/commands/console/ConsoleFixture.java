package io.bwbroker.lab.commands.console;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.cli.console.ConsoleOptions;
import io.bwbroker.cli.console.ConsoleOptions.View;
import io.bwbroker.cli.console.ConsoleServer;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.lab.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** One cluster and one browser. Each test gets a new console, and starts without booked feeds, outages or paused nodes. */
abstract class ConsoleFixture {
    /**
     * From the stadium, t costs 3 EUR through b and 7 EUR through c, and d has no diverse route. From the arena, which
     * has capacity for three feeds of 6 Gbps, the studio costs 2 EUR plus 2 EUR per Gbps and hour.
     */
    private static final String TOPOLOGY = """
            currency: EUR
            customers: [{id: jelvane}]
            domains:
              - {id: a, nodes: 3, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: b, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: c, nodes: 1, pricing: {setup_fee_micros: 5000000, micros_per_gbps_hour: 0}}
              - {id: d, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: t, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: s, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 1000000}}
              - {id: u, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 1000000}}
            links:
              - {id: ab, a: a, b: b, owner: a, capacity_mbps: 1000000}
              - {id: ac, a: a, b: c, owner: a, capacity_mbps: 1000000, delay_us: 500}
              - {id: bt, a: b, b: t, owner: b, capacity_mbps: 1000000}
              - {id: ct, a: c, b: t, owner: c, capacity_mbps: 1000000, delay_us: 2000}
              - {id: td, a: t, b: d, owner: t, capacity_mbps: 1000000}
              - {id: du, a: d, b: u, owner: d, capacity_mbps: 1000000}
              - {id: east, a: s, b: u, owner: s, capacity_mbps: 1000000}
              - {id: west, a: s, b: u, owner: s, capacity_mbps: 1000000}
            sites:
              - {id: stadium, domain: a, capacity_mbps: 1000000}
              - {id: newsroom, domain: t, capacity_mbps: 20000}
              - {id: remote, domain: d, capacity_mbps: 1000000}
              - {id: arena, domain: s, capacity_mbps: 18000}
              - {id: studio, domain: u, capacity_mbps: 1000000}
              - {id: standby, domain: u, capacity_mbps: 1000000}
            """;

    /** The quote of an extension arrives later, and puts its own warnings first. */
    static final String PANEL_WARNING = "#details .warning:not(#extension-price *)";

    static TestCluster cluster;
    static FederationClient federation;
    static Browser browser;

    final Instant tomorrow = Instant.now().truncatedTo(HOURS).plus(1, DAYS);
    private final List<AutoCloseable> cleanupActions = new ArrayList<>();

    static void startClusterAndBrowser() throws Exception {
        startClusterAndBrowser(TOPOLOGY);
    }

    static void startClusterAndBrowser(String topology) throws Exception {
        browser = new Browser();
        cluster = TestCluster.start(topology);
        federation = cluster.createConnection().openFederation();
    }

    static void stopClusterAndBrowser() {
        try (Browser _ = browser;
                TestCluster _ = cluster;
                FederationClient _ = federation) {
            // Closes those that were started, in reverse order.
        }
    }

    @BeforeEach
    void openDefaultConsole() {
        browser.openUrl(startConsole(View.ALL).getSignInUrl());
    }

    @AfterEach
    void resetFederation() throws Exception {
        browser.openUrl("about:blank");
        for (AutoCloseable action : cleanupActions.reversed()) {
            action.close();
        }
        federation.callAllOrigins(origin ->
                origin.listFeeds(ReservationFilter.ALL).filter(feed -> !feed.isReleased()).toList().parallelStream()
                        .map(feed -> origin.releaseFeed(feed.feedId()))
                        .toList());
        assertThat(browser.listErrors()).isEmpty();
    }

    ConsoleServer startConsole(View view, String... domainIds) {
        ConsoleOptions options = new ConsoleOptions();
        options.view = view;
        options.domainIds = List.of(domainIds);
        return startConsole(options);
    }

    ConsoleServer startConsole(ConsoleOptions options) {
        ConsoleServer server = new ConsoleServer(cluster.createConnection(), options, _ -> {});
        cleanupActions.add(server);
        return server;
    }

    /** Pauses {@code nodes}. Closing the result resumes every node of the cluster. */
    static AutoCloseable pauseNodes(List<Node> nodes) throws Exception {
        cluster.getCluster().pauseNodes(nodes);
        return () -> {
            cluster.getCluster()
                    .resumeNodes(cluster.getManifest().domains().stream()
                            .flatMap(domain -> domain.nodes().stream())
                            .toList());
            cluster.startAll();
        };
    }

    static List<Node> listNodes(String domainId) {
        return cluster.getManifest().domains().stream()
                .filter(domain -> domain.id().equals(domainId))
                .findFirst()
                .orElseThrow()
                .nodes();
    }

    /** Creates the outage or maintenance window {@code path} at {@code domainId} until the end of the test. */
    void putWindow(String domainId, String path, Map<String, Object> body) {
        OperatorClient owner = cluster.createConnection().openOperator(domainId);
        cleanupActions.add(owner);
        owner.call("PUT", "/v1/domain/" + path, body);
        cleanupActions.add(() -> owner.call("DELETE", "/v1/domain/" + path, null));
    }

    void declareOutage(String domainId, String linkId) {
        putWindow(
                domainId,
                "outages/" + linkId,
                Map.of("link", linkId, "start", Instant.now().truncatedTo(SECONDS), "end", tomorrow));
    }

    /** Returns a request for three hours from now. */
    static ReservationRequest.Builder createRequest(String source, String destination, long mbps) {
        return ReservationRequest.between(source, destination, mbps).duration(Duration.ofHours(3));
    }

    static Reservation reserveFeed(String requestId, ReservationRequest.Builder request) {
        Reservation reservation = federation.reserve(requestId, request.build());
        assertThat(reservation.refusal()).isNull();
        return reservation;
    }

    static Feed getFeed(String origin, String feedId) {
        return federation.getClient(origin).getFeed(feedId).orElseThrow();
    }

    static List<Reservation> listBookedReservations() {
        return federation
                .callAllOrigins(origin -> origin.list(ReservationFilter.ALL).toList())
                .values()
                .stream()
                .flatMap(List::stream)
                .filter(Reservation::isBooked)
                .toList();
    }

    static void fillBooking(String feedId, String source, String destination) throws InterruptedException {
        browser.click("#open-booking");
        browser.typeText("[name=feed_id]", feedId);
        browser.typeText("[name=source]", source);
        browser.typeText("[name=destination]", destination);
    }

    /** Searches for the feed ID or label {@code name}, and opens its panel. */
    static void openPanel(String name) throws InterruptedException {
        browser.typeText("#search", name);
        browser.awaitText("#list-summary", "^1–(\\d) of \\1\\b");
        browser.clickButton("#list", name);
        browser.awaitText("#details h2", "^" + name + "$");
    }

    static void setStart(Instant start) throws InterruptedException {
        browser.setValue(
                "#start", LocalDateTime.ofInstant(start, ZoneId.systemDefault()).toString());
    }

    static void openChange() throws InterruptedException {
        browser.click("#change");
        browser.awaitText("#booking-title", "^Change");
    }

    static void terminateReservation(String domainId, Reservation reservation) {
        try (OperatorClient owner = cluster.createConnection().openOperator(domainId)) {
            owner.terminateReservation(reservation.reservationId(), "unpaid");
        }
    }

    static void setSetupFee(String domainId, long feeMicros) {
        editTerms(domainId, terms -> terms.withObjectProperty("pricing").put("setup_fee_micros", feeMicros));
    }

    static void editTerms(String domainId, Consumer<ObjectNode> editor) {
        try (OperatorClient operator = cluster.createConnection().openOperator(domainId)) {
            ObjectNode terms = (ObjectNode) operator.call("GET", "/v1/domain/terms", null);
            editor.accept(terms);
            operator.call("PUT", "/v1/domain/terms", terms);
        }
    }

    void fillMatch(String name, String source, String destination) throws InterruptedException {
        browser.click("#open-match");
        browser.typeText("#match-name", name);
        setStart(tomorrow);
        browser.typeText("[name=source]", source);
        browser.typeText("[name=destination]", destination);
    }

    /** Raises the setup fee of {@code domainId} from 1 to 2 EUR until the end of the test. */
    void raiseSetupFee(String domainId) {
        setSetupFee(domainId, 2_000_000);
        cleanupActions.add(() -> setSetupFee(domainId, 1_000_000));
    }
}
