package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The attempts of feed changes and groups whose confirmation this origin has appended, until that is durable. */
final class PendingConfirmations {
    private final LeaderLog log;
    private final Set<ByteString> attemptKeys = new HashSet<>();

    PendingConfirmations(LeaderLog log) {
        this.log = log;
    }

    /** {@code appender} appends the confirmation of {@code attempts}. */
    void appendConfirmation(List<ByteString> attempts, Runnable appender) {
        attemptKeys.addAll(attempts);
        appender.run();
        log.runWhenAllDurable(() -> attempts.forEach(attemptKeys::remove));
    }

    /** Returns whether a hold with {@code context} replaces one of the attempts, or may share its load. */
    boolean containsReplacedAttempt(AttemptContext context) {
        return attemptKeys.contains(context.getReplacedAttempt())
                || context.getSiblings().getReplacedAllocationsList().stream()
                        .anyMatch(replaced -> attemptKeys.contains(replaced.getAttempt()));
    }
}
