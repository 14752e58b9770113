package io.bwbroker.cli.support;

import io.bwbroker.cli.support.ClusterManifest.Domain;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the {@code cluster.json} files of a {@code --dir}. Each may list only some domains and tokens. */
final class ConnectionFiles {
    private ConnectionFiles() {}

    /**
     * Returns the manifest in {@code directory}, or if there is none, the union of those in its subdirectories. A
     * relative {@code ca_file} of the result is relative to {@code directory}.
     */
    static ClusterManifest readManifest(Path directory) {
        List<Path> subdirectories = hasManifest(directory) ? List.of() : listSubdirectoriesWithManifest(directory);
        if (subdirectories.isEmpty()) {
            return readFile(directory);
        }
        List<Domain> domains = new ArrayList<>();
        Map<String, Path> directoriesByDomain = new HashMap<>();
        for (Path subdirectory : subdirectories) {
            for (Domain domain : readFile(subdirectory).domains()) {
                Path other = directoriesByDomain.putIfAbsent(domain.id(), subdirectory);
                if (other != null) {
                    throw new CommandException("%s and %s both describe domain %s; remove one, or pass one as --dir"
                            .formatted(other, subdirectory, domain.id()));
                }
                domains.add(new Domain(
                        domain.id(),
                        subdirectory.getFileName().resolve(domain.caFile()).toString(),
                        domain.operatorToken(),
                        domain.customerTokens(),
                        domain.sites(),
                        domain.nodes()));
            }
        }
        return new ClusterManifest(ClusterManifest.FORMAT_VERSION, domains);
    }

    private static boolean hasManifest(Path directory) {
        return Files.exists(directory.resolve(ClusterManifest.FILE_NAME));
    }

    private static List<Path> listSubdirectoriesWithManifest(Path directory) {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(ConnectionFiles::hasManifest).sorted().toList();
        } catch (IOException failure) {
            throw new CommandException("cannot list " + directory + ": " + failure, failure);
        }
    }

    private static ClusterManifest readFile(Path directory) {
        Path file = directory.resolve(ClusterManifest.FILE_NAME);
        ClusterManifest result;
        try {
            result = ClusterManifest.read(directory);
        } catch (FileNotFoundException | NoSuchFileException failure) {
            throw new CommandException(
                    "cannot open %s; --dir must name a directory such as `bwbroker cluster up` creates".formatted(file),
                    failure);
        } catch (IOException failure) {
            throw new CommandException("cannot read " + file + ": " + failure.getMessage(), failure);
        }
        if (result == null
                || result.domains() == null
                || !result.domains().stream().allMatch(ConnectionFiles::isComplete)) {
            throw new CommandException(
                    file + " needs a list of domains, each with an id, a ca_file and nodes with a url");
        }
        return new ClusterManifest(
                result.formatVersion(),
                result.domains().stream()
                        .map(domain -> relocateCaFile(domain, directory))
                        .toList());
    }

    /** A cluster's manifest has absolute paths, but the directory may have been moved or copied. */
    private static Domain relocateCaFile(Domain domain, Path directory) {
        Path relativeFile = Path.of("domains", domain.id(), "ca.pem");
        Path localFile = directory.toAbsolutePath().normalize().resolve(relativeFile);
        return Path.of(domain.caFile()).endsWith(relativeFile) && Files.exists(localFile)
                ? new Domain(
                        domain.id(),
                        localFile.toString(),
                        domain.operatorToken(),
                        domain.customerTokens(),
                        domain.sites(),
                        domain.nodes())
                : domain;
    }

    private static boolean isComplete(@Nullable Domain domain) {
        return domain != null
                && domain.id() != null
                && domain.caFile() != null
                && domain.nodes() != null
                && domain.nodes().stream().allMatch(node -> node != null && node.url() != null);
    }
}
