package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.core.model.codec.LoggedRecord;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.model.ledger.Ledger;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.LogEntry;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.RecoveryState;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.StateHeader;
import io.bwbroker.proto.StateHeaderOrBuilder;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a domain. Only {@link RecordApplier} changes it.
 * Memory holds the calendars and what is in flight; the rest is in the store.
 */
public final class DomainState {
    /** The version of log entries and of the store's rows. Each version reads all earlier ones. */
    public static final int FORMAT_VERSION = 5;

    private final String domainId;
    private final KeyValueStore store;
    private final EventTable events = new EventTable();
    private final ReleaseCalls releaseCalls = new ReleaseCalls();
    private final StateHeader.Builder header = StateHeader.newBuilder();
    private final SecretTable secrets = new SecretTable(header);
    private final DepositTable deposits = new DepositTable(header, secrets);

    private final Ledger ledger;
    private final LoadTable loads;
    private final RecentAttemptRecords recentAttemptRecords;
    private final OpenReservations openReservations;
    private final RecordApplier applier;
    private final ConfigTable configs;

    /** Loads the state from {@code store}. {@code configListener} receives each durable configuration. */
    public DomainState(String domainId, KeyValueStore store, Consumer<DomainConfig> configListener) {
        this(domainId, store, configListener, new LinkTable());
    }

    /** For a tool that only applies durable entries. Its memory does not grow with the reservations, and its calendars and live counts are empty. */
    public static DomainState loadWithoutCalendars(String domainId, KeyValueStore store) {
        return new DomainState(domainId, store, _ -> {}, new LinkTable(/* hasCalendars= */ false));
    }

    private DomainState(String domainId, KeyValueStore store, Consumer<DomainConfig> configListener, LinkTable links) {
        this.domainId = domainId;
        StateHeader storedHeader = store.get(Table.HEADER.getFirstKey(), StateHeader.parser());
        this.ledger = new Ledger(store, Objects.requireNonNullElse(storedHeader, StateHeader.getDefaultInstance()));
        this.loads = new LoadTable(ledger, links);
        this.openReservations = new OpenReservations(store);
        this.recentAttemptRecords = new RecentAttemptRecords(store);
        this.applier = new RecordApplier(
                this,
                header,
                loads,
                new LedgerWriter(header, recentAttemptRecords, events),
                recentAttemptRecords,
                openReservations,
                events,
                deposits,
                new RecoveryApplier(header, loads.links, loads.holds, secrets));
        this.store = store;

        configs = new ConfigTable(domainId, store, loads.links, configListener);
        DomainConfig storedConfig = configs.getActive().getMessage();
        if (storedHeader != null && storedConfig.hasDirectory()) {
            checkFormatVersion("the store", storedHeader.getFormatVersion());
            header.mergeFrom(storedHeader);
            secrets.load(store);
            loads.links.setCapacities(storedConfig);
            loads.load(header.getHorizonS());
            loads.links.setBlockedLinks(header.getRecovery().getBlockedLinksList());
            recentAttemptRecords.load();
            openReservations.load();
            events.load(store);
            configListener.accept(storedConfig);
        }
    }

    public boolean isBootstrapped() {
        return getConfig().getMessage().hasDirectory();
    }

    public ActiveConfig getConfig() {
        return configs.getActive();
    }

    public SecretTable getSecretTable() {
        return secrets;
    }

    public LinkTable getLinks() {
        return loads.links;
    }

    public HoldTable getHolds() {
        return loads.holds;
    }

    public EventTable getEvents() {
        return events;
    }

    public ReleaseCalls getReleaseCalls() {
        return releaseCalls;
    }

    public RecentAttemptRecords getRecentAttemptRecords() {
        return recentAttemptRecords;
    }

    /** Returns null unless the domain is suspended, or has yet to recover from a neighbour. */
    public @Nullable RecoveryState findRecoveryState() {
        return header.hasRecovery() ? header.getRecovery() : null;
    }

    public StateHeader getHeader() {
        return header.build();
    }

    /** Unlike {@link #getHeader}, it copies nothing, and changes with the state. */
    public StateHeaderOrBuilder getHeaderView() {
        return header;
    }

    public LiveCounts getLiveCounts() {
        return loads.getLiveCounts();
    }

    /** Returns the time before which the calendars are pruned, or are about to be. */
    public long getHorizonS() {
        return Math.max(header.getHorizonS(), loads.getPrunedUntilS());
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

    public List<ByteString> listUndecidedChanges(ByteString key) {
        return openReservations.listUndecidedChanges(key);
    }

    public @Nullable ByteString findUndecidedReplacement(Reservation reservation) {
        return openReservations.findUndecidedReplacement(reservation);
    }

    public OverlapTable getOverlaps() {
        return loads.overlaps;
    }

    /** Returns an entry of one record, for {@link #applyDurableEntry}. */
    public static byte[] serializeEntry(LogRecord.Builder record) {
        return LogEntry.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .addRecords(record.build().toByteString())
                .build()
                .toByteArray();
    }

    /** Applies a durable entry that this node did not append as the current leader. */
    public void applyDurableEntry(byte[] serializedEntry) {
        LogEntry entry = RecordCodec.parseMessage(LogEntry.parser(), UnsafeByteOperations.unsafeWrap(serializedEntry));
        checkFormatVersion("a log entry", entry.getFormatVersion());
        Transaction durableTransaction = new Transaction.Direct(store, ledger, entry.getTimeMs());
        if (entry.getRecordsCount() > 0) {
            deposits.beginEntry(entry.getFormatVersion());
            for (ByteString record : entry.getRecordsList()) {
                applyRecord(RecordCodec.decodeLoggedRecord(record), durableTransaction);
            }
            writeHeader(durableTransaction);
        }
        ledger.finishEntry();
    }

    Ledger getLedger() {
        return ledger;
    }

    void applyRecord(LoggedRecord record, Transaction transaction) {
        applier.applyRecord(record, transaction);
    }

    public String getDomainId() {
        return domainId;
    }

    /** Called after the last record of an entry. */
    void writeHeader(Transaction transaction) {
        deposits.finishEntry(transaction);
        releaseCalls.removeExpired(transaction.getTimeMs());
        if (header.getFirstIndexedSeq() == 0) {
            header.setFirstIndexedSeq(header.getDecisionCount() + 1);
        }

        transaction.put(
                Table.HEADER.getFirstKey(),
                header.setFormatVersion(FORMAT_VERSION).build());
    }

    void resetHeader(StateHeader earlierHeader) {
        header.clear().mergeFrom(earlierHeader);
    }

    void setPendingActions(Supplier<Stream<Runnable>> actions) {
        loads.setPendingActions(actions);
    }

    ConfigTable getConfigTable() {
        return configs;
    }

    private static void checkFormatVersion(String source, int formatVersion) {
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
            throw new IllegalStateException(
                    source + " has formatVersion=" + formatVersion + ", but this release reads 1 to " + FORMAT_VERSION);
        }
    }
}
