package io.bwbroker.cli.carrier;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.Message;
import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.nodes.ClusterDirectory;
import io.bwbroker.cli.support.nodes.DomainDirectory;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.TextTable;
import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.RejectedException;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.NodeConfigFile;
import io.bwbroker.node.json.ProtoJson;
import io.bwbroker.raft.storage.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin for the directory that holds a carrier's secrets, and for operator calls to its broker. */
final class Carrier {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The carrier's directory.")
    private Path directory = Path.of("");

    @Option(names = "--domain", paramLabel = "ID", description = "Selects a domain if cluster.json has several.")
    private @Nullable String domainId;

    ClusterDirectory getDirectory() {
        return new ClusterDirectory(directory);
    }

    /** Reads the manifest anew, so the result includes this command's changes. */
    Domain readDomain() {
        List<Domain> domains = readManifest().domains();
        List<Domain> matches = domains.stream()
                .filter(domain -> domainId == null || domain.id().equals(domainId))
                .toList();
        if (matches.size() != 1) {
            throw new CommandException("--domain must be one of: "
                    + domains.stream().map(Domain::id).collect(Collectors.joining(", ")));
        }
        return matches.getFirst();
    }

    Node readNode(String nodeId) {
        List<Node> nodes = readDomain().nodes();
        return nodes.stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> new CommandException("the node must be one of: "
                        + nodes.stream().map(Node::id).collect(Collectors.joining(", "))));
    }

    /** Fails for a directory that has only a cluster.json, such as a customer's. */
    DomainDirectory getFiles() {
        DomainDirectory files = getDirectory().getDomain(readDomain().id());
        if (!Files.isDirectory(files.path())) {
            throw new CommandException(
                    files.path() + " does not exist; this command needs the directory that `carrier init` created");
        }
        return files;
    }

    List<NodeConfig> readNodeConfigs() {
        DomainDirectory files = getFiles();
        return readDomain().nodes().stream()
                .map(node -> NodeConfigFile.read(files.getConfigFile(node.id())))
                .toList();
    }

    /** Blocks until no other command changes the directory. Closing the result releases the lock. */
    FileChannel acquireLock() throws IOException {
        getFiles();
        return getDirectory().acquireLock();
    }

    LocalCluster openCluster() throws IOException {
        getFiles();
        return LocalCluster.open(directory);
    }

    /** Returns the IDs of those of {@code nodes} that run on this machine or answer at their address. */
    List<String> findRunningNodeIds(List<Node> nodes) throws IOException {
        try (LocalCluster cluster = openCluster()) {
            Set<String> localNodeIds = cluster.findProcesses(nodes).keySet();
            Set<String> nodeIds = nodes.stream().map(Node::id).collect(Collectors.toSet());
            // After an interrupted `replace-node`, cluster.json has an older address than the node's own file.
            return cluster.listNodes().stream()
                    .filter(node -> nodeIds.contains(node.id()))
                    .filter(node -> localNodeIds.contains(node.id())
                            || cluster.fetchStatus(node).isPresent())
                    .map(Node::id)
                    .toList();
        }
    }

    OperatorClient openOperator() {
        return new Connection(directory, null).openOperator(readDomain().id());
    }

    /** {@code path} is relative to {@code /v1/domain/}. */
    JsonNode call(String method, String path, @Nullable Object body) {
        try (OperatorClient operator = openOperator()) {
            return operator.call(method, "/v1/domain/" + path, body);
        }
    }

    /** Calls the element {@code id} of {@code collection}. */
    JsonNode call(String method, String collection, String id, @Nullable Object body) {
        return call(method, collection + "/" + requireName(id), body);
    }

    interface ManifestUpdate {
        void apply() throws IOException;
    }

    /** Applies {@code update} also if {@code id} does not exist, so that a repetition finishes an interrupted removal. */
    void removeElement(String collection, String id, ManifestUpdate update) throws IOException {
        try {
            call("DELETE", collection, id, null);
        } catch (RejectedException rejection) {
            if (rejection.getStatusCode() == 404) {
                update.apply();
            }
            throw rejection;
        }
        update.apply();
    }

    static String requireName(String id) {
        if (!Identifiers.isValidName(id)) {
            throw new CommandException("the ID \"" + Formats.escapeControlCharacters(id)
                    + "\" must be 1 to 64 letters, digits or \"._:-\" that start with a letter or digit");
        }
        return id;
    }

    /** Returns the PEM certificates in the domain's descriptor. */
    List<String> fetchPublishedAuthorities() {
        return call("GET", "descriptor", null)
                .path("ca_certificates")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }

    List<JsonNode> list(String path) {
        try (OperatorClient operator = openOperator()) {
            return operator.list("/v1/domain/" + path, JsonNode.class);
        }
    }

    /** Prints the listing at {@code path} with one column for each of {@code fields}. */
    void printListing(String path, String... fields) {
        printTable(new PrintWriter(System.out, true, System.out.charset()), list(path), fields);
    }

    static void printTable(PrintWriter output, Iterable<JsonNode> lines, String... fields) {
        TextTable table = new TextTable(fields);
        for (JsonNode line : lines) {
            table.addRow(Arrays.stream(fields)
                    .map(line::path)
                    .map(value -> value.isContainerNode() ? value.toString() : value.asText(""))
                    .toArray());
        }
        table.print(output, "");
    }

    /** Replaces this domain's entry in cluster.json, and updates the customers' directories. */
    void writeDomain(Domain changed) throws IOException {
        List<Domain> domains = readManifest().domains().stream()
                .map(domain -> domain.id().equals(changed.id()) ? changed : domain)
                .toList();
        new ClusterManifest(ClusterManifest.FORMAT_VERSION, domains).write(directory);
        DurableFiles.syncPath(getDirectory().path());
        writeCustomerDirectories();
    }

    /** Applies {@code editor} to this domain's entry under the lock. A directory that has only a cluster.json stays unchanged. */
    void editDomain(UnaryOperator<Domain> editor) throws IOException {
        if (Files.isDirectory(getDirectory().getDomain(readDomain().id()).path())) {
            try (var _ = acquireLock()) {
                writeDomain(editor.apply(readDomain()));
            }
        }
    }

    /** The booking commands find the origin of a site in these lists. */
    void editSites(Consumer<Set<String>> editor) throws IOException {
        editDomain(domain -> {
            Set<String> sites = new LinkedHashSet<>(Objects.requireNonNullElse(domain.sites(), List.of()));
            editor.accept(sites);
            return new Domain(
                    domain.id(),
                    domain.caFile(),
                    domain.operatorToken(),
                    domain.customerTokens(),
                    List.copyOf(sites),
                    domain.nodes());
        });
    }

    OperatorClient openClient(String token) {
        return new OperatorClient(new Connection(directory, null).createEndpoint(readDomain()), token);
    }

    boolean isTokenRevoked(String token) {
        try (OperatorClient client = openClient(token)) {
            client.getDirectory();
            return false;
        } catch (RejectedException rejection) {
            return rejection.getStatusCode() == 401;
        }
    }

    void writeCustomerDirectories() throws IOException {
        CustomerDirectories.writeAll(getDirectory(), readManifest());
    }

    private ClusterManifest readManifest() {
        return new Connection(directory, null).getManifest();
    }

    static JsonNode toJson(Message message) throws IOException {
        return Json.MAPPER.readTree(ProtoJson.print(message));
    }
}
