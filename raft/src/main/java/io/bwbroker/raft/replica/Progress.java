package io.bwbroker.raft.replica;

import com.google.errorprone.annotations.Immutable;
import java.nio.ByteBuffer;

/**
 * Two counters of what a member has made durable. Neither decreases while the member keeps its disk.
 *
 * @param electionCounter twice the term, plus 1 once the member has voted or knows the leader in that term
 * @param logTerm with {@code logOffset}, the most up-to-date log end that the member ever had
 */
@Immutable
public record Progress(long electionCounter, int logTerm, long logOffset) {
    static final Progress INITIAL = new Progress(0, 0, 0);
    static final int BYTES = Long.BYTES + Integer.BYTES + Long.BYTES;

    static Progress readFrom(ByteBuffer input) {
        return new Progress(input.getLong(), input.getInt(), input.getLong());
    }

    void writeTo(ByteBuffer output) {
        output.putLong(electionCounter).putInt(logTerm).putLong(logOffset);
    }

    int compareLog(Progress other) {
        return logTerm == other.logTerm
                ? Long.compare(logOffset, other.logOffset)
                : Integer.compare(logTerm, other.logTerm);
    }

    /** Returns whether either counter is lower than that of {@code other}. */
    boolean isBehind(Progress other) {
        return electionCounter < other.electionCounter || compareLog(other) < 0;
    }

    /** Returns the maximum of each counter. */
    Progress mergeWith(Progress other) {
        if (!isBehind(other)) {
            return this;
        }
        Progress longerLog = compareLog(other) < 0 ? other : this;
        return new Progress(Math.max(electionCounter, other.electionCounter), longerLog.logTerm, longerLog.logOffset);
    }
}
