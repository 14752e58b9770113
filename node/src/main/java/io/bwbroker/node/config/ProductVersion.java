package io.bwbroker.node.config;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** The number of this release. Maven copies it from the parent POM into a resource, because a native image has no manifest. */
public final class ProductVersion {
    public static final String NUMBER = readNumber();

    private ProductVersion() {}

    private static String readNumber() {
        try {
            return Resources.toString(
                            Resources.getResource(ProductVersion.class, "/version.txt"), StandardCharsets.UTF_8)
                    .strip();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the resource version.txt", e);
        }
    }
}
