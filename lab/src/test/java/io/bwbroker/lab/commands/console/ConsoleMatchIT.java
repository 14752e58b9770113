package io.bwbroker.lab.commands.console;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.console.ConsoleOptions;
import io.bwbroker.cli.console.ConsoleServer;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.lab.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The console's actions on a whole match. The stadium has room for three feeds of 6 Gbps, and each test has its own days. */
class ConsoleMatchIT {
    private static final String TOPOLOGY =
            """
            currency: EUR
            customers: [{id: jelvane}]
            domains:
              - {id: s, nodes: 1, pricing: PRICING}
              - {id: t, nodes: 1, pricing: PRICING}
            links:
              - {id: east, a: s, b: t, owner: s, capacity_mbps: 100000}
              - {id: west, a: s, b: t, owner: s, capacity_mbps: 100000}
            sites:
              - {id: stadium, domain: s, capacity_mbps: 18000}
              - {id: studio, domain: t, capacity_mbps: 100000}
            """.replace("PRICING", "{setup_fee_micros: 1000000, micros_per_gbps_hour: 1000000}");

    private static TestCluster cluster;
    private static FederationClient federation;
    private static BrokerClient origin;

    private final Instant today = Instant.now().truncatedTo(DAYS);
    private ConsoleServer server;
    private Browser browser;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(TOPOLOGY);
        federation = cluster.createConnection().openFederation();
        origin = federation.getClient("s");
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
    void booksExtendsMovesBillsAndReleasesAMatchOnAFullLink() throws Exception {
        Instant start = today.plus(10, DAYS).plus(12, HOURS);
        browser.click("#open-match");
        browser.typeText("#match-name", "Cup final");
        browser.setValue("#match-start", formatLocalTime(start));
        browser.typeText("[name=source]", "stadium");
        browser.typeText("[name=destination]", "studio");
        browser.click("[name=backup]");
        browser.click("#add-feed");
        browser.typeText(".feed-row:nth-child(2) [name=gbps]", "7");
        browser.click("#book-match");
        browser.awaitText("#match-result", "Nothing was bought.*capacity.*not all together");
        assertThat(listBooked("Cup final")).isEmpty();

        browser.typeText(".feed-row:nth-child(2) [name=gbps]", "6");
        browser.click("#quote-match");
        browser.awaitText("#match-result", "Cup-final-1:backup:r1.*Total.114.00 EUR.*Refund");
        browser.click("#book-match");
        browser.click("#show-extension");
        browser.awaitText("#label-extension-price", "Extension of 3: 24.00 EUR");
        browser.click("#extend-all");
        browser.awaitText("#details", "Extended 3 for 24.00 EUR.*Cost after credits.138.00 EUR");

        // Each feed moves into the time of its own extension.
        Instant newStart = start.plus(Duration.ofMinutes(30));
        browser.click("#change-all");
        browser.awaitText("#match-title", "Change match:Cup final");
        browser.setValue("#match-start", formatLocalTime(newStart));
        browser.click("#book-match");
        browser.awaitText("#details", "Confirmed: 6\\..*Cost after credits.138.00 EUR");
        List<Reservation> moved = listBooked("Cup final");
        assertThat(moved).filteredOn(feed -> feed.start().equals(newStart)).hasSize(3);
        assertThat(moved)
                .filteredOn(feed -> feed.start().equals(newStart.plus(3, HOURS)))
                .hasSize(3);
        assertThat(origin.get("Cup-final-1:r2").orElseThrow().path())
                .isNotEqualTo(origin.get("Cup-final-1:backup:r2").orElseThrow().path());

        browser.click("#release-all");
        assertThat(browser.acceptDialog()).contains("Release 6", "Refund now: 126.00 EUR");
        browser.awaitText("#label-notice", "Released 6; credit: 126.00 EUR");
        assertThat(listBooked("Cup final")).isEmpty();
        browser.click("#open-statement");
        browser.awaitText("#statement-result", "Cup final 276.00 EUR 264.00 EUR 12.00 EUR");
    }

    @Test
    void repeatsASlowExtensionAfterAReloadAndUpgradesBeyondItsQuotedPrice() throws Exception {
        reserve("derby", today.plus(20, DAYS), Duration.ofHours(1));
        browser.clickButton("#list", "match:derby");
        browser.awaitText("#label-extension-price", "Extension of 1: 3.00 EUR");
        Node node = cluster.awaitLeader("s");
        cluster.pauseNode(node);
        try {
            browser.click("#extend-all");
            browser.awaitText("#open-purchases", "1 with match:derby");
            browser.reloadPage();
        } finally {
            cluster.resumeNode(node);
        }
        browser.awaitText("#open-purchases", "confirmed");
        browser.clickButton("#list", "match:derby");
        browser.click("#extend-all");
        browser.awaitText("#details", "Extended 1 for 3.00 EUR");
        assertThat(listBooked("derby")).hasSize(2);

        browser.click("#change-all");
        browser.typeText("[name=gbps]", "2");
        browser.click("#book-match");
        browser.awaitText("#label-notice", "Confirmed: 2");
        assertThat(listBooked("derby")).extracting(Reservation::mbps).containsExactly(2000L, 2000L);
    }

    @Test
    void findsByDateExtendsAfterTheEndAndKeepsTheFocus() throws Exception {
        LocalDate day = LocalDate.now(ZoneId.systemDefault()).plusDays(30);
        Instant noon = day.atTime(12, 0).atZone(ZoneId.systemDefault()).toInstant();
        reserve("early", noon, Duration.ofHours(1));
        reserve("late", noon.plus(2, HOURS), Duration.ofHours(1));
        reserve("next-day", noon.plus(1, DAYS), Duration.ofHours(1));
        browser.awaitText("#list", "next-day");
        browser.setValue("#day-filter", day.toString());
        browser.setValue("#order", "start");
        browser.awaitText("#list", "^early.*12:00.*late.*14:00[^\n]*$");

        browser.focus("#list tr:nth-child(2) button");
        reserve("earliest", noon.minus(2, HOURS), Duration.ofHours(1));
        browser.awaitCount("#list tr", 3);
        browser.awaitText("#list :focus", "^late$");

        origin.reserve(
                "over",
                ReservationRequest.between("stadium", "studio", 1000)
                        .duration(Duration.ofSeconds(6))
                        .build());
        browser.setValue("#day-filter", "");
        browser.clickButton("#list", "over");
        browser.awaitText("#details", "ended.*Extension: 3.00 EUR");
        browser.click("#extend");
        browser.awaitText("#details", "^over:x1.*active");

        assertThat(browser.measureOverflowPixels(390)).isZero();
    }

    private static String formatLocalTime(Instant time) {
        return LocalDateTime.ofInstant(time, ZoneId.systemDefault()).toString();
    }

    private static void reserve(String match, Instant start, Duration duration) {
        origin.reserve(
                match,
                ReservationRequest.between("stadium", "studio", 1000)
                        .start(start)
                        .duration(duration)
                        .labels(Map.of("match", match))
                        .build());
    }

    private static List<Reservation> listBooked(String match) {
        return origin.list(ReservationFilter.ALL.withLabel("match", match))
                .filter(Reservation::isBooked)
                .toList();
    }
}
