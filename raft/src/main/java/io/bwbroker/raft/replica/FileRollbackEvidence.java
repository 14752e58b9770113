package io.bwbroker.raft.replica;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.bwbroker.raft.storage.DurableFiles;
import io.bwbroker.raft.storage.FileMetadataStore;
import io.bwbroker.raft.storage.LogPosition;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * {@link RollbackEvidence} from file attributes and a progress file outside the data directory. No copy tool can set a
 * file's change time: a copy either gives the marker file a new one, or skips unchanged files and then restores the
 * modification time of the others.
 *
 * <p>A hard link, {@code chmod} or {@code tar --atime-preserve} also sets the change time, without touching the content.
 * So change times are ignored if the progress file is known to hold the last content written to it, because it then
 * reveals any rollback by itself. See journal/decisions/old-disks.md.
 */
final class FileRollbackEvidence implements RollbackEvidence, Closeable {
    private static final String MARKER_FILE = "marker";
    private static final String IDENTITY_NAME = "identity";
    private static final byte FORMAT_VERSION = 1;
    private static final int CONTENT_BYTES = 1 + Progress.BYTES + Long.BYTES + Integer.BYTES;

    /** After the content and its checksum, the file names the boot whose page cache holds the last content written. */
    private static final int BOOT_ID_OFFSET = CONTENT_BYTES + Integer.BYTES;

    private static final int FILE_BYTES = BOOT_ID_OFFSET + Long.BYTES;
    private static final long UNKNOWN_BOOT_ID = 0;

    /** Replaces the boot ID once the last content is on the disk. */
    private static final long ANY_BOOT_ID = -1;

    /** A write sets both times of a file, but not every file system reads its clock only once for that. */
    private static final Duration TIME_TOLERANCE = Duration.ofMillis(10);

    private record Identity(long inode, long changeTimeNanos) {}

    private final Path markerFile;
    private final VersionedMetadata metadata;
    private final @Nullable Path progressFile;
    private final long bootId;
    private final boolean attributesChanged;
    private final @Nullable String copyEvidence;
    private final ByteBuffer encoded = ByteBuffer.allocate(BOOT_ID_OFFSET);
    private final CRC32C checksum = new CRC32C();

    /** A store to a mapped page needs no system call, and survives the end of the process. */
    private final ByteBuffer mappedBytes;

    private boolean contentWritten;

    /** Must precede every write to {@code metadataStore}. An offline tool has no {@code progressFile}. */
    FileRollbackEvidence(FileMetadataStore metadataStore, @Nullable Path progressFile) throws IOException {
        this(metadataStore, progressFile, readBootId());
    }

    FileRollbackEvidence(FileMetadataStore metadataStore, @Nullable Path progressFile, long bootId) throws IOException {
        this.progressFile = progressFile;
        this.bootId = bootId;
        markerFile = metadataStore.getFile().resolveSibling(MARKER_FILE);
        metadata = new VersionedMetadata(metadataStore);
        String evidence = findReplacedFile();
        String changeTimeEvidence = evidence == null ? findNewChangeTime(metadataStore.getFile()) : null;
        attributesChanged = evidence != null || changeTimeEvidence != null;
        mappedBytes = progressFile == null ? ByteBuffer.allocate(FILE_BYTES) : mapFile(progressFile);
        copyEvidence = evidence != null || holdsLastContent() ? evidence : changeTimeEvidence;
    }

    private boolean holdsLastContent() {
        long storedBootId = mappedBytes.getLong(BOOT_ID_OFFSET);
        return readContent() != null
                && (storedBootId == ANY_BOOT_ID || (storedBootId == bootId && bootId != UNKNOWN_BOOT_ID));
    }

    @Override
    public @Nullable String getCopyEvidence() {
        return copyEvidence;
    }

    @Override
    public void renew() {
        try {
            if (attributesChanged) {
                writeMarker();
            }
            if (copyEvidence != null) {
                mappedBytes.put(0, new byte[FILE_BYTES]);
            }
            syncWithBootId(holdsLastContent() ? bootId : UNKNOWN_BOOT_ID);
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot write markerFile=" + markerFile + " or progressFile=" + progressFile, exception);
        }
    }

    private void writeMarker() throws IOException {
        Files.write(markerFile, new byte[] {FORMAT_VERSION});
        DurableFiles.syncPath(markerFile);
        DurableFiles.syncPath(markerFile.resolveSibling("."));
        Identity identity = readIdentity(markerFile);
        metadata.writeValue(
                IDENTITY_NAME, output -> output.putLong(identity.inode).putLong(identity.changeTimeNanos));
    }

    /** Makes the last content durable. No content may be written afterwards. */
    @Override
    public void close() throws IOException {
        if (contentWritten) {
            syncWithBootId(ANY_BOOT_ID);
        }
    }

    /** The file lies within one sector, so {@code storedBootId} and the content become durable together. */
    private void syncWithBootId(long storedBootId) {
        if (mappedBytes.putLong(BOOT_ID_OFFSET, storedBootId) instanceof MappedByteBuffer mapping) {
            mapping.force();
        }
    }

    @Override
    public @Nullable Content readContent() {
        mappedBytes.get(0, encoded.array());
        return decodeContent(encoded, checksum);
    }

    /** Returns the content of {@code progressFile} without changing it, or null if it is missing or damaged. */
    static @Nullable Content readContent(Path progressFile) throws IOException {
        return Files.exists(progressFile)
                ? decodeContent(
                        ByteBuffer.wrap(Arrays.copyOf(Files.readAllBytes(progressFile), FILE_BYTES)), new CRC32C())
                : null;
    }

    private static @Nullable Content decodeContent(ByteBuffer encoded, CRC32C checksum) {
        if (encoded.clear().get() != FORMAT_VERSION
                || encoded.getInt(CONTENT_BYTES) != computeChecksum(encoded, checksum)) {
            return null;
        }
        return new Content(Progress.readFrom(encoded), new LogPosition(encoded.getLong(), encoded.getInt()));
    }

    @Override
    public void writeContent(Content content) {
        content.progress().writeTo(encoded.clear().put(FORMAT_VERSION));
        encoded.putLong(content.committed().offset()).putInt(content.committed().term());
        mappedBytes
                .put(0, encoded.putInt(computeChecksum(encoded, checksum)).array())
                .putLong(BOOT_ID_OFFSET, bootId);
        contentWritten = true;
    }

    private static int computeChecksum(ByteBuffer encoded, CRC32C checksum) {
        checksum.reset();
        checksum.update(encoded.array(), encoded.arrayOffset(), CONTENT_BYTES);
        return (int) checksum.getValue();
    }

    /** Returns evidence that only writing or replacing a file causes. */
    private @Nullable String findReplacedFile() throws IOException {
        Identity recorded = readRecordedIdentity();
        if (recorded == null || !Files.exists(markerFile)) {
            return "the directory has no marker file";
        }
        // The marker is written once, so its recorded change time is also its modification time.
        if (readIdentity(markerFile).inode != recorded.inode
                || !wasLastWrittenAt(markerFile, FileTime.from(recorded.changeTimeNanos, TimeUnit.NANOSECONDS))) {
            return "the inode or modification time of " + markerFile + " differs from the recorded one";
        }
        return progressFile != null && Files.exists(progressFile) ? findChangeAfterLastWrite(progressFile) : null;
    }

    private @Nullable String findNewChangeTime(Path metadataFile) throws IOException {
        return readIdentity(markerFile).equals(readRecordedIdentity())
                ? findChangeAfterLastWrite(metadataFile)
                : "the change time of " + markerFile + " differs from the recorded one";
    }

    private @Nullable Identity readRecordedIdentity() {
        ByteBuffer stored = metadata.readValue(IDENTITY_NAME);
        return stored == null ? null : new Identity(stored.getLong(), stored.getLong());
    }

    private static @Nullable String findChangeAfterLastWrite(Path file) throws IOException {
        return wasLastWrittenAt(file, readChangeTime(file)) ? null : file + " was changed after its modification time";
    }

    private static boolean wasLastWrittenAt(Path file, FileTime time) throws IOException {
        Duration difference = Duration.between(Files.getLastModifiedTime(file).toInstant(), time.toInstant());
        return difference.abs().compareTo(TIME_TOLERANCE) <= 0;
    }

    /** Returns a number that changes whenever the page cache is lost. Only Linux has one. */
    private static long readBootId() {
        Path file = Path.of("/proc/sys/kernel/random/boot_id");
        try {
            return UUID.fromString(Files.readAllLines(file).getFirst()).getMostSignificantBits();
        } catch (IOException | RuntimeException unavailable) {
            return UNKNOWN_BOOT_ID;
        }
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
            if (channel.size() < FILE_BYTES) {
                // Allocates the block now, because a full disk cannot be reported to a store into the mapping.
                DurableFiles.writeFully(
                        channel, ByteBuffer.allocate(FILE_BYTES - (int) channel.size()), channel.size());
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
        }
    }
}
