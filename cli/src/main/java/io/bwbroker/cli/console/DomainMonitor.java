package io.bwbroker.cli.console;

import io.bwbroker.cli.console.LinkMonitor.LinkState;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.OperatorClient.NodeStatus;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Polls one domain: the status of its nodes and, for its operator, its link loads and setups. Thread-safe. */
final class DomainMonitor {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(4);
    /** An average over a longer time, such as after the page was hidden, is not a current rate. */
    private static final Duration MAX_RATE_INTERVAL = Duration.ofSeconds(15);

    /** {@code role} is a node's own, {@code suspended} for the leader of a domain that admits nothing, {@code down}, or {@code unknown} before the first poll ends. */
    record NodeHealth(URI url, String role, boolean ready) {
        private boolean isLeader() {
            return role.equals("leader") || role.equals("suspended");
        }
    }

    private record Metrics(boolean suspended, Optional<SetupHistogram> setupRates) {}

    private final OperatorClient client;
    private final boolean operator;
    private final List<NodeMonitor> nodes;
    private final LinkMonitor links;

    DomainMonitor(OperatorClient client, boolean operator) {
        this.client = client;
        this.operator = operator;
        this.nodes =
                client.getEndpoint().nodeUrls().stream().map(NodeMonitor::new).toList();
        this.links = new LinkMonitor(client, POLL_TIMEOUT);
    }

    String getDomainId() {
        return client.getEndpoint().id();
    }

    List<NodeHealth> pollHealth() {
        return nodes.stream().map(NodeMonitor::pollHealth).toList();
    }

    /** Returns whether every node has been polled, and none is a ready leader. */
    boolean isDown() {
        return pollHealth().stream()
                .noneMatch(node -> node.role().equals("unknown") || (node.isLeader() && node.ready()));
    }

    boolean isUnauthorized() {
        return links.isUnauthorized();
    }

    boolean isOperated() {
        return operator;
    }

    Optional<List<LinkState>> pollLinks() {
        return links.pollLinks();
    }

    /** Only a leader counts setups, so followers are not scraped. Returns nothing while the rates are unknown. */
    Optional<SetupHistogram> pollSetupRates() {
        return nodes.stream()
                .filter(node -> node.pollHealth().isLeader())
                .flatMap(node -> node.metrics.poll().flatMap(Metrics::setupRates).stream())
                .reduce(SetupHistogram::add);
    }

    private final class NodeMonitor {
        private final URI url;
        private final PolledValue<NodeStatus> status;
        private final PolledValue<Metrics> metrics = new PolledValue<>(this::scrapeMetrics, POLL_TIMEOUT, 0);
        private @Nullable SetupHistogram lastCounts;
        private long lastScrapeNanos;

        NodeMonitor(URI url) {
            this.url = url;
            this.status = new PolledValue<>(() -> client.getStatus(url), POLL_TIMEOUT, 0);
        }

        NodeHealth pollHealth() {
            return status.poll()
                    .map(current ->
                            new NodeHealth(url, isSuspended(current) ? "suspended" : current.role(), current.ready()))
                    .orElseGet(() -> new NodeHealth(url, status.hasFailed() ? "down" : "unknown", false));
        }

        private boolean isSuspended(NodeStatus current) {
            return current.role().equals("leader")
                    && metrics.poll().filter(Metrics::suspended).isPresent();
        }

        private Metrics scrapeMetrics() {
            String text = client.getMetrics(url);
            SetupHistogram counts = SetupHistogram.parse(text);
            long elapsedNanos = System.nanoTime() - lastScrapeNanos;
            Optional<SetupHistogram> rates = lastCounts == null || elapsedNanos > MAX_RATE_INTERVAL.toNanos()
                    ? Optional.empty()
                    : Optional.of(counts.computeRates(lastCounts, elapsedNanos / 1e9));
            lastCounts = counts;
            lastScrapeNanos += elapsedNanos;
            return new Metrics(text.contains("\nbwbroker_domain_suspended 1"), rates);
        }
    }
}
