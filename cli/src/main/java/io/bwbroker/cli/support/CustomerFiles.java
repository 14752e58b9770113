package io.bwbroker.cli.support;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.client.Directory;
import io.bwbroker.client.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Keeps the directory that a carrier has written for its customer current, from what that carrier states about itself. */
public final class CustomerFiles {
    private CustomerFiles() {}

    public static String getCaFileName(String domainId) {
        return domainId + "-ca.pem";
    }

    /** Writes the CAs and nodes of {@code domainId} to {@code caFile} and the manifest beside it. That domain has sent {@code directory}. */
    static synchronized void followCarrier(Path caFile, String domainId, Directory directory) {
        if (!caFile.endsWith(getCaFileName(domainId))) {
            return;
        }
        Path manifestFile = caFile.resolveSibling(ClusterManifest.FILE_NAME);
        try {
            for (Directory.Domain published : directory.domains()) {
                if (published.id().equals(domainId) && Files.exists(manifestFile)) {
                    updateFiles(caFile, manifestFile, published);
                }
            }
        } catch (IOException failure) {
            System.err.println("warning: cannot update the CA and addresses of " + domainId + " in " + manifestFile
                    + ": " + failure);
        }
    }

    private static void updateFiles(Path caFile, Path manifestFile, Directory.Domain published) throws IOException {
        JsonNode manifest = Json.MAPPER.readTree(manifestFile.toFile());
        for (JsonNode domain : manifest.path("domains")) {
            List<JsonNode> nodes = domain.path("nodes").valueStream().toList();
            // A manifest without any published node is the customer's own, and may lead through a proxy.
            if (domain.path("id").asText().equals(published.id())
                    && nodes.stream().anyMatch(published.nodes()::contains)) {
                String caPem = published.caCertificates().stream()
                        .map(pem -> pem.strip() + "\n")
                        .collect(Collectors.joining());
                if (!caPem.equals(Files.readString(caFile))) {
                    ClusterManifest.writePrivateFile(caFile, caPem);
                }
                if (!nodes.equals(published.nodes())) {
                    ((ObjectNode) domain).putArray("nodes").addAll(published.nodes());
                    ClusterManifest.writePrivateFile(manifestFile, manifest.toPrettyString() + "\n");
                }
            }
        }
    }
}
