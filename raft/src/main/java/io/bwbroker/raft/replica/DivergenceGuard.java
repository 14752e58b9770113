package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.FetchResponseData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a follower from truncating committed entries. A leader lacks such entries only if members were rolled back
 * unnoticed, and this member may then hold the last copy.
 */
final class DivergenceGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(DivergenceGuard.class);
    private static final String METADATA_NAME = "diverged";

    private final VersionedMetadata metadata;
    private final DurableRaftLog log;
    private final EntryApplier applier;
    private boolean diverged;

    DivergenceGuard(VersionedMetadata metadata, DurableRaftLog log, EntryApplier applier) {
        this.metadata = metadata;
        this.log = log;
        this.applier = applier;
        ByteBuffer stored = metadata.readValue(METADATA_NAME);
        diverged = stored != null && stored.get() != 0;
    }

    /** Returns whether the latest leader lacks entries that this member knows to be committed. */
    boolean isDiverged() {
        return diverged;
    }

    /** Call it when a leader continues this member's log. */
    void recordAgreement() {
        if (diverged) {
            saveDiverged(false);
        }
    }

    /** Returns whether the library may act on a truncating {@code response} from the current term's leader. */
    boolean permitsTruncation(MessageHeader leader, FetchResponseData response) {
        FetchResponseData.EpochEndOffset leaderEnd =
                FetchMessages.getPartition(response).divergingEpoch();
        if (leaderEnd.epoch() < 0) {
            // A snapshot replaces the whole log. The leader has compared the terms that it remembers.
            return !diverged;
        }
        long commonOffset = Math.min(
                leaderEnd.endOffset(), log.endOffsetForEpoch(leaderEnd.epoch()).offset());
        long committedOffset = Math.max(
                log.highWatermark().offset(), applier.getCommittedPosition().offset());
        if (commonOffset >= Math.min(committedOffset, log.endOffset().offset())) {
            return true;
        }
        // A leader that has committed nothing yet may be deposed and not know it.
        if (!diverged && leader.highWatermark() >= 0) {
            markDiverged(leader, commonOffset, committedOffset);
        }
        return false;
    }

    /** Call it when {@code sender} knows another leader or other entries of {@code term} than this member. */
    void recordReusedTerm(MessageHeader sender, int term) {
        if (!diverged && sender.leading()) {
            markDiverged(
                    sender,
                    log.endOffsetForEpoch(term - 1).offset(),
                    applier.getCommittedPosition().offset());
        }
    }

    private void markDiverged(MessageHeader leader, long commonOffset, long committedOffset) {
        saveDiverged(true);
        LOGGER.error(
                "Leader {} lacks the committed entries from offset={} to {}, so other members were rolled back. This"
                        + " node keeps its data and does not follow. Back up its data directory before emptying it.",
                leader.leaderIndex(),
                commonOffset,
                committedOffset);
    }

    private void saveDiverged(boolean value) {
        metadata.writeValue(METADATA_NAME, output -> output.put((byte) (value ? 1 : 0)));
        diverged = value;
    }
}
