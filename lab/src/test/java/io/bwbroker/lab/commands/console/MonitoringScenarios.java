package io.bwbroker.lab.commands.console;

import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.console.ConsoleOptions.View;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.lab.load.CommandResult;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The console shows load, outages and failures as they are, and marks what it does not know. */
abstract class MonitoringScenarios extends ConsoleFixture {
    @Test
    void announcesAnImpairedFeedAndListsItUnderItsIdAfterTheReroute() throws Exception {
        reserveFeed("rerouted", createRequest("stadium", "newsroom", 1000).maxPriceMicros(3_000_000L));
        browser.typeText("#search", "another feed");
        declareOutage("b", "bt");
        browser.clickButton("#announcements", "rerouted is impaired");
        browser.awaitText("#details", "^rerouted.*no working path.*outage in b on bt");
        browser.awaitText("#list", "^rerouted impaired[^\n]*$");

        openChange();
        browser.typeText("#reroute-percent", "200");
        browser.click("#book");
        browser.awaitText("#details", "Status.active.*Reroute allowance.200%.*c admit");
        browser.awaitCount("#announcements button", 0);
        browser.awaitCount("[data-link=ct].route", 1);
        browser.setValue("#status-filter", "active");
        browser.awaitText("#list", "^rerouted active[^\n]*$");
    }

    @Test
    void announcesALostBackupAndShowsATermination() throws Exception {
        Reservation primary = reserveFeed("terminated", createRequest("arena", "studio", 1000));
        Reservation backup =
                reserveFeed("second", createRequest("arena", "studio", 1000).diverseFrom("terminated"));
        declareOutage("s", backup.path().getFirst());
        browser.awaitText("#announcements", "^terminated is unprotected$");

        federation.getClient("s").release("second");
        try (OperatorClient owner = cluster.createConnection().openOperator("u")) {
            owner.terminateReservation(primary.reservationId(), "beyond repair");
        }
        openPanel("terminated");
        browser.awaitText("#list .badge", "terminated");
        browser.awaitText("#details", "termination in u.*beyond repair");
    }

    @Test
    void showsALinkInAnOutageAsDown() throws Exception {
        declareOutage("c", "ct");
        browser.awaitText(".load-row", "^ct c ↔ t outage.down$");
        browser.awaitText("#reduced-links", "\n1\n1 with less capacity now");
        browser.clickShape("[data-link=ct].load-down");
        browser.awaitText("#details", "Capacity now.0 Gbps.Reductions.Outage");
        browser.awaitCount(".calendar .window", 1);
    }

    @Test
    void comparesLoadWithTheCapacityOfAMaintenanceWindow() throws Exception {
        Instant start = tomorrow.minus(18, HOURS);
        Instant end = start.plus(4, HOURS);
        reserveFeed("before-window", createRequest("stadium", "newsroom", 12_000));
        reserveFeed("in-window", createRequest("stadium", "newsroom", 7600).start(start));
        putWindow(
                "t",
                "maintenance/partial",
                Map.of("link", "newsroom", "start", start, "end", end, "capacity_mbps", 8000));
        putWindow("t", "maintenance/total", Map.of("link", "td", "start", start, "end", end, "capacity_mbps", 0));

        browser.awaitText("#details", "^Busiest.*newsroom access maintenance.95%.*td t ↔ d maintenance.0%");
        browser.awaitText("#full-links strong", "^1$");
        browser.awaitText("#reduced-links", "\n2\n0 with less capacity now");
        browser.clickButton("#details", "newsroom");
        browser.awaitText(
                "#details",
                "Capacity now.20 Gbps.Reductions.Maintenance, 8 Gbps.*Peak committed.12 Gbps.*Peak utilization.95%");
        browser.awaitCount(".calendar .window", 1);
    }

    @Test
    void showsRatesAndPagesAndLosesNoClickUnderLoad() throws Exception {
        AtomicBoolean running = new AtomicBoolean(true);
        CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
            for (int index = 0; running.get(); index++) {
                reserveFeed(
                        "load" + index, createRequest("stadium", "newsroom", 1).path(List.of("ab", "bt")));
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            }
        });
        try {
            browser.awaitText("#rate", "as origin: [1-9]");
            browser.awaitText("#latency strong", "\\d ms");
            browser.awaitText("#list-summary", "^1–50 of [\\d,]{3}");
            browser.clickAcrossUpdate("#list button", "#list-summary");
            browser.awaitText("#details h2", "^load\\d+$");
            browser.click("#next-page");
            browser.awaitText("#list-summary", "^51–100 of");

            browser.openUrl(startConsole(View.OPERATOR, "b").getSignInUrl());
            browser.awaitText("#rate", "\n[1-9]\\d*\nas origin: 0 setups");
        } finally {
            running.set(false);
            load.join();
        }
    }

    @Test
    void marksAFailedNodeAndACarrierWithoutAMajorityAndStartsWithoutIt() throws Exception {
        reserveFeed("unreachable", createRequest("stadium", "newsroom", 1000));
        reserveFeed("healthy", createRequest("arena", "studio", 1000));
        openPanel("unreachable");
        browser.awaitCount("#map .load-unknown", 0);
        browser.clickShape("[data-link=ab]");
        browser.awaitCount(".calendar", 1);
        Node leader = cluster.awaitLeader("a");
        List<Node> followers =
                listNodes("a").stream().filter(node -> !node.equals(leader)).toList();
        try (AutoCloseable _ = pauseNodes(followers.subList(0, 1))) {
            browser.awaitCount("[data-domain=a] [data-role=down]", 1);
            browser.awaitText("#health", "7 of 7.8 of 9 nodes ready");

            cluster.pauseNode(followers.getLast());
            browser.awaitText("#full-links", "\\+\nof \\d+, with access links; unknown for a$");
            browser.awaitText("#rate", "as origin: \\d+ setups.*unknown for a$");
            browser.awaitText("#health", "6 of 7");
            browser.awaitText("#details", "Load.unknown.*calendar is unknown");
            browser.awaitText("#list-summary", "stale: no answer from a");
            browser.awaitCount("#map .load-unknown", 2);

            openPanel("healthy");
            browser.awaitCount("#map .route", 1);
            openPanel("unreachable");
            browser.awaitCount("#map .highlighted", 0);
            browser.awaitText("#details", "no answer");

            cluster.pauseNode(leader);
            browser.openUrl(startConsole(View.OPERATOR).getSignInUrl());
            browser.awaitText("#details", "load is unknown for a\\..*bt");
        }
    }

    @Test
    void marksThePageStaleWhileTheConsoleIsSuspendedAndSaysHowToRestartIt() throws Exception {
        Process console = CommandResult.createBwbrokerProcess(
                        "console",
                        "--no-browser",
                        "--dir",
                        cluster.getDirectory().toString())
                .start();
        try {
            browser.openUrl(console.inputReader().readLine().replace("Console: ", ""));
            browser.awaitText("#health", "7 of 7");
            sendSignal("STOP", console);
            browser.awaitText("#alert", "figures are stale");
            browser.awaitCount("body.stale", 1);
            sendSignal("CONT", console);
            browser.awaitCount("body.stale", 0);
            console.destroy();
            browser.awaitText(
                    "#alert",
                    "Run \"bwbroker console --dir "
                            + Pattern.quote(cluster.getDirectory().toString()) + " .*--port \\d+\"");
        } finally {
            console.destroyForcibly().waitFor();
        }
    }

    private static void sendSignal(String signal, Process process) throws Exception {
        assertThat(CommandResult.runProcess(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()))
                        .exitCode())
                .isZero();
    }
}
