package io.bwbroker.lab.commands.booking;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.Poller;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.OperatorClient.LedgerEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StatementPeriodIT extends SyncFixture {
    @Test
    void datesEachCreditAsItsCarriersLedgerDoes() throws Exception {
        runCommand(
                0,
                "reserve late --source west-1 --destination studio --gbps 1 --duration 1h --start "
                        + Instant.now().truncatedTo(DAYS).plus(30, DAYS));
        Node origin = cluster.awaitLeader("west");
        Poller poller = new Poller(Duration.ofSeconds(60), 50);
        List<LedgerEntry> credits = new ArrayList<>();
        Instant periodEnd;
        try (OperatorClient studios = cluster.createConnection().openOperator("studios")) {
            CompletableFuture<?> termination;
            cluster.pauseNode(origin);
            try {
                termination = CompletableFuture.runAsync(
                        () -> studios.terminateReservation("west/jelvane/late", "fault"), Thread::startVirtualThread);
                assertThat(poller.pollValue(studios::listAllocations, List::isEmpty))
                        .isEmpty();
                // The origin's own release gets a later second.
                Thread.sleep(2_000);
            } finally {
                cluster.resumeNode(origin);
            }
            termination.join();
            studios.forEachCredit(0, credits::add);
            periodEnd = credits.getFirst().billingTime().plusSeconds(1);
        }
        poller.pollValue(
                () -> federation.getClient("west").get("late").orElseThrow().state(), "released"::equals);

        assertThat(federation.getClient("west").get("late").orElseThrow().releasedAt())
                .isAfterOrEqualTo(periodEnd);
        assertThat(runCommand(0, "statement --to " + periodEnd)).contains("studios,1,2000000,1,2000000,0,");
        assertThat(runCommand(0, "carrier statement --domain west --to " + periodEnd))
                .contains("studios,neighbour,0,0,2000000,2000000,0,");
    }
}
