package io.bwbroker.cli.support.nodes;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.node.config.NodeConfig.Member;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Assigns addresses to nodes. Node number {@code i} of the federation gets the ports {@code basePort + 2i} (API) and
 * {@code basePort + 2i + 1} (peers).
 *
 * @param hosts the machines of the domains outside {@code hostsByDomain}; empty means loopback addresses
 * @param dataRoot the parent of all data directories; null keeps them in the cluster directory
 */
public record Placement(
        int basePort,
        List<String> hosts,
        Map<String, List<String>> hostsByDomain,
        @Nullable Path dataRoot,
        EmulatedDelays delays,
        LeaderPlacement leaders) {
    public static final int DEFAULT_BASE_PORT = 10_000;
    public static final int PORTS_PER_NODE = 2;

    public static final int MAX_PORT = 65_535;
    private static final int DOMAINS_PER_SUBNET = 254;
    private static final Pattern HOST_PATTERN = Pattern.compile("[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?");

    public Placement(
            int basePort, List<String> hosts, Map<String, List<String>> hostsByDomain, @Nullable Path dataRoot) {
        this(basePort, hosts, hostsByDomain, dataRoot, EmulatedDelays.NONE, LeaderPlacement.DEFAULT);
    }

    public static Placement createLocal(int basePort) {
        return new Placement(basePort, List.of(), Map.of(), null);
    }

    public Placement withDelays(EmulatedDelays newDelays) {
        return new Placement(basePort, hosts, hostsByDomain, dataRoot, newDelays, leaders);
    }

    public Placement withLeaders(LeaderPlacement newLeaders) {
        return new Placement(basePort, hosts, hostsByDomain, dataRoot, delays, newLeaders);
    }

    /** Returns the ID of each domain's preferred leader. On one machine there is none, unless {@code leaders} asks for it. */
    public Map<String, String> assignLeaders(Federation federation) {
        return isLocal() && leaders.equals(LeaderPlacement.DEFAULT)
                ? Map.of()
                : leaders.selectLeaders(assignAddresses(federation));
    }

    boolean isLocal() {
        return hosts.isEmpty() && hostsByDomain.isEmpty();
    }

    /** Returns the members of each domain, in the order of {@code federation}. */
    public Map<String, List<Member>> assignAddresses(Federation federation) {
        int maxBasePort = MAX_PORT + 1 - PORTS_PER_NODE * federation.getNodeCount();
        if (basePort < 1 || basePort > maxBasePort) {
            throw new CommandException("--base-port must be from 1 to " + maxBasePort + " for "
                    + federation.getNodeCount() + " nodes, but is " + basePort);
        }
        Map<String, List<Member>> membersByDomain = new LinkedHashMap<>();
        Map<List<String>, Integer> nodeCountsByGroup = new HashMap<>();
        int port = basePort;
        for (Federation.Domain domain : federation.domains()) {
            List<String> group = getHostGroup(domain);
            List<Member> members = new ArrayList<>();
            for (int index = 0; index < domain.nodeCount(); index++) {
                // Consecutive hosts of the group are distinct, and the rotation balances the load.
                String host = isLocal()
                        ? createLoopbackAddress(membersByDomain.size(), index)
                        : group.get((nodeCountsByGroup.merge(group, 1, Integer::sum) - 1) % group.size());
                members.add(new Member(domain.id() + "-n" + (index + 1), host, port, port + 1));
                port += PORTS_PER_NODE;
            }
            membersByDomain.put(domain.id(), members);
        }
        for (String domainId : hostsByDomain.keySet()) {
            if (!membersByDomain.containsKey(domainId)) {
                throw new CommandException("--pin names the unknown domain " + domainId);
            }
        }
        return membersByDomain;
    }

    private List<String> getHostGroup(Federation.Domain domain) {
        List<String> group = hostsByDomain.getOrDefault(domain.id(), hosts).stream()
                .distinct()
                .toList();
        if (!isLocal() && group.size() < domain.nodeCount()) {
            throw new CommandException("domain " + domain.id() + " has " + domain.nodeCount()
                    + " nodes, which need separate hosts, but --hosts or --pin gives it " + group);
        }
        group.forEach(Placement::checkHost);
        return group;
    }

    public static void checkHost(String host) {
        if (!HOST_PATTERN.matcher(host).matches()) {
            throw new CommandException("the host \"" + host + "\" is not a DNS name or an IPv4 address");
        }
    }

    /** Only Linux routes all of 127.0.0.0/8 to the loopback interface without configuration. */
    private static String createLoopbackAddress(int domainIndex, int nodeIndex) {
        if (!NodeProcesses.IS_LINUX) {
            return "127.0.0.1";
        }
        return "127." + (1 + domainIndex / DOMAINS_PER_SUBNET) + "." + (1 + domainIndex % DOMAINS_PER_SUBNET) + "."
                + (1 + nodeIndex);
    }
}
