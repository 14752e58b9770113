package io.bwbroker.node.backup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A directory of mode 0700 for a copy of a domain's state. That has the domain's secret, so SIGINT and SIGTERM delete it too. */
final class TemporaryDirectory implements AutoCloseable {
    private final Path path = Files.createTempDirectory("bwbroker-backup-");

    TemporaryDirectory() throws IOException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    Path getPath() {
        return path;
    }

    @Override
    public synchronized void close() {
        try {
            if (Files.exists(path)) {
                // During a shutdown another thread still creates files, which the new name prevents.
                Path renamed = Files.move(path, Path.of(path + ".deleted"));
                MoreFiles.deleteRecursively(renamed, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete the temporary directory " + path + ": " + e, e);
        }
    }
}
