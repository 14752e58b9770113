package io.bwbroker.cli.cluster;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The content of {@code cluster.json}: how to reach, start and stop every node of a federation. */
public record ClusterManifest(int formatVersion, List<Domain> domains) {
    public static final int FORMAT_VERSION = 1;
    public static final String FILE_NAME = "cluster.json";

    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /** {@code sites} lists the sites whose origin this domain was when the cluster was created. */
    public record Domain(
            String id,
            String caFile,
            String operatorToken,
            Map<String, String> customerTokens,
            List<String> sites,
            List<Node> nodes) {}

    public record Node(
            String id, String host, String url, String dataDir, String pidFile, String logFile, List<String> command) {}

    public static ClusterManifest read(Path clusterDirectory) throws IOException {
        return MAPPER.readValue(clusterDirectory.resolve(FILE_NAME).toFile(), ClusterManifest.class);
    }
}
