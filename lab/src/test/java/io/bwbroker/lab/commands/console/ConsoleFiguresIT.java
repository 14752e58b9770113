package io.bwbroker.lab.commands.console;

import static java.time.temporal.ChronoUnit.HOURS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.bwbroker.cli.console.ConsoleOptions.View;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.Hop;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The console buys the routes, terms and times that it has shown, and each figure says what it covers. */
class ConsoleFiguresIT extends ConsoleFixture {
    /** Three routes have the same length and price. The one through p and q crosses both others. */
    private static final String TOPOLOGY = """
            currency: EUR
            customers: [{id: jelvane}]
            domains:
              - {id: o, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 1000000}}
              - {id: p, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: q, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: r, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: w, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: z, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
            links:
              - {id: op, a: o, b: p, owner: o, capacity_mbps: 100000}
              - {id: or, a: o, b: r, owner: o, capacity_mbps: 100000}
              - {id: pq, a: p, b: q, owner: p, capacity_mbps: 100000}
              - {id: pw, a: p, b: w, owner: p, capacity_mbps: 100000}
              - {id: rq, a: r, b: q, owner: r, capacity_mbps: 100000}
              - {id: qz, a: q, b: z, owner: q, capacity_mbps: 100000}
              - {id: wz, a: w, b: z, owner: w, capacity_mbps: 100000}
            sites:
              - {id: stadium, domain: o, capacity_mbps: 100000}
              - {id: studio, domain: z, capacity_mbps: 100000}
            """;

    @BeforeAll
    static void startFixture() throws Exception {
        startClusterAndBrowser(TOPOLOGY);
    }

    @AfterAll
    static void stopFixture() {
        stopClusterAndBrowser();
    }

    @Test
    void movesThePrimaryForABackupAsQuoted() throws Exception {
        federation
                .getClient("o")
                .reserveGroup(
                        "crossing",
                        Map.of(
                                "crossing",
                                createFeed()
                                        .expectedPath(List.of("op", "pq", "qz"))
                                        .build()));
        openPanel("crossing");
        openChange();
        browser.click("[name=backup]");
        String quote = showQuote();
        browser.click("#book");
        browser.awaitText("#notice", "Confirmed");

        Feed feed = getFeed("o", "crossing");
        assertThat(feed.health()).isEqualTo("ok");
        assertThat(feed.reservations())
                .hasSize(2)
                .allSatisfy(
                        part -> assertThat(quote).contains("Buys the " + part.role() + " over " + formatRoute(part)));
    }

    /** The origin draws routes at random, so the purchase is repeated. */
    @Test
    void buysTheQuotedRoute() throws Exception {
        for (int index = 0; index < 5; index++) {
            fillBooking("route" + index, "stadium", "studio");
            String quote = showQuote();
            browser.click("#book");
            browser.awaitText("#details", "^route" + index + ".*Confirmed");

            Feed feed = getFeed("o", "route" + index);
            assertThat(quote).contains(formatRoute(feed.reservations().getFirst()));
            assertThat(feed.path()).isEmpty();
        }
    }

    @Test
    void asksAgainIfTheRefundTermsHaveChanged() throws Exception {
        fillBooking("terms", "stadium", "studio");
        showQuote();
        setRefundPercent(10);
        try {
            browser.click("#book");
            browser.awaitText("#booking-result", "Nothing was bought.*terms was refused.*refund terms have changed");
            assertThat(listBookedReservations()).isEmpty();

            assertThat(showQuote()).contains("10% (o)");
            browser.click("#book");
            browser.awaitText("#details", "^terms:r1\n.*Confirmed");
        } finally {
            setRefundPercent(100);
        }
    }

    @Test
    void asksAgainIfTheRefundTermsOfAChangeHaveChanged() throws Exception {
        reserveFeed("tiers", createFeed());
        openPanel("tiers");
        openChange();
        browser.click("[name=backup]");
        showQuote();
        setRefundPercent(10);
        try {
            browser.click("#book");
            browser.awaitText("#booking-result", "Nothing was bought.*expected_terms: the refund terms have changed");
            assertThat(getFeed("o", "tiers").backup()).isFalse();

            assertThat(showQuote()).contains("10% (o)");
            browser.click("#book");
            browser.awaitText("#notice", "Confirmed");
        } finally {
            setRefundPercent(100);
        }
    }

    @Test
    void extendsOnlyTheRunningFeedsOfAMatch() throws Exception {
        Instant start = Instant.now().minus(10, MINUTES);
        Map<String, String> labels = Map.of("match", "half-over");
        Reservation running = reserveFeed("running", createFeed().start(start).labels(labels));
        Reservation ended = reserveFeed(
                "ended",
                createFeed()
                        .start(start)
                        .duration(null)
                        .end(Instant.now().plusSeconds(3))
                        .labels(labels));
        browser.awaitText("#list", "ended ended");
        openPanel("match:half-over");
        browser.awaitText("#extension-price", "Extra time: 4.50 EUR.*not extended: ended");
        browser.click("#extend");
        browser.awaitText("#notice", "Extended for 4.50 EUR");

        assertThat(getFeed("o", "running").end()).isEqualTo(running.end().plus(30, MINUTES));
        assertThat(getFeed("o", "ended").end()).isEqualTo(ended.end());
    }

    @Test
    void givesEachFeedOfAMatchTheTypedMinutes() throws Exception {
        for (int minutes : List.of(30, 120)) {
            reserveFeed(
                    "minutes" + minutes,
                    createFeed().duration(Duration.ofMinutes(minutes)).labels(Map.of("match", "uneven")));
        }
        openPanel("match:uneven");
        browser.awaitCount(".label-row", 2);
        openChange();
        browser.awaitValue("#minutes", "");
        browser.typeText("#minutes", "150");
        assertThat(showQuote()).containsPattern("(?s)(time is then [^\n]*:00.*?:30.*){2}");
        browser.click("#book");
        browser.awaitText("#notice", "Confirmed");

        assertThat(listBookedReservations())
                .extracting(Reservation::end)
                .containsExactly(tomorrow.plus(150, MINUTES), tomorrow.plus(150, MINUTES));
    }

    @Test
    void asksAgainIfAFeedChangesDuringItsReleaseQuestion() throws Exception {
        reserveFeed("shortened", createFeed());
        openPanel("shortened");
        browser.click("#release");
        assertThat(browser.readDialog()).contains("Refund now: 3.00 EUR");
        federation
                .getClient("o")
                .reviseFeed("shortened", "other", FeedRevision.EMPTY.withDuration(Duration.ofHours(1)));
        browser.acceptDialog();

        assertThat(browser.readDialog()).contains("has changed, so nothing was released", "Refund now: 1.00 EUR");
        assertThat(listBookedReservations()).hasSize(1);
        browser.acceptDialog();
        browser.awaitText("#notice", "Refund: 1.00 EUR");
        browser.awaitCount(".reservation", 2);
    }

    @Test
    void namesTheRepurchaseInAnExtension() throws Exception {
        Reservation primary = reserveFeed("halved", createFeed().protectable(true));
        reserveFeed("halved-backup", createFeed().diverseFrom("halved"));
        terminateReservation("z", primary);
        openPanel("halved");

        browser.awaitText(
                "#extension-price",
                "Extra time and missing time: 16.00 EUR.*includes 7.00 EUR to buy the primary of halved again");
    }

    @Test
    void statesWhatAHigherAllowanceMayCostAndAdvisesOneThatWorks() throws Exception {
        reserveFeed("dearer", createFeed().path(List.of("op", "pw", "wz")));
        raiseSetupFee("q");
        putWindow(
                "w",
                "outages/later",
                Map.of("link", "wz", "start", tomorrow.plus(1, HOURS), "end", tomorrow.plus(2, HOURS)));
        openPanel("dearer");
        browser.awaitText(
                PANEL_WARNING,
                "From .* will have no working path.*costs 8.00 EUR, against 7.00 EUR booked.* 15% or more");
        openChange();
        browser.typeText("#reroute-percent", "15");
        assertThat(showQuote()).contains("0.00 EUR", "excludes reroutes", "1.05 EUR more");
        browser.click("#book");

        browser.awaitText("#details", "excludes reroutes.*Status.scheduled.*q admit");
    }

    @Test
    void opensAMatchsStatementWithoutTheEarlierDates() throws Exception {
        reserveFeed("billed", createFeed().labels(Map.of("match", "billed")));
        browser.click("#open-statement");
        browser.setValue("#statement-last-day", "2020-01-31");
        browser.click("#show-statement");
        browser.awaitText("#statement-result", "TOTAL 0.00 EUR");
        browser.click("#close-statement");
        openPanel("match:billed");
        browser.clickButton("#details", "Statement");

        browser.awaitText("#statement-result", "TOTAL 7.00 EUR");
    }

    /** A paused origin delays the arrival of a request too, so the destination is paused. */
    @Test
    void showsTheLatencyOfASlowSetup() throws Exception {
        browser.awaitText("#rate", "as origin: 0 setups, 0 refused$");
        browser.recordTexts("#latency strong");
        double earlierSumS = fetchDurationSumS();
        CompletableFuture<Reservation> setup;
        try (AutoCloseable _ = pauseNodes(listNodes("z"))) {
            setup = federation.reserveAsync("slow", createFeed().build());
            Thread.sleep(110);
        }
        setup.join();
        double expectedMs = 1000 * (fetchDurationSumS() - earlierSumS);

        browser.awaitText("#latency strong", "\\d ms");
        assertThat(browser.listRecordedTexts())
                .filteredOn(text -> text.endsWith(" ms"))
                .isNotEmpty()
                .allSatisfy(text -> assertThat(Double.parseDouble(text.replaceAll("[^\\d.]", "")))
                        .isCloseTo(expectedMs, withinPercentage(11)));
    }

    @Test
    void showsNoLowUtilizationForALinkThatIsFullUnderMaintenance() throws Exception {
        reserveFeed("filling", createFeed());
        putWindow(
                "z",
                "maintenance/narrow",
                Map.of("link", "studio", "start", tomorrow, "end", tomorrow.plus(4, HOURS), "capacity_mbps", 1000));
        browser.openUrl(startConsole(View.OPERATOR, "z").getSignInUrl());
        browser.recordTexts(".load-row .number");
        browser.awaitText(".load-row", "^studio.*100%$");

        assertThat(browser.listRecordedTexts()).isSubsetOf("", "unknown", "100%");
    }

    private ReservationRequest.Builder createFeed() {
        return createRequest("stadium", "studio", 1000).start(tomorrow);
    }

    private static String showQuote() throws InterruptedException {
        browser.click("#quote");
        browser.awaitText("#booking-result", "Total|Difference");
        return browser.getText("#booking-result");
    }

    private static String formatRoute(Reservation reservation) {
        return reservation.hops().stream().map(Hop::domain).collect(Collectors.joining(" → "));
    }

    private static void setRefundPercent(int percent) {
        editTerms(
                "o",
                terms -> terms.putArray("refund_tiers")
                        .addObject()
                        .put("min_notice_s", 0)
                        .put("refund_percent", percent));
    }

    private static double fetchDurationSumS() {
        try (OperatorClient operator = cluster.createConnection().openOperator("o")) {
            return Pattern.compile("bwbroker_setup_duration_seconds_sum (\\S+)")
                    .matcher(operator.getMetrics(
                            operator.getEndpoint().nodeUrls().getFirst()))
                    .results()
                    .mapToDouble(line -> Double.parseDouble(line.group(1)))
                    .sum();
        }
    }
}
