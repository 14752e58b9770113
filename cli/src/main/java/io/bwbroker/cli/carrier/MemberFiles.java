package io.bwbroker.cli.carrier;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.DomainDirectory;
import io.bwbroker.cli.support.nodes.DomainWriter;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.client.Json;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.node.config.MembershipJson;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.config.NodeConfigFile;
import io.bwbroker.raft.replica.Membership;
import io.bwbroker.raft.replica.ReplicaDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Keeps a carrier's directory in step with the members of its domain. The caller holds the lock, and every method can be repeated. */
final class MemberFiles {
    private final Carrier carrier;
    private final DomainDirectory files;

    MemberFiles(Carrier carrier) {
        this.carrier = carrier;
        files = carrier.getFiles();
    }

    /** Returns the nodes in cluster.json, each with the address in its own file. */
    List<Member> readMembers() {
        return carrier.readNodeConfigs().stream()
                .map(NodeConfig::getLocalMember)
                .toList();
    }

    /** Accepts a node whose removal is complete too. */
    void checkKnownNode(String nodeId) {
        if (!Identifiers.isValidName(nodeId)
                || !(Files.exists(files.getNodeDirectory(nodeId))
                        || Files.exists(files.getRemovedNodeDirectory(nodeId)))) {
            throw new CommandException("the node must be one of: "
                    + readMembers().stream().map(Member::id).collect(Collectors.joining(", ")));
        }
    }

    /** A removed node's certificate stays valid. If it still runs at another address, two processes would vote under one ID. */
    void checkRemovedNode(Member member) {
        Path archive = files.getRemovedNodeDirectory(member.id());
        Path configFile = archive.resolve(files.getConfigFile(member.id()).getFileName());
        if (!Files.exists(configFile)) {
            return;
        }
        Member removed = NodeConfigFile.read(configFile).getLocalMember();
        if (!removed.equals(member)) {
            throw new CommandException("the removed node " + member.id() + " at " + removed.getUrl()
                    + " would vote again if it still runs; choose another ID, or make sure that it stays off and delete "
                    + archive);
        }
    }

    /** Writes the directory of a node that is not in cluster.json, with the layout of an existing one and without data. */
    void createNode(Member member, Membership membership) throws IOException {
        NodeConfig template = carrier.readNodeConfigs().getFirst();
        Files.createDirectories(files.getNodeDirectory(member.id()));
        Path dataDirectory = template.dataDir().startsWith(files.getNodeDirectory(template.node()))
                ? Path.of("data")
                : template.dataDir().resolveSibling(member.id());
        NodeConfigFile.write(
                files.getConfigFile(member.id()),
                DomainWriter.createNodeConfig(
                        template.domain(), member.id(), List.of(member), membership, dataDirectory, Map.of()));
        NodeConfig config = NodeConfigFile.read(files.getConfigFile(member.id()));
        Files.copy(template.caFile(), config.caFile(), StandardCopyOption.REPLACE_EXISTING);
        Files.copy(template.bootstrapFile(), config.bootstrapFile(), StandardCopyOption.REPLACE_EXISTING);
        new Authorities(files).issueCertificate(config);
        if (ReplicaDirectory.hasState(config.dataDir())) {
            RestoreCommand.archiveState(config.dataDir());
        }
    }

    /** Writes the files of {@code members}, and then cluster.json and the customers' directories. */
    void writeMembers(List<Member> members, Membership membership) throws IOException {
        JsonNode encoded = Json.MAPPER.readTree(MembershipJson.printMembership(membership));
        editConfigs(members, (nodeId, config) -> {
            // A node that has been removed through the API keeps a file in which it is a member.
            if (membership.version() > 0 && membership.nodeIds().contains(nodeId)) {
                config.set("membership", encoded);
            }
        });
        writeManifest(members);
    }

    /** Lists {@code members} in the file of each, and applies {@code editor} to it. Editing the JSON keeps the paths in it relative. */
    void editConfigs(List<Member> members, BiConsumer<String, ObjectNode> editor) throws IOException {
        for (Member member : members) {
            Path file = files.getConfigFile(member.id());
            ObjectNode config = (ObjectNode) Json.MAPPER.readTree(file.toFile());
            editor.accept(member.id(), config);
            List<String> firstIds = config.path("members").findValuesAsText("id");
            // Without a membership, the order of the list defines the indexes.
            if (config.has("membership")
                    || firstIds.equals(members.stream().map(Member::id).toList())) {
                ArrayNode array = config.putArray("members");
                for (Member other : members) {
                    array.add(Carrier.toJson(DomainWriter.toAddress(other)));
                }
            }
            ClusterManifest.writePrivateFile(file, config.toPrettyString() + "\n");
        }
    }

    void writeManifest(List<Member> members) throws IOException {
        try (LocalCluster cluster = carrier.openCluster()) {
            Domain domain = cluster.getDomain(carrier.readDomain().id());
            List<Node> nodes = members.stream()
                    .map(member -> cluster.describeNode(domain.id(), member.id()))
                    .toList();
            carrier.writeDomain(new Domain(
                    domain.id(),
                    domain.caFile(),
                    domain.operatorToken(),
                    domain.customerTokens(),
                    domain.sites(),
                    nodes));
        }
    }

    /** Moves the directory of a node that is no longer in cluster.json. It replaces that of an earlier node with the same ID. */
    void archiveNode(String nodeId) throws IOException {
        Path archive = files.getRemovedNodeDirectory(nodeId);
        if (Files.exists(files.getNodeDirectory(nodeId))) {
            Files.createDirectories(archive);
            MoreFiles.deleteRecursively(archive, RecursiveDeleteOption.ALLOW_INSECURE);
            Files.move(files.getNodeDirectory(nodeId), archive);
            System.out.println("Moved the directory of " + nodeId + " to " + archive);
        }
    }
}
