package io.bwbroker.raft.log;

import com.google.common.base.Strings;
import com.google.errorprone.annotations.Immutable;
import java.nio.file.Path;

/** The file that holds the log positions {@code [startPosition, endPosition)}. */
@Immutable
record Segment(Path file, long startPosition, long endPosition) {
    static final String SUFFIX = ".segment";

    static Segment create(Path directory, long startPosition, long endPosition) {
        String fileName = Strings.padStart(Long.toString(startPosition), 19, '0') + SUFFIX;
        return new Segment(directory.resolve(fileName), startPosition, endPosition);
    }

    long getSize() {
        return endPosition - startPosition;
    }

    boolean contains(long position) {
        return position >= startPosition && position < endPosition;
    }
}
