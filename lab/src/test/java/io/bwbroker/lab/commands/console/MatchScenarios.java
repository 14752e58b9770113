package io.bwbroker.lab.commands.console;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The console's actions on all feeds with a label. */
abstract class MatchScenarios extends ConsoleFixture {
    @Test
    void booksExtendsMovesBillsAndReleasesAMatchOnAFullLink() throws Exception {
        fillMatch("Cup final", "arena", "studio");
        browser.click("[name=backup]");
        browser.click("#add-feed");
        browser.typeText(".feed-row:nth-child(2) [name=gbps]", "7");
        browser.click("#book");
        browser.awaitText("#booking-result", "Nothing was bought.*capacity.*not all together");
        assertThat(listBookedReservations()).isEmpty();

        browser.typeText(".feed-row:nth-child(2) [name=gbps]", "6");
        browser.click("#quote");
        browser.awaitText("#booking-result", "Cup-final-1:r1:backup.*Total.114.00 EUR.*Refund");
        browser.click("#book");
        browser.click("#show-extension");
        browser.awaitText("#extension-price", "Extra time: 24.00 EUR");
        browser.click("#extend");
        browser.awaitText("#details", "Extended for 24.00 EUR.*Cost after credits.138.00 EUR");

        Instant newStart = tomorrow.plus(30, MINUTES);
        openChange();
        setStart(newStart);
        browser.click("#quote");
        browser.awaitText("#booking-result", "Difference.0.00 EUR");
        browser.click("#book");
        browser.awaitText("#details", "Confirmed for 0.00 EUR.*Cost after credits.138.00 EUR");
        assertThat(List.of(getFeed("s", "Cup-final-1:r1"), getFeed("s", "Cup-final-2:r1")))
                .extracting(Feed::start, Feed::end, Feed::health, Feed::backup)
                .containsExactly(
                        tuple(newStart, tomorrow.plus(4, HOURS), "ok", true),
                        tuple(newStart, tomorrow.plus(4, HOURS), "ok", false));

        browser.click("#release");
        assertThat(browser.acceptDialog()).contains("Release 2 feeds", "Refund now: 126.00 EUR");
        browser.awaitText("#details", "Released 2 feeds.*Cost after credits.12.00 EUR");
        assertThat(listBookedReservations()).isEmpty();
        browser.click("#open-statement");
        browser.awaitText("#statement-result", "Cup final 276.00 EUR 264.00 EUR 12.00 EUR");
    }

    @Test
    void releasesTheBackupThatAnEndedFeedHasLeftBehind() throws Exception {
        Instant start = Instant.now().minus(10, MINUTES);
        Map<String, String> labels = Map.of("match", "over");
        reserveFeed(
                "short",
                ReservationRequest.between("arena", "studio", 2000)
                        .start(start)
                        .end(Instant.now().plusSeconds(8))
                        .labels(labels));
        reserveFeed(
                "long", createRequest("arena", "studio", 2000).labels(labels).diverseFrom("short"));

        openPanel("match:over");
        browser.awaitText("#label-rows", "^short.ended");
        browser.click("#release");
        browser.acceptDialog();
        browser.awaitText("#notice", "Released short");

        assertThat(listBookedReservations()).isEmpty();
    }

    @Test
    void endsAnAddedFeedWithItsRunningMatchAlthoughTheQuoteIsOld() throws Exception {
        Reservation running = reserveFeed(
                "running",
                createRequest("arena", "studio", 2000)
                        .start(Instant.now().truncatedTo(MINUTES).minus(10, MINUTES))
                        .labels(Map.of("match", "live")));
        openPanel("match:live");
        openChange();
        browser.click("#add-feed");
        browser.typeText(".feed-row:nth-child(2) [name=feed_id]", "added");
        browser.click("#quote");
        browser.awaitText("#booking-result", "added");

        Thread.sleep(2_000);
        browser.advanceClock(Duration.ofSeconds(31));
        browser.click("#book");
        browser.awaitText("#notice", "Confirmed");

        assertThat(getFeed("s", "added").end()).isEqualTo(running.end());
    }

    @Test
    void changesOnlyTheTimesWhenItMovesAMatch() throws Exception {
        Instant start = Instant.now().truncatedTo(MINUTES).minus(13, MINUTES);
        Map<String, String> labels = Map.of("match", "moved", "note", "a, b:c");
        reserveFeed(
                "protected", createRequest("arena", "studio", 6000).start(start).labels(labels));
        reserveFeed(
                "small-backup",
                createRequest("arena", "standby", 2000)
                        .start(start)
                        .labels(labels)
                        .diverseFrom("protected"));
        reserveFeed(
                "resized", createRequest("arena", "studio", 3000).start(start).labels(labels));
        federation
                .getClient("s")
                .reserve(
                        "larger",
                        ReservationRequest.replacing("resized").mbps(4000L).build());

        openPanel("match:moved");
        browser.awaitText("#label-rows", "^protected.*resized.*4 Gbps");
        openChange();
        setStart(tomorrow);
        browser.click("#book");
        browser.awaitText("#notice", "Confirmed");

        assertThat(listBookedReservations())
                .allMatch(part -> part.start().equals(tomorrow)
                        && part.end().equals(tomorrow.plus(3, HOURS))
                        && part.labels().equals(labels))
                .extracting(Reservation::feedId, Reservation::destination, Reservation::mbps)
                .containsExactlyInAnyOrder(
                        tuple("protected", "studio", 6000L),
                        tuple("protected", "standby", 2000L),
                        tuple("resized", "studio", 4000L));
    }

    @Test
    void buysNoPartOfAMatchThatItsSecondOriginCannotCarry() throws Exception {
        fillMatch("Split", "stadium", "newsroom");
        browser.click("#add-feed");
        browser.awaitText("#book", "all or none");
        browser.typeText(".feed-row:nth-child(2) [name=source]", "arena");
        browser.typeText(".feed-row:nth-child(2) [name=destination]", "studio");
        browser.awaitText("#book", "carrier by carrier");
        browser.click("#quote");
        browser.awaitText("#booking-result", "Total");
        reserveFeed("competitor", createRequest("arena", "studio", 15_000).start(tomorrow));
        browser.click("#book");
        browser.awaitText("#booking-result", "Nothing was bought.*Split-2 capacity.*would fit: 3 Gbps");
        assertThat(listBookedReservations()).extracting(Reservation::requestId).containsExactly("competitor");

        browser.typeText(".feed-row:nth-child(2) [name=gbps]", "3");
        browser.click("#book");
        browser.awaitText("#label-rows", "^Split-1.scheduled.*Split-2.scheduled");
    }

    @Test
    void actsOnAMatchWhileAnUnrelatedCarrierIsDown() throws Exception {
        reserveMatch("friendly", tomorrow);
        try (AutoCloseable _ = pauseNodes(listNodes("d"))) {
            openPanel("match:friendly");
            browser.click("#extend");
            browser.awaitText("#details", "Extended for 3.00 EUR.*no answer from d");
            openChange();
            browser.typeText("[name=gbps]", "2");
            browser.click("#book");
            browser.awaitText("#label-rows", "2 Gbps");
            browser.clickButton("#details", "Statement");
            browser.awaitText("#statement-result", "EUR.*Any feeds from d are missing");
            browser.click("#close-statement");
            browser.click("#release");
            browser.acceptDialog();
            browser.awaitText("#notice", "Released friendly");
        }
        assertThat(listBookedReservations()).isEmpty();
    }

    @Test
    void buysASlowExtensionOnceAfterAReload() throws Exception {
        reserveMatch("derby", tomorrow);
        openPanel("match:derby");
        browser.awaitText("#extension-price", "Extra time: 3.00 EUR");
        try (AutoCloseable _ = pauseNodes(listNodes("s"))) {
            browser.click("#extend");
            browser.awaitText("#open-purchases", "Extra time for derby");
            browser.reloadPage();
        }
        browser.awaitText("#open-purchases", "confirmed");
        openPanel("match:derby");
        browser.click("#extend");
        browser.awaitText("#action-result", "already sent");

        assertThat(getFeed("s", "derby").end()).isEqualTo(tomorrow.plus(210, MINUTES));
    }

    @Test
    void findsByDateExtendsAfterTheEndAndKeepsTheFocus() throws Exception {
        LocalDate day = LocalDate.now(ZoneId.systemDefault()).plusDays(30);
        Instant noon = day.atTime(12, 0).atZone(ZoneId.systemDefault()).toInstant();
        reserveFeed("over", createRequest("arena", "studio", 1000).duration(Duration.ofSeconds(6)));
        reserveMatch("early", noon);
        reserveMatch("late", noon.plus(2, HOURS));
        reserveMatch("next-day", noon.plus(1, DAYS));
        browser.awaitText("#list", "next-day");
        browser.setValue("#day-filter", day.toString());
        browser.setValue("#order", "start");
        browser.awaitText("#list", "^early.*12:00.*late.*14:00[^\n]*$");

        browser.focus("#list tr:nth-child(2) button");
        reserveMatch("earliest", noon.minus(2, HOURS));
        browser.awaitCount("#list tr", 3);
        browser.awaitText("#list :focus", "^late$");

        browser.setValue("#day-filter", "");
        openPanel("over");
        browser.awaitText("#details", "Extra time: 3.00 EUR.*Status.ended");
        browser.click("#extend");
        browser.awaitText("#details", "Extended for.*Status.active");

        assertThat(browser.measureOverflowPixels(390)).isZero();
    }

    private static void reserveMatch(String name, Instant start) {
        reserveFeed(name, createRequest("arena", "studio", 1000).start(start).labels(Map.of("match", name)));
    }
}
