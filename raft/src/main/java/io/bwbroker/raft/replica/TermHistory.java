package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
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

    /** The entries of {@code term} end at {@code endOffset}, and the next entry is of {@code nextTerm}. */
    private record TermEnd(int term, int nextTerm, long endOffset) {}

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
        while (input.hasRemaining()) {
            termEnds.add(new TermEnd(input.getInt(), input.getInt(), input.getLong()));
        }
    }

    /** Durably records the terms that end before {@code newStart}. Call it before the log is deleted up to there. */
    void recordTermsBefore(OffsetAndEpoch newStart) {
        int startTerm = log.earliestSnapshotId().map(OffsetAndEpoch::epoch).orElse(0);
        Deque<TermEnd> newEnds = new ArrayDeque<>();
        for (int nextTerm = newStart.epoch(); nextTerm > startTerm; ) {
            OffsetAndEpoch end = log.endOffsetForEpoch(nextTerm - 1);
            newEnds.addFirst(new TermEnd(end.epoch(), nextTerm, end.offset()));
            nextTerm = end.epoch();
        }
        if (newEnds.isEmpty()) {
            return;
        }
        termEnds.addAll(newEnds);
        while (termEnds.size() > MAX_TERM_COUNT) {
            termEnds.removeFirst();
        }
        saveTermEnds();
    }

    private void saveTermEnds() {
        metadata.writeValue(
                METADATA_NAME,
                output -> termEnds.forEach(
                        end -> output.putInt(end.term).putInt(end.nextTerm).putLong(end.endOffset)));
    }

    /**
     * Returns whether the follower's last batch differs from the local one of the same term and offset. Members that were
     * rolled back can use a term twice, which the library cannot detect.
     */
    boolean isTermReused(FetchRequestData.FetchPartition fetch) {
        long followerChecksum = FetchMessages.getLastChecksum(fetch);
        long localChecksum = log.findChecksum(fetch.lastFetchedEpoch(), fetch.fetchOffset());
        return followerChecksum != localChecksum
                && followerChecksum != DurableRaftLog.NO_CHECKSUM
                && localChecksum != DurableRaftLog.NO_CHECKSUM;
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
            if (end.term <= followerTerm
                    && followerTerm < end.nextTerm
                    && (end.term != followerTerm || end.endOffset < fetch.fetchOffset())) {
                setDivergence(response, end.term, end.endOffset);
            }
        }
    }

    private static void setDivergence(FetchResponseData.PartitionData response, int term, long endOffset) {
        response.setSnapshotId(new FetchResponseData.SnapshotId());
        response.divergingEpoch().setEpoch(term).setEndOffset(endOffset);
    }
}
