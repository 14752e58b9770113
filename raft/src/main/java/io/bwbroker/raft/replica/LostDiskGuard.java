package io.bwbroker.raft.replica;

import io.bwbroker.raft.storage.CorruptDataException;
import io.bwbroker.raft.storage.LogPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that this member's disk is empty or older than it was, and remembers that until the member has resynced.
 *
 * <p>Every message carries the sender's record of every member's {@link Progress}. A member that finds a record of
 * itself ahead of its disk has lost data. Because it checks a message's records before the message's content, it
 * compares with a peer before it exchanges votes with that peer.
 *
 * <p>No peer need have such a record, so a member also checks its {@link RollbackEvidence} when it starts. Either finding makes the
 * disk {@link DiskState#UNVERIFIED}, not lost: if the other disks are old too, this one may have the best log of the group.
 */
final class LostDiskGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(LostDiskGuard.class);
    private static final String GUARD_NAME = "guard";
    /** The committed position, followed by the records. */
    private static final String RECORDS_NAME = "records";
    /** Only the records, in a directory that has no {@code RECORDS_NAME} yet. */
    private static final String PROGRESS_NAME = "progress";

    /** A finished write does not wake the state thread, so a write that is due after it checks at this interval. */
    private static final long WRITE_CHECK_INTERVAL_MS = 10;

    private final ReplicaEnvironment environment;
    private final ReplicaOptions options;
    private final ReplicaClock clock;
    private final VersionedMetadata metadata;
    private final ElectionStore electionStore;
    private final RollbackEvidence rollbackEvidence;
    private final EntryApplier applier;
    private final Progress[] records;
    private final List<Progress> recordList;
    private DiskState state = DiskState.COMPLETE;
    private RollbackEvidence.Content recordedContent =
            new RollbackEvidence.Content(Progress.INITIAL, LogPosition.START);
    /** The offset after a new entry that a majority committed without this member, or 0 if none is known. */
    private long resyncOffset;

    private boolean recordsChanged;
    private long lastWriteMs;
    private @Nullable CompletableFuture<?> pendingWrite;

    LostDiskGuard(
            ReplicaEnvironment environment,
            ReplicaOptions options,
            ReplicaClock clock,
            VersionedMetadata metadata,
            ElectionStore electionStore,
            RollbackEvidence rollbackEvidence,
            EntryApplier applier) {
        this.rollbackEvidence = rollbackEvidence;
        this.applier = applier;
        this.environment = environment;
        this.options = options;
        this.clock = clock;
        this.metadata = metadata;
        this.electionStore = electionStore;
        records = new Progress[Membership.MAX_MEMBER_COUNT];
        recordList = Arrays.asList(records);
        Arrays.fill(records, Progress.INITIAL);

        ByteBuffer guardState = metadata.readValue(GUARD_NAME);
        if (guardState == null) {
            markLost("the data directory is empty");
        } else {
            state = DiskState.fromCode(guardState.get());
            records[environment.localIndex()] = Progress.readFrom(guardState);
        }
        checkRollbackEvidence();
        ByteBuffer storedRecords = metadata.readValue(RECORDS_NAME);
        if (storedRecords == null) {
            storedRecords = metadata.readValue(PROGRESS_NAME);
        } else {
            applier.recordCommit(new LogPosition(storedRecords.getLong(), storedRecords.getInt()));
        }
        if (storedRecords != null) {
            List<Progress> stored = new ArrayList<>();
            while (storedRecords.hasRemaining()) {
                stored.add(Progress.readFrom(storedRecords));
            }
            if (environment.members().getMembership().version() == 0
                    && stored.size() != environment.members().getIndexCount()) {
                throw new IllegalStateException("the data directory belongs to a group with memberCount="
                        + stored.size() + ", but the configuration has memberCount="
                        + environment.members().getIndexCount());
            }
            mergeRecords(environment.localIndex(), stored);
        }
    }

    private void checkRollbackEvidence() {
        String evidence = rollbackEvidence.getCopyEvidence();
        RollbackEvidence.Content content = rollbackEvidence.readContent();
        if (content != null) {
            applier.recordCommit(content.committed());
            if (evidence == null && updateLocalRecord().compareLog(content.progress()) < 0) {
                // The files are not a copy that an operator has put there, so the log may be damaged.
                checkHasPeer("the log ends at offset=" + updateLocalRecord().logOffset()
                        + ", but the progress file recorded offset="
                        + content.progress().logOffset()
                        + "; restore the domain, from `carrier backup --from-data` if there is no later backup."
                        + " Deleting the progress file helps only after a revert to a snapshot");
            }
            if (updateLocalRecord().isBehind(content.progress())) {
                evidence = "the disk holds " + updateLocalRecord() + ", but the progress file recorded "
                        + content.progress();
            }
        }
        if (evidence != null && !isOnlyVoter()) {
            markUnverified(evidence);
        }
        rollbackEvidence.renew();
    }

    private void markUnverified(String evidence) {
        checkHasPeer(evidence);
        if (state == DiskState.COMPLETE) {
            LOGGER.warn("Waiting for a leader or for all members, because the data may be an old copy: {}", evidence);
            state = DiskState.UNVERIFIED;
            saveGuardState();
        }
    }

    /** Marks the disk of a member of a new group as complete. */
    static void initializeMetadata(VersionedMetadata metadata) {
        writeGuardState(metadata, DiskState.COMPLETE, Progress.INITIAL);
    }

    /** Returns whether the disk was initialized and is not {@link DiskState#LOST}. */
    static boolean isDiskComplete(VersionedMetadata metadata) {
        ByteBuffer guardState = metadata.readValue(GUARD_NAME);
        return guardState != null && DiskState.fromCode(guardState.get()) != DiskState.LOST;
    }

    /** Returns the last position that the disk has recorded as committed. Releases before adc90eb record none. */
    static @Nullable LogPosition readCommittedPosition(VersionedMetadata metadata) {
        ByteBuffer storedRecords = metadata.readValue(RECORDS_NAME);
        return storedRecords == null ? null : new LogPosition(storedRecords.getLong(), storedRecords.getInt());
    }

    DiskState getState() {
        return state;
    }

    boolean isResyncing() {
        return state != DiskState.COMPLETE;
    }

    /**
     * Returns whether a member that lost its disk is excluded from elections and commits. In a group of two it need not
     * be: the other member holds every committed entry, and votes only for a log that is as complete as its own. With a learner it
     * may not: that one may have been promoted, and have committed entries with this member.
     */
    boolean excludesResyncingMembers() {
        return environment.members().getMemberCount() > 2;
    }

    boolean isExcluded() {
        return state == DiskState.LOST && excludesResyncingMembers();
    }

    Progress getRecord(int memberIndex) {
        return records[memberIndex];
    }

    /** Returns a view of the records, with the local one up to date. Encode it at once. */
    List<Progress> getRecords() {
        updateRollbackEvidence();
        return recordList.subList(0, environment.members().getIndexCount());
    }

    /** Adopts the records that {@code senderIndex} holds, and begins a resync if they show a local loss. */
    void mergeRecords(int senderIndex, List<Progress> senderRecords) {
        Progress local = updateLocalRecord();
        for (int index = 0; index < senderRecords.size(); index++) {
            raiseRecord(index, senderRecords.get(index));
        }
        Progress recorded = environment.localIndex() < senderRecords.size()
                ? senderRecords.get(environment.localIndex())
                : Progress.INITIAL;
        if (local.isBehind(recorded)) {
            markUnverified("the disk holds " + local + ", but member " + senderIndex + " recorded " + recorded);
        }
    }

    /**
     * Stops this member from voting until it has resynced.
     *
     * @throws CorruptDataException if the group has no other member
     */
    void markLost(String cause) {
        checkHasPeer(cause);
        LOGGER.warn("Resyncing after a lost disk: {}", cause);
        state = DiskState.LOST;
        saveGuardState();
    }

    /** A barrier of the previous membership proves nothing: its majority may have been outdated. */
    void handleMembershipChange() {
        resyncOffset = 0;
        if (isResyncing()) {
            checkHasPeer("the other members have been removed");
        }
    }

    private boolean isOnlyVoter() {
        return environment.members().getVoterCount() == 1
                && environment.members().isLocalVoter();
    }

    private void checkHasPeer(String cause) {
        if (isOnlyVoter()) {
            throw new CorruptDataException(
                    "replicated state is lost, and a single-node domain has no peer to copy it from: " + cause);
        }
    }

    /** Makes the local record independent of the log. Call it before the log is truncated. */
    void saveGuardState() {
        writeGuardState(metadata, state, updateLocalRecord());
    }

    /** Accepts a {@link MessageHeader#resyncOffset}, or the offset at which this member gained leadership. */
    void offerResyncOffset(long offset) {
        if (isResyncing() && resyncOffset == 0) {
            resyncOffset = offset;
        }
    }

    /** Ends the resync when it is complete, and persists changed records. Returns the delay until more work is due. */
    long poll() {
        long appliedOffset = applier.getPosition().offset();
        if (isResyncing() && resyncOffset > 0 && appliedOffset >= resyncOffset) {
            LOGGER.info("Resynced from diskState={} at offset={}", state, appliedOffset);
            state = DiskState.COMPLETE;
            resyncOffset = 0;
            saveGuardState();
        }
        if (pendingWrite != null && pendingWrite.isDone()) {
            pendingWrite.join();
            pendingWrite = null;
        }
        if (!recordsChanged) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        long delayMs = lastWriteMs + options.progressWriteIntervalMs() - clock.getElapsedMs();
        if (delayMs > 0 || pendingWrite != null) {
            return delayMs > 0 ? delayMs : WRITE_CHECK_INTERVAL_MS;
        }
        List<Progress> snapshot =
                List.copyOf(recordList.subList(0, environment.members().getIndexCount()));
        LogPosition committed = recordedContent.committed();
        recordsChanged = false;
        lastWriteMs = clock.getElapsedMs();
        pendingWrite = CompletableFuture.runAsync(() -> writeRecords(committed, snapshot), environment.worker());
        return ReplicaClock.NO_DEADLINE_MS;
    }

    /** Makes the next poll persist the records: with a member gone, this one may be the only observer. */
    void expediteWrite() {
        lastWriteMs = 0;
    }

    /** Persists the records on the calling thread. */
    void flushRecords() {
        writeRecords(applier.getCommittedPosition(), getRecords());
    }

    private void writeRecords(LogPosition committed, List<Progress> snapshot) {
        metadata.writeValue(RECORDS_NAME, output -> {
            output.putLong(committed.offset()).putInt(committed.term());
            snapshot.forEach(progress -> progress.writeTo(output));
        });
    }

    /** Precedes every message and ends every poll, so that the evidence covers whatever was acknowledged or applied. */
    void updateRollbackEvidence() {
        Progress progress = updateLocalRecord();
        LogPosition committed = applier.getCommittedPosition();
        boolean commitChanged =
                committed.offset() != recordedContent.committed().offset();
        if (commitChanged || recordedContent.progress().isBehind(progress)) {
            recordsChanged |= commitChanged;
            recordedContent = new RollbackEvidence.Content(progress, committed);
            rollbackEvidence.writeContent(recordedContent);
        }
    }

    private Progress updateLocalRecord() {
        raiseRecord(environment.localIndex(), electionStore.getDurableProgress());
        return records[environment.localIndex()];
    }

    private void raiseRecord(int memberIndex, Progress progress) {
        if (records[memberIndex].isBehind(progress)) {
            records[memberIndex] = records[memberIndex].mergeWith(progress);
            recordsChanged = true;
        }
    }

    private static void writeGuardState(VersionedMetadata metadata, DiskState state, Progress minimumProgress) {
        metadata.writeValue(GUARD_NAME, output -> minimumProgress.writeTo(output.put(state.getCode())));
    }
}
