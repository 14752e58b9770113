package io.bwbroker.raft.storage;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/** File operations with explicit durability. */
public final class DurableFiles {
    private static final OpenOption DIRECT = getDirectOption();

    private DurableFiles() {}

    /** The option is exported by the JDK, but javac reports a direct reference with an unsuppressible warning. */
    private static OpenOption getDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("the JDK lacks the module jdk.unsupported", exception);
        }
    }

    /**
     * Opens {@code file} for direct I/O, or for buffered I/O if its file system has no direct I/O at the granularity of
     * {@link Sectors#BLOCK_BYTES}. Writes must be whole blocks from a buffer of {@link #allocateBlocks}.
     */
    public static FileChannel openDirect(Path file, OpenOption... options) throws IOException {
        OpenOption[] directOptions = Arrays.copyOf(options, options.length + 1, OpenOption[].class);
        directOptions[options.length] = DIRECT;
        try {
            return Files.getFileStore(file.getParent()).getBlockSize() <= Sectors.BLOCK_BYTES
                    ? FileChannel.open(file, directOptions)
                    : FileChannel.open(file, options);
        } catch (IOException | UnsupportedOperationException unsupported) {
            // An error that has nothing to do with direct I/O occurs again here.
            return FileChannel.open(file, options);
        }
    }

    /** Returns a zeroed, block-aligned direct buffer. {@code byteCount} is a multiple of the block size. */
    public static ByteBuffer allocateBlocks(int byteCount) {
        return ByteBuffer.allocateDirect(byteCount + Sectors.BLOCK_BYTES - 1).alignedSlice(Sectors.BLOCK_BYTES);
    }

    public static void writeFully(FileChannel channel, ByteBuffer source, long filePosition) throws IOException {
        long nextPosition = filePosition;
        while (source.hasRemaining()) {
            nextPosition += channel.write(source, nextPosition);
        }
    }

    /** Makes the content of a file, or the entries of a directory, durable. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }

    /** Creates {@code directory} and its missing parents durably. */
    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = Objects.requireNonNull(directory.toAbsolutePath().getParent());
            createDirectories(parent);
            Files.createDirectories(directory);
            syncPath(parent);
        }
    }
}
