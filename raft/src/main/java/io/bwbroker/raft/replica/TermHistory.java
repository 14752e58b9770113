package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.storage.LogPosition;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.server.common.OffsetAndEpoch;

/**
 * Remembers where the terms of the deleted log ended. The library answers every fetch from before the log's start with
 * a snapshot. A follower whose log diverges must be told so instead: it may hold committed entries that the leader
 * lacks, and the library throws on a snapshot of a lower term than the follower's last entry.
 */
final class TermHistory {
    private static final String METADATA_NAME = "terms";
    private static final int MAX_TERM_COUNT = 100;

    /** With the term ends, they fit in one metadata value. */
    private static final int MAX_CHECKSUM_COUNT = 25;

    /** The entries of {@code term} end at {@code endOffset}, and the next entry is of {@code nextTerm}. */
    private record TermEnd(int term, int nextTerm, long endOffset) {
        boolean excludesPosition(int otherTerm, long offset) {
            return term <= otherTerm && otherTerm < nextTerm && (term != otherTerm || endOffset < offset);
        }
    }

    /** Takes the place of {@code nextTerm} in the encoding of a term's checksum, which earlier releases therefore ignore. */
    private static final int CHECKSUM_MARKER = -1;

    private final NavigableMap<Integer, Long> checksumsByTerm = new TreeMap<>();
    private final VersionedMetadata metadata;
    private final DurableRaftLog log;
    private final Deque<TermEnd> termEnds = new ArrayDeque<>();

    TermHistory(VersionedMetadata metadata, DurableRaftLog log) {
        this.metadata = metadata;
        this.log = log;
        decodeTermEnds(getEncodedTermEnds());
    }

    ByteBuffer getEncodedTermEnds() {
        ByteBuffer stored = metadata.readValue(METADATA_NAME);
        return stored == null ? ByteBuffer.allocate(0) : stored;
    }

    /** Adopts the history of a leader whose snapshot is about to replace this member's log. */
    void replaceTermEnds(ByteBuffer encoded) {
        decodeTermEnds(encoded);
        saveTermEnds();
    }

    private void decodeTermEnds(ByteBuffer input) {
        termEnds.clear();
        checksumsByTerm.clear();
        for (TermEnd end : parseTermEnds(input)) {
            if (end.nextTerm == CHECKSUM_MARKER) {
                checksumsByTerm.put(end.term, end.endOffset);
            } else {
                termEnds.add(end);
            }
        }
    }

    private static List<TermEnd> parseTermEnds(ByteBuffer encoded) {
        List<TermEnd> ends = new ArrayList<>();
        for (ByteBuffer input = encoded.duplicate(); input.hasRemaining(); ) {
            ends.add(new TermEnd(input.getInt(), input.getInt(), input.getLong()));
        }
        return ends;
    }

    /** Returns the checksum of the first batch of {@code term}, which tells two uses of a term apart, or {@code NO_CHECKSUM}. */
    long findTermChecksum(int term) {
        return term <= getStartTerm()
                ? checksumsByTerm.getOrDefault(term, DurableRaftLog.NO_CHECKSUM)
                : log.findChecksum(term, log.endOffsetForEpoch(term - 1).offset() + 1);
    }

    boolean isTermReused(int term, long otherChecksum) {
        return areDifferent(findTermChecksum(term), otherChecksum);
    }

    /** {@code encoded} is another member's {@link #getEncodedTermEnds}. */
    boolean isTermReused(int term, ByteBuffer encoded) {
        return parseTermEnds(encoded).stream()
                .anyMatch(end ->
                        end.term == term && end.nextTerm == CHECKSUM_MARKER && isTermReused(term, end.endOffset));
    }

    /** Returns false if {@code position} precedes the terms that are remembered. */
    boolean lacksPosition(LogPosition position) {
        return position.term() >= getStartTerm()
                ? !log.containsPosition(position)
                : termEnds.stream().anyMatch(end -> end.excludesPosition(position.term(), position.offset()));
    }

    private int getStartTerm() {
        return log.earliestSnapshotId().map(OffsetAndEpoch::epoch).orElse(0);
    }

    private static boolean areDifferent(long checksum, long otherChecksum) {
        return checksum != otherChecksum
                && checksum != DurableRaftLog.NO_CHECKSUM
                && otherChecksum != DurableRaftLog.NO_CHECKSUM;
    }

    /** Durably records the terms that end before {@code newStart}. Call it before the log is deleted up to there. */
    void recordTermsBefore(OffsetAndEpoch newStart) {
        int startTerm = getStartTerm();
        Deque<TermEnd> newEnds = new ArrayDeque<>();
        for (int nextTerm = newStart.epoch(); nextTerm > startTerm; ) {
            OffsetAndEpoch end = log.endOffsetForEpoch(nextTerm - 1);
            newEnds.addFirst(new TermEnd(end.epoch(), nextTerm, end.offset()));
            checksumsByTerm.put(nextTerm, findTermChecksum(nextTerm));
            nextTerm = end.epoch();
        }
        if (newEnds.isEmpty()) {
            return;
        }
        termEnds.addAll(newEnds);
        while (termEnds.size() > MAX_TERM_COUNT) {
            termEnds.removeFirst();
        }
        while (checksumsByTerm.size() > MAX_CHECKSUM_COUNT) {
            checksumsByTerm.pollFirstEntry();
        }
        saveTermEnds();
    }

    private void saveTermEnds() {
        metadata.writeValue(METADATA_NAME, output -> {
            termEnds.forEach(end -> output.putInt(end.term).putInt(end.nextTerm).putLong(end.endOffset));
            checksumsByTerm.forEach((term, checksum) ->
                    output.putInt(term).putInt(CHECKSUM_MARKER).putLong(checksum));
        });
    }

    /**
     * Returns whether the follower's last batch differs from the local one of the same term and offset. Members that were
     * rolled back can use a term twice, which the library cannot detect.
     */
    boolean isTermReused(FetchRequestData.FetchPartition fetch) {
        long followerChecksum = FetchMessages.getLastChecksum(fetch);
        long localChecksum = log.findChecksum(fetch.lastFetchedEpoch(), fetch.fetchOffset());
        return areDifferent(followerChecksum, localChecksum);
    }

    /** Makes {@code response} say that the logs agree at most up to the start of the follower's last term. */
    void reportReusedTerm(FetchRequestData.FetchPartition fetch, FetchResponseData.PartitionData response) {
        int previousTerm = fetch.lastFetchedEpoch() - 1;
        setDivergence(
                response, previousTerm, log.endOffsetForEpoch(previousTerm).offset());
    }

    /** Replaces the snapshot in {@code response} with the point of divergence, if the log of {@code fetch} has one. */
    void reportDivergence(FetchRequestData.FetchPartition fetch, FetchResponseData.PartitionData response) {
        FetchResponseData.SnapshotId snapshot = response.snapshotId();
        if (snapshot.epoch() < 0) {
            return;
        }
        int followerTerm = fetch.lastFetchedEpoch();
        if (followerTerm > snapshot.epoch()) {
            setDivergence(response, snapshot.epoch(), snapshot.endOffset());
        }
        for (TermEnd end : termEnds) {
            if (end.excludesPosition(followerTerm, fetch.fetchOffset())) {
                setDivergence(response, end.term, end.endOffset);
            }
        }
    }

    private static void setDivergence(FetchResponseData.PartitionData response, int term, long endOffset) {
        response.setSnapshotId(new FetchResponseData.SnapshotId());
        response.divergingEpoch().setEpoch(term).setEndOffset(endOffset);
    }
}
