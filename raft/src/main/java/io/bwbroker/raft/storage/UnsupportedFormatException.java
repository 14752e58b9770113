package io.bwbroker.raft.storage;

import java.nio.file.Path;

/** Stored data is intact but was written by a release with another format. It must not be discarded as corrupt. */
public final class UnsupportedFormatException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnsupportedFormatException(String message) {
        super(message);
    }

    public static void checkVersion(Path path, int storedVersion, int supportedVersion) {
        if (storedVersion != supportedVersion) {
            throw new UnsupportedFormatException(path + " has formatVersion=" + storedVersion
                    + ", but this release reads only formatVersion=" + supportedVersion);
        }
    }
}
