package io.bwbroker.raft.replica;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.log.SegmentedRaftLog;
import io.bwbroker.raft.storage.CorruptDataException;
import io.bwbroker.raft.storage.DurableFiles;
import io.bwbroker.raft.storage.FileMetadataStore;
import io.bwbroker.raft.storage.ReplicaStore;
import io.bwbroker.raft.storage.RocksStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data directory: its lock, log, store and metadata. */
public final class ReplicaDirectory implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaDirectory.class);
    private static final String LOCK_FILE = "lock";
    private static final String METADATA_DIRECTORY = "metadata";
    private static final String LOG_DIRECTORY = "log";
    private static final String STORE_DIRECTORY = "store";
    private static final String DAMAGED_DIRECTORY = "damaged";

    /** The metadata is moved first: without it the replica resyncs, whatever a crash leaves of the rest. */
    private static final List<String> STATE_DIRECTORIES = List.of(METADATA_DIRECTORY, LOG_DIRECTORY, STORE_DIRECTORY);

    private final ReplicaStorage storage;
    private final Closer resources;

    private ReplicaDirectory(ReplicaStorage storage, Closer resources) {
        this.storage = storage;
        this.resources = resources;
    }

    /**
     * Writes the initial state of a member of a new group. Never call it for a member that has lost its disk: that one
     * starts on an empty directory.
     *
     * @throws IllegalStateException if {@code dataDirectory} is already initialized
     */
    public static void initialize(Path dataDirectory) {
        Path metadataDirectory = dataDirectory.resolve(METADATA_DIRECTORY);
        if (Files.exists(metadataDirectory)) {
            throw new IllegalStateException("data directory " + dataDirectory + " is already initialized");
        }
        try (FileMetadataStore metadata = FileMetadataStore.open(metadataDirectory)) {
            new FileRollbackEvidence(metadata, null).renew();
            RaftReplica.initializeMetadata(metadata);
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot initialize data directory " + dataDirectory + ": " + exception, exception);
        }
    }

    /**
     * Locks and opens {@code dataDirectory}. Damaged data is moved to the subdirectory {@code damaged}, and the replica
     * then resyncs from its peers.
     *
     * @param progressFile a file outside {@code dataDirectory} that records the replica's progress
     * @throws IllegalStateException if another process uses the directory
     * @throws CorruptDataException if the data is damaged and {@code memberCount} is 1
     */
    public static ReplicaDirectory open(
            Path dataDirectory, @Nullable Path progressFile, int memberCount, Executor stateThread) {
        try {
            try {
                return openParts(dataDirectory, progressFile, stateThread, false);
            } catch (CorruptDataException exception) {
                if (memberCount == 1) {
                    throw new CorruptDataException(
                            "data directory " + dataDirectory + " is damaged, and a single-node domain has no peer to"
                                    + " copy it from: " + exception.getMessage(),
                            exception);
                }
                LOGGER.error(
                        "Moving damaged data to {}: {}",
                        dataDirectory.resolve(DAMAGED_DIRECTORY),
                        exception.getMessage());
                return openParts(dataDirectory, progressFile, stateThread, true);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot open data directory " + dataDirectory + ": " + exception, exception);
        }
    }

    /** As {@link #open(Path, Path, int, Executor)}, without a progress file. */
    public static ReplicaDirectory open(Path dataDirectory, int memberCount, Executor stateThread) {
        return open(dataDirectory, null, memberCount, stateThread);
    }

    /** As {@link #open}, for a tool without a state thread. Damaged data is an error and is not moved. */
    static ReplicaDirectory openOffline(Path dataDirectory) throws IOException {
        return openParts(dataDirectory, null, Runnable::run, false);
    }

    public static boolean hasState(Path dataDirectory) {
        return STATE_DIRECTORIES.stream().anyMatch(name -> Files.exists(dataDirectory.resolve(name)));
    }

    /**
     * Moves the state to the new subdirectory {@code name}, which a node ignores, so that the disk counts as empty.
     *
     * @throws IllegalStateException if another process uses the directory
     */
    public static void archiveState(Path dataDirectory, String name) throws IOException {
        try (Closer resources = Closer.create()) {
            acquireLock(dataDirectory, resources);
            moveState(dataDirectory, dataDirectory.resolve(name));
        }
    }

    /**
     * Only reads {@code dataDirectory}, which may be on a read-only file system.
     *
     * @throws IllegalStateException if a node uses it
     */
    public static void copyState(Path dataDirectory, Path targetDirectory) throws IOException {
        try (Closer resources = Closer.create()) {
            Path lockFile = dataDirectory.resolve(LOCK_FILE);
            if (Files.exists(lockFile)) {
                lockChannel(dataDirectory, resources.register(FileChannel.open(lockFile)), /* shared= */ true);
            }
            for (Path part : STATE_DIRECTORIES.stream()
                    .map(dataDirectory::resolve)
                    .filter(Files::exists)
                    .toList()) {
                try (Stream<Path> paths = Files.walk(part, FileVisitOption.FOLLOW_LINKS)) {
                    for (Path path : paths.toList()) {
                        Files.copy(path, targetDirectory.resolve(dataDirectory.relativize(path)));
                    }
                }
            }
        }
    }

    /** Returns the directories of {@code dataDirectory} that grow. */
    public static List<Path> listGrowingDirectories(Path dataDirectory) {
        return List.of(dataDirectory.resolve(LOG_DIRECTORY), dataDirectory.resolve(STORE_DIRECTORY));
    }

    /** Returns the parts, which stay open until {@link #close}. */
    public ReplicaStorage getStorage() {
        return storage;
    }

    /** Closes the parts and releases the lock. Close the replica first. */
    @Override
    public void close() {
        try {
            resources.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static ReplicaDirectory openParts(
            Path dataDirectory, @Nullable Path progressFile, Executor stateThread, boolean damaged) throws IOException {
        Closer resources = Closer.create();
        try {
            acquireLock(dataDirectory, resources);
            if (damaged) {
                moveDamagedData(dataDirectory);
            }
            FileMetadataStore metadata = FileMetadataStore.open(dataDirectory.resolve(METADATA_DIRECTORY));
            resources.register(metadata::close);
            DurableRaftLog log = SegmentedRaftLog.open(dataDirectory.resolve(LOG_DIRECTORY), stateThread);
            resources.register(log::close);
            ReplicaStore store = RocksStore.open(dataDirectory.resolve(STORE_DIRECTORY), stateThread);
            resources.register(store::close);
            return new ReplicaDirectory(
                    new ReplicaStorage(
                            log, store, metadata, resources.register(new FileRollbackEvidence(metadata, progressFile))),
                    resources);
        } catch (IOException | RuntimeException exception) {
            resources.close();
            throw exception;
        }
    }

    private static void acquireLock(Path dataDirectory, Closer resources) throws IOException {
        DurableFiles.createDirectories(dataDirectory);
        FileChannel lockChannel = resources.register(FileChannel.open(
                dataDirectory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        lockChannel(dataDirectory, lockChannel, /* shared= */ false);
    }

    private static void lockChannel(Path dataDirectory, FileChannel channel, boolean shared) throws IOException {
        if (channel.tryLock(0, Long.MAX_VALUE, shared) == null) {
            throw new IllegalStateException("data directory " + dataDirectory + " is in use by another process");
        }
    }

    /** Keeps only the latest damaged data, so that repeated damage does not fill the disk. */
    private static void moveDamagedData(Path dataDirectory) throws IOException {
        Path damagedDirectory = dataDirectory.resolve(DAMAGED_DIRECTORY);
        if (Files.exists(damagedDirectory)) {
            MoreFiles.deleteRecursively(damagedDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        moveState(dataDirectory, damagedDirectory);
    }

    private static void moveState(Path dataDirectory, Path targetDirectory) throws IOException {
        DurableFiles.createDirectories(targetDirectory);
        for (String name : STATE_DIRECTORIES) {
            if (Files.exists(dataDirectory.resolve(name))) {
                Files.move(dataDirectory.resolve(name), targetDirectory.resolve(name));
                DurableFiles.syncPath(dataDirectory);
            }
        }
    }
}
