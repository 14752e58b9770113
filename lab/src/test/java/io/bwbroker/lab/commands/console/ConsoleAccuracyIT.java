package io.bwbroker.lab.commands.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.cli.console.ConsoleOptions;
import io.bwbroker.cli.console.ConsoleServer;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.lab.cluster.TestCluster;
import io.bwbroker.lab.load.CommandResult;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The console buys once, spends no more than it showed, and marks what it does not know. */
class ConsoleAccuracyIT {
    /** The two routes from a to t differ in price, and d has no diverse route. Each test books to its own destination site, and only one is over 90% full. */
    private static final String TOPOLOGY = """
            currency: EUR
            customers: [{id: jelvane}]
            domains:
              - {id: a, nodes: 3, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: b, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: c, nodes: 1, pricing: {setup_fee_micros: 5000000, micros_per_gbps_hour: 0}}
              - {id: d, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: t, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
            links:
              - {id: ab, a: a, b: b, owner: a, CAPACITY}
              - {id: ac, a: a, b: c, owner: a, CAPACITY}
              - {id: bt, a: b, b: t, owner: b, CAPACITY}
              - {id: ct, a: c, b: t, owner: c, CAPACITY}
              - {id: td, a: t, b: d, owner: t, CAPACITY}
            sites:
              - {id: stadium, domain: a, CAPACITY}
              - {id: single, domain: d, CAPACITY}
              - {id: maintained, domain: t, capacity_mbps: 20000}
              - {id: slow, domain: t, CAPACITY}
              - {id: quoted, domain: t, CAPACITY}
              - {id: repriced, domain: t, CAPACITY}
              - {id: extended, domain: t, CAPACITY}
              - {id: changed, domain: t, capacity_mbps: 18000}
              - {id: failed, domain: t, CAPACITY}
              - {id: typed, domain: t, CAPACITY}
              - {id: local, domain: a, CAPACITY}
            """.replace("CAPACITY", "capacity_mbps: 1000000");

    private static TestCluster cluster;
    private static FederationClient federation;
    private static BrokerClient origin;

    private ConsoleServer server;
    private Browser browser;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(TOPOLOGY);
        federation = cluster.createConnection().openFederation();
        origin = federation.getClient("a");
    }

    @AfterAll
    static void stopCluster() {
        federation.close();
        cluster.close();
    }

    @BeforeEach
    void openConsole() {
        server = new ConsoleServer(cluster.createConnection(), new ConsoleOptions(), _ -> {});
        browser = new Browser(server.getSignInUrl());
    }

    @AfterEach
    void closeConsole() {
        try (ConsoleServer _ = server;
                Browser openBrowser = browser) {
            if (openBrowser != null) {
                assertThat(openBrowser.listErrors()).isEmpty();
            }
        }
    }

    @Test
    void buysOnceOnADoubleClickWhenTheBackupIsRefused() throws Exception {
        fillBooking("single");
        browser.click("#backup");
        browser.doubleClick("#book");
        browser.awaitText("#booking-result", "confirmed.*refused Backup: no_route.*booked without a backup");
        browser.awaitCount("#book:disabled", 1);

        assertThat(listReservations("single")).hasSize(2);
    }

    @Test
    void repeatsASlowBookingAfterAReload() throws Exception {
        List<Node> nodes = listOriginNodes();
        fillBooking("slow");
        cluster.getCluster().pauseNodes(nodes);
        try {
            browser.click("#book");
            browser.awaitText("#open-purchases", "pending.*stadium → slow");
            browser.reloadPage();
            browser.awaitText("#open-purchases", "feed-.*stadium → slow");
        } finally {
            cluster.getCluster().resumeNodes(nodes);
        }
        browser.awaitText("#open-purchases", "confirmed|refused");
        fillBooking("slow");
        browser.awaitText("#booking-result", "already sent");
        browser.click("#book");
        browser.awaitText("#details", "stadium → slow");
        browser.awaitCount(".open-purchase", 0);

        assertThat(listReservations("slow")).hasSize(1);
    }

    @Test
    void booksTheQuotedPathAtTheQuotedPrice() throws Exception {
        for (int number = 0; number < 6; number++) {
            fillBooking("quoted");
            browser.typeText("#request-id", "quoted" + number);
            browser.click("#quote");
            browser.awaitText("#booking-result", "available.*EUR");
            boolean cheap = browser.getText("#booking-result").contains("3.00 EUR");
            browser.click("#book");
            browser.awaitText("#details", "quoted" + number + ".*active");

            assertThat(origin.get("quoted" + number).orElseThrow().totalMicros())
                    .isEqualTo(cheap ? 3_000_000 : 7_000_000);
        }
    }

    @Test
    void buysNothingAboveTheQuoteAndShowsLargeAmountsExactly() throws Exception {
        fillBooking("repriced");
        browser.click("#backup");
        browser.click("#quote");
        browser.awaitText("#booking-result", "available.*available Backup");
        setSetupFee("t", (1L << 53) + 1);
        try {
            browser.doubleClick("#book");
            browser.awaitText("#booking-result", "refused price.*Nothing was bought");
            assertThat(listReservations("repriced")).singleElement().matches(refused -> !refused.isConfirmed());

            browser.click("#quote");
            browser.awaitText("#booking-result", "9,007,199,256.740993 EUR");
            browser.click("#book");
            browser.awaitText("#details", "active.*Backups.*:backup.*t admit.9,007,199,254.740993 EUR");
        } finally {
            setSetupFee("t", 1_000_000);
        }
        assertThat(listReservations("repriced"))
                .filteredOn(Reservation::isConfirmed)
                .extracting(Reservation::totalMicros)
                .containsExactlyInAnyOrder(9_007_199_256_740_993L, 9_007_199_260_740_993L);
    }

    @Test
    void extendsOncePerClickAndNamesWhatAReleaseLeaves() throws Exception {
        Reservation feed = reserve("match", "extended", 1000, Instant.now());
        openReservation("match");
        browser.click("#extend");
        browser.awaitText("#details h2", "^match:x1$");
        openReservation("match");
        browser.click("#extend");
        browser.awaitText("#details h2", "^match:x2$");
        openReservation("match:x2");
        browser.doubleClick("#extend");
        browser.awaitText("#details", "^match:x3.*Extended until");
        openReservation("match");
        browser.typeText("#extension-id", "match:x1");
        browser.click("#extend");
        browser.awaitText("#action-result", "match:x1 is already used. Nothing was bought");

        assertThat(listReservations("extended"))
                .extracting(reservation ->
                        Duration.between(feed.end(), reservation.end()).toMinutes())
                .containsExactlyInAnyOrder(0L, 30L, 60L, 90L);

        browser.click("#release");
        assertThat(browser.acceptDialog()).contains("stay booked and charged: match:x1, match:x2");
        browser.awaitText("#details", "Still booked and charged: match:x1, match:x2.*released");
    }

    @Test
    void changesAndProtectsAFeedAndSaysWhatWouldFit() throws Exception {
        Instant start = Instant.now().plus(Duration.ofDays(3));
        Reservation original = reserve("cup", "changed", 6000, start);
        openReservation("cup");
        browser.awaitText("#extension-price", "Extension: [37].00 EUR");
        browser.awaitText("#refund", "Refund now: 0.00 EUR");
        browser.click("#change");
        browser.typeText("#gbps", "20");
        browser.click("#book");
        browser.awaitText("#booking-result", "refused capacity.*would fit: 18 Gbps");
        browser.typeText("#gbps", "8");
        browser.typeText("#labels", "match:cup");
        browser.click("#quote");
        browser.awaitText("#booking-result", "is credited [37].00 EUR.*Refund of unused time.*100%");
        browser.click("#book");
        browser.awaitText("#details", "^cup:r2.*8 Gbps.*Replaces.cup.*match:cup");
        browser.click("#add-backup");
        browser.typeText("#max-price", "2.99");
        browser.click("#book");
        browser.awaitText("#booking-result", "refused price");
        browser.typeText("#max-price", "7");
        browser.click("#book");
        browser.awaitText("#details", "scheduled.*Backup of.cup:r2");

        assertThat(listReservations("changed"))
                .filteredOn(Reservation::isBooked)
                .hasSize(2)
                .allMatch(feed -> feed.mbps() == 8000
                        && feed.start().equals(original.start())
                        && feed.end().equals(original.end()));
        browser.typeText("#search", "match:cup");
        browser.awaitCount("#list tr", 3);
    }

    @Test
    void showsAnOutageAndATermination() throws Exception {
        Reservation feed = reserve("unlucky", "failed", 1000, Instant.now());
        browser.typeText("#search", "unlucky");
        openReservation("unlucky");
        try (OperatorClient owner = cluster.createConnection().openOperator("t")) {
            owner.call(
                    "PUT",
                    "/v1/domain/outages/cut",
                    Map.of("link", "failed", "start", feed.start(), "end", feed.end()));
            browser.awaitText("#list", "unlucky.impaired");
            browser.awaitText("#details", "outage in t on failed");

            owner.terminateReservation(feed.reservationId(), "beyond repair");
            browser.awaitText("#list", "unlucky.terminated");
            browser.awaitText("#details", "termination in t.*beyond repair");
            owner.call("DELETE", "/v1/domain/outages/cut", null);
        }
    }

    @Test
    void rejectsWhatIsNotANumberAndAUsedRequestId() throws Exception {
        fillBooking("typed");
        for (String gbps : List.of("0,5", "6G", "1e1", "0.0004")) {
            browser.typeText("#gbps", gbps);
            browser.click("#book");
            browser.awaitText("#booking-result", "Gbps must be.*\"" + gbps + "\"");
        }
        browser.typeText("#gbps", "0.5");
        browser.typeText("#minutes", "3h");
        browser.click("#book");
        browser.awaitText("#booking-result", "Minutes must be.*\"3h\"");
        browser.typeText("#minutes", "180");
        browser.typeText("#request-id", "typed");
        browser.click("#book");
        browser.typeText("#extra-minutes", "1h");
        browser.click("#extend");
        browser.awaitText("#action-result", "Minutes must be.*\"1h\"");
        fillBooking("typed");
        browser.typeText("#request-id", "typed");
        browser.click("#book");
        browser.awaitText("#booking-result", "typed is already used");

        assertThat(listReservations("typed")).extracting(Reservation::mbps).containsExactly(500L);
    }

    @Test
    void lowersTheCapacityInAMaintenanceWindow() throws Exception {
        Instant start = Instant.now().truncatedTo(ChronoUnit.HOURS).plus(Duration.ofHours(6));
        Instant end = start.plus(Duration.ofHours(4));
        reserve("before-window", "maintained", 12_000, Instant.now());
        reserve("in-window", "maintained", 7600, start);
        try (OperatorClient owner = cluster.createConnection().openOperator("t")) {
            owner.call(
                    "PUT",
                    "/v1/domain/maintenance/repair",
                    Map.of("link", "maintained", "start", start, "end", end, "capacity_mbps", 8000));
        }

        browser.awaitText("#details", "^Busiest.*maintained access maintenance.95%");
        browser.awaitText("#full-links strong", "^1$");
        browser.awaitText("#reduced-links", "\n1\n0 with less capacity now");
        browser.clickButton("#details", "maintained");
        browser.awaitText("#details", "Capacity now.20 Gbps.Reductions.Maintenance, 8 Gbps: .*Peak utilization.95%");
        browser.awaitCount(".calendar .window", 1);
    }

    @Test
    void marksACarrierWithoutAMajorityAndStartsWithoutIt() throws Exception {
        reserve("local", "local", 1000, Instant.now());
        browser.awaitText("#list", "local");
        browser.awaitCount("#map .load-unknown", 0);
        browser.clickShape("[data-link=ab]");
        browser.awaitCount(".calendar", 1);
        Node leader = cluster.awaitLeader("a");
        List<Node> nodes = listOriginNodes();
        try {
            for (Node node : nodes) {
                if (!node.equals(leader)) {
                    cluster.pauseNode(node);
                }
            }
            browser.awaitText("#full-links", "\\+\nunknown for a$");
            browser.awaitText("#rate", "unknown for a$");
            browser.awaitText("#health", "4 of 5");
            browser.awaitText("#details", "Load.unknown.*calendar is unknown");
            browser.awaitText("#list-summary", "stale: no answer from a");
            browser.awaitCount("#map .load-unknown", 2);

            cluster.pauseNode(leader);
            ConsoleOptions options = new ConsoleOptions();
            options.view = ConsoleOptions.View.OPERATOR;
            try (ConsoleServer operatorServer = new ConsoleServer(cluster.createConnection(), options, _ -> {})) {
                browser.openUrl(operatorServer.getSignInUrl());
                browser.awaitText("#details", "load is unknown for a\\..*bt");
            }
        } finally {
            cluster.getCluster().resumeNodes(nodes);
            cluster.awaitLeader("a");
        }
    }

    @Test
    void marksThePageStaleWhileTheConsoleIsSuspended() throws Exception {
        Process console = CommandResult.createBwbrokerProcess(
                        "console",
                        "--no-browser",
                        "--dir",
                        cluster.getDirectory().toString())
                .start();
        try {
            browser.openUrl(console.inputReader().readLine().replace("Console: ", ""));
            browser.awaitText("#health", "5 of 5");
            sendSignal("STOP", console);
            browser.awaitText("#alert", "figures are stale");
            browser.awaitCount("body.stale", 1);
            sendSignal("CONT", console);
            browser.awaitCount("body.stale", 0);
        } finally {
            console.destroyForcibly().waitFor();
        }
    }

    private void fillBooking(String destination) throws InterruptedException {
        browser.click("#open-booking");
        browser.typeText("#source", "stadium");
        browser.typeText("#destination", destination);
    }

    private void openReservation(String requestId) throws InterruptedException {
        browser.clickButton("#list", requestId);
        browser.awaitText("#details", "^" + requestId + "\n.*Extra minutes");
        browser.awaitValue("#extension-id", ".+");
    }

    private static List<Node> listOriginNodes() {
        return cluster.getManifest().domains().getFirst().nodes();
    }

    private static Reservation reserve(String requestId, String destination, long mbps, Instant start) {
        return origin.reserve(
                requestId,
                ReservationRequest.between("stadium", destination, mbps)
                        .start(start.truncatedTo(ChronoUnit.SECONDS))
                        .duration(Duration.ofHours(3))
                        .build());
    }

    private static List<Reservation> listReservations(String destination) {
        return origin.list(ReservationFilter.ALL)
                .filter(reservation -> reservation.destination().equals(destination))
                .toList();
    }

    private static void setSetupFee(String domainId, long feeMicros) {
        try (OperatorClient operator = cluster.createConnection().openOperator(domainId)) {
            ObjectNode terms = (ObjectNode) operator.call("GET", "/v1/domain/terms", null);
            terms.withObjectProperty("pricing").put("setup_fee_micros", feeMicros);
            operator.call("PUT", "/v1/domain/terms", terms);
        }
    }

    private static void sendSignal(String signal, Process process) throws Exception {
        assertThat(CommandResult.runProcess(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()))
                        .exitCode())
                .isZero();
    }
}
