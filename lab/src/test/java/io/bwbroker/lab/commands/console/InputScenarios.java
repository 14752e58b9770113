package io.bwbroker.lab.commands.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.TemporalAdjusters;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The console books and filters by what was typed, or names the field that it cannot read. */
abstract class InputScenarios extends ConsoleFixture {
    @Test
    void rejectsAYearOfFiveDigits() throws Exception {
        fillBooking("long-year", "arena", "studio");
        browser.setValue("#start", "20288-03-06T19:45");
        browser.click("#book");
        browser.awaitText("#booking-result", "The start must be a complete date");
        assertThat(listBookedReservations()).isEmpty();

        browser.click("#close-booking");
        browser.setValue("#day-filter", "20288-03-06");
        browser.awaitText("#list-summary", "The day must be");
        browser.click("#open-statement");
        browser.setValue("#statement-last-day", "20288-03-06");
        browser.click("#show-statement");
        browser.awaitText("#statement-result", "The last day must be");
    }

    @Test
    void rejectsSkippedAndRepeatedTimesAndNamesBothZones() throws Exception {
        LocalDate autumnDay = findLastSunday(10);
        reserveFeed(
                "night",
                createRequest("arena", "studio", 1000)
                        .start(autumnDay.atStartOfDay().toInstant(ZoneOffset.UTC)));
        browser.awaitText("#viewer", "customer");
        browser.setTimeZone("Europe/Berlin");
        try {
            browser.reloadPage();
            openPanel("night");
            browser.awaitText("#details dl", "02:00 CEST.*04:00 CET");
            openChange();
            browser.setValue("#start", findLastSunday(3) + "T02:30");
            browser.click("#book");
            browser.awaitText("#booking-result", "02:30 does not exist");
            browser.setValue("#start", autumnDay + "T02:45");
            browser.click("#book");
            browser.awaitText("#booking-result", "02:45 occurs twice");
            browser.setValue("#start", autumnDay + "T03:00");
            browser.click("#book");
            browser.awaitText("#notice", "Confirmed");
        } finally {
            browser.setTimeZone("");
        }
        assertThat(getFeed("s", "night").start())
                .isEqualTo(autumnDay.atTime(2, 0).toInstant(ZoneOffset.UTC));
    }

    @Test
    void keepsLabelsWithCommasQuotesAndSpaces() throws Exception {
        Map<String, String> labels = Map.of("match", "Leeds v York, 19:45", "note", "\"late\" ", "7", "30");
        reserveFeed(
                "commas", createRequest("arena", "studio", 1000).start(tomorrow).labels(labels));
        openPanel("commas");
        openChange();
        String shownText = "7:\"30\", match:\"Leeds v York, 19:45\", note:\"\"\"late\"\" \"";
        browser.awaitValue("#labels", shownText);
        browser.typeText("#labels", "match:Leeds v York, 20:00");
        browser.click("#book");
        browser.awaitText("#booking-result", "\"20:00\" may be a label");
        browser.typeText("#labels", shownText + ", crew: north, south");
        browser.click("#book");
        browser.awaitText("#notice", "Confirmed");
        assertThat(getFeed("s", "commas").labels())
                .hasSize(4)
                .containsAllEntriesOf(labels)
                .containsEntry("crew", "north, south");

        browser.clickButton("#details", "note:\"late\" ");
        browser.clickButton("#details", "Statement");
        browser.awaitText("#statement-result", "TOTAL 8.00 EUR");
    }

    private static LocalDate findLastSunday(int month) {
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        LocalDate day = today.withMonth(month).with(TemporalAdjusters.lastInMonth(DayOfWeek.SUNDAY));
        return day.isAfter(today) ? day : day.plusYears(1).with(TemporalAdjusters.lastInMonth(DayOfWeek.SUNDAY));
    }
}
