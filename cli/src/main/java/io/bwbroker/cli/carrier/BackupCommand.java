package io.bwbroker.cli.carrier;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.node.backup.Backup;
import io.bwbroker.node.backup.OfflineBackup;
import io.bwbroker.raft.storage.CorruptDataException;
import io.bwbroker.raft.storage.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Writes a consistent, verified copy of the domain's state while it serves.")
final class BackupCommand implements Callable<Integer> {
    @Mixin
    private Carrier carrier = new Carrier();

    @Parameters(
            paramLabel = "FILE",
            description = "The new backup. It gets mode 0600, since it holds the domain's MAC key.")
    private Path file = Path.of("");

    @Option(
            names = "--from-data",
            paramLabel = "DIR",
            description =
                    "Reads this data directory of a stopped node instead, for a domain that has lost its majority.")
    private @Nullable Path dataDirectory;

    @Override
    public Integer call() throws IOException {
        Path directory = file.toAbsolutePath().getParent();
        if (directory == null || Files.exists(file)) {
            throw new CommandException(file + " already exists; a backup never replaces a file");
        }
        if (!Files.isDirectory(directory)) {
            throw new CommandException("the directory " + directory + " does not exist");
        }
        Path partialFile = Files.createTempFile(directory, ".backup-", ".tmp");
        // It has the domain's secret, and SIGINT skips the finally block.
        partialFile.toFile().deleteOnExit();
        try {
            try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(partialFile))) {
                if (dataDirectory == null) {
                    downloadBackup(output);
                } else {
                    exportDataDirectory(dataDirectory, output);
                }
            }
            try (Backup backup = Backup.open(partialFile)) {
                DurableFiles.syncPath(partialFile);
                Files.move(partialFile, file);
                DurableFiles.syncPath(directory);
                System.out.println("Wrote " + file + ". " + VerifyBackupCommand.describeBackup(backup));
                if (dataDirectory == null) {
                    recordBackup(Instant.ofEpochSecond(backup.getHeader().timeS()));
                }
            }
        } finally {
            Files.deleteIfExists(partialFile);
        }
        return 0;
    }

    /** The file is complete, so a failure here only leaves the metric of the backup's age out of date. */
    private void recordBackup(Instant time) {
        try {
            carrier.call("PUT", "last-backup", Map.of("time", time.toString()));
        } catch (BrokerException failure) {
            System.err.println("The domain has not recorded the time of this backup: " + failure.getMessage());
        }
    }

    private void downloadBackup(OutputStream output) {
        try (OperatorClient operator = carrier.openOperator()) {
            operator.copyListing("/v1/domain/backup", output);
        }
    }

    private void exportDataDirectory(Path source, OutputStream output) throws IOException {
        try {
            long omittedCount = OfflineBackup.writeBackup(carrier.readNodeConfigs(), source, output);
            if (omittedCount > 0) {
                System.out.println("Log entries omitted because they may never have been durable: " + omittedCount
                        + ". A restored domain recovers the durable ones from its neighbours.");
            }
        } catch (IllegalStateException | CorruptDataException failure) {
            throw new CommandException(String.valueOf(failure.getMessage()), failure);
        }
    }
}
