package io.bwbroker.lab.commands.console;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.client.RouteOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The console buys a feed once, and spends no more than it showed. */
abstract class BookingScenarios extends ConsoleFixture {
    @Test
    void booksExtendsAndReleasesAFeed() throws Exception {
        fillBooking("final", "<img src=x>", "studio");
        browser.click("#quote");
        browser.awaitText("#booking-result", "site '<img src=x>' is not in the directory");
        browser.typeText("[name=source]", "arena");
        browser.click("#quote");
        browser.awaitText("#booking-result", "available.*s → u.*38.00 EUR");
        browser.doubleClick("#book");
        browser.awaitText("#details", "^final.*active.*38.00 EUR.*s admit.*19.00 EUR.*u admit");
        browser.awaitCount("#map .route", 1);
        Feed original = getFeed("s", "final");

        for (int count = 0; count < 2; count++) {
            browser.click("#show-extension");
            browser.awaitText("#extension-price", "Extra time: 8.00 EUR");
            browser.doubleClick("#extend");
            browser.awaitText("#notice", "Extended for 8.00 EUR");
        }
        assertThat(getFeed("s", "final").end()).isEqualTo(original.end().plus(1, HOURS));
        browser.typeText("#search", "s/jelvane/FINAL arena");
        browser.awaitText("#list", "^final active[^\n]*54.00 EUR$");

        browser.click("#release");
        assertThat(browser.acceptDialog()).contains("Release final, with any backup and extra time", "Refund now: 4");
        browser.awaitText("#details", "Status.released.*credit \\d");
        assertThat(listBookedReservations()).isEmpty();
    }

    @Test
    void buysNothingIfTheBackupIsUnavailableAndKeepsTheId() throws Exception {
        fillBooking("single", "stadium", "remote");
        browser.click("[name=backup]");
        browser.doubleClick("#book");
        browser.awaitText("#booking-result", "Nothing was bought.*no_route");
        browser.awaitCount("#book:disabled", 1);
        assertThat(listBookedReservations()).isEmpty();

        browser.click("[name=backup]");
        browser.click("#book");
        browser.awaitText("#details", "^single\n.*active");
    }

    @Test
    void buysASlowBookingOnceAfterAReload() throws Exception {
        fillBooking("slow", "stadium", "newsroom");
        browser.click("#quote");
        browser.awaitText("#booking-result", "Total");
        try (AutoCloseable _ = pauseNodes(listNodes("a"))) {
            browser.click("#book");
            browser.awaitText("#open-purchases", "pending.*Booking of slow");
            browser.reloadPage();
            browser.clickButton("#open-purchases", "Repeat");
            browser.awaitText("#open-purchases", "pending");
            browser.reloadPage();
            browser.click("#open-booking");
            browser.awaitValue("[name=feed_id]", "slow");
            browser.click("#close-booking");
        }
        browser.awaitText("#open-purchases", "confirmed|refused");
        browser.clickButton("#open-purchases", "Dismiss");
        browser.awaitCount(".open-purchase", 0);

        assertThat(federation.getClient("a").list(ReservationFilter.ALL))
                .filteredOn(request -> request.requestId().startsWith("slow"))
                .hasSize(1);
    }

    @Test
    void paysAtMostTheQuotedPriceAndStoresOnlyTheTypedLimit() throws Exception {
        for (int index = 0; index < 6; index++) {
            boolean limited = index < 3;
            fillBooking("quoted" + index, "stadium", "newsroom");
            browser.typeText("[name=gbps]", "1");
            browser.typeText("#max-price", limited ? "50" : "");
            browser.click("#quote");
            browser.awaitText("#booking-result", "Total.[37].00 EUR");
            long quotedMicros = browser.getText("#booking-result").contains("3.00 EUR") ? 3_000_000 : 7_000_000;
            browser.click("#book");
            browser.awaitText("#details", "quoted" + index + ".*active");

            Feed feed = getFeed("a", "quoted" + index);
            assertThat(feed.netMicros()).isLessThanOrEqualTo(quotedMicros);
            assertThat(feed.maxPriceMicros()).isEqualTo(limited ? Long.valueOf(50_000_000) : null);
        }
    }

    @Test
    void paysAtMostTheQuoteForANewDestinationAndKeepsTheFeedsLimit() throws Exception {
        reserveFeed(
                "redirected",
                createRequest("stadium", "newsroom", 1000).start(tomorrow).maxPriceMicros(50_000_000L));
        openPanel("redirected");
        for (String destination : List.of("remote", "newsroom", "remote", "newsroom")) {
            openChange();
            browser.typeText("[name=destination]", destination);
            browser.click("#quote");
            browser.awaitText("#booking-result", "Difference");
            long maxNetMicros = getFeed("a", "redirected").netMicros()
                    + Math.round(1e6
                            * Double.parseDouble(
                                    browser.getText("#booking-result .number").replace(" EUR", "")));
            browser.click("#book");
            browser.awaitCount("#booking[open]", 0);

            Feed feed = getFeed("a", "redirected");
            assertThat(feed.destination()).isEqualTo(destination);
            assertThat(feed.netMicros()).isLessThanOrEqualTo(maxNetMicros);
            assertThat(feed.maxPriceMicros()).isEqualTo(50_000_000);
            assertThat(feed.path()).isEmpty();
        }
    }

    @Test
    void buysNothingAboveTheQuoteAndShowsLargeAmountsExactly() throws Exception {
        fillBooking("repriced", "stadium", "newsroom");
        browser.click("[name=backup]");
        browser.click("#quote");
        browser.awaitText("#booking-result", "available repriced:backup.*Total.10.00 EUR");
        setSetupFee("t", (1L << 53) + 1);
        try {
            browser.doubleClick("#book");
            browser.awaitText("#booking-result", "Nothing was bought.*refused: price");
            assertThat(listBookedReservations()).isEmpty();

            browser.click("#quote");
            browser.awaitText("#booking-result", "9,007,199,256.740993 EUR");
            browser.click("#book");
            browser.awaitText("#details", "^repriced:r1.*active.*BACKUP.*t admit.9,007,199,254.740993 EUR");
        } finally {
            setSetupFee("t", 1_000_000);
        }
        assertThat(listBookedReservations())
                .extracting(Reservation::totalMicros)
                .containsExactlyInAnyOrder(9_007_199_256_740_993L, 9_007_199_260_740_993L);
        assertThat(getFeed("a", "repriced:r1").path()).isEmpty();
        openPanel("repriced");
        browser.awaitText("#details", "Status.refused");
    }

    @Test
    void changesAndProtectsAnExtendedFeedAndSaysWhatWouldFit() throws Exception {
        reserveFeed("cup", createRequest("arena", "studio", 6000).start(tomorrow));
        openPanel("cup");
        openChange();
        browser.typeText("[name=gbps]", "20");
        browser.click("#book");
        browser.awaitText("#booking-result", "Nothing was bought.*capacity.*would fit: 18 Gbps");
        federation.getClient("s").extend("cup-extra", "cup", Duration.ofHours(1));
        browser.click("#close-booking");
        openChange();
        browser.typeText("[name=gbps]", "8");
        browser.typeText("#labels", "match:cup");
        browser.click("#quote");
        browser.awaitText("#booking-result", "Difference.16.00 EUR.*Refund of unused time.*100%");
        browser.click("#book");
        browser.awaitText("#details", "^cup\n.*8 Gbps.*match:cup");
        openChange();
        browser.click("[name=backup]");
        browser.click("#book");
        browser.awaitText("#details", "BACKUP.scheduled");

        Feed feed = getFeed("s", "cup");
        assertThat(feed.health()).isEqualTo("ok");
        assertThat(feed.reservations())
                .allMatch(reservation -> reservation.mbps() == 8000)
                .filteredOn(reservation -> "backup".equals(reservation.role()))
                .extracting(Reservation::start, Reservation::end)
                .containsExactly(tuple(tomorrow, tomorrow.plus(4, HOURS)));
    }

    @Test
    void citesTheLowestPriceAndOffersNoBookingWithoutAPrice() throws Exception {
        fillBooking("limited", "stadium", "newsroom");
        browser.typeText("#max-price", "2.99");
        browser.click("#quote");
        browser.awaitText("#booking-result", "unavailable.*cheapest route needs a price limit of 3.00");
        browser.awaitCount("#book:disabled", 1);
    }

    @Test
    void namesAndReplacesABackupThatWasLeftBehind() throws Exception {
        reserveFeed("postponed", createRequest("arena", "studio", 1000).start(tomorrow));
        reserveFeed(
                "old-backup",
                createRequest("arena", "studio", 1000).start(tomorrow).diverseFrom("postponed"));
        Instant newStart = tomorrow.plus(1, DAYS);
        federation
                .getClient("s")
                .reserve(
                        "new-day",
                        ReservationRequest.replacing("postponed")
                                .start(newStart)
                                .build());
        openPanel("postponed");
        browser.awaitText("#details", "not matching this feed: old-backup");
        openChange();
        browser.click("#quote");
        browser.awaitText("#booking-result", "Difference.0.00 EUR");
        browser.click("#book");
        browser.awaitText("#details", "Confirmed.*Status.scheduled");

        assertThat(listBookedReservations()).extracting(Reservation::start).containsExactly(newStart, newStart);
    }

    /** The answer is mocked, because a real 410 needs a carrier to fail between its hold and its commit. */
    @Test
    void booksAndChangesTheRouteOptions() throws Exception {
        fillBooking("routed", "stadium", "newsroom");
        browser.click("#routing summary");
        assertRejected("#max-delay", "2,5", "delay limit must be", "2");
        browser.click("#quote");
        browser.awaitText("#booking-result", "no_route.*delay 2.5 ms.*max delay 2 ms");
        browser.typeText("#max-delay", "2.5");
        browser.click("#quote");
        browser.awaitText("#booking-result", "a → c → t \\(2.5 ms\\)");
        browser.click("#book");
        browser.awaitText("#details", "Delay limit.2.5 ms.*Delay: 2.5 ms");

        browser.click("#change");
        browser.awaitValue("#max-delay", "^2.5$");
        browser.setValue("#max-delay", "");
        browser.setValue("#optimize", "price");
        browser.typeText("#exclude-domains", "c");
        browser.click("#book");
        browser.awaitText("#details", "Route.cheapest.*Avoided carriers.c.*b admit");

        assertThat(getFeed("a", "routed").getRouteOptions())
                .isEqualTo(new RouteOptions(RouteOptions.Objective.PRICE, null, null, List.of("c")));
    }

    @Test
    void treatsAWriteOffAsFinal() throws Exception {
        fillBooking("written-off", "stadium", "newsroom");
        browser.mockFailure("api/book", 410, "b was written off");
        browser.click("#book");
        browser.awaitText("#booking-result", "Nothing was bought.*b was written off");
        browser.awaitCount(".open-purchase", 0);
    }

    @Test
    void rejectsWhatIsNotANumberAndAUsedId() throws Exception {
        fillBooking("typed", "stadium", "newsroom");
        for (String gbps : List.of("0,5", "6G", "1e1", "0.0004")) {
            assertRejected("[name=gbps]", gbps, "Gbps must be", "0.5");
        }
        assertRejected("#minutes", "3h", "Minutes must be", "180");
        assertRejected("#reroute-percent", "-5", "allowance must be", "50%");
        browser.click("#book");
        browser.click("#show-extension");
        browser.typeText("#extra-minutes", "1h");
        browser.click("#extend");
        browser.awaitText("#action-result", "Minutes must be.*\"1h\"");
        fillBooking("typed", "stadium", "newsroom");
        browser.click("#book");
        browser.awaitText("#booking-result", "typed is already used");

        assertThat(listBookedReservations()).extracting(Reservation::mbps).containsExactly(500L);
        assertThat(getFeed("a", "typed").reroutePercent()).isEqualTo(50);
    }

    /** Books with {@code invalidText} in the field {@code selector}, and then leaves {@code validText} in it. */
    private static void assertRejected(String selector, String invalidText, String expectedMessage, String validText)
            throws InterruptedException {
        browser.typeText(selector, invalidText);
        browser.click("#book");
        browser.awaitText("#booking-result", expectedMessage + ".*\"" + invalidText + "\"");
        browser.typeText(selector, validText);
    }
}
