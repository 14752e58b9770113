package io.bwbroker.cli.booking;

import com.fasterxml.jackson.core.JacksonException;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.Json;
import io.bwbroker.raft.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The last printed {@code seq} of each event feed. Without a file it starts at 0 and stores nothing. Thread-safe. */
final class CursorFile {
    private static final int FORMAT_VERSION = 1;

    record Content(int formatVersion, Map<String, Long> seqsByFeed) {}

    private final @Nullable Path file;
    private final Map<String, Long> seqsByFeed = new TreeMap<>();

    CursorFile(@Nullable Path file) throws IOException {
        this.file = file;
        if (file != null && Files.exists(file)) {
            try {
                Content content = Json.MAPPER.readValue(file.toFile(), Content.class);
                if (content == null || content.formatVersion() != FORMAT_VERSION || content.seqsByFeed() == null) {
                    throw new CommandException(file + " is not a cursor file of format version " + FORMAT_VERSION);
                }
                seqsByFeed.putAll(content.seqsByFeed());
            } catch (JacksonException failure) {
                throw new CommandException(file + " is not a cursor file: " + failure.getOriginalMessage(), failure);
            }
        }
    }

    synchronized long getSeq(String feed) {
        return seqsByFeed.getOrDefault(feed, 0L);
    }

    synchronized void storeSeq(String feed, long seq) {
        seqsByFeed.put(feed, seq);
        if (file != null) {
            try {
                Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
                Files.writeString(temporaryFile, Json.write(new Content(FORMAT_VERSION, seqsByFeed)));
                DurableFiles.syncPath(temporaryFile);
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
    }
}
