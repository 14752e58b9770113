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
import org.jspecify.annotations.Nullable;

/** Derives, for each customer, a directory with only its own tokens and the CAs. The customer passes it as --dir. */
final class CustomerDirectories {
    record Manifest(int formatVersion, List<Origin> domains) {}

    record Origin(
            String id,
            String caFile,
            @Nullable String operatorToken,
            Map<String, String> customerTokens,
            @Nullable List<String> sites,
            List<Address> nodes) {}

    record Address(String id, String url) {}

    private CustomerDirectories() {}

    static Path getDirectory(ClusterDirectory cluster, String customer) {
        return cluster.path().resolve("customers").resolve(customer);
    }

    static void writeAll(ClusterDirectory cluster, ClusterManifest manifest) throws IOException {
        Map<String, List<Origin>> originsByCustomer = new TreeMap<>();
        for (Domain domain : manifest.domains()) {
            for (Map.Entry<String, String> token : domain.customerTokens().entrySet()) {
                Path directory = Files.createDirectories(getDirectory(cluster, token.getKey()));
                originsByCustomer
                        .computeIfAbsent(token.getKey(), _ -> new ArrayList<>())
                        .add(writeOrigin(directory, cluster, domain, token.getKey(), token.getValue()));
            }
        }
        for (Map.Entry<String, List<Origin>> origins : originsByCustomer.entrySet()) {
            writeManifest(getDirectory(cluster, origins.getKey()), origins.getValue());
        }
    }

    /** Writes a directory with only {@code token}, which is an operator's if {@code customer} is null. It is never updated. */
    static void writeOne(
            Path directory, ClusterDirectory cluster, Domain domain, @Nullable String customer, String token)
            throws IOException {
        writeManifest(directory, List.of(writeOrigin(directory, cluster, domain, customer, token)));
    }

    /** Writes the domain's CA file, and returns its element of the manifest. */
    private static Origin writeOrigin(
            Path directory, ClusterDirectory cluster, Domain domain, @Nullable String customer, String token)
            throws IOException {
        String caFileName = CustomerFiles.getCaFileName(domain.id());
        ClusterManifest.writePrivateFile(
                directory.resolve(caFileName),
                Files.readString(cluster.getDomain(domain.id()).getCaFile()));
        List<Address> addresses = domain.nodes().stream()
                .map(node -> new Address(node.id(), node.url()))
                .toList();
        return customer == null
                ? new Origin(domain.id(), caFileName, token, Map.of(), domain.sites(), addresses)
                : new Origin(domain.id(), caFileName, null, Map.of(customer, token), domain.sites(), addresses);
    }

    private static void writeManifest(Path directory, List<Origin> origins) throws IOException {
        ClusterManifest.writePrivateFile(
                directory.resolve(ClusterManifest.FILE_NAME),
                Json.MAPPER
                                .valueToTree(new Manifest(ClusterManifest.FORMAT_VERSION, origins))
                                .toPrettyString() + "\n");
    }
}
