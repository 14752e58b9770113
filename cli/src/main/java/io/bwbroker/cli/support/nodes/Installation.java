package io.bwbroker.cli.support.nodes;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.bwbroker.cli.support.CommandException;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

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

    public Path getNativeDirectory() {
        return home.resolve("lib/native");
    }

    public Path getCacheDirectory() {
        return home.resolve("cache");
    }

    /** The file may not exist. */
    public Path getAotCacheFile() {
        return getCacheDirectory().resolve("node-" + computeFingerprint() + ".aot");
    }

    /** The directory may not exist. */
    public Path getImageDirectory() {
        return getCacheDirectory().resolve("image-" + computeFingerprint());
    }

    /** Depends on the JDK and on every jar, so that a stale cache or image is never selected. */
    private String computeFingerprint() {
        Hasher hasher = Hashing.sha256().newHasher();
        hasher.putString(getJavaExecutable() + " " + Runtime.version(), StandardCharsets.UTF_8);
        File[] jars = Objects.requireNonNullElse(
                home.resolve("lib").toFile().listFiles((_, name) -> name.endsWith(".jar")), new File[0]);
        Arrays.stream(jars)
                .sorted()
                .forEach(jar -> hasher.putString(jar.getPath(), StandardCharsets.UTF_8)
                        .putLong(jar.length())
                        .putLong(jar.lastModified()));
        return hasher.hash().toString().substring(0, 16);
    }
}
