package io.bwbroker.lab.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.cli.support.nodes.Parallel;
import io.bwbroker.cli.support.text.TextTable;
import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description =
                "Shows the role and the release of every node. Exits 1 unless every domain has a ready leader and admits reservations.")
final class StatusCommand extends ClusterCommand.DirectoryCommand {
    @Option(names = "--json", description = "Prints JSON.")
    private boolean printsJson;

    /** A node that does not answer has the role {@code unresponsive} if its process runs here, or else {@code down}. */
    @JsonInclude(JsonInclude.Include.ALWAYS)
    record Row(
            String domain,
            String node,
            String role,
            boolean ready,
            @Nullable Long pid,
            String url,
            @Nullable String version) {}

    @Override
    public Integer call() throws IOException {
        try (LocalCluster cluster = LocalCluster.open(directory)) {
            Map<String, ProcessHandle> processes = cluster.findProcesses(cluster.listNodes());
            List<Domain> domains = cluster.getManifest().domains();
            List<Row> rows = Parallel.mapAll(
                            domains,
                            domain -> Parallel.mapAll(
                                    domain.nodes(),
                                    node -> createRow(
                                            domain, node, cluster.fetchStatus(node), processes.get(node.id()))))
                    .stream()
                    .flatMap(List::stream)
                    .toList();
            Set<String> leaderIds = rows.stream()
                    .filter(row -> row.ready() && row.role().equals("leader"))
                    .map(Row::node)
                    .collect(Collectors.toSet());
            Map<String, Boolean> suspensions = new TreeMap<>();
            Parallel.mapAll(
                            domains,
                            domain -> domain.nodes().stream()
                                    .filter(node -> leaderIds.contains(node.id()))
                                    .findFirst()
                                    .map(leader -> Map.entry(domain.id(), cluster.isSuspended(leader))))
                    .forEach(found -> found.ifPresent(entry -> suspensions.put(entry.getKey(), entry.getValue())));
            Set<String> suspendedIds =
                    Maps.filterValues(suspensions, suspended -> suspended).keySet();
            int servingCount = suspensions.size() - suspendedIds.size();
            if (printsJson) {
                System.out.println(Json.MAPPER
                        .writerWithDefaultPrettyPrinter()
                        .writeValueAsString(ImmutableMap.of("nodes", rows, "suspended_domains", suspendedIds)));
            } else {
                printTable(rows);
                suspendedIds.forEach(
                        id -> System.out.printf("Domain %s is suspended; see `bwbroker carrier resume --help`.%n", id));
                System.out.printf(
                        "%d of %d domains serve; %d of %d nodes are ready.%n",
                        servingCount,
                        domains.size(),
                        rows.stream().filter(Row::ready).count(),
                        rows.size());
            }
            return servingCount == domains.size() ? 0 : 1;
        }
    }

    private static Row createRow(
            Domain domain, Node node, Optional<NodeStatus> status, @Nullable ProcessHandle process) {
        return new Row(
                domain.id(),
                node.id(),
                status.map(NodeStatus::role).orElse(process == null ? "down" : "unresponsive"),
                status.map(NodeStatus::ready).orElse(false),
                process == null ? null : process.pid(),
                node.url(),
                status.map(NodeStatus::version).orElse(null));
    }

    private static void printTable(List<Row> rows) {
        TextTable table = new TextTable("node", "role", "ready", "pid", "url", "version");
        rows.forEach(row ->
                table.addRow(row.node(), row.role(), row.ready() ? "yes" : "no", row.pid(), row.url(), row.version()));
        PrintWriter output = new PrintWriter(System.out, true, System.out.charset());
        table.print(output, "");
        output.flush();
    }
}
