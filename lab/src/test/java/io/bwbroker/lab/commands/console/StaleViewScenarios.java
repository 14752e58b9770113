package io.bwbroker.lab.commands.console;

import static java.time.temporal.ChronoUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.console.ConsoleOptions;
import io.bwbroker.cli.console.ConsoleOptions.View;
import io.bwbroker.cli.console.ConsoleServer;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.lab.cluster.TestCluster;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** A page acts only on the customer, the feed and the state that it shows, and shows no late or incomplete answer as current. */
abstract class StaleViewScenarios extends ConsoleFixture {
    @Test
    void takesNoSessionFromAnotherTab() throws Exception {
        ConsoleOptions options = new ConsoleOptions();
        try (ConsoleServer first = new ConsoleServer(cluster.createConnection(), options, _ -> {})) {
            CommandLine.populateCommand(
                    options, "--port=" + URI.create(first.getSignInUrl()).getPort());
            browser.openUrl(first.getSignInUrl());
            fillBooking("old-tab", "arena", "studio");
        }
        browser.signInInOtherTab(startConsole(options).getSignInUrl());

        browser.click("#book");
        browser.awaitText("#booking-result", "Reload this page");
        assertThat(listBookedReservations()).isEmpty();
    }

    @Test
    void changesNothingWithAFormThatPrecedesAnotherChange() throws Exception {
        reserveFeed("shared", createRequest("arena", "studio", 1000).start(tomorrow));
        openPanel("shared");
        openChange();
        federation
                .getClient("s")
                .reviseFeed("shared", "other", FeedRevision.EMPTY.withLabels(Map.of("centre", "sport")));

        browser.typeText("#labels", "crew:north");
        browser.click("#book");
        browser.awaitText("#booking-result", "the feed has changed");
        assertThat(getFeed("s", "shared").labels()).isEqualTo(Map.of("centre", "sport"));
    }

    @Test
    void buysNoPrimaryThatWasReleasedWhileTheFormWasOpen() throws Exception {
        reserveFeed("halved", createRequest("arena", "studio", 1000).start(tomorrow));
        federation.getClient("s").reviseFeed("halved", "protect", FeedRevision.EMPTY.withBackup(true));
        openPanel("halved");
        openChange();
        federation.getClient("s").release("halved");

        browser.typeText("[name=gbps]", "2");
        browser.click("#book");
        browser.awaitText("#booking-result", "the feed has changed");
        assertThat(listBookedReservations()).hasSize(1);
    }

    @Test
    void buysNoReleasedPrimaryWithAnExtension() throws Exception {
        reserveFeed("backup-only", createRequest("arena", "studio", 1000).start(tomorrow));
        federation.getClient("s").reviseFeed("backup-only", "protect", FeedRevision.EMPTY.withBackup(true));
        federation.getClient("s").release("backup-only");
        openPanel("backup-only");
        browser.awaitText("#extension-price", "A part of backup-only was released");

        browser.click("#extend");
        browser.awaitText("#action-result", "A part of backup-only was released");
        assertThat(listBookedReservations()).hasSize(1);
    }

    @Test
    void showsAReleaseAfterATerminationThatLeftTheFeedWorking() throws Exception {
        BrokerClient origin = federation.getClient("s");
        List<String> feedIds = List.of("rebought", "unprotected");
        feedIds.forEach(feedId ->
                reserveFeed(feedId, createRequest("arena", "studio", 1000).start(tomorrow)));
        terminateReservation("u", origin.extend("rebought-extra", "rebought", Duration.ofMinutes(30)));
        origin.reviseFeed("rebought", "repair", FeedRevision.EMPTY);
        terminateReservation(
                "u",
                reserveFeed(
                        "unprotected-backup",
                        createRequest("arena", "studio", 1000).start(tomorrow).diverseFrom("unprotected")));
        feedIds.forEach(origin::releaseFeed);

        browser.openUrl(startConsole(View.CUSTOMER).getSignInUrl());
        for (String feedId : feedIds) {
            openPanel(feedId);
            browser.awaitText("#details", "Status.released");
        }
    }

    @Test
    void extendsNoFeedWhoseEndHasChanged() throws Exception {
        reserveFeed("twice", createRequest("arena", "studio", 1000).start(tomorrow));
        openPanel("twice");
        browser.awaitText("#extension-price", "Extra time");
        browser.suspendCalls("api/get", "");
        browser.awaitSuspendedCall();
        federation.getClient("s").extend("twice-extra", "twice", Duration.ofMinutes(30));

        browser.click("#extend");
        browser.awaitText("#action-result", "Nothing was bought.*the feed has changed");
        assertThat(getFeed("s", "twice").end()).isEqualTo(tomorrow.plus(210, MINUTES));
    }

    @Test
    void opensTheSelectedFeedWhileAnotherIsQuoted() throws Exception {
        reserveFeed("abandoned", createRequest("arena", "studio", 1000).start(tomorrow));
        reserveFeed("selected", createRequest("arena", "studio", 1000).start(tomorrow));
        openPanel("abandoned");
        openChange();
        browser.typeText("[name=gbps]", "8");
        browser.suspendCalls("api/quote", "8000");
        browser.click("#quote");
        browser.click("#close-booking");
        openPanel("selected");
        openChange();
        browser.awaitText("#booking-title", "selected");
        browser.typeText("[name=gbps]", "2");
        browser.resumeCalls();

        browser.click("#book");
        browser.awaitText("#notice", "Confirmed");
        assertThat(List.of(getFeed("s", "abandoned"), getFeed("s", "selected")))
                .extracting(Feed::mbps)
                .containsExactly(1000L, 2000L);
    }

    @Test
    void lowersTheBandwidthOfARunningFeedWithinItsQuote() throws Exception {
        long bookedMicros =
                reserveFeed("on-air", createRequest("arena", "studio", 6000)).totalMicros();
        openPanel("on-air");
        openChange();
        browser.typeText("[name=gbps]", "1");
        browser.click("#quote");
        browser.awaitText("#booking-result", "This is a maximum. It includes 0.211112 EUR");
        String quotedText = browser.getText("#booking-result .number").replace(" EUR", "");
        // The credit falls with each second.
        Thread.sleep(2_000);

        browser.click("#book");
        browser.awaitText("#notice", "Confirmed");
        assertThat((getFeed("s", "on-air").netMicros() - bookedMicros) / 1e6)
                .isLessThanOrEqualTo(Double.parseDouble(quotedText));
    }

    @Test
    void discardsTheLateAnswerToAnEarlierStatement() throws Exception {
        reserveFeed("billed", createRequest("arena", "studio", 1000).labels(Map.of("match", "billed")));
        reserveFeed("unrelated", createRequest("arena", "studio", 1000));
        openPanel("match:billed");
        browser.suspendCalls("api/statement", "\"match\"");
        browser.click("#open-statement");
        browser.click("#close-statement");
        browser.clickButton("#details", "Statement");
        browser.awaitText("#statement-result", "TOTAL 8.00 EUR");

        browser.resumeCalls();
        assertThat(browser.getText("#statement-result")).contains("TOTAL 8.00 EUR");
    }

    @Test
    void includesAnOriginThatAddedItsFirstSiteAfterAnEarlierStatement() throws Exception {
        browser.click("#open-statement");
        browser.awaitText("#statement-result", "TOTAL");
        browser.click("#close-statement");
        try (OperatorClient operator = cluster.createConnection().openOperator("b")) {
            for (String siteId : List.of("pitch", "truck")) {
                operator.call("PUT", "/v1/domain/sites/" + siteId, Map.of("capacity_mbps", 10_000));
            }
            federation
                    .getClient("b")
                    .reserve(
                            "first",
                            createRequest("pitch", "truck", 1000)
                                    .labels(Map.of("match", "first"))
                                    .build());
            try {
                openPanel("match:first");
                browser.clickButton("#details", "Statement");
                browser.awaitText("#statement-result", "TOTAL 1.00 EUR");
            } finally {
                federation.getClient("b").releaseFeed("first");
                for (String siteId : List.of("pitch", "truck")) {
                    operator.call("DELETE", "/v1/domain/sites/" + siteId, null);
                }
            }
        }
    }

    @Test
    void marksAStatementWhileACarrierWithoutSitesIsSilent() throws Exception {
        try (AutoCloseable _ = pauseNodes(listNodes("c"))) {
            browser.awaitText("#list-summary", "no answer from c");
            browser.click("#open-statement");
            browser.awaitText("#statement-result", "TOTAL .* EUR\\+.*Any feeds from c are missing");
        }
    }

    @Test
    void marksAStatementThatLacksOrigins() throws Exception {
        reserveFeed("partial", createRequest("arena", "studio", 1000).labels(Map.of("match", "partial")));
        browser.openUrl(startConsole(View.CUSTOMER, "s").getSignInUrl());
        openPanel("match:partial");
        browser.awaitText("#details dl", "8.00 EUR\\+");
        browser.clickButton("#details", "Statement");
        browser.awaitText("#statement-result", "TOTAL 8.00 EUR\\+.*from a, .*--domain excludes them");
        browser.captureNextBlob();
        browser.click("#show-statement");
        browser.awaitText("#blob", "TOTAL,.*INCOMPLETE: any feeds from a are missing");
    }

    @Test
    void advisesHowToBuyATerminatedBackupAndReportsTheRefund() throws Exception {
        reserveFeed("advised", createRequest("arena", "studio", 1000).start(tomorrow));
        terminateReservation(
                "u",
                reserveFeed(
                        "lost-backup",
                        createRequest("arena", "studio", 1000).start(tomorrow).diverseFrom("advised")));
        openPanel("advised");
        browser.awaitText(PANEL_WARNING, "choose Change, and then Book without an edit");
        openChange();
        browser.click("#book");
        browser.awaitText("#details", "Confirmed.*Status.scheduled");

        browser.click("#release");
        browser.acceptDialog();
        browser.awaitText("#details", "Released advised. Refund: 12.00 EUR.*Status.released");
    }

    @Test
    void namesTheTerminatedFeedOfALabel() throws Exception {
        var request = createRequest("arena", "studio", 1000).start(tomorrow).labels(Map.of("match", "reduced"));
        reserveFeed("reduced-1", request);
        terminateReservation("u", reserveFeed("reduced-2", request));

        openPanel("match:reduced");
        browser.awaitText(PANEL_WARNING, "terminated.*reduced-2");
        openChange();
        browser.click("#book");

        browser.awaitText("#booking-result", "The feeds in this form are already booked.*terminated.*reduced-2");
    }

    @Test
    void showsATerminationAfterTheRemainderIsReleased() throws Exception {
        Reservation match =
                reserveFeed("cut-off", createRequest("arena", "studio", 1000).start(tomorrow));
        federation.getClient("s").extend("remainder", "cut-off", Duration.ofMinutes(30));
        terminateReservation("u", match);
        federation.getClient("s").release("remainder");

        browser.openUrl(startConsole(View.CUSTOMER).getSignInUrl());
        openPanel("cut-off");
        browser.awaitText("#details", "Status.terminated.*unpaid");
    }

    @Test
    void showsASuspensionALostFeedAndARevokedToken() throws Exception {
        String topology = """
                customers: [{id: jelvane}]
                domains:
                  - {id: a, nodes: 1, pricing: {setup_fee_micros: 1, micros_per_gbps_hour: 0}}
                  - {id: b, nodes: 1, pricing: {setup_fee_micros: 1, micros_per_gbps_hour: 0}}
                links: [{id: ab, a: a, b: b, owner: a, capacity_mbps: 10000}]
                sites:
                  - {id: arena, domain: a, capacity_mbps: 10000}
                  - {id: gallery, domain: a, capacity_mbps: 10000}
                """;
        try (TestCluster restored = TestCluster.start(topology);
                FederationClient customer = restored.createConnection().openFederation();
                OperatorClient operator = restored.createConnection().openOperator("a");
                ConsoleServer server = new ConsoleServer(restored.createConnection(), new ConsoleOptions(), _ -> {})) {
            String backupFile = restored.getDirectory().resolve("a.backup").toString();
            customer.reserve("kept", createRequest("arena", "gallery", 1000).build());
            runCarrierCommand(restored, "backup", backupFile);
            // Without its neighbour, only a knows the next feed.
            restored.killNode(restored.awaitLeader("b"));
            customer.reserve("lost", createRequest("arena", "gallery", 1000).build());
            browser.openUrl(server.getSignInUrl());
            browser.awaitCount("#list tr", 2);

            restored.killNode(restored.awaitLeader("a"));
            runCarrierCommand(restored, "restore", backupFile, "--replace-data");
            restored.startAll();
            browser.awaitText("#health", "1 of 2.*suspended: a");
            runCarrierCommand(restored, "resume");
            browser.awaitText("#health strong", "2 of 2");
            browser.awaitText("#list", "^kept active[^\n]*$");

            for (JsonNode token : operator.list("/v1/domain/tokens", JsonNode.class)) {
                if (token.hasNonNull("customer")) {
                    operator.call(
                            "DELETE", "/v1/domain/tokens/" + token.get("id").asText(), null);
                }
            }
            browser.awaitText("#list-summary", "token in cluster.json was rejected by a");
            browser.openUrl("about:blank");
        }
    }

    @Test
    void labelsTheValuesOfACalendarAsPeaksOfIntervals() throws Exception {
        reserveFeed("peak", createRequest("stadium", "remote", 6000).start(tomorrow));
        browser.clickShape("[data-link=td]");
        browser.clickButton("#details", "Year");
        browser.click("#details summary");

        browser.awaitText("#details details .row", "–.*peak 6 Gbps");
    }

    private static void runCarrierCommand(TestCluster target, String... arguments) throws Exception {
        var result = target.runCommand(Stream.of(List.of("carrier"), List.of(arguments), List.of("--domain", "a"))
                .flatMap(List::stream)
                .toArray(String[]::new));
        assertThat(result.exitCode()).as(result.stderr()).isZero();
    }
}
