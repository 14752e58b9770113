package io.bwbroker.core.witness;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.WitnessReport.State;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.origin.flow.DepositProgress;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.core.signalling.SessionTable;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.witness.WitnessSession.Position;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.StateHeader;
import io.bwbroker.proto.WitnessSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replicates deposits and positions to the witnesses, and tells when a write quorum has stored them. Without a quorum of current witnesses
 * it waits for those that are current, so the domain keeps answering with its own majority.
 */
public final class WitnessReplicator implements DepositProgress {
    private record Waiter(long recordCount, Runnable action) {}

    private record DepositWaiter(long depositId, Runnable action) {}

    private final class SessionSource implements WitnessSession.Source {
        @Override
        public long getDurableId() {
            return durableId;
        }

        @Override
        public Position getPosition() {
            return position;
        }

        @Override
        public DepositChunk findSkippedChunk(String witnessId) {
            return table.getSet().getMemberIdsList().stream()
                    .filter(id -> !id.equals(witnessId))
                    .map(id -> neighbours.getEvidence(id).getLastDroppedDeposit())
                    .min(Comparator.comparingLong(DepositChunk::getId))
                    .filter(chunk -> chunk.getId() < durableId
                            && deposits.getKeyring().hasSignedDeposit(chunk)
                            && neighbours.getFeatureLevels().hasLevel(witnessId, DepositStore.WINDOW_FEATURE_LEVEL))
                    .orElse(DepositChunk.getDefaultInstance());
        }

        @Override
        public void onRequestSent() {
            timeoutCheck.ensureScheduled();
        }
    }

    private final DomainState state;
    private final StoreReader reader;
    private final BorderChannel channel;
    private final DepositReader deposits;
    private final SessionTable neighbours;
    private final WitnessTable table;
    private final Supplier<ByteString> positionSigner;
    private final SessionSource source = new SessionSource();
    private final Scheduler.PeriodicCheck timeoutCheck;
    private final Map<String, WitnessSession> sessionsByWitness = new TreeMap<>();
    private final Deque<Waiter> positionWaiters = new ArrayDeque<>();
    private final Deque<DepositWaiter> depositWaiters = new ArrayDeque<>();
    private final List<Runnable> listeners = new ArrayList<>();

    private Position position = new Position(ByteString.EMPTY, 0, false);
    /** Of the latest position, which may not be durable yet. */
    private long publishedRecordCount;

    private long durableId;
    private boolean backfillPending;

    /** {@code positionSigner} returns the present position, or the empty string while the witnesses must keep an earlier one. */
    public WitnessReplicator(
            DomainState state,
            StoreReader reader,
            BorderChannel channel,
            SessionTable neighbours,
            WitnessTable table,
            Supplier<ByteString> positionSigner) {
        this.state = state;
        this.reader = reader;
        this.channel = channel;
        this.deposits = new DepositReader(reader, new Keyring(state.getSecretTable()));
        this.neighbours = neighbours;
        this.table = table;
        this.positionSigner = positionSigner;
        timeoutCheck = reader.scheduler().createPeriodicCheck(this::checkTimeouts);
        listeners.add(this::advanceDepositWaiters);
        reader.log().setDepositBarrier(action -> {
            depositWaiters.add(new DepositWaiter(readDurableId(), action));
            advanceDepositWaiters();
        });
    }

    private void advanceDepositWaiters() {
        while (!depositWaiters.isEmpty() && !isAwaited(depositWaiters.getFirst().depositId)) {
            depositWaiters.removeFirst().action.run();
        }
    }

    @Override
    public long readDurableId() {
        StateHeader stored = reader.store().get(Table.HEADER.getFirstKey(), StateHeader.parser());
        return stored == null ? 0 : stored.getLastDepositId();
    }

    /** Also covers the entries that are closed and not yet durable. */
    long getLastId() {
        return state.getHeaderView().getLastDepositId();
    }

    @Override
    public boolean isAwaited(long id) {
        return id > 0 && awaitsQuorum(session -> session.hasDeposit(id));
    }

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Runs {@code action} once the witnesses have stored a position that would reveal the loss of the present state. */
    public void runWhenPositionStored(Runnable action) {
        positionWaiters.add(new Waiter(state.getHeaderView().getRecordCount(), action));
        advancePositionWaiters();
    }

    /** Sends the present position to the witnesses, once it is durable. */
    public void publishPosition() {
        Position next = new Position(
                positionSigner.get(),
                state.getHeaderView().getRecordCount(),
                !state.getHeaderView().getRecovery().getSuspended());
        publishedRecordCount = next.recordCount();
        reader.log().runWhenAllDurable(() -> {
            position = next;
            for (WitnessSession session : sessionsByWitness.values()) {
                if (positionWaiters.isEmpty() || !session.requestPosition()) {
                    session.announcePosition();
                }
            }
        });
    }

    /** Tells a former witness of the present set, because a restore to an earlier state may hear only former ones. */
    public void updateFormerWitness(String neighbourId, WitnessSet knownSet) {
        if (knownSet.getVersion() < table.getSet().getVersion()) {
            sendSinglePosition(neighbourId);
        }
    }

    /** Sends the present position once it is durable. Returns false instead if there is none, or if {@code neighbourId} gets every position. */
    public boolean sendSinglePosition(String neighbourId) {
        ByteString signed = sessionsByWitness.containsKey(neighbourId) ? ByteString.EMPTY : positionSigner.get();
        if (!signed.isEmpty()) {
            reader.log()
                    .runWhenAllDurable(() -> channel.sendMessage(
                            neighbourId, BorderMessage.newBuilder().setSignedPosition(signed)));
        }
        return !signed.isEmpty();
    }

    void onEntryDurable() {
        if (backfillPending) {
            backfillPending = false;
            sessionsByWitness.values().forEach(session -> session.scheduleBackfill(getLastId()));
        }
        if (durableId != getLastId()) {
            durableId = readDurableId();
            sessionsByWitness.values().forEach(WitnessSession::sendDeposits);
        }
    }

    /** A recovery has appended a chunk, which a witness with a later one may lack. */
    public void onChunkImported() {
        backfillPending = true;
    }

    /** Forgets what {@code neighbourId} has acknowledged, which it may have lost by its next session. */
    void closeSession(String neighbourId) {
        WitnessSession ended = sessionsByWitness.remove(neighbourId);
        if (ended != null) {
            ended.close();
        }
    }

    /** Opens and closes sessions, after a change of the witnesses or of the connected neighbours. */
    void updateSessions() {
        Set<String> recipientIds = table.listRecipients();
        for (String id : List.copyOf(sessionsByWitness.keySet())) {
            if (!recipientIds.contains(id)) {
                closeSession(id);
            }
        }
        boolean hasOpened = false;
        for (String id : recipientIds) {
            // A position overwrites the previous one, so it goes only to a neighbour whose evidence was examined.
            if (!sessionsByWitness.containsKey(id) && neighbours.isConnected(id) && neighbours.isHeard(id)) {
                openSession(id);
                hasOpened = true;
            }
        }
        if (hasOpened) {
            publishPosition();
        }
    }

    /** Handles {@code message} if it answers a deposit or a position. */
    void onAnswer(String neighbourId, BorderMessage message) {
        if (message.hasLastDroppedDeposit()) {
            neighbours.setEvidence(
                    neighbourId,
                    neighbours.getEvidence(neighbourId).toBuilder()
                            .setLastDroppedDeposit(message.getLastDroppedDeposit())
                            .build());
        }
        WitnessSession session = sessionsByWitness.get(neighbourId);
        if (session == null) {
            return;
        }
        switch (message.getKindCase()) {
            case DEPOSIT_ACKNOWLEDGEMENT -> session.onAcknowledgement(message.getDepositAcknowledgement());
            case DEPOSIT_BACKFILL_ANSWER -> session.onBackfillAnswer(message.getDepositBackfillAnswer());
            case STORED_POSITION_ID -> session.onPositionStored(message.getStoredPositionId());
            case DEPOSIT_QUOTA_EXCEEDED -> {
                channel.environment()
                        .logEvent(
                                "deposit_quota_exceeded",
                                "",
                                neighbourId + " stores no more deposits of this domain; ask it to upgrade");
                session.onQuotaExceeded();
            }
            default -> {}
        }
        notifyListeners();
    }

    @Nullable
    WitnessSession findSession(String witnessId) {
        return sessionsByWitness.get(witnessId);
    }

    /** Returns false if {@code ids} is empty. */
    boolean hasCurrentQuorum(List<String> ids) {
        long currentCount = ids.stream()
                .map(sessionsByWitness::get)
                .filter(session -> session != null && session.getState() == State.CURRENT)
                .count();
        return currentCount > 0 && WitnessTable.isWriteQuorum((int) currentCount, ids.size());
    }

    private void openSession(String witnessId) {
        WitnessSession session = new WitnessSession(reader, channel, deposits, source, witnessId, getLastId());
        sessionsByWitness.put(witnessId, session);
        // Only a domain that has lost data can have left a gap.
        if (state.getHeaderView().getIncarnation() != 0) {
            session.scheduleBackfill(getLastId());
        }
        session.sendDeposits();
    }

    private boolean awaitsQuorum(Predicate<WitnessSession> hasStored) {
        WitnessSet set = table.getSet();
        if (set.getMemberIdsCount() == 0 && set.getNextMemberIdsCount() == 0) {
            return awaitsQuorum(sessionsByWitness.keySet(), hasStored);
        }
        return awaitsQuorum(set.getMemberIdsList(), hasStored) || awaitsQuorum(set.getNextMemberIdsList(), hasStored);
    }

    private boolean awaitsQuorum(Collection<String> ids, Predicate<WitnessSession> hasStored) {
        int storedCount = 0;
        boolean expectsAnswer = false;
        for (String id : ids) {
            WitnessSession session = sessionsByWitness.get(id);
            if (session != null && hasStored.test(session)) {
                storedCount++;
            } else {
                expectsAnswer |= session != null && session.getState() == State.CURRENT;
            }
        }
        return expectsAnswer && !WitnessTable.isWriteQuorum(storedCount, ids.size());
    }

    /** A suspended domain waits for nothing, because a rollback of it leads to a recovery anyway. */
    private void advancePositionWaiters() {
        while (!positionWaiters.isEmpty()) {
            long recordCount = positionWaiters.getFirst().recordCount;
            if (state.getHeaderView().getRecovery().getSuspended()
                    || !awaitsQuorum(session -> session.hasPosition(recordCount))) {
                positionWaiters.removeFirst().action.run();
                continue;
            }
            if (recordCount > publishedRecordCount) {
                publishPosition();
            } else if (recordCount <= position.recordCount()) {
                sessionsByWitness.values().forEach(WitnessSession::requestPosition);
            }
            return;
        }
    }

    private boolean checkTimeouts() {
        boolean isBusy = false;
        for (WitnessSession session : sessionsByWitness.values()) {
            isBusy |= session.checkTimeouts();
        }
        notifyListeners();
        return isBusy;
    }

    void notifyListeners() {
        advancePositionWaiters();
        listeners.forEach(Runnable::run);
    }
}
