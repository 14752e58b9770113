package io.bwbroker.raft.storage;

import static io.bwbroker.raft.storage.Sectors.PAYLOAD_BYTES;
import static io.bwbroker.raft.storage.Sectors.SECTOR_BYTES;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all values in one file of two slots. A write replaces the older slot with one synchronous write, so a torn
 * write leaves the newer slot intact. Thread-safe.
 */
public final class FileMetadataStore implements MetadataStore, AutoCloseable {
    static final String FILE_NAME = "metadata";
    static final int SLOT_BYTES = 16 << 10;
    private static final int FORMAT_VERSION = 1;

    private final Path file;

    @GuardedBy("this")
    private final FileChannel channel;

    @GuardedBy("this")
    private final ByteBuffer writeBuffer = DurableFiles.allocateBlocks(SLOT_BYTES);

    @GuardedBy("this")
    private Map<String, byte[]> values = Map.of();

    @GuardedBy("this")
    private int currentSlot;
    /** The highest frame ID in the file, torn frames included, so that no two frames share an ID. */
    @GuardedBy("this")
    private long lastFrameId;

    /**
     * Opens the store in {@code directory}, and creates both if they are absent.
     *
     * @throws CorruptDataException if the file is damaged
     */
    public static FileMetadataStore open(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        try {
            if (!Files.exists(file)) {
                createFile(directory, file);
            }
            return new FileMetadataStore(file);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot open the metadata file: file=" + file, exception);
        }
    }

    private static void createFile(Path directory, Path file) throws IOException {
        DurableFiles.createDirectories(directory);
        ByteBuffer content = ByteBuffer.allocate(2 * SLOT_BYTES);
        for (int slot = 0; slot < 2; slot++) {
            Sectors.encodeFrame(slot, encodeValues(Map.of()), 0, content.slice(slot * SLOT_BYTES, SLOT_BYTES));
        }
        Path temporaryFile = Files.write(directory.resolve(FILE_NAME + ".tmp"), content.array());
        DurableFiles.syncPath(temporaryFile);
        Files.move(temporaryFile, file, ATOMIC_MOVE);
        DurableFiles.syncPath(directory);
    }

    private FileMetadataStore(Path file) throws IOException {
        this.file = file;
        // A process that was killed during a write may have left a frame that is readable but not durable.
        DurableFiles.syncPath(file);
        loadNewestSlot(ByteBuffer.wrap(Files.readAllBytes(file)));
        channel = DurableFiles.openDirect(file, WRITE, DSYNC);
    }

    public Path getFile() {
        return file;
    }

    private record Frame(long id, byte[] payload) {}

    private synchronized void loadNewestSlot(ByteBuffer content) throws IOException {
        if (content.limit() < 2 * SLOT_BYTES) {
            throw new CorruptDataException("metadata file is too short: file=" + file + " size=" + content.limit());
        }
        Frame newestFrame = null;
        for (int slot = 0; slot < 2; slot++) {
            Frame frame = decodeSlot(content.slice(slot * SLOT_BYTES, SLOT_BYTES));
            if (frame != null && (newestFrame == null || frame.id() > newestFrame.id())) {
                newestFrame = frame;
                currentSlot = slot;
            }
        }
        if (newestFrame == null) {
            throw new CorruptDataException("metadata file has no complete slot: file=" + file);
        }
        values = decodeValues(newestFrame.payload());
    }

    /** Returns null if the last write to {@code slot} was torn. */
    private synchronized @Nullable Frame decodeSlot(ByteBuffer slot) {
        Sectors.Header firstHeader = decodeHeader(slot, 0);
        ByteBuffer payload = ByteBuffer.allocate(firstHeader.payloadLength());
        boolean complete = true;
        for (int start = 0; start < SLOT_BYTES; start += SECTOR_BYTES) {
            long frameId = decodeHeader(slot, start).frameId();
            lastFrameId = Math.max(lastFrameId, frameId);
            complete &= !payload.hasRemaining() || frameId == firstHeader.frameId();
            Sectors.copyPayload(slot, start, 0, payload);
        }
        return complete ? new Frame(firstHeader.frameId(), payload.array()) : null;
    }

    private Sectors.Header decodeHeader(ByteBuffer slot, int start) {
        Sectors.Header header = Sectors.decodeHeader(slot, start);
        if (header == null || header.sectorIndex() != start / SECTOR_BYTES) {
            throw new CorruptDataException("metadata file has a damaged sector: file=" + file);
        }
        return header;
    }

    @Override
    public synchronized byte @Nullable [] read(String name) {
        byte[] value = values.get(name);
        return value == null ? null : value.clone();
    }

    /** All names and values together may take about 15 KiB. */
    @Override
    public synchronized void write(String name, byte[] value) {
        if (value.length > MAX_VALUE_BYTES) {
            throw new IllegalArgumentException(
                    "value of name=" + name + " has length=" + value.length + ", above " + MAX_VALUE_BYTES);
        }
        Map<String, byte[]> newValues = new TreeMap<>(values);
        newValues.put(name, value.clone());
        byte[] payload = encodeValues(newValues);
        if (payload.length > SLOT_BYTES / SECTOR_BYTES * PAYLOAD_BYTES) {
            throw new IllegalArgumentException("metadata of totalBytes=" + payload.length + " exceeds a slot");
        }
        Sectors.encodeFrame(
                ++lastFrameId, payload, 0, writeBuffer.clear().limit(Sectors.getFrameBytes(payload.length)));
        try {
            DurableFiles.writeFully(channel, writeBuffer, (1L - currentSlot) * SLOT_BYTES);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write name=" + name + " to file=" + file, exception);
        }
        currentSlot = 1 - currentSlot;
        values = newValues;
    }

    private static byte[] encodeValues(Map<String, byte[]> values) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeInt(FORMAT_VERSION);
        values.forEach((name, value) -> {
            output.writeUTF(name);
            output.writeShort(value.length);
            output.write(value);
        });
        return output.toByteArray();
    }

    private Map<String, byte[]> decodeValues(byte[] payload) throws IOException {
        DataInputStream input = new DataInputStream(new ByteArrayInputStream(payload));
        UnsupportedFormatException.checkVersion(file, input.readInt(), FORMAT_VERSION);
        Map<String, byte[]> decodedValues = new TreeMap<>();
        while (input.available() > 0) {
            decodedValues.put(input.readUTF(), input.readNBytes(input.readUnsignedShort()));
        }
        return decodedValues;
    }

    @Override
    public synchronized void close() {
        try {
            channel.close();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot close file=" + file, exception);
        }
    }
}
