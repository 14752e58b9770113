package io.bwbroker.cli.carrier;

import io.bwbroker.node.NodeMain;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/bwbroker} starts this command with the JVM flags for a dedicated machine. */
@Command(name = "node", description = "Runs one node in the foreground until SIGTERM or SIGINT.")
public final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's node.json.")
    private Path configFile = Path.of("");

    @Override
    public Integer call() throws InterruptedException {
        NodeMain.main(new String[] {configFile.toString()});
        return 0;
    }
}
