package io.bwbroker.lab.commands.console;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.console.ConsoleOptions.View;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.Reservation;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The console names causes and remedies, keeps what the user is looking at, and works beside a carrier that is down. */
class ConsoleUsabilityIT extends ConsoleFixture {
    private static final String TOPOLOGY = """
            currency: EUR
            customers: [{id: jelvane}]
            domains:
              - {id: a, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 1000000}, admission: {max_request_mbps: 10000}}
              - {id: b, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: z, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
            links:
              - {id: ab, a: a, b: b, owner: a, capacity_mbps: 100000}
              - {id: az, a: a, b: z, owner: a, capacity_mbps: 100000}
            sites:
              - {id: stadium-001, domain: a, capacity_mbps: 100000}
              - {id: stadium-002, domain: b, capacity_mbps: 100000}
              - {id: studio-01, domain: z, capacity_mbps: 100000}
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
    void explainsRejectedChangesInTheFormsUnits() throws Exception {
        reserveMatchFeed("edited", "stadium-001", "errors");
        openPanel("edited");
        openChange();
        browser.typeText("[name=source]", "stadium-002");
        browser.click("#quote");
        browser.awaitText("#booking-result", "^stadium-002 is at carrier b.*Book a new feed");
        browser.typeText("[name=source]", "stadium-001");
        browser.typeText("[name=gbps]", "50");
        browser.click("#quote");
        browser.awaitText("#booking-result", "at most 10 Gbps for one feed, not 50 Gbps");
        federation.getClient("a").reviseFeed("edited", "other", FeedRevision.EMPTY.withMbps(2000));
        browser.click("#quote");
        browser.awaitText("#booking-result", "^the feed has changed since this page showed it. Open Change");
    }

    @Test
    void generatesFreshIdsAndRejectsOneOfAnotherOrigin() throws Exception {
        for (String name : List.of("Спартак", "Динамо")) {
            fillMatch(name, "stadium-001", "studio-01");
            browser.click("#book");
            browser.awaitText("#details", "^match:" + name + ".*Confirmed");
        }
        reserveMatchFeed("cup-2", "stadium-001", "cup");
        openPanel("match:cup");
        openChange();
        browser.click("#add-feed");
        browser.click("#book");
        browser.awaitText("#label-rows", "cup-2.*cup-3");

        fillBooking("cup-2", "stadium-002", "studio-01");
        browser.click("#book");
        browser.awaitText("#booking-result", "cup-2 is already used at carrier a");
        assertThat(listBookedReservations()).hasSize(4);
    }

    @Test
    void findsAndRenamesAMatchAndFitsEveryWidth() throws Exception {
        reserveMatchFeed("Leeds-v-York-19-45-1", "stadium-001", "Leeds v York, 19:45");
        browser.typeText("#search", "match:\"Leeds v York, 19:45\"");
        browser.awaitText("#list-summary", "^1–1 of 1");
        for (int widthPixels : List.of(390, 1280, 1440)) {
            assertThat(browser.measureOverflowPixels(widthPixels, "#list-scroller"))
                    .isZero();
        }
        browser.click("#list .label button");
        openChange();
        browser.typeText("#labels", "match:Leeds v Hull");
        browser.click("#book");

        browser.awaitText("#details", "^match:Leeds v Hull.*Leeds-v-York-19-45-1");
    }

    @Test
    void findsALinkAndShowsItsWindows() throws Exception {
        Instant day = tomorrow.plus(9, DAYS);
        for (int index = 0; index < 6; index++) {
            Instant start = day.plus(index, DAYS);
            putWindow("a", "outages/o" + index, Map.of("link", "az", "start", start, "end", start.plus(1, HOURS)));
        }
        browser.click("#reduced-links button");
        browser.awaitText("#details", "^Links with outages.*az a ↔ z outage.0%$");
        browser.setValue("#map-search", "az");
        browser.awaitText("#details", "^Link az");
        browser.awaitCount("#map.zoomed", 1);
        browser.click("#details summary");
        browser.setValue(
                "#calendar-day",
                LocalDate.ofInstant(day, ZoneId.systemDefault()).toString());
        browser.awaitText(".calendar-values", "peak 0 Gbps, capacity 0 Gbps, outage");

        browser.awaitCount(".windows p", 6);
        browser.runScript("document.querySelector('.windows').scrollTop = 40");
        reserveMatchFeed("load", "stadium-001", "load");
        browser.awaitText("#details", "Peak committed.1 Gbps");
        assertThat(browser.runScript("return document.querySelector('.windows').scrollTop"))
                .isEqualTo("40");
    }

    @Test
    void keepsTheRowWithTheKeyboardsFocus() throws Exception {
        reserveMatchFeed("focused", "stadium-001", "focus");
        browser.awaitText("#list", "focused");
        browser.runScript(
                "document.querySelector('#list [data-key=\"a/focused\"] button').focus({focusVisible: true})");
        // The list is ordered by the second of the booking, and then by ID.
        for (int index = 0; index < 50; index++) {
            reserveMatchFeed("f" + index, "stadium-001", "focus");
        }

        browser.awaitText("#list-summary", "^Paused");
        browser.awaitText("#list :focus", "^focused$");
    }

    @Test
    void worksBesideACarrierThatIsDown() throws Exception {
        reserveMatchFeed("split-1", "stadium-001", "split");
        Reservation stranded = reserveMatchFeed("split-2", "stadium-002", "split");
        putWindow("b", "outages/later", Map.of("link", "stadium-002", "start", tomorrow, "end", stranded.end()));
        browser.clickButton("#announcements", "split-2 is impaired");
        browser.awaitText("#details", "access link of stadium-002 is out until");
        openPanel("match:split");
        browser.awaitCount(".label-row", 2);
        try (AutoCloseable _ =
                pauseNodes(List.of(listNodes("b").getFirst(), listNodes("z").getFirst()))) {
            browser.awaitText("#details", "actions leave out split-2.*no answer from b, z");
            browser.awaitCount("#announcements .stale-row", 1);
            browser.clickButton("#details", "Statement");
            browser.awaitText("#statement-result", "TOTAL 5.00 EUR\\+.*from b, z are missing");
            browser.click("#close-statement");
            browser.click("#release");
            assertThat(browser.acceptDialog()).contains("Release split-1", "leave out split-2");
            browser.awaitText("#notice", "split-1 waits for z");
            assertThat(federation.getClient("a").get("split-1").orElseThrow().state())
                    .isEqualTo("releasing");

            browser.openUrl(startConsole(View.OPERATOR, "z").getSignInUrl());
            browser.awaitText("#details", "^Carrier z.*down");
        }
        browser.awaitText("#map-summary", "2 links");
    }

    private Reservation reserveMatchFeed(String feedId, String source, String match) {
        return reserveFeed(
                feedId, createRequest(source, "studio-01", 1000).start(tomorrow).labels(Map.of("match", match)));
    }
}
