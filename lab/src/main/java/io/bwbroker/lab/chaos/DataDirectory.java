package io.bwbroker.lab.chaos;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.raft.storage.Sectors;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Damages the data directory of a node. The node must be down, except for {@link #fillVolume}. */
final class DataDirectory {
    private static final long SPARE_VOLUME_BYTES = 256L << 20;

    private final Path path;
    private final Path copyPath;
    private final Path fillerFile;
    private boolean mounted;

    private record LogSector(Path file, int offset, long frameId) {}

    DataDirectory(Node node) {
        path = Path.of(node.dataDir());
        copyPath = path.resolveSibling(path.getFileName() + ".chaos-copy");
        fillerFile = path.resolve("chaos-filler");
    }

    void deleteContents() throws IOException {
        MoreFiles.deleteDirectoryContents(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    void saveCopy() throws IOException {
        deleteCopy();
        copyTree(path, copyPath);
    }

    /** Replaces the content with that of the last {@link #saveCopy}, and deletes the copy. */
    void restoreCopy() throws IOException {
        deleteContents();
        copyTree(copyPath, path);
        deleteCopy();
    }

    private void deleteCopy() throws IOException {
        if (Files.exists(copyPath)) {
            MoreFiles.deleteRecursively(copyPath, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static void copyTree(Path source, Path target) throws IOException {
        for (Path entry : listTree(source)) {
            Path copy = target.resolve(source.relativize(entry));
            if (Files.isDirectory(entry)) {
                Files.createDirectories(copy);
            } else {
                Files.copy(entry, copy);
            }
        }
    }

    private static List<Path> listTree(Path root) throws IOException {
        try (Stream<Path> entries = Files.walk(root)) {
            return entries.toList();
        }
    }

    /** Leaves the last log write as a power loss would: its first sector written, and its last ones not. */
    void simulateTornWrite() throws IOException {
        List<LogSector> sectors = listLogSectors();
        int tornCount = Sectors.BLOCK_BYTES / Sectors.SECTOR_BYTES - 1;
        for (LogSector sector : sectors.subList(sectors.size() - tornCount, sectors.size())) {
            try (var file = new RandomAccessFile(sector.file().toFile(), "rw")) {
                file.seek(sector.offset());
                file.write(new byte[Sectors.SECTOR_BYTES]);
            }
        }
    }

    /** Inverts one payload byte of a log write that later writes follow. */
    void corruptLogRecord() throws IOException {
        List<LogSector> sectors = listLogSectors();
        long frameId = sectors.get(sectors.size() * 9 / 10).frameId();
        LogSector sector = sectors.stream()
                .filter(candidate -> candidate.frameId() == frameId)
                .findFirst()
                .orElseThrow();
        try (var file = new RandomAccessFile(sector.file().toFile(), "rw")) {
            file.seek((long) sector.offset() + Sectors.HEADER_BYTES);
            int value = file.read();
            file.seek(file.getFilePointer() - 1);
            file.write(~value);
        }
    }

    /** Returns the written sectors of the log, oldest first. */
    private List<LogSector> listLogSectors() throws IOException {
        List<LogSector> sectors = new ArrayList<>();
        for (Path file : listTree(path)) {
            if (file.toString().endsWith(".segment")) {
                ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
                for (int offset = 0; offset + Sectors.SECTOR_BYTES <= content.limit(); offset += Sectors.SECTOR_BYTES) {
                    Sectors.Header header = Sectors.decodeHeader(content, offset);
                    if (header != null) {
                        sectors.add(new LogSector(file, offset, header.frameId()));
                    }
                }
            }
        }
        if (sectors.isEmpty()) {
            throw ScenarioException.createFailure(path + " contains no log segment to damage");
        }
        sectors.sort(Comparator.comparingLong(LogSector::frameId));
        return sectors;
    }

    /** Mounts a small tmpfs, with the current content, over the directory. */
    synchronized void mountVolume() throws IOException {
        long sizeBytes = SPARE_VOLUME_BYTES
                + listTree(path).stream()
                        .mapToLong(entry -> entry.toFile().length())
                        .sum();
        saveCopy();
        try {
            SystemTools.runTool("", "mount", "-t", "tmpfs", "-o", "size=" + sizeBytes, "tmpfs", path.toString());
        } catch (IOException failure) {
            deleteCopy();
            throw ScenarioException.createSkip("needs root to mount a tmpfs: " + failure.getMessage());
        }
        mounted = true;
        restoreCopy();
    }

    /** Uses up the free space of the volume from {@link #mountVolume}. */
    synchronized void fillVolume() throws IOException {
        byte[] block = new byte[Sectors.BLOCK_BYTES];
        try (OutputStream filler = Files.newOutputStream(fillerFile)) {
            while (mounted) {
                filler.write(block);
            }
        } catch (IOException failure) {
            if (Files.size(fillerFile) == 0) {
                throw failure;
            }
        }
    }

    /** Moves the content of the volume, if one is mounted, back to the disk below it. */
    synchronized void unmountVolume() throws IOException {
        if (mounted) {
            mounted = false;
            try {
                Files.deleteIfExists(fillerFile);
                saveCopy();
            } finally {
                SystemTools.runTool("", "umount", "--lazy", path.toString());
            }
            restoreCopy();
        }
    }
}
