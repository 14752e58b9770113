package io.bwbroker.raft.replica;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.bwbroker.raft.storage.DurableFiles;
import io.bwbroker.raft.storage.FileMetadataStore;
import io.bwbroker.raft.storage.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DiskSeal} from file attributes and a seal file outside the data directory. No copy tool can set a file's
 * change time: a copy either gives the marker file a new one, or skips unchanged files and then restores the
 * modification time of the others. See journal/old-disks.md.
 */
final class FileSeal implements DiskSeal {
    private static final String MARKER_FILE = "marker";
    private static final String IDENTITY_NAME = "identity";
    private static final byte FORMAT_VERSION = 1;
    private static final int CONTENT_BYTES = 1 + Progress.BYTES + Long.BYTES + Integer.BYTES;
    private static final int SEAL_BYTES = CONTENT_BYTES + Integer.BYTES;

    /** A write sets both times of a file, but not every file system reads its clock only once for that. */
    private static final Duration TIME_TOLERANCE = Duration.ofMillis(10);

    private record Identity(long inode, long changeTimeNanos) {}

    private final Path markerFile;
    private final VersionedMetadata metadata;
    private final @Nullable Path sealFile;
    private final @Nullable String copyEvidence;
    private final ByteBuffer encoded = ByteBuffer.allocate(SEAL_BYTES);
    private final CRC32C checksum = new CRC32C();

    /** A store to a mapped page needs no system call, and survives the end of the process. */
    private final ByteBuffer sealBytes;

    /** Must precede every write to {@code metadataStore}. An offline tool has no {@code sealFile}. */
    FileSeal(FileMetadataStore metadataStore, @Nullable Path sealFile) throws IOException {
        this.sealFile = sealFile;
        markerFile = metadataStore.getFile().resolveSibling(MARKER_FILE);
        metadata = new VersionedMetadata(metadataStore);
        copyEvidence = findCopyEvidence(metadataStore.getFile());
        sealBytes = sealFile == null ? ByteBuffer.allocate(SEAL_BYTES) : mapFile(sealFile);
    }

    @Override
    public @Nullable String getCopyEvidence() {
        return copyEvidence;
    }

    @Override
    public void renew() {
        if (copyEvidence == null) {
            return;
        }
        try {
            Files.write(markerFile, new byte[] {FORMAT_VERSION});
            DurableFiles.syncPath(markerFile);
            DurableFiles.syncPath(markerFile.resolveSibling("."));
            Identity identity = readIdentity(markerFile);
            metadata.writeValue(
                    IDENTITY_NAME, output -> output.putLong(identity.inode).putLong(identity.changeTimeNanos));
            if (sealFile != null) {
                Files.write(sealFile, new byte[SEAL_BYTES], WRITE);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot renew the seal: markerFile=" + markerFile, exception);
        }
    }

    @Override
    public @Nullable Content readContent() {
        sealBytes.get(0, encoded.array());
        if (encoded.clear().get() != FORMAT_VERSION || encoded.getInt(CONTENT_BYTES) != computeChecksum()) {
            return null;
        }
        return new Content(Progress.readFrom(encoded), new LogPosition(encoded.getLong(), encoded.getInt()));
    }

    @Override
    public void writeContent(Content content) {
        content.progress().writeTo(encoded.clear().put(FORMAT_VERSION));
        encoded.putLong(content.committed().offset()).putInt(content.committed().term());
        sealBytes.put(0, encoded.putInt(computeChecksum()).array());
    }

    private int computeChecksum() {
        checksum.reset();
        checksum.update(encoded.array(), 0, CONTENT_BYTES);
        return (int) checksum.getValue();
    }

    private @Nullable String findCopyEvidence(Path metadataFile) throws IOException {
        ByteBuffer stored = metadata.readValue(IDENTITY_NAME);
        if (stored == null || !Files.exists(markerFile)) {
            return "the directory has no seal";
        }
        if (!readIdentity(markerFile).equals(new Identity(stored.getLong(), stored.getLong()))) {
            return "the inode or change time of " + markerFile + " differs from the recorded one";
        }
        if (wasChangedAfterLastWrite(metadataFile)) {
            return metadataFile + " was changed after its modification time";
        }
        if (sealFile != null && Files.exists(sealFile) && wasChangedAfterLastWrite(sealFile)) {
            return sealFile + " was changed after its modification time";
        }
        return null;
    }

    private static boolean wasChangedAfterLastWrite(Path file) throws IOException {
        Duration difference = Duration.between(
                Files.getLastModifiedTime(file).toInstant(),
                readChangeTime(file).toInstant());
        return difference.abs().compareTo(TIME_TOLERANCE) > 0;
    }

    private static Identity readIdentity(Path file) throws IOException {
        return new Identity(
                (Long) Files.getAttribute(file, "unix:ino"),
                readChangeTime(file).to(TimeUnit.NANOSECONDS));
    }

    private static FileTime readChangeTime(Path file) throws IOException {
        return (FileTime) Files.getAttribute(file, "unix:ctime");
    }

    private static ByteBuffer mapFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
            if (channel.size() < SEAL_BYTES) {
                // Allocates the block now, because a full disk cannot be reported to a store into the mapping.
                DurableFiles.writeFully(channel, ByteBuffer.allocate(SEAL_BYTES), 0);
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, SEAL_BYTES);
        }
    }
}
