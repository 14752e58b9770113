package io.bwbroker.cli.gateway;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Suppliers;
import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.node.security.CertificateAuthority;
import io.bwbroker.node.security.TokenGenerator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The gateway's directory, with its CA and its tokens. Several gateway processes may share it. Thread-safe. */
final class GatewayFiles {
    interface FileAction<T> {
        T call() throws IOException;
    }

    private final Path directory;
    private final FileChannel deliveryLockFile;
    private final CertificateAuthority authority;
    private final Supplier<Set<String>> tokenHashes =
            Suppliers.memoizeWithExpiration(this::readTokenHashes, Duration.ofSeconds(1));
    private @Nullable FileLock deliveryLock;

    /** Creates what is missing. */
    GatewayFiles(Path directory) throws IOException {
        this.directory = Files.createDirectories(
                directory.toAbsolutePath(),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        this.authority = callLocked(this::openCredentials);
        this.deliveryLockFile = FileChannel.open(directory.resolve("delivery.lock"), CREATE, WRITE);
    }

    Path getDirectory() {
        return directory;
    }

    Path getCaFile() {
        return directory.resolve("ca.pem");
    }

    Path getTokenFile() {
        return directory.resolve("token");
    }

    CertificateAuthority getAuthority() {
        return authority;
    }

    List<String> readTokens() throws IOException {
        return Files.readAllLines(getTokenFile()).stream()
                .map(String::strip)
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .toList();
    }

    /** Returns the same instance for up to a second. Hashes are compared, which leaks nothing through timing. */
    Set<String> getTokenHashes() {
        return tokenHashes.get();
    }

    /** Takes the lock if it is free. It lasts until the process ends. */
    synchronized boolean holdsDeliveryLock() throws IOException {
        if (deliveryLock == null) {
            deliveryLock = deliveryLockFile.tryLock();
        }
        return deliveryLock != null;
    }

    /** Excludes the other threads and processes. */
    synchronized <T> T callLocked(FileAction<T> action) {
        try (FileChannel file = FileChannel.open(directory.resolve("write.lock"), CREATE, WRITE);
                FileLock _ = file.lock()) {
            return action.call();
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot write to " + directory + ": " + failure, failure);
        }
    }

    private CertificateAuthority openCredentials() throws IOException {
        if (!Files.exists(getTokenFile())) {
            ClusterManifest.writePrivateFile(getTokenFile(), TokenGenerator.generateToken() + "\n");
        }
        Path keyFile = directory.resolve("ca.key");
        if (!Files.exists(getCaFile()) || !Files.exists(keyFile)) {
            CertificateAuthority.create("gateway").write(getCaFile(), keyFile);
        }
        return CertificateAuthority.read(getCaFile(), keyFile);
    }

    private Set<String> readTokenHashes() {
        try {
            return readTokens().stream().map(Tokens::hashToken).collect(Collectors.toUnmodifiableSet());
        } catch (IOException failure) {
            LoggerFactory.getLogger(GatewayFiles.class).error("No token is valid: {}", failure.toString());
            return Set.of();
        }
    }
}
