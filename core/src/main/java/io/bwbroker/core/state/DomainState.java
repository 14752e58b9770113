package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.config.ConfigEditor;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.AdoptionRecord;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.BootstrapRecord;
import io.bwbroker.proto.CommitRecord;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.DecisionRecord;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.LogEntry;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.RecoveryChange;
import io.bwbroker.proto.RecoveryState;
import io.bwbroker.proto.ReleaseRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.StateHeader;
import java.util.Collection;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a domain. Only {@link #applyRecord} changes it, in the same way on the leader and on
 * followers, and without reading the store. Memory holds the calendars and what is in flight; the rest is in the store.
 */
public final class DomainState {
    /** The version of log entries and of the store's rows. Each version reads all earlier ones. */
    public static final int FORMAT_VERSION = 2;

    /** Format version 1 logged a neighbour's unknown fields, nested as deeply as a signal allows. */
    private static final int MAX_ENTRY_NESTING = 128;

    /** The change that a record makes to the hold table and to the two loads of a hold's links: 1, 0 or -1 each. */
    private enum Transition {
        PLACE(1, 1, 0),
        ABORT(-1, -1, 0),
        COMMIT(-1, 0, 1),
        ADOPT(0, 1, 1),
        RELEASE(0, -1, -1);

        final int holdSign;
        final int totalSign;
        final int committedSign;

        Transition(int holdSign, int totalSign, int committedSign) {
            this.holdSign = holdSign;
            this.totalSign = totalSign;
            this.committedSign = committedSign;
        }
    }

    private record Reversal(DomainState state, Hold hold, Transition transition) implements Runnable {
        @Override
        public void run() {
            state.changeTables(hold, transition, -1);
        }
    }

    private final String domainId;
    private final Consumer<DomainConfig> configListener;
    private final KeyValueStore store;
    private final Transaction.Direct committedTransaction;
    private final LinkTable links = new LinkTable();
    private final HoldTable holds = new HoldTable();
    private final WitnessTable witnesses = new WitnessTable();
    private final OverlapTable overlaps = new OverlapTable(links);
    private final OpenReservations openReservations = new OpenReservations();
    private StateHeader.Builder header = StateHeader.newBuilder();
    private ActiveConfig config;
    private LiveCounts liveCounts = new LiveCounts();
    /** The horizon of the calendars. It follows that of {@code header} when its record commits. */
    private long prunedUntilS;
    /** The rollback actions of the records that this node has applied as the leader and that are not committed. */
    private Supplier<Stream<Runnable>> uncommittedActions = Stream::empty;

    /** Loads the state from {@code store}. {@code configListener} receives each committed configuration. */
    public DomainState(String domainId, KeyValueStore store, Consumer<DomainConfig> configListener) {
        this.domainId = domainId;
        this.configListener = configListener;
        this.store = store;
        this.committedTransaction = new Transaction.Direct(store);
        StateHeader storedHeader = store.get(Table.HEADER.getFirstKey(), StateHeader.parser());
        DomainConfig storedConfig = store.get(Table.CONFIG.getFirstKey(), DomainConfig.parser());
        config = new ActiveConfig(
                domainId, Objects.requireNonNullElse(storedConfig, DomainConfig.getDefaultInstance()), links);
        if (storedHeader != null && storedConfig != null) {
            checkFormatVersion("the store", storedHeader.getFormatVersion());
            header = storedHeader.toBuilder();
            loadLiveState();
            configListener.accept(storedConfig);
        }
    }

    public boolean isBootstrapped() {
        return config.getMessage().hasDirectory();
    }

    public ActiveConfig getConfig() {
        return config;
    }

    public LinkTable getLinks() {
        return links;
    }

    public HoldTable getHolds() {
        return holds;
    }

    public WitnessTable getWitnesses() {
        return witnesses;
    }

    /** Returns null unless the domain is suspended, or has yet to recover from a neighbour. */
    public @Nullable RecoveryState findRecoveryState() {
        return header.hasRecovery() ? header.getRecovery() : null;
    }

    public StateHeader getHeader() {
        return header.build();
    }

    public LiveCounts getLiveCounts() {
        return liveCounts;
    }

    /** Returns the time before which the calendars are pruned, or are about to be. */
    public long getHorizonS() {
        return Math.max(header.getHorizonS(), prunedUntilS);
    }

    public long getNextDecisionSeq() {
        return header.getDecisionCount() + 1;
    }

    public Collection<Reservation> getOpenReservations() {
        return openReservations.listAll();
    }

    public @Nullable Reservation findOpenReservation(ByteString reservationKey) {
        return openReservations.find(reservationKey);
    }

    public @Nullable ByteString findUndecidedChange(ByteString reservationKey) {
        return openReservations.findUndecidedChange(reservationKey);
    }

    public OverlapTable getOverlaps() {
        return overlaps;
    }

    /** Returns an entry of one record, for {@link #applyCommittedEntry}. */
    public static byte[] serializeEntry(LogRecord.Builder record) {
        return LogEntry.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .addRecords(record)
                .build()
                .toByteArray();
    }

    /** Applies a committed entry that this node did not append as the current leader. */
    public void applyCommittedEntry(byte[] serializedEntry) {
        LogEntry entry;
        try {
            CodedInputStream input = CodedInputStream.newInstance(serializedEntry);
            input.setRecursionLimit(MAX_ENTRY_NESTING);
            entry = LogEntry.parser().parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a committed log entry is malformed", e);
        }
        checkFormatVersion("a log entry", entry.getFormatVersion());
        for (LogRecord record : entry.getRecordsList()) {
            applyRecord(record, committedTransaction);
        }
        if (entry.getRecordsCount() > 0) {
            writeHeader(committedTransaction);
        }
    }

    /** The caller reverts the header on a rollback, and writes it after the last record of an entry. */
    void applyRecord(LogRecord record, Transaction transaction) {
        switch (record.getRecordCase()) {
            case HOLD -> applyHold(record.getHold(), transaction);
            case COMMIT -> applyCommit(record.getCommit(), transaction);
            case ABORT_HOLD -> resolveHold(record.getAbortHold(), Transition.ABORT, transaction);
            case DECISION -> applyDecision(record.getDecision(), transaction);
            case RELEASE -> applyRelease(record.getRelease(), transaction);
            case CREDIT -> applyCredit(record.getCredit(), transaction);
            case ADOPTION -> applyAdoption(record.getAdoption(), transaction);
            case RECOVERY_CHANGE -> applyRecoveryChange(record.getRecoveryChange());
            case VERIFIED_TIME_S -> header.setVerifiedTimeS(record.getVerifiedTimeS());
            case RELATIONS_INDEXED -> header.setRelationsIndexed(true);
            case COMPLETE_RESERVATION -> openReservations.complete(record.getCompleteReservation(), transaction);
            case BOOTSTRAP -> applyBootstrap(record.getBootstrap(), transaction);
            case CONFIG_CHANGE -> applyConfigChange(record.getConfigChange(), transaction);
            case HORIZON_S -> {
                header.setHorizonS(record.getHorizonS());
                transaction.onCommit(() -> moveHorizon(record.getHorizonS()));
            }
            case DOCUMENT ->
                transaction.put(Table.DOCUMENT.createKey(record.getDocument().getNameBytes()), record.getDocument());
            case GROUP ->
                transaction.put(
                        StoreKeys.createGroupKey(
                                record.getGroup().getCustomer(),
                                record.getGroup().getGroupId()),
                        record.getGroup());
            case RECORD_NOT_SET -> {}
        }
        if (record.hasReservation()) {
            openReservations.put(record.getReservation(), transaction);
        }
        for (int i = 0; i < record.getRelatedReservationsCount(); i++) {
            openReservations.put(record.getRelatedReservations(i), transaction);
        }
    }

    void writeHeader(Transaction transaction) {
        transaction.put(
                Table.HEADER.getFirstKey(),
                header.setFormatVersion(FORMAT_VERSION).build());
    }

    void resetHeader(StateHeader earlierHeader) {
        header = earlierHeader.toBuilder();
    }

    void setUncommittedActions(Supplier<Stream<Runnable>> actions) {
        uncommittedActions = actions;
    }

    /** A horizon moves back after wrong clocks. The store keeps every allocation, so the calendars are loaded again. */
    private void moveHorizon(long horizonS) {
        if (horizonS < prunedUntilS) {
            loadCalendars(horizonS);
        } else {
            pruneCalendars(horizonS);
        }
    }

    private void pruneCalendars(long horizonS) {
        prunedUntilS = horizonS;
        links.prune(horizonS);
        liveCounts.prune(horizonS);
    }

    private void loadCalendars(long horizonS) {
        links.clearLoads();
        liveCounts = new LiveCounts();
        pruneCalendars(horizonS);
        new History(store).scanAllocations(horizonS, allocation -> {
            addLoad(allocation, 1, 1);
            return true;
        });
        scanStoredHolds(hold -> addLoad(hold.getAllocation(), 1, 0));
        overlaps.subtractLoads();
        uncommittedActions.get().forEach(action -> {
            if (action instanceof Reversal(var _, Hold hold, Transition transition)) {
                addLoad(hold.getAllocation(), transition.totalSign, transition.committedSign);
            }
        });
    }

    private void scanStoredHolds(Consumer<Hold> visitor) {
        store.scan(Table.HOLD.getFirstKey(), Table.HOLD.getEndKey(), Hold.parser(), hold -> {
            visitor.accept(hold);
            return true;
        });
    }

    private void loadLiveState() {
        links.setCapacities(config.getMessage());
        overlaps.load(store);
        loadCalendars(header.getHorizonS());
        scanStoredHolds(holds::add);
        witnesses.load(store);
        openReservations.load(store);
    }

    private void applyHold(Hold hold, Transaction transaction) {
        overlaps.onHoldPlaced(hold, transaction);
        links.checkRoom(hold.getAllocation());
        applyTransition(hold, Transition.PLACE, transaction);
        transaction.insert(Table.HOLD.createKey(hold.getDecision().getSeq()), hold);
        insertDecision(hold.getDecision(), transaction);
    }

    private void applyCommit(CommitRecord commit, Transaction transaction) {
        Hold hold = resolveHold(commit.getHoldSeq(), Transition.COMMIT, transaction);
        appendAllocation(hold, transaction);
        appendCharge(hold, commit, transaction);
    }

    private static void appendAllocation(Hold hold, Transaction transaction) {
        Allocation allocation = hold.getAllocation();
        appendRow(
                StoreKeys.createAllocationKey(
                        allocation.getEndS(), hold.getDecision().getSeq()),
                allocation,
                transaction);
    }

    private void appendCharge(Hold hold, CommitRecord commit, Transaction transaction) {
        long seq = header.getChargeCount() + 1;
        header.setChargeCount(seq);
        appendRow(
                Table.CHARGE.createKey(seq),
                Billing.createCharge(seq, hold, commit.getDownstreamOffersList(), commit.getTimeMs()),
                transaction);
        Segment segment = Segment.newBuilder()
                .setHold(hold)
                .addAllDownstreamOffers(commit.getDownstreamOffersList())
                .addAllCommitReceipts(commit.getReceiptsList())
                .build();
        appendSegment(hold.getAttempt(), segment, transaction);
        witnesses.addCommit(segment, transaction);
    }

    /** The leader has checked the room from its own time on. A reservation that is released in the same record needs none. */
    private void applyAdoption(AdoptionRecord adoption, Transaction transaction) {
        header.setRecoveredCount(header.getRecoveredCount() + 1);
        if (adoption.hasHold()) {
            Hold hold = adoption.getHold();
            if (adoption.getReplacesHold()) {
                resolveHold(hold.getDecision().getSeq(), Transition.ABORT, transaction);
            } else {
                insertDecision(hold.getDecision(), transaction);
            }
            applyTransition(hold, Transition.ADOPT, transaction);
            if (!adoption.hasRelease()) {
                appendAllocation(hold, transaction);
            }
            appendCharge(hold, adoption.getCommit(), transaction);
        }
        if (adoption.hasRelease()) {
            applyRelease(adoption.getRelease(), transaction);
        } else if (adoption.hasCredit()) {
            applyCredit(adoption.getCredit(), transaction);
        }
    }

    private void applyRecoveryChange(RecoveryChange change) {
        if (header.getRecovery().getSuspended() && !change.getState().getSuspended()) {
            header.setSuspendedUntilMs(change.getTimeMs());
        }
        if (change.hasState()) {
            header.setRecovery(change.getState());
        } else {
            header.clearRecovery();
        }
    }

    private void applyDecision(DecisionRecord record, Transaction transaction) {
        if (record.hasAbortedHoldSeq()) {
            resolveHold(record.getAbortedHoldSeq(), Transition.ABORT, transaction);
        }
        if (record.hasDecision()) {
            insertDecision(record.getDecision(), transaction);
        }
        if (record.hasRefusal()) {
            appendSegment(
                    record.getAttempt(),
                    Segment.newBuilder().setRefusal(record.getRefusal()).build(),
                    transaction);
        }
    }

    private void applyRelease(ReleaseRecord release, Transaction transaction) {
        Hold hold = release.getSegment().getHold();
        applyTransition(hold, Transition.RELEASE, transaction);
        overlaps.onAllocationReleased(hold.getDecision().getSeq(), transaction);
        witnesses.addRelease(release.getSegment(), transaction);
        if (release.hasCredit()) {
            insertCredit(release, transaction);
        } else {
            transaction.insert(Table.PENDING_CREDIT.createKey(hold.getDecision().getSeq()), hold);
        }
        transaction.delete(StoreKeys.createAllocationKey(
                hold.getAllocation().getEndS(), hold.getDecision().getSeq()));
        transaction.put(Table.SEGMENT.createKey(hold.getAttempt()), release.getSegment());
    }

    private void applyCredit(ReleaseRecord release, Transaction transaction) {
        Hold hold = release.getSegment().getHold();
        insertCredit(release, transaction);
        transaction.delete(Table.PENDING_CREDIT.createKey(hold.getDecision().getSeq()));
        transaction.put(Table.SEGMENT.createKey(hold.getAttempt()), release.getSegment());
    }

    private void insertCredit(ReleaseRecord release, Transaction transaction) {
        LedgerEntry credit = release.getCredit();
        witnesses.addCredit(release.getSegment(), transaction);
        header.setCreditCount(checkNextSeq("credit", credit.getSeq(), header.getCreditCount()));
        appendRow(Table.CREDIT.createKey(credit.getSeq()), credit, transaction);
    }

    private void applyBootstrap(BootstrapRecord bootstrap, Transaction transaction) {
        header.setFormatVersion(FORMAT_VERSION)
                .setMacKeyHigh(bootstrap.getMacKeyHigh())
                .setMacKeyLow(bootstrap.getMacKeyLow());
        putConfig(bootstrap.getConfig(), transaction);
    }

    private void applyConfigChange(ConfigChangeEntry entry, Transaction transaction) {
        header.setConfigChangeCount(checkNextSeq("config change", entry.getSeq(), header.getConfigChangeCount()));
        transaction.insert(Table.CONFIG_CHANGE.createKey(entry.getSeq()), entry);
        putConfig(ConfigEditor.applyChange(domainId, config.getMessage(), entry.getChange()), transaction);
    }

    private void putConfig(DomainConfig newConfig, Transaction transaction) {
        ActiveConfig previous = config;
        activateConfig(config.withMessage(newConfig));
        transaction.onRollback(() -> activateConfig(previous));
        transaction.put(Table.CONFIG.getFirstKey(), newConfig);
        transaction.onCommit(() -> configListener.accept(newConfig));
    }

    private void activateConfig(ActiveConfig newConfig) {
        config = newConfig;
        links.setCapacities(newConfig.getMessage());
    }

    private Hold resolveHold(long seq, Transition transition, Transaction transaction) {
        Hold hold = holds.get(seq);
        applyTransition(hold, transition, transaction);
        transaction.delete(Table.HOLD.createKey(seq));
        overlaps.onHoldResolved(hold, transaction);
        return hold;
    }

    private void insertDecision(Decision decision, Transaction transaction) {
        header.setDecisionCount(checkNextSeq("decision", decision.getSeq(), header.getDecisionCount()));
        appendRow(Table.DECISION.createKey(decision.getSeq()), decision, transaction);
    }

    private static void appendRow(ByteString key, MessageLite value, Transaction transaction) {
        transaction.append(key, value, /* visible= */ false);
    }

    private static void appendSegment(ByteString attempt, Segment segment, Transaction transaction) {
        transaction.append(Table.SEGMENT.createKey(attempt), segment, /* visible= */ true);
    }

    private void applyTransition(Hold hold, Transition transition, Transaction transaction) {
        changeTables(hold, transition, 1);
        transaction.onRollback(new Reversal(this, hold, transition));
    }

    /** {@code direction} is 1 to make the transition and -1 to revert it. */
    private void changeTables(Hold hold, Transition transition, int direction) {
        if (transition.holdSign == direction) {
            holds.add(hold);
        } else if (transition.holdSign == -direction) {
            holds.remove(hold);
        }
        addLoad(hold.getAllocation(), direction * transition.totalSign, direction * transition.committedSign);
    }

    private void addLoad(Allocation allocation, int totalSign, int committedSign) {
        links.addLoad(allocation, totalSign, committedSign);
        liveCounts.add(allocation, totalSign);
    }

    private static long checkNextSeq(String kind, long seq, long count) {
        if (seq != count + 1) {
            throw new IllegalStateException(kind + " seq=" + seq + " does not follow count=" + count);
        }
        return seq;
    }

    private static void checkFormatVersion(String source, int formatVersion) {
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
            throw new IllegalStateException(
                    source + " has formatVersion=" + formatVersion + ", but this release reads 1 to " + FORMAT_VERSION);
        }
    }
}
