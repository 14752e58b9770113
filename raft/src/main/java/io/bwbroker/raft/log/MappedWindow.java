package io.bwbroker.raft.log;

import static io.bwbroker.raft.storage.Sectors.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.bwbroker.raft.storage.DurableFiles;
import io.bwbroker.raft.storage.Sectors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import org.apache.kafka.common.utils.internals.ByteBufferUnmapper;

/**
 * A shared mapping of unused blocks of a segment, which msync(2) makes durable. Every write(2) changes the file's modification time,
 * and ext4 without a journal then writes the inode with each sync. Only the first store to a mapped page does that, and the
 * constructor makes all of those at once.
 */
final class MappedWindow implements AutoCloseable {
    private final Segment segment;
    private final long startPosition;
    private final MappedByteBuffer mapping;

    MappedWindow(Segment segment, long startPosition, long endPosition) throws IOException {
        this.segment = segment;
        this.startPosition = startPosition;
        long fileOffset = startPosition - segment.startPosition();
        int size = (int) (endPosition - startPosition);
        try (FileChannel channel = FileChannel.open(segment.file(), READ, WRITE)) {
            // A fault would read each page from the disk. A longer write would create a large folio, which is synced as
            // a whole.
            ByteBuffer zeros = ByteBuffer.allocate(BLOCK_BYTES);
            for (int index = 0; index < size; index += BLOCK_BYTES) {
                DurableFiles.writeFully(channel, zeros.clear(), fileOffset + index);
            }
            mapping = channel.map(FileChannel.MapMode.READ_WRITE, fileOffset, size);
        }
        for (int index = 0; index < size; index += BLOCK_BYTES) {
            mapping.putLong(index, 0);
        }
    }

    long getEndPosition() {
        return startPosition + mapping.capacity();
    }

    /** Returns once {@code sectors} are durable at {@code position}. */
    void write(long position, ByteBuffer sectors) throws IOException {
        int index = (int) (position - startPosition);
        Sectors.copyAtomically(sectors, mapping, index);
        try {
            mapping.force(index, sectors.limit());
        } catch (UncheckedIOException exception) {
            // Linux keeps the pages and reports the error once, so the next process would take them for durable.
            mapping.put(index, new byte[sectors.limit()]);
            throw exception.getCause();
        }
    }

    @Override
    public void close() throws IOException {
        ByteBufferUnmapper.unmap(segment.file().toString(), mapping);
    }
}
