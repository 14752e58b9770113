package io.bwbroker.lab.cluster;

import com.google.common.base.Splitter;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.ClusterDirectory;
import io.bwbroker.cli.support.nodes.EmulatedDelays;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.LeaderPlacement;
import io.bwbroker.cli.support.nodes.Placement;
import io.bwbroker.cli.support.nodes.TopologyFile;
import io.bwbroker.lab.topology.Preset;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.config.NodeConfigFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new cluster, shared by {@code cluster init} and {@code cluster up}. */
final class ClusterOptions {
    @Option(names = "--topology", paramLabel = "FILE", description = "A topology file in JSON or YAML.")
    private @Nullable Path topologyFile;

    @Option(names = "--preset", paramLabel = "NAME", description = "small (default), medium or jelvane.")
    private @Nullable Preset preset;

    @Option(
            names = "--base-port",
            paramLabel = "N",
            description = "The first port; each node takes two (default: " + Placement.DEFAULT_BASE_PORT + ").")
    private @Nullable Integer basePort;

    // The two delays let one machine show how a federation behaves across data centres and oceans. They are off by
    // default because they only slow it down; turn them on to test or time distance. See journal/decisions/distance.md.
    @Option(
            names = "--node-delay-us",
            paramLabel = "N",
            description = "Emulates data centres: the one-way delay between nodes with different numbers (default: 0).")
    private @Nullable Long nodeDelayUs;

    @Option(
            names = "--link-delays",
            description = "Emulates distance: delays each border by its links' least delay_us.")
    private boolean delaysBorders;

    @Option(
            names = "--leader-node",
            paramLabel = "N",
            description = "Prefers node number N of each domain as its leader, or the last node of a smaller domain.")
    private @Nullable Integer leaderNode;

    LeaderPlacement getLeaders(List<String> leaderHosts) {
        return new LeaderPlacement(leaderHosts, leaderNode);
    }

    EmulatedDelays getDelays() {
        return new EmulatedDelays(nodeDelayUs == null ? 0 : nodeDelayUs, delaysBorders);
    }

    Federation loadFederation() {
        if (topologyFile != null && preset != null) {
            throw new CommandException("--topology and --preset cannot be combined");
        }
        return topologyFile != null
                ? TopologyFile.read(topologyFile)
                : Objects.requireNonNullElse(preset, Preset.SMALL).generateFederation();
    }

    int getBasePort() {
        return basePort == null ? Placement.DEFAULT_BASE_PORT : basePort;
    }

    /** Throws if an option that was given contradicts the existing cluster. */
    void checkConsistency(ClusterDirectory directory) throws IOException {
        if ((topologyFile != null || preset != null) && !hasSameTopology(directory)) {
            throw new CommandException(directory.path() + " holds a cluster with a different topology; omit "
                    + (preset == null ? "--topology" : "--preset") + " to start it, or choose another --dir");
        }
        String firstUrl =
                directory.readManifest().domains().getFirst().nodes().getFirst().url();
        int existingBasePort = URI.create(firstUrl).getPort();
        if (basePort != null && basePort != existingBasePort) {
            throw new CommandException(directory.path() + " holds a cluster with --base-port " + existingBasePort
                    + ", not " + basePort + "; omit the option to start it, or choose another --dir");
        }
        if (leaderNode != null) {
            System.err.println("warning: --leader-node applies only to a new cluster; use `carrier prefer-leader`");
        }
        if ((nodeDelayUs != null || delaysBorders) && !hasSameDelays(directory)) {
            throw new CommandException(directory.path()
                    + " holds a cluster with other delays; omit their options to start it, or choose another --dir");
        }
    }

    /** The presets of earlier releases have no delays or risk groups. */
    private boolean hasSameTopology(ClusterDirectory directory) {
        Federation existing = TopologyFile.read(directory.getTopologyFile());
        Federation expected = loadFederation();
        return existing.equals(expected) || (preset != null && existing.equals(expected.withoutDelaysAndRiskGroups()));
    }

    private boolean hasSameDelays(ClusterDirectory directory) {
        Federation federation = TopologyFile.read(directory.getTopologyFile());
        Map<String, List<Member>> membersByDomain = Placement.createLocal(1).assignAddresses(federation);
        return membersByDomain.keySet().stream()
                .allMatch(domainId ->
                        getDelays().computeNodeDelays(federation, membersByDomain, domainId).entrySet().stream()
                                .allMatch(node -> NodeConfigFile.read(
                                                directory.getDomain(domainId).getConfigFile(node.getKey()))
                                        .emulatedDelaysUs()
                                        .equals(node.getValue())));
    }

    /** Parses values of the form {@code DOMAIN,DOMAIN=HOST,HOST}. */
    static Map<String, List<String>> parsePins(List<String> pins) {
        Map<String, List<String>> hostsByDomain = new HashMap<>();
        for (String pin : pins) {
            List<String> sides = Splitter.on('=').splitToList(pin);
            if (sides.size() != 2) {
                throw new CommandException("--pin must have the form DOMAIN,DOMAIN=HOST,HOST, but is " + pin);
            }
            for (String domainId : Splitter.on(',').split(sides.getFirst())) {
                if (hostsByDomain.put(domainId, Splitter.on(',').splitToList(sides.getLast())) != null) {
                    throw new CommandException("--pin names the domain " + domainId + " twice");
                }
            }
        }
        return hostsByDomain;
    }
}
