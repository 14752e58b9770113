package io.bwbroker.lab.commands.booking;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.lab.cluster.TestCluster;
import io.bwbroker.lab.load.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands for outages, terminations and removals, and what follows their events. */
class DisruptionIT {
    private static final String FEED = " --source stadium --destination studio --gbps 1 ";
    private static final Duration OUTPUT_TIMEOUT = Duration.ofSeconds(60);

    private static TestCluster cluster;

    @TempDir
    private Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        // The transit carrier is free, because an origin reroutes at no more than the original price.
        cluster = TestCluster.start(RevisionIT.TOPOLOGY
                .replace("id: s, nodes: 1", "id: s, nodes: 3")
                .replaceFirst(
                        "(id: a, nodes: 1, pricing: )\\{.*?}", "$1{setup_fee_micros: 0, micros_per_gbps_hour: 0}"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void followsAnOutageAndATerminationAcrossAFailoverAndResumes() throws Exception {
        Instant start = Instant.now().truncatedTo(DAYS).plus(10, DAYS);
        Path file = Files.writeString(
                directory.resolve("cup.csv"),
                "id,source,destination,gbps,start,duration,match\ncup,stadium,studio,1," + start + ",1h,cup\n");
        Path log = directory.resolve("events.log");
        String cursor = directory.resolve("cursor").toString();
        Process follower = CommandResult.createBwbrokerProcess(
                        "events", "--follow", "--dir", cluster.getDirectory().toString())
                .redirectOutput(log.toFile())
                .start();
        try {
            run("book " + file);
            awaitText(log, "confirmed cup");
            cluster.restartNode(cluster.awaitLeader("s"));

            assertThat(run("carrier outage add cut --domain s --link st --start " + start + " --end "
                            + start.plus(1, DAYS)))
                    .contains("Affected reservations: 1", "s/jelvane/cup");
            awaitText(log, "replaced cup");
            assertThat(run("get cup")).contains("in s on link st", "successor  reroute-");
            assertThat(run("book " + file + " --sync")).contains("0 to add, 0 to change, 0 to release");
            assertThat(run("carrier outage list --domain s")).contains("cut");
            assertThat(run("events --cursor " + cursor))
                    .containsSubsequence("confirmed cup", "impaired cup", "replaced cup");

            String successorId = Json.MAPPER
                    .readValue(run("get cup --json"), Reservation.class)
                    .replacedBy();
            run("carrier terminate s/jelvane/" + successorId + " --domain a --reason unpaid");
            awaitText(log, "terminated " + successorId);
            assertThat(run("events --cursor " + cursor))
                    .contains("terminated " + successorId + ", feed cup: termination in a")
                    .hasLineCount(1);
            assertThat(run("get " + successorId)).containsPattern("termination in a .*: unpaid");
            assertThat(run("events --operator --domain a"))
                    .containsSubsequence("allocated s/jelvane/" + successorId, "sa -> at", "freed");
            run("carrier outage remove cut --domain s");
            assertThat(Files.readAllLines(log)).doesNotHaveDuplicates();
        } finally {
            follower.destroyForcibly().waitFor();
        }
    }

    @Test
    void controllerRunsItsCommandAroundEachAllocationAndResumesAfterACrash() throws Exception {
        Path log = Files.createFile(directory.resolve("commands.log"));
        run("reserve long" + FEED + "--duration 1h");
        run("reserve later" + FEED + "--duration 1h --start "
                + Instant.now().truncatedTo(SECONDS).plus(1, DAYS));
        Process controller = startController(log, "echo");
        try {
            run("reserve short" + FEED + "--duration 5s --start "
                    + Instant.now().truncatedTo(SECONDS).plusSeconds(3));
            awaitText(log, "end s/jelvane/short");
            controller.destroyForcibly().waitFor();
            run("reserve cancelled" + FEED + "--duration 1h");
            run("release cancelled");
            run("reserve upgraded --replaces long --gbps 2");
            controller = startController(log, "echo");
            awaitText(log, "end s/jelvane/long");
        } finally {
            controller.destroyForcibly().waitFor();
        }

        // The crash can precede the record of the last command, which is then repeated.
        assertThat(Files.readAllLines(log).stream().filter(line -> !line.startsWith("end s/jelvane/short")))
                .containsExactly(
                        "start s/jelvane/long 1000 st studio",
                        "start s/jelvane/short 1000 st studio",
                        "start s/jelvane/upgraded 2000 st studio",
                        "end s/jelvane/long 1000 st studio");
    }

    @Test
    void controllerKeepsAReplacedAllocationUntilItsReplacementHasStarted() throws Exception {
        Path log = Files.createFile(directory.resolve("commands.log"));
        Path command = Files.writeString(directory.resolve("provision"), """
                #!/bin/sh
                case "$1 $2" in "start "*/raised) mkdir "$0.failed" && exit 1 ;; esac
                echo "$@"
                """);
        assertThat(command.toFile().setExecutable(true)).isTrue();
        run("reserve running" + FEED + "--duration 1h");
        Process controller = startController(log, command.toString());
        try {
            awaitText(log, "start s/jelvane/running");
            run("reserve raised --replaces running --gbps 2");
            awaitText(log, "end s/jelvane/running");
        } finally {
            controller.destroyForcibly().waitFor();
            run("release running");
        }

        assertThat(log).content().containsSubsequence("start s/jelvane/raised", "end s/jelvane/running");
    }

    @Test
    void removesWhatIsUnusedAndWritesOffNoConnectedNeighbour() {
        run("carrier add-link typo s t --mbps 1 --domain s");
        run("carrier remove-link typo --domain s");
        run("carrier add-site stadum --mbps 1 --domain s");
        run("carrier remove-site stadum --domain s");

        try (OperatorClient operator = cluster.createConnection().openOperator("s")) {
            assertThat(operator.listLinks())
                    .extracting(OperatorClient.LinkLoad::id)
                    .containsExactlyInAnyOrder("st", "sa", "stadium");
        }
        run("reserve border --source arena --destination studio --gbps 1 --duration 1h --start "
                + Instant.now().truncatedTo(SECONDS).plus(2, DAYS));
        assertThat(InProcessCommand.run(cluster, 2, "carrier write-off a --domain t --reason gone")
                        .stderr())
                .contains("409");
        assertThat(InProcessCommand.run(cluster, 2, "carrier remove-carrier a --domain t")
                        .stderr())
                .contains("409");
    }

    private Process startController(Path log, String command) throws IOException {
        return new ProcessBuilder(
                        "python3",
                        "../examples/controller/controller.py",
                        "--dir",
                        cluster.getDirectory().toString(),
                        "--domain",
                        "t",
                        "--state",
                        directory.resolve("controller.db").toString(),
                        "--",
                        command)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    private static void awaitText(Path file, String text) throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(OUTPUT_TIMEOUT);
        while (!Files.readString(file).contains(text) && Instant.now().isBefore(deadline)) {
            Thread.sleep(50);
        }
        assertThat(file).content().contains(text);
    }

    private static String run(String commandLine) {
        return InProcessCommand.run(cluster, 0, commandLine).stdout();
    }
}
