package io.bwbroker.raft.log;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Longs;
import io.bwbroker.raft.storage.CorruptDataException;
import io.bwbroker.raft.storage.DurableFiles;
import io.bwbroker.raft.storage.FileMetadataStore;
import io.bwbroker.raft.storage.UnsupportedFormatException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The segment files, which form one contiguous range of byte positions, and the manifest that records this range.
 * Positions only grow, so a recycled file holds only data of lower positions. One thread at a time changes the
 * directory; any thread may read.
 */
final class SegmentDirectory implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;
    private static final String MANIFEST_NAME = "manifest";
    private static final int MAX_SPARE_COUNT = 32;
    private static final int ZEROING_STEP_BYTES = 128 << 10;

    private final Path directory;
    private final LogOptions options;
    private final FileMetadataStore metadata;
    private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
    private final Queue<Path> spareFiles = new ArrayDeque<>();
    private final ByteBuffer zeros = DurableFiles.allocateBlocks(ZEROING_STEP_BYTES);
    private volatile long startPosition;
    private volatile long endPosition;

    SegmentDirectory(Path directory, LogOptions options) throws IOException {
        this.directory = directory;
        this.options = options;
        metadata = FileMetadataStore.open(directory);
        try {
            loadSegments();
        } catch (IOException | RuntimeException exception) {
            metadata.close();
            throw exception;
        }
    }

    private void loadSegments() throws IOException {
        NavigableMap<Long, Path> files = listSegmentFiles();
        byte[] manifestBytes = metadata.read(MANIFEST_NAME);
        if (manifestBytes == null) {
            if (!files.isEmpty()) {
                throw new CorruptDataException("log has segments but no manifest: directory=" + directory);
            }
            writeManifest(0, 0);
            return;
        }
        ByteBuffer manifest = ByteBuffer.wrap(manifestBytes);
        UnsupportedFormatException.checkVersion(directory, manifest.getInt(), FORMAT_VERSION);
        startPosition = manifest.getLong();
        endPosition = manifest.getLong();
        for (long position = endPosition; position > startPosition; ) {
            Map.Entry<Long, Path> file = files.lowerEntry(position);
            if (file == null || Files.size(file.getValue()) < position - file.getKey()) {
                throw new CorruptDataException("log segment that ends at position=" + position
                        + " is missing or short: directory=" + directory);
            }
            files.remove(file.getKey());
            segments.put(file.getKey(), new Segment(file.getValue(), file.getKey(), position));
            position = file.getKey();
        }
        for (Path unusedFile : files.values()) {
            Files.delete(unusedFile);
        }
    }

    private NavigableMap<Long, Path> listSegmentFiles() throws IOException {
        NavigableMap<Long, Path> files = new TreeMap<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            for (Path file : entries) {
                String name = file.getFileName().toString();
                Long position = name.endsWith(Segment.SUFFIX) ? Longs.tryParse(name.replace(Segment.SUFFIX, "")) : null;
                if (position != null) {
                    files.put(position, file);
                }
            }
        }
        return files;
    }

    private void writeManifest(long newStartPosition, long newEndPosition) {
        metadata.write(
                MANIFEST_NAME,
                ByteBuffer.allocate(20)
                        .putInt(FORMAT_VERSION)
                        .putLong(newStartPosition)
                        .putLong(newEndPosition)
                        .array());
    }

    /** Returns the position of the frame at which loading starts. */
    long getStartPosition() {
        return startPosition;
    }

    long getEndPosition() {
        return endPosition;
    }

    long getLastSegmentBytes() {
        Map.Entry<Long, Segment> last = segments.lastEntry();
        return last == null ? 0 : last.getValue().getSize();
    }

    Segment findSegment(long position) {
        Map.Entry<Long, Segment> entry = segments.floorEntry(position);
        if (entry == null || !entry.getValue().contains(position)) {
            throw new IllegalArgumentException("no segment holds position=" + position);
        }
        return entry.getValue();
    }

    /** Adds a recycled or zeroed segment durably. {@code pause} runs between the steps of zeroing. */
    void addSegment(Runnable pause) throws IOException {
        Path spareFile = spareFiles.poll();
        long size = spareFile != null
                ? options.maxSegmentBytes()
                : Math.clamp(2 * getLastSegmentBytes(), options.firstSegmentBytes(), options.maxSegmentBytes());
        Segment segment = Segment.create(directory, endPosition, endPosition + size);
        if (spareFile != null) {
            Files.move(spareFile, segment.file(), ATOMIC_MOVE);
        } else {
            try (FileChannel channel = openForWriting(segment, CREATE)) {
                for (long offset = 0; offset < size; offset += ZEROING_STEP_BYTES) {
                    pause.run();
                    zeros.clear().limit((int) Math.min(ZEROING_STEP_BYTES, size - offset));
                    DurableFiles.writeFully(channel, zeros, offset);
                }
                channel.force(true);
            }
        }
        DurableFiles.syncPath(directory);
        writeManifest(startPosition, segment.endPosition());
        segments.put(segment.startPosition(), segment);
        endPosition = segment.endPosition();
    }

    /** Moves the start of loading to the frame at {@code position}, and recycles or deletes the segments before it. */
    void releaseBefore(long position) throws IOException {
        if (position <= startPosition) {
            return;
        }
        writeManifest(position, endPosition);
        startPosition = position;
        for (Segment segment : List.copyOf(segments.values())) {
            if (segment.endPosition() > position) {
                break;
            }
            segments.remove(segment.startPosition());
            if (segment.getSize() == options.maxSegmentBytes() && spareFiles.size() < MAX_SPARE_COUNT) {
                spareFiles.add(segment.file());
            } else {
                Files.delete(segment.file());
            }
        }
    }

    FileChannel openForWriting(Segment segment, OpenOption option) throws IOException {
        return DurableFiles.openDirect(segment.file(), WRITE, option);
    }

    /** Fills {@code target} from {@code position} on, through the page cache. */
    void read(long position, ByteBuffer target) throws IOException {
        long nextPosition = position;
        while (target.hasRemaining()) {
            Segment segment = findSegment(nextPosition);
            int length = (int) Math.min(target.remaining(), segment.endPosition() - nextPosition);
            try (FileChannel channel = FileChannel.open(segment.file())) {
                int readCount =
                        channel.read(target.slice(target.position(), length), nextPosition - segment.startPosition());
                if (readCount < 0) {
                    throw new CorruptDataException("log segment is too short: file=" + segment.file());
                }
                target.position(target.position() + readCount);
                nextPosition += readCount;
            }
        }
    }

    @Override
    public void close() {
        metadata.close();
    }
}
