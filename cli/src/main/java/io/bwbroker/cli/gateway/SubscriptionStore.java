package io.bwbroker.cli.gateway;

import com.google.common.hash.Hashing;
import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.client.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One file for each subscription, shared by the gateways that use one directory. Thread-safe. */
final class SubscriptionStore {
    private static final String SUFFIX = ".json";

    /**
     * @param after the cursor of the last event that is known to be delivered
     * @param startTime earlier events are skipped, since the cursor of an origin that was not indexed lies in its past
     * @param failure why the last delivery has failed, or null
     */
    record Subscription(
            String id,
            Webhook webhook,
            String after,
            Instant startTime,
            @Nullable String failure) {
        Subscription withPosition(EventCursor cursor, @Nullable String newFailure) {
            return new Subscription(id, webhook, cursor.format(), startTime, newFailure);
        }
    }

    private final GatewayFiles files;
    private final Path directory;

    SubscriptionStore(GatewayFiles files) throws IOException {
        this.files = files;
        this.directory = Files.createDirectories(files.getDirectory().resolve("subscriptions"));
    }

    List<Subscription> listAll() {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(path -> path.toString().endsWith(SUFFIX))
                    .flatMap(path -> readFile(path).stream())
                    .toList();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    Optional<Subscription> find(String id) {
        return readFile(getFile(id));
    }

    /** Applies {@code update} atomically and durably. An empty result deletes the subscription. */
    Optional<Subscription> update(String id, UnaryOperator<Optional<Subscription>> update) {
        return files.callLocked(() -> {
            Optional<Subscription> result = update.apply(find(id));
            if (result.isPresent()) {
                ClusterManifest.writePrivateFile(getFile(id), Json.write(result.get()));
            } else {
                Files.deleteIfExists(getFile(id));
            }
            try (FileChannel channel = FileChannel.open(directory)) {
                channel.force(true);
            }
            return result;
        });
    }

    /** IDs that differ only in case must not share a file on any file system. */
    private Path getFile(String id) {
        return directory.resolve(Hashing.sha256().hashString(id, StandardCharsets.UTF_8) + SUFFIX);
    }

    private static Optional<Subscription> readFile(Path file) {
        try {
            return Optional.of(Json.MAPPER.readValue(Files.readAllBytes(file), Subscription.class));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot read the subscription in " + file, failure);
        }
    }
}
