package io.bwbroker.cli.carrier;

import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.config.NodeConfigFile;
import io.bwbroker.raft.replica.Membership;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "add-node", description = "Adds a node to a serving domain. The node votes once it has caught up.")
final class AddNodeCommand implements Callable<Integer> {
    @Mixin
    private Carrier carrier = new Carrier();

    @Mixin
    private MemberChange change = new MemberChange();

    @Parameters(paramLabel = "NODE", description = "The new node's ID.")
    private String nodeId = "";

    @Option(names = "--host", required = true, paramLabel = "HOST", description = "Its DNS name or IPv4 address.")
    private String host = "";

    @Option(names = "--api-port", required = true, paramLabel = "N", description = "Its port for the HTTP API.")
    private int apiPort;

    @Option(names = "--peer-port", required = true, paramLabel = "N", description = "Its port for other nodes.")
    private int peerPort;

    @Override
    public Integer call() throws IOException, InterruptedException, CertificateException {
        try (var _ = carrier.acquireLock()) {
            MemberFiles files = new MemberFiles(carrier);
            Member member = new Member(nodeId, host, apiPort, peerPort);
            List<Member> members = new ArrayList<>(files.readMembers());
            boolean isNew = !members.contains(member);
            if (isNew) {
                checkUnused(member);
                files.checkRemovedNode(member);
                new Authorities(carrier.getFiles()).checkUpToDate(carrier.fetchPublishedAuthorities());
                members.add(member);
            }
            Membership membership = change.fetchMembership(carrier);
            String learnerId = membership.getNodeId(membership.learnerIndex());
            if (!learnerId.isEmpty() && !membership.nodeIds().contains(nodeId)) {
                throw new CommandException("node " + learnerId + " has not caught up yet; start or remove it first");
            }
            carrier.call("PUT", "members", nodeId, Map.of("host", host, "api_port", apiPort, "peer_port", peerPort));
            membership = change.awaitMembership(
                    carrier,
                    nodeId + " is a member",
                    current -> current.nodeIds().contains(nodeId));
            if (isNew) {
                files.createNode(member, membership);
            }
            files.writeMembers(members, membership);
            System.out.println("Published " + member.getUrl() + ". " + CarrierCommand.DESCRIPTOR_REMINDER);
            if (startNode() || membership.listVoterIds().contains(nodeId)) {
                membership = awaitVote();
                files.writeMembers(members, membership);
                System.out.println("The voters are " + String.join(", ", membership.listVoterIds()) + ".");
            } else {
                System.out.println("Start the node on " + host + " from "
                        + carrier.getFiles().getNodeDirectory(nodeId)
                        + ". It votes once it has caught up; repeat this command to wait for that.");
            }
        }
        return 0;
    }

    /** Node IDs are unique among all domains of a directory. */
    private void checkUnused(Member member) throws IOException {
        List<Member> members = new ArrayList<>(List.of(member));
        try (LocalCluster cluster = carrier.openCluster()) {
            for (Node node : cluster.listNodes()) {
                if (node.id().equals(nodeId)) {
                    throw new CommandException("node " + nodeId + " already exists at " + node.url()
                            + "; `carrier replace-node` changes its address");
                }
                members.add(NodeConfigFile.read(cluster.getConfigFile(node)).getLocalMember());
            }
        }
        CarrierFile.checkAddresses(members);
    }

    /** Starts the node if another one on its host runs from this directory. Returns whether the node runs. */
    private boolean startNode() throws IOException {
        Node node = carrier.readNode(nodeId);
        if (!carrier.findRunningNodeIds(List.of(node)).isEmpty()) {
            return true;
        }
        try (LocalCluster cluster = carrier.openCluster()) {
            Domain domain = cluster.getDomain(carrier.readDomain().id());
            List<Node> colocated = domain.nodes().stream()
                    .filter(other -> other.host().equals(host) || (isLoopback(host) && isLoopback(other.host())))
                    .toList();
            if (cluster.findProcesses(colocated).isEmpty()) {
                return false;
            }
            cluster.startNode(cluster.describeNode(domain.id(), nodeId));
            return true;
        }
    }

    private static boolean isLoopback(String host) {
        return host.equals("localhost") || host.matches("127(\\.\\d+){3}");
    }

    private Membership awaitVote() throws IOException, InterruptedException {
        Node node = carrier.readNode(nodeId);
        try (LocalCluster cluster = carrier.openCluster()) {
            ProcessHandle process = cluster.findProcesses(List.of(node)).get(nodeId);
            return change.awaitMembership(carrier, nodeId + " has caught up", membership -> {
                boolean isVoter = membership.listVoterIds().contains(nodeId);
                if (!isVoter && process != null && !process.isAlive()) {
                    throw new CommandException(
                            "node " + nodeId + " has exited; see " + node.logFile() + ", and repeat the command");
                }
                return isVoter;
            });
        }
    }
}
