package io.bwbroker.cli.carrier;

import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.client.OutcomeUnknownException;
import io.bwbroker.raft.replica.Membership;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "remove-node",
        description = "Removes a node from a serving domain, whether it leads, follows or is down.")
final class RemoveNodeCommand implements Callable<Integer> {
    @Mixin
    private Carrier carrier = new Carrier();

    @Mixin
    private MemberChange change = new MemberChange();

    @Parameters(paramLabel = "NODE", description = "The node's ID.")
    private String nodeId = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (var _ = carrier.acquireLock()) {
            MemberFiles files = new MemberFiles(carrier);
            boolean isMember = change.fetchMembership(carrier).listMemberIds().contains(nodeId);
            if (isPublished()) {
                withdrawNode();
            } else if (!isMember) {
                files.checkKnownNode(nodeId);
            }
            Membership membership = change.awaitMembership(
                    carrier,
                    nodeId + " is removed",
                    current -> !current.nodeIds().contains(nodeId));
            try (LocalCluster cluster = carrier.openCluster()) {
                cluster.stopNodes(cluster.getDomain(carrier.readDomain().id()).nodes().stream()
                        .filter(node -> node.id().equals(nodeId))
                        .toList());
            }
            files.writeMembers(
                    files.readMembers().stream()
                            .filter(member -> !member.id().equals(nodeId))
                            .toList(),
                    membership);
            files.archiveNode(nodeId);
            System.out.println("The voters are " + String.join(", ", membership.listVoterIds()) + ". Stop " + nodeId
                    + " if it still runs elsewhere. " + CarrierCommand.DESCRIPTOR_REMINDER);
        }
        return 0;
    }

    private boolean isPublished() {
        return carrier.call("GET", "descriptor", null)
                .path("nodes")
                .findValuesAsText("id")
                .contains(nodeId);
    }

    /** The removal causes an election, which usually precedes the response. The descriptor then shows the outcome. */
    private void withdrawNode() {
        try {
            carrier.call("DELETE", "members", nodeId, null);
        } catch (OutcomeUnknownException failure) {
            if (isPublished()) {
                throw failure;
            }
        }
    }
}
