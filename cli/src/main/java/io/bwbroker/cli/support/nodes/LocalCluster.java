package io.bwbroker.cli.support.nodes;

import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Poller;
import io.bwbroker.client.OperatorClient.NodeStatus;
import io.bwbroker.node.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Controls the node processes of a cluster directory, whichever process started them. Closing it leaves them running.
 * Operations on single nodes are thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
    private static final long LEADER_POLL_INTERVAL_MS = 50;

    private final ClusterDirectory directory;
    private final NodeJvm jvm;
    private final Optional<NodeImage> image;
    private final ClusterManifest manifest;

    /** The content of the file from which {@code manifest} was derived. */
    private final ClusterManifest storedManifest;

    private final Map<String, DomainProbe> probesByDomain = new LinkedHashMap<>();
    private final Map<String, Domain> domainsByNode = new HashMap<>();
    /** A process that was just launched cannot be found by its command line until it has executed Java. */
    private final Map<String, ProcessHandle> launchedProcesses = new ConcurrentHashMap<>();

    private boolean isClosed;

    /**
     * @param host starts only the nodes of this host; null starts all
     * @param awaitsFederation false waits only until the started nodes answer, for machines that start one by one
     */
    public record StartOptions(
            @Nullable String host, Duration timeout, boolean checksMemory, boolean awaitsFederation) {
        /** Allows for a machine with few cores, on which the JVMs start slowly. */
        public static Duration computeDefaultTimeout(int nodeCount) {
            return Duration.ofSeconds(
                    120 + 10L * nodeCount / Runtime.getRuntime().availableProcessors());
        }
    }

    /** Paths and commands are derived anew, because the directory may have moved and the installation changed. */
    private LocalCluster(ClusterDirectory directory, Installation installation) throws IOException {
        this.directory = directory;
        List<Domain> domains = new ArrayList<>();
        storedManifest = directory.readManifest();
        List<Domain> storedDomains = storedManifest.domains();
        int nodeCount =
                storedDomains.stream().mapToInt(domain -> domain.nodes().size()).sum();
        jvm = new NodeJvm(installation, nodeCount);
        image = NodeImage.select(installation, nodeCount);
        for (Domain stored : storedDomains) {
            Domain domain = new Domain(
                    stored.id(),
                    directory.getDomain(stored.id()).getCaFile().toString(),
                    stored.operatorToken(),
                    stored.customerTokens(),
                    stored.sites(),
                    stored.nodes().stream()
                            .map(node -> describeNode(stored.id(), node.id()))
                            .toList());
            domains.add(domain);
            probesByDomain.put(domain.id(), new DomainProbe(directory, domain));
            domain.nodes().forEach(node -> domainsByNode.put(node.id(), domain));
        }
        this.manifest = new ClusterManifest(ClusterManifest.FORMAT_VERSION, List.copyOf(domains));
    }

    public static LocalCluster open(Path directory) throws IOException {
        return new LocalCluster(new ClusterDirectory(directory), Installation.locateCurrent());
    }

    /** Writes a new cluster to {@code directory} and starts nothing. */
    public static LocalCluster create(Path directory, Federation federation, Placement placement) throws IOException {
        new ClusterInitializer(new ClusterDirectory(directory), federation, placement)
                .initializeCluster(Installation.locateCurrent());
        return open(directory);
    }

    /** Writes a cluster that has only the one domain of {@code federation}, at the addresses of {@code members}. */
    public static void createCarrier(Path directory, Federation federation, List<NodeConfig.Member> members)
            throws IOException {
        new ClusterInitializer(new ClusterDirectory(directory), federation, members)
                .initializeCluster(Installation.locateCurrent());
    }

    public ClusterDirectory getDirectory() {
        return directory;
    }

    public ClusterManifest getManifest() {
        return manifest;
    }

    public Domain getDomain(String domainId) {
        return getProbe(domainId).getDomain();
    }

    /** Derives the manifest entry of a node from its file. The manifest need not have the node yet. */
    public Node describeNode(String domainId, String nodeId) {
        return directory.describeNode(domainId, nodeId, jvm, image.orElse(null));
    }

    public List<Node> listNodes() {
        return manifest.domains().stream()
                .flatMap(domain -> domain.nodes().stream())
                .toList();
    }

    public Path getConfigFile(Node node) {
        return directory.getDomain(getDomainId(node)).getConfigFile(node.id());
    }

    /** Starts every node that is down, waits until every domain serves, and returns the number of nodes started. */
    public int startAll() throws IOException, InterruptedException {
        return start(new StartOptions(
                null, StartOptions.computeDefaultTimeout(listNodes().size()), true, true));
    }

    public int start(StartOptions options) throws IOException, InterruptedException {
        try (var _ = directory.acquireLock()) {
            return startUnderLock(options);
        }
    }

    private int startUnderLock(StartOptions options) throws IOException, InterruptedException {
        ClusterManifest current = directory.readManifest();
        if (!current.equals(manifest)) {
            if (!current.equals(storedManifest)) {
                // Another command has changed the file, and may have revoked the token that this object has read.
                try (LocalCluster reopened = open(directory.path())) {
                    return reopened.startUnderLock(options);
                }
            }
            manifest.write(directory.path());
        }
        return new ClusterStartup(this, selectNodes(options.host())).startNodes(options);
    }

    /** Stops the nodes of {@code host}, or all if it is null, paused ones too. Returns the number of nodes stopped. */
    public int stop(@Nullable String host) throws IOException, InterruptedException {
        try (var _ = directory.acquireLock()) {
            List<Node> nodes = selectNodes(host);
            Map<String, ProcessHandle> processes = findProcesses(nodes);
            NodeProcesses.stopProcesses(processes.values());
            for (Node node : nodes) {
                Files.deleteIfExists(Path.of(node.pidFile()));
            }
            return processes.size();
        }
    }

    /** Starts the process of {@code node}, which must be down, and does not wait until it is ready. */
    public ProcessHandle startNode(Node node) throws IOException {
        StartedNode started = launchNodes(List.of(node)).getFirst();
        started.checkRunning();
        return started.process().orElseThrow();
    }

    /** Sends SIGTERM to those of {@code nodes} that run, and returns once they have exited. */
    public void stopNodes(List<Node> nodes) throws IOException, InterruptedException {
        NodeProcesses.stopProcesses(findProcesses(nodes).values());
    }

    /** Sends SIGKILL to those of {@code nodes} that run, and returns once they have exited. */
    public void killNodes(List<Node> nodes) throws InterruptedException {
        NodeProcesses.killProcesses(findProcesses(nodes).values());
    }

    public void pauseNodes(List<Node> nodes) throws IOException, InterruptedException {
        NodeProcesses.sendSignal("STOP", findProcesses(nodes).values());
    }

    public void resumeNodes(List<Node> nodes) throws IOException, InterruptedException {
        NodeProcesses.sendSignal("CONT", findProcesses(nodes).values());
    }

    /** Returns the processes of those of {@code nodes} that run on this machine, by node ID. */
    public Map<String, ProcessHandle> findProcesses(List<Node> nodes) {
        Map<Path, String> nodeIdsByFile = new HashMap<>();
        try {
            for (Node node : nodes) {
                nodeIdsByFile.put(getConfigFile(node).toRealPath(), node.id());
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        Map<String, ProcessHandle> processes = NodeProcesses.findProcesses(nodeIdsByFile);
        for (Node node : nodes) {
            ProcessHandle launched = launchedProcesses.get(node.id());
            if (launched != null && NodeProcesses.isRunning(launched)) {
                processes.putIfAbsent(node.id(), launched);
            }
        }
        return processes;
    }

    /** Returns empty if {@code node} does not answer. */
    public Optional<NodeStatus> fetchStatus(Node node) {
        return getProbe(getDomainId(node)).fetchStatus(node);
    }

    public boolean isSuspended(Node leader) {
        return getProbe(getDomainId(leader)).isSuspended(leader);
    }

    /** Returns the node that reports itself as the ready leader of the domain. */
    public Node awaitLeader(String domainId, Duration timeout) throws InterruptedException {
        return new Poller(timeout, LEADER_POLL_INTERVAL_MS)
                .pollValue(() -> getProbe(domainId).findLeader(), Optional::isPresent)
                .orElseThrow(() -> new CommandException(
                        "domain " + domainId + " has no ready leader after " + timeout.toSeconds() + " s"));
    }

    /** Once this returns, no concurrent call starts another node. */
    @Override
    public synchronized void close() {
        isClosed = true;
        probesByDomain.values().forEach(DomainProbe::close);
    }

    synchronized List<StartedNode> launchNodes(List<Node> nodes) throws IOException {
        if (isClosed) {
            throw new CommandException("no node was started, because the command is ending");
        }
        List<StartedNode> startedNodes = StartedNode.startNodes(nodes);
        for (StartedNode started : startedNodes) {
            started.process()
                    .ifPresent(process -> launchedProcesses.put(started.node().id(), process));
        }
        return startedNodes;
    }

    boolean hasDomain(String domainId) {
        return probesByDomain.containsKey(domainId);
    }

    List<DomainProbe> listProbes() {
        return List.copyOf(probesByDomain.values());
    }

    private DomainProbe getProbe(String domainId) {
        DomainProbe probe = probesByDomain.get(domainId);
        if (probe == null) {
            throw new CommandException(directory.getManifestFile() + " has no domain " + domainId);
        }
        return probe;
    }

    private String getDomainId(Node node) {
        return Objects.requireNonNull(domainsByNode.get(node.id()), node.id()).id();
    }

    private List<Node> selectNodes(@Nullable String host) {
        List<Node> nodes = listNodes().stream()
                .filter(node -> host == null || node.host().equals(host))
                .toList();
        if (nodes.isEmpty()) {
            throw new CommandException(directory.getManifestFile() + " has no node on the host " + host);
        }
        return nodes;
    }
}
