package io.bwbroker.lab.commands.booking;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.Poller;
import io.bwbroker.client.Json;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.lab.LabMain;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingRequestsIT extends SyncFixture {
    @Test
    void releasesADeletedRowWhoseRequestIsStillPending(@TempDir Path directory) throws Exception {
        Instant start = Instant.now().truncatedTo(DAYS).plus(30, DAYS);
        Path file = Files.write(
                directory.resolve("season.csv"),
                List.of(HEADER, "kept,west-1,studio,6,%s,%s,no,m1".formatted(start, start.plus(2, HOURS))));
        runCommand(0, "book " + file);
        // With only the origin's token, the sync does not itself wait for the paused carrier.
        JsonNode manifest = Json.MAPPER.readTree(
                cluster.getDirectory().resolve("cluster.json").toFile());
        Files.writeString(directory.resolve("cluster.json"), "{\"domains\": [" + manifest.at("/domains/0") + "]}");
        ReservationRequest request = ReservationRequest.between("west-1", "studio", 1)
                .start(start)
                .duration(Duration.ofHours(1))
                .labels(listFeeds("kept").getFirst().labels())
                .build();
        Node carrier = cluster.awaitLeader("studios");
        CompletableFuture<Reservation> deleted;
        CompletableFuture<Integer> exitCode;

        cluster.pauseNode(carrier);
        try {
            deleted = federation.getClient("west").reserveAsync("deleted", request);
            new Poller(Duration.ofSeconds(30), 10)
                    .pollValue(() -> federation.getClient("west").get("deleted"), Optional::isPresent);
            exitCode = CompletableFuture.supplyAsync(
                    () -> LabMain.createCommandLine()
                            .execute(
                                    "book",
                                    file.toString(),
                                    "--sync",
                                    "--yes",
                                    "--max-releases=1",
                                    "--dir",
                                    directory.toString()),
                    Thread::startVirtualThread);
            Thread.sleep(Duration.ofSeconds(1));
        } finally {
            cluster.resumeNode(carrier);
        }

        assertThat(exitCode.join()).isZero();
        deleted.join();
        assertThat(listFeeds("deleted")).isEmpty();
    }
}
