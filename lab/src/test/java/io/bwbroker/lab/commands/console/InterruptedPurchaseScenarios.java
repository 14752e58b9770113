package io.bwbroker.lab.commands.console;

import static java.time.temporal.ChronoUnit.HOURS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A purchase that is interrupted or partly refused is shown whole, and buys nothing twice. */
abstract class InterruptedPurchaseScenarios extends ConsoleFixture {
    @Test
    void completesBothOriginsAfterAReload() throws Exception {
        fillMatchOfTwoOrigins("Reloaded");
        browser.suspendCalls("api/book", "");
        browser.click("#book");
        browser.awaitSuspendedCall();
        browser.reloadPage();

        browser.awaitText("#open-purchases", "not received.*Reloaded-1.*not sent.*Reloaded-2");
        browser.clickButton("#open-purchases", "Repeat");
        browser.awaitCount(".open-purchase", 0);
        assertThat(listBookedReservations())
                .extracting(Reservation::requestId)
                .containsExactly("Reloaded-1", "Reloaded-2");
    }

    @Test
    void booksTheRestOfAHalfBookedMatchUnderItsId() throws Exception {
        fillMatchOfTwoOrigins("Half");
        raiseFeeOfSecondOriginAfter("#book");
        browser.awaitText("#booking-result", "Nothing was bought or changed at s.*already confirmed Half-1");

        browser.click("#quote");
        browser.awaitText("#booking-result", "Total of the rest.39.00 EUR");
        browser.click("#book");
        browser.awaitText(
                "#notice", "Confirmed for 39.00 EUR. With Half-1, confirmed earlier, the total is 4[26].00 EUR");
        browser.awaitCount(".open-purchase", 0);
        assertThat(listBookedReservations()).extracting(Reservation::requestId).containsExactly("Half-1", "Half-2");
    }

    @Test
    void confirmsAPurchaseThatAnotherTabHasRepeatedBeforeItsQuote() throws Exception {
        fillMatchOfTwoOrigins("Raced");
        browser.suspendCalls("api/book", "\"quote_first\":true");
        browser.click("#book");
        browser.awaitSuspendedCall();
        browser.runScript("""
                const key = document.querySelector('.open-purchase').dataset.key;
                const {origin, group_id, members} = JSON.parse(localStorage.getItem(key))[1];
                return import(new URL('api.js', location.href)).then((api) => api.callApi('book', {origin, group_id, members}));
                """);
        raiseSetupFee("s");
        browser.resumeCalls();

        browser.awaitText("#notice", "Confirmed for");
        assertThat(listBookedReservations()).extracting(Reservation::requestId).containsExactly("Raced-1", "Raced-2");
    }

    @Test
    void extendsEachFeedOnceIfTheSecondOriginRefusesFirst() throws Exception {
        reserveMatchOfTwoOrigins("overtime");
        browser.awaitText("#extension-price", "Extra time: 6.00 EUR");
        raiseFeeOfSecondOriginAfter("#extend");
        browser.awaitText("#open-purchases", "confirmed.*overtime-1.*refused.*overtime-2");

        browser.awaitText("#extension-price", "Extra time for overtime-2: 4.00 EUR");
        browser.click("#extend");
        browser.awaitText(
                "#notice", "Extended for 4.00 EUR. With overtime-1, confirmed earlier, the total is 7.00 EUR");
        assertThat(List.of(getFeed("a", "overtime-1"), getFeed("s", "overtime-2")))
                .extracting(Feed::end)
                .containsOnly(tomorrow.plus(210, MINUTES));
    }

    @Test
    void movesNoFeedTwiceFromASecondForm() throws Exception {
        reserveMatchOfTwoOrigins("delayed");
        openChange();
        setStart(tomorrow.plus(5, HOURS));
        browser.typeText(".feed-row:nth-child(2) [name=destination]", "remote");
        browser.click("#quote");
        browser.awaitText("#booking-result", "Difference");
        browser.suspendCalls("api/book", "");
        browser.click("#book");
        browser.awaitSuspendedCall();
        raiseSetupFee("d");
        browser.resumeCalls();
        browser.awaitText("#booking-result", "already confirmed delayed-1");

        browser.click("#close-booking");
        openChange();
        setStart(tomorrow.plus(5, HOURS));
        browser.click("#book");
        browser.awaitText("#booking-result", "already sent");
        assertThat(List.of(getFeed("a", "delayed-1"), getFeed("s", "delayed-2")))
                .extracting(Feed::start)
                .containsExactly(tomorrow.plus(5, HOURS), tomorrow);
    }

    @Test
    void showsARefusalThatArrivesAfterItsPanelWasClosed() throws Exception {
        reserveFeed("unseen", createRequest("arena", "studio", 1000).start(tomorrow));
        openPanel("unseen");
        browser.awaitText("#extension-price", "Extra time: 3.00 EUR");
        raiseSetupFee("u");
        browser.suspendCalls("api/book", "");
        browser.click("#extend");
        browser.awaitSuspendedCall();
        browser.clickButton("#details", "×");
        browser.resumeCalls();

        browser.awaitText("#open-purchases", "refused.*Extra time for unseen.*price");
    }

    @Test
    void keepsAPurchaseWhoseRepetitionIsRejected() throws Exception {
        fillBooking("kept", "arena", "studio");
        browser.mockFailure("api/book", 504, "no answer");
        browser.click("#book");
        browser.awaitText("#booking-result", "is unknown");
        browser.click("#close-booking");

        browser.mockFailure("api/book", 403, "this view is read-only");
        browser.clickButton("#open-purchases", "Repeat");
        assertThat(browser.acceptDialog()).contains("is unknown").doesNotContain("Nothing was bought");
        browser.awaitText("#open-purchases", "Booking of kept");
    }

    @Test
    void storesNoQuoteWithTheFeedInItsOnlyCall() throws Exception {
        fillBooking("unlimited", "stadium", "newsroom");
        browser.click("[name=backup]");
        browser.click("#quote");
        browser.awaitText("#booking-result", "Total.10.00 EUR");
        browser.click("#book");
        browser.awaitText("#notice", "Confirmed for 10.00 EUR");

        Feed feed = getFeed("a", "unlimited");
        assertThat(feed.maxPriceMicros()).isNull();
        assertThat(feed.path()).isEmpty();
        assertThat(feed.changedBy()).isIn(feed.reservations().getFirst().groupId(), "unlimited:backup");
    }

    private void fillMatchOfTwoOrigins(String name) throws InterruptedException {
        fillMatch(name, "stadium", "newsroom");
        browser.click("#add-feed");
        browser.typeText(".feed-row:nth-child(2) [name=source]", "arena");
        browser.typeText(".feed-row:nth-child(2) [name=destination]", "studio");
        browser.click("#quote");
        browser.awaitText("#booking-result", "Total");
    }

    private void reserveMatchOfTwoOrigins(String name) throws InterruptedException {
        Map<String, String> labels = Map.of("match", name);
        reserveFeed(
                name + "-1",
                createRequest("stadium", "newsroom", 1000)
                        .start(tomorrow)
                        .labels(labels)
                        .path(List.of("ab", "bt")));
        reserveFeed(
                name + "-2",
                createRequest("arena", "studio", 1000).start(tomorrow).labels(labels));
        browser.typeText("#search", "match:" + name);
        browser.awaitText("#list-summary", "^1–2 of 2");
        openPanel("match:" + name);
        browser.awaitCount(".label-row", 2);
    }

    /** Clicks {@code selector}, and raises the price of the feed from the arena once the page has checked its quotes. */
    private void raiseFeeOfSecondOriginAfter(String selector) throws InterruptedException {
        browser.suspendCalls("api/book", "");
        browser.click(selector);
        browser.awaitSuspendedCall();
        raiseSetupFee("u");
        browser.resumeCalls();
    }
}
