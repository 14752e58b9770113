package io.bwbroker.lab.commands.console;

import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;

/** Runs all browser scenarios in one JVM, so that they share the cluster and the browser of {@link ConsoleFixture}. */
class ConsoleIT {
    @BeforeAll
    static void startFixture() throws Exception {
        ConsoleFixture.startClusterAndBrowser();
    }

    @AfterAll
    static void stopFixture() {
        ConsoleFixture.stopClusterAndBrowser();
    }

    @Nested
    class Access extends AccessScenarios {}

    @Nested
    class Booking extends BookingScenarios {}

    @Nested
    class Input extends InputScenarios {}

    @Nested
    class InterruptedPurchase extends InterruptedPurchaseScenarios {}

    @Nested
    class StaleView extends StaleViewScenarios {}

    @Nested
    class Match extends MatchScenarios {}

    @Nested
    class Monitoring extends MonitoringScenarios {}
}
