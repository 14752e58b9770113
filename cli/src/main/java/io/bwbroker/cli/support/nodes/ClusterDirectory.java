package io.bwbroker.cli.support.nodes;

import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.NodeConfigFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** The layout of a cluster directory. */
public record ClusterDirectory(Path path) {
    public ClusterDirectory {
        path = path.toAbsolutePath().normalize();
    }

    public Path getManifestFile() {
        return path.resolve(ClusterManifest.FILE_NAME);
    }

    public Path getTopologyFile() {
        return path.resolve("topology.json");
    }

    public DomainDirectory getDomain(String domainId) {
        return new DomainDirectory(getDomainsDirectory().resolve(domainId));
    }

    Path getDomainsDirectory() {
        return path.resolve("domains");
    }

    /** The manifest is the last file that {@code cluster init} writes. */
    public boolean isInitialized() {
        return Files.exists(getManifestFile());
    }

    /** Blocks until no other command changes this cluster. Closing the result releases the lock. */
    public FileChannel acquireLock() throws IOException {
        FileChannel channel =
                FileChannel.open(path.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            System.err.println("Waiting for another bwbroker command on " + path);
            channel.lock();
        }
        return channel;
    }

    public ClusterManifest readManifest() throws IOException {
        if (!isInitialized()) {
            throw new CommandException(path + " holds no cluster: " + ClusterManifest.FILE_NAME + " does not exist");
        }
        ClusterManifest manifest = ClusterManifest.read(path);
        if (manifest.formatVersion() != ClusterManifest.FORMAT_VERSION) {
            throw new CommandException(getManifestFile() + ": format_version must be " + ClusterManifest.FORMAT_VERSION
                    + ", but is " + manifest.formatVersion());
        }
        return manifest;
    }

    /** Derives a node's manifest entry from its configuration file. */
    public ClusterManifest.Node describeNode(String domainId, String nodeId, NodeJvm jvm, @Nullable NodeImage image) {
        DomainDirectory domain = getDomain(domainId);
        NodeConfig config = NodeConfigFile.read(domain.getConfigFile(nodeId));
        return new ClusterManifest.Node(
                nodeId,
                config.getLocalMember().host(),
                config.getLocalMember().getUrl(),
                config.dataDir().toString(),
                config.pidFile().toString(),
                domain.getLogFile(nodeId).toString(),
                jvm.createCommand(domain.getConfigFile(nodeId)),
                image == null ? null : image.createCommand(domain.getConfigFile(nodeId)));
    }
}
