package io.bwbroker.cli.support.nodes;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.Files;
import io.bwbroker.cli.support.CommandException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;

/** The distribution directory that this process runs from, which its nodes also use. */
public record Installation(Path home) {
    private static final String HOME_PROPERTY = "bwbroker.home";

    public static Installation locateCurrent() {
        String home = System.getProperty(HOME_PROPERTY);
        if (home == null) {
            throw new CommandException("the system property " + HOME_PROPERTY + " is not set; run bin/bwbroker");
        }
        return new Installation(Path.of(home).toAbsolutePath().normalize());
    }

    public Path getJavaExecutable() {
        return Path.of(System.getProperty("java.home"), "bin", "java");
    }

    /** Returns the jar whose manifest lists the class path of a node. */
    public Path getNodeJar() {
        return home.resolve("lib/bwbroker-node.jar");
    }

    /** Returns the jar whose manifest lists the class path of a command. */
    public Path getCommandJar() {
        return home.resolve("lib/bwbroker-lab.jar");
    }

    public Path getNativeDirectory() {
        return home.resolve("lib/native");
    }

    public Path getCacheDirectory() {
        return home.resolve("cache");
    }

    /** The file may not exist. The JVM refuses an AOT cache if a jar has another path, size or modification time. */
    public Path getAotCacheFile() {
        String fingerprint = computeFingerprint(
                getJavaExecutable().toString(), jar -> jar.getPath() + " " + jar.length() + " " + jar.lastModified());
        return getCacheDirectory().resolve("node-" + fingerprint + ".aot");
    }

    /** The file may not exist. {@code bin/bwbroker} derives the same name, and starts no JVM for that. */
    public Path readCommandCacheFile() throws IOException {
        String buildId = Files.asCharSource(home.resolve("lib/build-id").toFile(), StandardCharsets.UTF_8)
                .read()
                .strip();
        return getCacheDirectory().resolve("command-" + buildId + ".aot");
    }

    /** The directory may not exist. Its name is the same in a copied or moved installation. */
    public Path getImageDirectory() {
        String fingerprint =
                computeFingerprint(System.getProperty("java.vendor"), jar -> jar.getName() + " " + hashContent(jar));
        return getCacheDirectory().resolve("image-" + fingerprint);
    }

    /** Depends on the JDK and on every jar, so that a stale cache or image is never selected. */
    private String computeFingerprint(String jdkName, Function<File, String> jarDescriber) {
        Hasher hasher = Hashing.sha256().newHasher();
        hasher.putString(jdkName + " " + Runtime.version(), StandardCharsets.UTF_8);
        File[] jars = Objects.requireNonNullElse(
                home.resolve("lib").toFile().listFiles((_, name) -> name.endsWith(".jar")), new File[0]);
        Arrays.stream(jars).sorted().map(jarDescriber).forEach(hasher::putUnencodedChars);
        return hasher.hash().toString().substring(0, 16);
    }

    /** A JVM that has just started computes CRC-32 much faster than SHA-256. */
    private static HashCode hashContent(File file) {
        try {
            return Files.asByteSource(file).hash(Hashing.crc32());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
