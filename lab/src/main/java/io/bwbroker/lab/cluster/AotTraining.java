package io.bwbroker.lab.cluster;

import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.Installation;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.cli.support.nodes.NodeJvm;
import io.bwbroker.cli.support.nodes.NodeProcesses;
import io.bwbroker.cli.support.nodes.TopologyFile;
import io.bwbroker.cli.support.session.RetryPolicy;
import io.bwbroker.lab.load.Benchmark;
import io.bwbroker.lab.load.FeedGenerator;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Creates the JDK's AOT cache for nodes. One node of a tiny federation records the classes that it loads as leader and
 * follower, as origin, transit and destination, over HTTP/1.1 and HTTP/2. See journal/decisions/jvm-settings.md.
 */
public final class AotTraining {
    /** The site {@code full} and the limit of {@code east} cause both kinds of refusal. */
    private static final String TOPOLOGY = """
            customers: [{id: training}]
            domains:
              - {id: centre, nodes: 3, pricing: &pricing {setup_fee_micros: 1, micros_per_gbps_hour: 1}}
              - {id: west, nodes: 1, pricing: *pricing}
              - {id: east, nodes: 1, pricing: *pricing, admission: {max_request_mbps: 7000}}
            links:
              - {id: l1, a: west, b: centre, owner: centre, capacity_mbps: 100000000}
              - {id: l2, a: centre, b: east, owner: centre, capacity_mbps: 20000}
              - {id: l3, a: centre, b: east, owner: east, capacity_mbps: 100000000}
            sites:
              - {id: a, domain: west, capacity_mbps: 100000000}
              - {id: b, domain: centre, capacity_mbps: 100000000}
              - {id: c, domain: east, capacity_mbps: 100000000}
              - {id: full, domain: centre, capacity_mbps: 20000}
            """;

    private static final int FEEDS_PER_ROLE = 1_500;

    /** Low, so that the code that runs once per entry or per read is as frequent as the code that runs per setup. */
    private static final int FEED_CONCURRENCY = 4;
    /** Above the recording JVM's compile threshold, so that both HTTP versions and forwarding count as hot code. */
    private static final int DIRECT_SETUP_COUNT = 600;

    /** The setups are nearly sequential, so on a busy machine the default pacing would stretch them over minutes. */
    private static final String PACING_LIMIT_FLAG = "-Dbwbroker.maxEntryIntervalMs=1";

    private static final int MAX_ELECTION_COUNT = 20;
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

    private enum Role {
        LEADER,
        FOLLOWER
    }

    private final LocalCluster cluster;
    private final Connection connection;
    private final Domain domain;
    private final Node recorder;

    private AotTraining(LocalCluster cluster) {
        this.cluster = cluster;
        this.connection = new Connection(cluster.getDirectory().path(), null);
        this.domain = cluster.getManifest().domains().getFirst();
        this.recorder = domain.nodes().getFirst();
    }

    /** Writes the commands' cache and then {@link Installation#getAotCacheFile}, each atomically, unless the latter exists. */
    static void createCache(Installation installation) throws IOException, InterruptedException {
        Path cacheFile = installation.getAotCacheFile();
        if (Files.exists(cacheFile)) {
            return;
        }
        Files.createDirectories(installation.getCacheDirectory());
        Path partialFile = Path.of(cacheFile + "." + ProcessHandle.current().pid());
        Federation federation = parseTopology();
        try (TemporaryCluster temporary = new TemporaryCluster(federation);
                CommandTraining commandTraining = new CommandTraining(installation)) {
            new AotTraining(temporary.getCluster())
                    .recordClasses(
                            NodeJvm.createRecording(installation, partialFile),
                            new NodeJvm(installation, federation.getNodeCount()));
            commandTraining.awaitCache(STEP_TIMEOUT);
            Files.move(partialFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partialFile);
        }
    }

    public static Federation parseTopology() {
        return TopologyFile.parse("training.yaml", TOPOLOGY);
    }

    private ProcessHandle startNode(Domain nodeDomain, Node node, NodeJvm jvm) throws IOException {
        return cluster.startNode(
                cluster.getDirectory().describeNode(nodeDomain.id(), node.id(), jvm.withFlag(PACING_LIMIT_FLAG), null));
    }

    private void recordClasses(NodeJvm recordingJvm, NodeJvm otherJvm) throws IOException, InterruptedException {
        ProcessHandle process = startNode(domain, recorder, recordingJvm);
        for (Domain otherDomain : cluster.getManifest().domains()) {
            for (Node node : otherDomain.nodes()) {
                if (!node.equals(recorder)) {
                    startNode(otherDomain, node, otherJvm);
                }
            }
        }
        cluster.startAll();
        Set<Role> remainingRoles = EnumSet.allOf(Role.class);
        for (int electionCount = 0; electionCount < MAX_ELECTION_COUNT; electionCount++) {
            Node leader = cluster.awaitLeader(domain.id(), STEP_TIMEOUT);
            Role role = leader.equals(recorder) ? Role.LEADER : Role.FOLLOWER;
            if (remainingRoles.remove(role)) {
                sendLoad();
                sendOtherCalls(role);
            }
            if (remainingRoles.isEmpty()) {
                break;
            }
            cluster.pauseNodes(List.of(leader));
            cluster.awaitLeader(domain.id(), STEP_TIMEOUT);
            cluster.resumeNodes(List.of(leader));
        }
        // The JVM writes the cache while it exits.
        process.destroy();
        if (!NodeProcesses.awaitExit(List.of(process), STEP_TIMEOUT)) {
            throw new CommandException("the JVM did not write the cache within " + STEP_TIMEOUT.toSeconds() + " s");
        }
    }

    private void sendLoad() throws InterruptedException {
        try (Benchmark benchmark = new Benchmark(connection, RetryPolicy.DEFAULT, null, _ -> {})) {
            benchmark.runPreload(FeedGenerator.Options.createDefault(1), FEEDS_PER_ROLE, FEED_CONCURRENCY);
        }
    }

    /** The calls go to the recorder, so that it forwards them while it is a follower. */
    private void sendOtherCalls(Role role) throws IOException, InterruptedException {
        String customerToken = domain.customerTokens().values().iterator().next();
        String body = "{\"source\": \"b\", \"destination\": \"c\", \"mbps\": 1, \"duration_s\": 60}";
        for (HttpClient.Version version : HttpClient.Version.values()) {
            try (HttpClient client = HttpClient.newBuilder()
                    .version(version)
                    .sslContext(connection.createEndpoint(domain).createSslContext())
                    .build()) {
                String path = "/v1/reservations/" + role + "-" + version;
                for (int index = 0; index < DIRECT_SETUP_COUNT; index++) {
                    sendCall(client, "PUT", path + index, customerToken, body);
                }
                sendCall(client, "PUT", path, customerToken, body);
                sendCall(client, "GET", path, customerToken, "");
                sendCall(client, "DELETE", path, customerToken, "");
                sendCall(client, "GET", "/v1/domain/charges", domain.operatorToken(), "");
                sendCall(client, "GET", "/metrics", domain.operatorToken(), "");
            }
        }
    }

    private void sendCall(HttpClient client, String method, String path, String token, String body)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(recorder.url() + path))
                .timeout(STEP_TIMEOUT)
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        client.send(request, HttpResponse.BodyHandlers.discarding());
    }
}
