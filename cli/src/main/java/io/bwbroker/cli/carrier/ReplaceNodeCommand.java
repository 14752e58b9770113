package io.bwbroker.cli.carrier;

import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.config.NodeConfigFile;
import io.bwbroker.raft.replica.ReplicaDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "replace-node",
        description =
                "Prepares a stopped node's directory for a new machine: a new address and key, and an empty data directory.")
final class ReplaceNodeCommand implements Callable<Integer> {
    @Mixin
    private Carrier carrier = new Carrier();

    @Parameters(paramLabel = "NODE", description = "The node's ID, which the new machine keeps.")
    private String nodeId = "";

    @Option(
            names = "--host",
            required = true,
            paramLabel = "HOST",
            description = "The new machine's DNS name or IPv4 address.")
    private String host = "";

    @Option(names = "--api-port", paramLabel = "N", description = "Default: unchanged.")
    private @Nullable Integer apiPort;

    @Option(names = "--peer-port", paramLabel = "N", description = "Default: unchanged.")
    private @Nullable Integer peerPort;

    @Option(
            names = "--offline",
            description =
                    "Does not publish the address, for a domain without a majority. `carrier restore` publishes it, and so does a second call once the node runs.")
    private boolean offline;

    @Override
    public Integer call() throws IOException {
        try (var _ = carrier.acquireLock()) {
            Node node = carrier.readNode(nodeId);
            NodeConfig config = NodeConfigFile.read(carrier.getFiles().getConfigFile(nodeId));
            Member previous = config.getLocalMember();
            Member member = new Member(
                    nodeId,
                    host,
                    Objects.requireNonNullElse(apiPort, previous.apiPort()),
                    Objects.requireNonNullElse(peerPort, previous.peerPort()));
            List<Member> members = config.members().stream()
                    .map(other -> other.equals(previous) ? member : other)
                    .toList();
            CarrierFile.checkAddresses(members);
            boolean isRunning = !carrier.findRunningNodeIds(List.of(node)).isEmpty();
            if (isRunning && (offline || !member.equals(previous))) {
                throw new CommandException("node " + nodeId + " is running; stop it first");
            }
            if (!offline) {
                // This commits without the stopped node, which shows that the other nodes can recover it.
                carrier.call(
                        "PUT",
                        "nodes",
                        nodeId,
                        Map.of("host", host, "api_port", member.apiPort(), "peer_port", member.peerPort()));
                System.out.println("Published " + member.getUrl() + ". " + CarrierCommand.DESCRIPTOR_REMINDER);
            }
            if (!isRunning) {
                rewriteFiles(config.dataDir(), members);
                System.out.println("Start the node from " + carrier.getFiles().getNodeDirectory(nodeId)
                        + ". Its data directory is empty.");
            }
        }
        return 0;
    }

    private void rewriteFiles(Path dataDirectory, List<Member> members) throws IOException {
        if (ReplicaDirectory.hasState(dataDirectory)) {
            RestoreCommand.archiveState(dataDirectory);
        }
        MemberFiles files = new MemberFiles(carrier);
        files.editConfigs(members, (id, config) -> {
            if (id.equals(nodeId)) {
                config.remove("bind_host");
            }
        });
        new Authorities(carrier.getFiles())
                .issueCertificate(NodeConfigFile.read(carrier.getFiles().getConfigFile(nodeId)));
        files.writeManifest(members);
    }
}
