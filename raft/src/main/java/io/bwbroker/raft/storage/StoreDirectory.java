package io.bwbroker.raft.storage;

import com.google.common.base.Ascii;
import com.google.common.collect.Range;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import io.bwbroker.core.state.DomainState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The files of a store: one subdirectory per {@link Database}, and metadata that names the current one, so that one
 * write replaces the store's content. Thread-safe.
 */
final class StoreDirectory implements AutoCloseable {
    private static final int FORMAT_VERSION = DomainState.FORMAT_VERSION;
    private static final String VERSION_NAME = "version";
    private static final String CURRENT_NAME = "current";
    private static final String CORRUPTION_NAME = "corruption";
    private static final String DATABASE_PREFIX = "rows-";
    private static final int MAX_MESSAGE_LENGTH = MetadataStore.MAX_VALUE_BYTES / 4;

    private final Path directory;
    private final FileMetadataStore metadata;
    private final AtomicLong lastGeneration = new AtomicLong();
    private final Set<Database> openDatabases = ConcurrentHashMap.newKeySet();
    private final FailureLatch failureLatch;
    private volatile boolean failureReportsEnabled;

    StoreDirectory(Path directory, FailureLatch failureLatch) {
        this.failureLatch = failureLatch;
        this.directory = directory;
        metadata = FileMetadataStore.open(directory);
    }

    /** Opens or creates the current database, and deletes those of interrupted imports and replaced contents. */
    Database openCurrentDatabase() {
        List<Path> databaseDirectories = listDatabaseDirectories();
        byte[] version = metadata.read(VERSION_NAME);
        if (version != null && Range.closedOpen(1, FORMAT_VERSION).contains(Ints.fromByteArray(version))) {
            // This release is about to write to the store, so the release that wrote it must not open it again.
            metadata.write(VERSION_NAME, Ints.toByteArray(FORMAT_VERSION));
        } else if (version != null) {
            UnsupportedFormatException.checkVersion(directory, Ints.fromByteArray(version), FORMAT_VERSION);
        } else if (databaseDirectories.isEmpty()) {
            metadata.write(VERSION_NAME, Ints.toByteArray(FORMAT_VERSION));
        } else {
            throw new CorruptDataException("store has rows but no metadata: directory=" + directory);
        }
        byte[] corruption = metadata.read(CORRUPTION_NAME);
        if (corruption != null) {
            throw new CorruptDataException(new String(corruption, StandardCharsets.UTF_8));
        }
        byte[] currentName = metadata.read(CURRENT_NAME);
        if (currentName == null) {
            databaseDirectories.forEach(StoreDirectory::deleteDirectory);
            Database database = createDatabase();
            setCurrentDatabase(database);
            return database;
        }
        String name = new String(currentName, StandardCharsets.UTF_8);
        lastGeneration.set(Long.parseLong(name.substring(DATABASE_PREFIX.length())));
        Path currentDirectory = directory.resolve(name);
        databaseDirectories.stream()
                .filter(path -> !path.equals(currentDirectory))
                .forEach(StoreDirectory::deleteDirectory);
        return openDatabase(currentDirectory, false);
    }

    private List<Path> listDatabaseDirectories() {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(path -> path.getFileName().toString().startsWith(DATABASE_PREFIX))
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot list directory=" + directory, exception);
        }
    }

    Database createDatabase() {
        Path databaseDirectory = directory.resolve(DATABASE_PREFIX + lastGeneration.incrementAndGet());
        try {
            DurableFiles.createDirectories(databaseDirectory);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot create directory=" + databaseDirectory, exception);
        }
        return openDatabase(databaseDirectory, true);
    }

    private Database openDatabase(Path databaseDirectory, boolean create) {
        Database database = new Database(databaseDirectory, create, this::handleFailure);
        openDatabases.add(database);
        return database;
    }

    void setCurrentDatabase(Database database) {
        String name = database.getDirectory().getFileName().toString();
        try {
            metadata.write(CURRENT_NAME, name.getBytes(StandardCharsets.UTF_8));
        } catch (UncheckedIOException exception) {
            handleFailure(exception);
            throw exception;
        }
    }

    /** From now on a failure stops the node. Before, it only fails the open, after which the node may recover. */
    void enableFailureReports() {
        failureReportsEnabled = true;
    }

    /** Corruption is recorded before it is reported, so that the next open throws {@link CorruptDataException}. */
    private void handleFailure(RuntimeException failure) {
        if (!failureReportsEnabled) {
            return;
        }
        try {
            if (failure instanceof CorruptDataException) {
                String message = Ascii.truncate(String.valueOf(failure.getMessage()), MAX_MESSAGE_LENGTH, "...");
                metadata.write(CORRUPTION_NAME, message.getBytes(StandardCharsets.UTF_8));
            }
        } finally {
            failureLatch.reportFailure(failure);
        }
    }

    void deleteDatabase(Database database) {
        database.close();
        openDatabases.remove(database);
        deleteDirectory(database.getDirectory());
    }

    private static void deleteDirectory(Path path) {
        try {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot delete directory=" + path, exception);
        }
    }

    @Override
    public void close() {
        openDatabases.forEach(Database::close);
        metadata.close();
    }
}
