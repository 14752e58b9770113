package io.bwbroker.cli.support.nodes;

import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.CommandException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A node that this process started. Its output begins at byte {@code logOffset} of its log file. */
record StartedNode(ClusterManifest.Node node, Optional<ProcessHandle> process, long logOffset) {
    private static final String ERROR_PREFIX = "error: ";
    private static final int MAX_LOG_BYTES = 1 << 20;

    static List<StartedNode> startNodes(List<ClusterManifest.Node> nodes) throws IOException {
        List<Long> logOffsets =
                nodes.stream().map(node -> new File(node.logFile()).length()).toList();
        List<Optional<ProcessHandle>> processes = NodeProcesses.startProcesses(nodes);
        return IntStream.range(0, nodes.size())
                .mapToObj(i -> new StartedNode(nodes.get(i), processes.get(i), logOffsets.get(i)))
                .toList();
    }

    /** Throws a {@link CommandException} with the node's own error message if it has exited. */
    void checkRunning() throws IOException {
        if (process.filter(NodeProcesses::isRunning).isPresent()) {
            return;
        }
        try (InputStream log = Files.newInputStream(Path.of(node.logFile()))) {
            log.skipNBytes(logOffset);
            List<String> lines = new String(log.readNBytes(MAX_LOG_BYTES), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            String cause = lines.reversed().stream()
                    .filter(line -> line.startsWith(ERROR_PREFIX))
                    .findFirst()
                    .map(line -> line.substring(ERROR_PREFIX.length()))
                    .orElse("it exited");
            throw new CommandException(
                    "node " + node.id() + " did not start: " + cause + " (log: " + node.logFile() + ")");
        }
    }
}
