package io.bwbroker.lab.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.cli.support.nodes.MachineResources;
import io.bwbroker.cli.support.nodes.Placement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A cluster in a temporary directory. Closing it, or the exit of this JVM, removes both. */
public final class TemporaryCluster implements AutoCloseable {
    private final Path directory;
    private final LocalCluster cluster;
    private boolean keepsFiles;
    private boolean isClosed;

    /** Writes the cluster, on free ports, and starts nothing. */
    public TemporaryCluster(Federation federation) throws IOException {
        this(federation, MachineResources.findFreeBasePort(federation));
    }

    public TemporaryCluster(Federation federation, int basePort) throws IOException {
        directory = Files.createTempDirectory("bwbroker-");
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        // The shutdown hook must not delete the directory while it is being written.
        synchronized (this) {
            cluster = LocalCluster.create(directory, federation, Placement.createLocal(basePort));
        }
    }

    public Path getDirectory() {
        return directory;
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    /** Makes {@link #close} leave the directory, with the logs, for inspection. */
    public synchronized void keepFiles() {
        keepsFiles = true;
    }

    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try {
            // The cluster is null if the constructor failed.
            if (cluster != null) {
                cluster.close();
                cluster.killNodes(cluster.listNodes());
            }
            if (!keepsFiles) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new CommandException("interrupted while stopping the nodes in " + directory, interruption);
        }
    }
}
