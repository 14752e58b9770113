package io.bwbroker.cli.support.nodes;

import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.OperatorClient.NodeStatus;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;

/** Asks the nodes of one domain whether they serve. Thread-safe. */
final class DomainProbe implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private final Domain domain;
    private final OperatorClient client;

    record Session(String domain, boolean connected) {}

    DomainProbe(ClusterDirectory directory, Domain domain) {
        this.domain = domain;
        this.client = new OperatorClient(
                new Connection(directory.path(), null).createEndpoint(domain), domain.operatorToken(), CALL_TIMEOUT);
    }

    Domain getDomain() {
        return domain;
    }

    /** Returns empty if the node does not answer. */
    Optional<NodeStatus> fetchStatus(Node node) {
        try {
            return Optional.of(client.getStatus(URI.create(node.url())));
        } catch (BrokerException failure) {
            return Optional.empty();
        }
    }

    /** Returns whether the domain admits nothing, because it has or may have lost data. It needs no token. */
    boolean isSuspended(Node leader) {
        return client.getMetrics(URI.create(leader.url())).contains("\nbwbroker_domain_suspended 1");
    }

    /** Returns a node that reports itself as the ready leader, without waiting for the nodes that are paused. */
    Optional<Node> findLeader() throws InterruptedException {
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        try {
            CompletionService<Optional<Node>> answers = new ExecutorCompletionService<>(executor);
            domain.nodes()
                    .forEach(node -> answers.submit(() -> fetchStatus(node)
                            .filter(status -> status.ready() && status.role().equals("leader"))
                            .map(_ -> node)));
            for (int remaining = domain.nodes().size(); remaining > 0; remaining--) {
                Optional<Node> leader = answers.take().resultNow();
                if (leader.isPresent()) {
                    return leader;
                }
            }
            return Optional.empty();
        } finally {
            executor.shutdown();
        }
    }

    /**
     * Returns why the domain does not serve yet, or empty if it does and all of {@code requiredNodeIds} are ready.
     *
     * @param isRequiredNeighbour false for another carrier's domain, whose outage must not fail this one's start
     */
    Optional<String> findProblem(Set<String> requiredNodeIds, Predicate<String> isRequiredNeighbour)
            throws InterruptedException {
        for (Node node : domain.nodes()) {
            if (requiredNodeIds.contains(node.id())) {
                Optional<NodeStatus> status = fetchStatus(node);
                if (!status.map(NodeStatus::ready).orElse(false)) {
                    return Optional.of("node " + node.id()
                            + status.map(value -> " is not ready (" + value.role() + ")")
                                    .orElse(" does not answer")
                            + "; see " + node.logFile());
                }
            }
        }
        if (findLeader().isEmpty()) {
            return Optional.of("domain " + domain.id() + " has no ready leader");
        }
        try {
            List<String> disconnected = listSessions().stream()
                    .filter(session -> !session.connected())
                    .map(Session::domain)
                    .filter(isRequiredNeighbour)
                    .toList();
            return disconnected.isEmpty()
                    ? Optional.empty()
                    : Optional.of("domain " + domain.id() + " has no session with " + String.join(", ", disconnected));
        } catch (BrokerException failure) {
            return Optional.of(String.valueOf(failure.getMessage()));
        }
    }

    /** Returns the first preferred leader, if that node runs and does not lead. */
    Optional<Node> findDueLeader() {
        try {
            String nodeId = client.call("GET", "/v1/domain/preferred-leaders", null)
                    .path("nodes")
                    .path(0)
                    .asText();
            return domain.nodes().stream()
                    .filter(node -> node.id().equals(nodeId))
                    .filter(node -> fetchStatus(node)
                            .filter(status -> !status.role().equals("leader"))
                            .isPresent())
                    .findFirst();
        } catch (BrokerException failure) {
            return Optional.empty();
        }
    }

    /** Returns true if the domain answers, and its directory has no link between it and {@code neighbourId}. */
    boolean lacksNeighbour(String neighbourId) {
        try {
            return listSessions().stream().map(Session::domain).noneMatch(neighbourId::equals);
        } catch (BrokerException failure) {
            return false;
        }
    }

    private List<Session> listSessions() {
        return client.list("/v1/domain/neighbours", Session.class);
    }

    @Override
    public void close() {
        client.close();
    }
}
