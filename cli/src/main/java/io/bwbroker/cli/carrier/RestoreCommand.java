package io.bwbroker.cli.carrier;

import com.google.common.primitives.Longs;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.DomainWriter;
import io.bwbroker.node.backup.Backup;
import io.bwbroker.node.backup.RestorePosition;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.proto.CaCertificates;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.raft.replica.Membership;
import io.bwbroker.raft.replica.OfflineReplica;
import io.bwbroker.raft.replica.ReplicaDirectory;
import io.bwbroker.raft.storage.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description =
                "Replaces the state of every node of a stopped domain with a backup. The domain then recovers later reservations from its neighbours.")
final class RestoreCommand implements Callable<Integer> {
    @Mixin
    private Carrier carrier = new Carrier();

    @Parameters(paramLabel = "FILE", description = "The output of `carrier backup`.")
    private Path file = Path.of("");

    @Option(
            names = "--replace-data",
            description =
                    "Also restores nodes that have state, which is moved to a subdirectory of their data directory.")
    private boolean replacesData;

    @Option(
            names = "--keep-admitting",
            description =
                    "Admits again as soon as the domain has recovered from every neighbour, without `carrier resume`.")
    private boolean keepsAdmitting;

    @Option(
            names = "--remove-node",
            paramLabel = "NODE",
            description = "Restores the domain without this node. Repeatable.")
    private List<String> removedIds = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        try (var _ = carrier.acquireLock();
                Backup backup = Backup.open(file)) {
            Domain domain = carrier.readDomain();
            MemberFiles files = new MemberFiles(carrier);
            removedIds.forEach(files::checkKnownNode);
            List<NodeConfig> allNodes = carrier.readNodeConfigs();
            List<NodeConfig> nodes = allNodes.stream()
                    .filter(node -> !removedIds.contains(node.node()))
                    .toList();
            if (nodes.isEmpty()) {
                throw new CommandException("--remove-node must leave at least one node");
            }
            DomainDescriptor descriptor = findMatchingDescriptor(backup, domain);
            List<String> runningNodeIds = carrier.findRunningNodeIds(domain.nodes());
            if (!runningNodeIds.isEmpty()) {
                throw new CommandException("stop every node before a restore; these are running: " + runningNodeIds);
            }
            List<Path> usedDirectories = nodes.stream()
                    .map(NodeConfig::dataDir)
                    .filter(ReplicaDirectory::hasState)
                    .toList();
            if (!usedDirectories.isEmpty() && !replacesData) {
                throw new CommandException(usedDirectories.getFirst()
                        + " holds state that may be newer than the backup; add --replace-data to replace it");
            }
            Instant now = Instant.now();
            LogPosition position = computePosition(backup, allNodes, now);
            for (ConfigChange change : listChanges(descriptor, nodes)) {
                backup.changeConfig(change, now);
            }
            new RestoredTokens(carrier, backup, now)
                    .updateTokens(nodes.getFirst().bootstrapFile());
            backup.suspendAdmission(!keepsAdmitting);
            SecretsFile secrets = new SecretsFile(carrier);
            if (backup.addSecrets(secrets.readSecrets(), now)) {
                System.out.println("Added the later secrets from " + secrets.path() + ".");
            }
            Files.writeString(carrier.getFiles().getRestoreTermFile(), position.term() + "\n");
            // All old state goes first, so that an interrupted restore never leaves both kinds.
            for (Path dataDirectory : usedDirectories) {
                archiveState(dataDirectory);
            }
            if (!listNodeIds(descriptor).equals(listNodeIds(nodes))
                    || allNodes.size() > nodes.size()
                    || nodes.stream().anyMatch(node -> node.membership().version() > 0)) {
                // The term exceeds the version on every former member's disk.
                files.writeMembers(
                        nodes.stream().map(NodeConfig::getLocalMember).toList(),
                        Membership.ofVoters(position.term(), listNodeIds(nodes)));
                for (String nodeId : removedIds) {
                    files.archiveNode(nodeId);
                }
            }
            for (NodeConfig node : nodes) {
                backup.restoreNode(node.dataDir(), position);
                Files.deleteIfExists(carrier.getFiles().getFirstStartMarker(node.node()));
                System.out.println("Restored " + node.dataDir());
            }
            System.out.println(VerifyBackupCommand.describeBackup(backup));
            System.out.println(
                    "Start the nodes, and repeat later configuration changes and revocations. The domain admits nothing until it has recovered from its neighbours"
                            + (keepsAdmitting ? "." : " and you have run `carrier resume`."));
        }
        return 0;
    }

    static void archiveState(Path dataDirectory) throws IOException {
        String name = "replaced-" + System.currentTimeMillis();
        try {
            ReplicaDirectory.archiveState(dataDirectory, name);
        } catch (IllegalStateException failure) {
            throw new CommandException(String.valueOf(failure.getMessage()), failure);
        }
        System.out.println("Moved the previous state to " + dataDirectory.resolve(name));
    }

    private DomainDescriptor findMatchingDescriptor(Backup backup, Domain domain) {

        return backup.getState().getConfig().getMessage().getDirectory().getDomainsList().stream()
                .filter(descriptor ->
                        descriptor.getId().equals(backup.getHeader().domain())
                                && descriptor.getId().equals(domain.id()))
                .findFirst()
                .orElseThrow(() -> new CommandException(file + " is a backup of domain "
                        + backup.getHeader().domain() + ", not of domain " + domain.id()));
    }

    private static List<String> listNodeIds(DomainDescriptor descriptor) {
        return descriptor.getNodesList().stream().map(NodeAddress::getId).toList();
    }

    private static List<String> listNodeIds(List<NodeConfig> nodes) {
        return nodes.stream().map(NodeConfig::node).toList();
    }

    private LogPosition computePosition(Backup backup, List<NodeConfig> nodes, Instant now) throws IOException {
        LogPosition highestUsed = OfflineReplica.readHighestPosition(
                nodes.stream().map(NodeConfig::resolveProgressFile).toList());
        Path termFile = carrier.getFiles().getRestoreTermFile();
        Long previousTerm = Files.exists(termFile)
                ? Longs.tryParse(Files.readString(termFile).strip())
                : null;
        try {
            LogPosition position = RestorePosition.computePosition(backup.getHeader(), highestUsed, now);
            if (previousTerm != null && position.term() < previousTerm) {
                throw new CommandException(
                        "the clock shows " + now + ", which precedes the last restore; correct the clock, or delete "
                                + termFile + " if that restore had a wrong one");
            }
            return position;
        } catch (IllegalStateException failure) {
            throw new CommandException(String.valueOf(failure.getMessage()), failure);
        }
    }

    /** The directory's nodes, addresses and CAs may be newer than the backup's, and the domain needs them. */
    private List<ConfigChange> listChanges(DomainDescriptor descriptor, List<NodeConfig> nodes) {
        List<ConfigChange.Builder> changes = new ArrayList<>();
        Deque<String> obsoleteIds = new ArrayDeque<>(listNodeIds(descriptor));
        obsoleteIds.removeAll(listNodeIds(nodes));
        // A descriptor has at least one node after each change, so the last removal may have to follow an addition.
        int deferredCount = obsoleteIds.size() == descriptor.getNodesCount() ? 1 : 0;
        while (obsoleteIds.size() > deferredCount) {
            changes.add(ConfigChange.newBuilder().setRemoveNode(obsoleteIds.remove()));
        }
        for (NodeConfig node : nodes) {
            NodeAddress address = DomainWriter.toAddress(node.getLocalMember());
            if (!listNodeIds(descriptor).contains(node.node())) {
                changes.add(ConfigChange.newBuilder().setAddNode(address));
            } else if (!descriptor.getNodesList().contains(address)) {
                changes.add(ConfigChange.newBuilder().setSetNodeAddress(address));
            }
            if (!obsoleteIds.isEmpty()) {
                changes.add(ConfigChange.newBuilder().setRemoveNode(obsoleteIds.remove()));
            }
        }
        List<String> certificates = new Authorities(carrier.getFiles()).readTrustedCertificates();
        if (!descriptor.getCaCertificatesList().equals(certificates)) {
            changes.add(ConfigChange.newBuilder()
                    .setSetCaCertificates(CaCertificates.newBuilder().addAllCertificates(certificates)));
        }

        return changes.stream().map(ConfigChange.Builder::build).toList();
    }
}
