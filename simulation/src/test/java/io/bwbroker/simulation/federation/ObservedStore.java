package io.bwbroker.simulation.federation;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int32Value;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.model.codec.EncodedMessage;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.LedgerChange;
import io.bwbroker.core.model.ledger.Projections;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.simulation.federation.CommittedLog.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The store as a broker sees it: it records the writes of each entry, and reports random keys as not resident. */
final class ObservedStore implements KeyValueStore, LedgerChange.Observer {
    /** Sorts after every table. The count is in the store so that it travels with snapshots. */
    private static final ByteString APPLIED_COUNT_KEY = ByteString.copyFrom(new byte[] {(byte) 0xE0});

    private final KeyValueStore delegate;
    private final SimulatedNode node;
    private final Federation federation;
    private final Set<ByteString> prefetchedKeys = new HashSet<>();
    private List<Write> entryWrites;

    /** The last value of each of the keys of the ledger and the recent attempt records, because a replica may write a checkpoint in the middle of an entry too. */
    private final Map<ByteString, Write> ledgerWrites = new TreeMap<>(ByteString.unsignedLexicographicalComparator());

    private final List<Supplier<List<Write>>> entryEffects = new ArrayList<>();

    ObservedStore(KeyValueStore delegate, SimulatedNode node, Federation federation) {
        this.delegate = delegate;
        this.node = node;
        this.federation = federation;
    }

    static int readAppliedCount(KeyValueStore store) {
        Int32Value count = store.get(APPLIED_COUNT_KEY, Int32Value.parser());
        return count == null ? 0 : count.getValue();
    }

    static void writeAppliedCount(KeyValueStore store, int count) {
        store.put(APPLIED_COUNT_KEY, Int32Value.of(count));
    }

    /** Returns the writes of {@code application}. Writes at any other time fail the test. */
    List<Write> recordWrites(Runnable application) {
        List<Write> writes = new ArrayList<>();
        entryWrites = writes;
        ledgerWrites.clear();
        entryEffects.clear();
        application.run();
        entryWrites = null;
        writes.addAll(ledgerWrites.values());
        return writes;
    }

    /** Returns the writes of the last entry, with the rows that a reader derives from the ledger in place of the ledger's own. */
    List<Write> listVisibleWrites() {
        return entryEffects.stream().flatMap(effect -> effect.get().stream()).toList();
    }

    @Override
    public void onLedgerChange(LedgerChange change) {
        // The ledger has just written the attempt record as a row if its origin has repeated a sequence number.
        if (change instanceof LedgerChange.Committed commit
                && !entryWrites.isEmpty()
                && entryWrites.getLast().value() instanceof AttemptRecord attemptRecord
                && attemptRecord.equals(
                        Projections.decodeAttemptRecord(commit.hold().getRecord(), commit.commitRecord()))) {
            entryEffects.removeLast();
        }
        entryEffects.add(() -> new DerivedRows(new History(delegate)).listWrites(change));
    }

    @Override
    public <T extends MessageLite> T get(ByteString key, Parser<T> parser) {
        return delegate.get(key, parser);
    }

    @Override
    public <T extends MessageLite> void scan(
            ByteString fromKey, ByteString toKey, Parser<T> parser, Predicate<T> visitor) {
        delegate.scan(fromKey, toKey, parser, visitor);
    }

    @Override
    public void insert(ByteString key, MessageLite value) {
        recordWrite(key, value);
        delegate.insert(key, value);
    }

    @Override
    public void put(ByteString key, MessageLite value) {
        // Only the leader rewrites the unchanged header for a read barrier.

        if (!EncodedMessage.decode(value).equals(delegate.get(key, value.getParserForType()))) {
            recordWrite(key, value);
        }
        delegate.put(key, value);
    }

    @Override
    public void delete(ByteString key) {
        recordWrite(key, null);
        delegate.delete(key);
    }

    @Override
    public boolean isResident(ByteString key) {
        return prefetchedKeys.contains(key)
                || !federation
                        .getScheduler()
                        .drawBoolean(federation.getConditions().nonResidentProbability());
    }

    @Override
    public void prefetch(ByteString key, Runnable onLoaded) {
        node.schedule(federation.getScheduler().drawDurationUs(50, 50_000), () -> {
            prefetchedKeys.add(key);
            onLoaded.run();
            prefetchedKeys.remove(key);
        });
    }

    private void recordWrite(ByteString key, MessageLite value) {
        verify(entryWrites != null, "%s wrote key=%s outside applyEntry", node, key);
        Write write = new Write(key, EncodedMessage.decode(value));
        if (key.byteAt(0) < Table.FREED_ALLOCATION.getEndKey().byteAt(0)
                || Table.LOAD_INDEX.containsKey(key)
                || Table.LINK_INDEX.containsKey(key)
                || Table.EVENT_CURSOR.containsKey(key)
                || Table.RECENT_ATTEMPT_RECORD.containsKey(key)) {
            ledgerWrites.put(key, write);
        } else {
            entryWrites.add(write);
            entryEffects.add(() -> List.of(write));
        }
    }
}
