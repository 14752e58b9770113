package io.bwbroker.raft.replica;

import io.bwbroker.raft.replica.GroupMessage.Padding;
import io.bwbroker.raft.replica.GroupMessage.UplinkReport;
import io.bwbroker.raft.replica.GroupMessage.UplinkRequest;
import io.bwbroker.raft.replica.NetworkProbe.SendCounters;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The follower's side of {@link UplinkMonitor}. It sends padding to all members at once, as a leader sends entries, and
 * reports whether a majority has received it at the requested rate. The kernel's counters time the transfers.
 */
final class UplinkTester {
    /** A shorter test would fit in the burst that a traffic shaper allows. */
    private static final long MIN_DURATION_MS = 330;

    /** A test lasts this many round trips at least, so that TCP's slow start fits in it. */
    private static final int ROUND_TRIP_COUNT = 12;

    /** The time that a receiver with a full window may add to a test. It does not count toward the duration. */
    private static final long MAX_STALL_MS = 700;

    /** A leader that sends too fast for a test of this size stays. */
    private static final long MAX_TEST_BYTES = 16 << 20;

    private static final int MAX_INITIAL_WINDOW_BYTES = 32 << 10;
    private static final long POLL_INTERVAL_MS = 2;

    private enum Result {
        UNDECIDED,
        PASSED,
        FAILED
    }

    /** The padding for one member. */
    private final class Stream {
        final int memberIndex;
        final SendCounters startCounters;
        final long durationMs;
        final long bytesPerMs;
        long sentBytes;

        /** Includes the delayed acknowledgements of other messages, so it is an upper bound of the transfer time. */
        long busyMs;

        /** The busy time before the polls that found unacknowledged padding, which is a lower bound. */
        long backlogMs;

        Stream(int memberIndex, SendCounters startCounters, int bytesPerMs) {
            this.memberIndex = memberIndex;
            this.startCounters = startCounters;
            this.bytesPerMs = bytesPerMs;
            durationMs = computeDurationMs(startCounters.minRoundTripMs());
        }

        Result poll() {
            SendCounters counters = environment.networkProbe().readSendCounters(memberIndex);
            long ackedBytes = counters.ackedBytes() - startCounters.ackedBytes();
            long previousBusyMs = busyMs;
            busyMs = counters.busyMs() - startCounters.busyMs();
            backlogMs += ackedBytes < sentBytes ? busyMs - previousBusyMs : 0;
            if (ackedBytes >= bytesPerMs * Math.max(durationMs, busyMs)) {
                return Result.PASSED;
            }
            long totalBytes = bytesPerMs * (durationMs + 2 * (busyMs - backlogMs));
            if (backlogMs > durationMs || totalBytes > MAX_TEST_BYTES) {
                return Result.FAILED;
            }
            // The window grows with the acknowledged bytes, so that little padding is queued on a slow link.
            long windowBytes = Math.max(ackedBytes, Math.min(totalBytes / 8, MAX_INITIAL_WINDOW_BYTES));
            long endBytes = Math.min(totalBytes, ackedBytes + windowBytes);
            while (sentBytes < endBytes) {
                int byteCount = (int) Math.min(endBytes - sentBytes, FetchMessages.MAX_FETCH_BYTES);
                sentBytes += byteCount;
                links.sendMessage(memberIndex, new Padding(byteCount));
            }
            return Result.UNDECIDED;
        }
    }

    private final ReplicaEnvironment environment;
    private final ReplicaClock clock;
    private final RaftEngine engine;
    private final MemberLinks links;
    private final List<Stream> streams = new ArrayList<>();

    /** The leader that waits for a report, or -1. */
    private int leaderIndex = -1;

    private int missingStreamCount;
    private long deadlineMs;

    UplinkTester(ReplicaEnvironment environment, ReplicaClock clock, RaftEngine engine, MemberLinks links) {
        this.environment = environment;
        this.clock = clock;
        this.engine = engine;
        this.links = links;
    }

    /** Returns the time after which a test has ended, if no member is further away than {@code roundTripMs}. */
    static long computeTimeoutMs(long roundTripMs) {
        return computeDurationMs(roundTripMs) + MAX_STALL_MS;
    }

    private static long computeDurationMs(long roundTripMs) {
        return Math.max(MIN_DURATION_MS, ROUND_TRIP_COUNT * roundTripMs);
    }

    void handleRequest(int senderIndex, UplinkRequest request) {
        if (senderIndex != engine.getFollowedIndex()) {
            return;
        }
        leaderIndex = senderIndex;
        missingStreamCount = environment.getMajorityCount() - 1;
        streams.clear();
        long maxRoundTripMs = 0;
        for (int index = 0; index < environment.members().getIndexCount(); index++) {
            if (links.isVoterConnected(index)) {
                SendCounters counters = environment.networkProbe().readSendCounters(index);
                if (counters.minRoundTripMs() <= request.maxRoundTripMs()) {
                    streams.add(new Stream(index, counters, request.bytesPerMs()));
                    maxRoundTripMs = Math.max(maxRoundTripMs, counters.minRoundTripMs());
                }
            }
        }
        deadlineMs = clock.milliseconds() + computeTimeoutMs(maxRoundTripMs);
    }

    void handleDisconnect(int memberIndex) {
        streams.removeIf(stream -> stream.memberIndex == memberIndex);
    }

    /** Returns the delay until more work is due. */
    long poll() {
        if (leaderIndex < 0) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        for (Iterator<Stream> iterator = streams.iterator(); iterator.hasNext() && isUndecided(); ) {
            Result result = iterator.next().poll();
            if (result != Result.UNDECIDED) {
                iterator.remove();
                missingStreamCount -= result == Result.PASSED ? 1 : 0;
            }
        }
        if (isUndecided() && clock.milliseconds() < deadlineMs) {
            return POLL_INTERVAL_MS;
        }
        links.sendMessage(leaderIndex, new UplinkReport(missingStreamCount == 0));
        leaderIndex = -1;
        return ReplicaClock.NO_DEADLINE_MS;
    }

    private boolean isUndecided() {
        return missingStreamCount > 0 && streams.size() >= missingStreamCount;
    }
}
