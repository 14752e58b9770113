package io.bwbroker.cli.carrier;

import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.CustomerFiles;
import io.bwbroker.cli.support.nodes.ClusterDirectory;
import io.bwbroker.client.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Derives, for each customer, a directory with only its own tokens and the CAs. The customer passes it as --dir. */
final class CustomerDirectories {
    record Manifest(int formatVersion, List<Origin> domains) {}

    record Origin(String id, String caFile, Map<String, String> customerTokens, List<Address> nodes) {}

    record Address(String id, String url) {}

    private CustomerDirectories() {}

    static Path getDirectory(ClusterDirectory cluster, String customer) {
        return cluster.path().resolve("customers").resolve(customer);
    }

    static void writeAll(ClusterDirectory cluster, ClusterManifest manifest) throws IOException {
        Map<String, List<Origin>> originsByCustomer = new TreeMap<>();
        for (Domain domain : manifest.domains()) {
            String caFileName = CustomerFiles.getCaFileName(domain.id());
            String caPem = Files.readString(cluster.getDomain(domain.id()).getCaFile());
            List<Address> addresses = domain.nodes().stream()
                    .map(node -> new Address(node.id(), node.url()))
                    .toList();
            for (Map.Entry<String, String> token : domain.customerTokens().entrySet()) {
                Path directory = Files.createDirectories(getDirectory(cluster, token.getKey()));
                ClusterManifest.writePrivateFile(directory.resolve(caFileName), caPem);
                originsByCustomer
                        .computeIfAbsent(token.getKey(), _ -> new ArrayList<>())
                        .add(new Origin(domain.id(), caFileName, Map.ofEntries(token), addresses));
            }
        }
        for (Map.Entry<String, List<Origin>> origins : originsByCustomer.entrySet()) {
            ClusterManifest.writePrivateFile(
                    getDirectory(cluster, origins.getKey()).resolve(ClusterManifest.FILE_NAME),
                    Json.MAPPER
                                    .valueToTree(new Manifest(ClusterManifest.FORMAT_VERSION, origins.getValue()))
                                    .toPrettyString()
                            + "\n");
        }
    }
}
