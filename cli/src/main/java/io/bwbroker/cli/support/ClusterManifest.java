package io.bwbroker.cli.support;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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

    /** @param imageCommand starts the same node as {@code command} from the native image; null if JVMs are used */
    public record Node(
            String id,
            String host,
            String url,
            String dataDir,
            String pidFile,
            String logFile,
            List<String> command,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<String> imageCommand) {}

    public static ClusterManifest read(Path clusterDirectory) throws IOException {
        return MAPPER.readValue(clusterDirectory.resolve(FILE_NAME).toFile(), ClusterManifest.class);
    }

    public void write(Path clusterDirectory) throws IOException {
        writePrivateFile(
                clusterDirectory.resolve(FILE_NAME),
                MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
    }

    /** Replaces {@code file} atomically with a synced file of mode 0600. */
    public static void writePrivateFile(Path file, String content) throws IOException {
        Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".", ".tmp");
        Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
