package io.bwbroker.core.witness;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.SessionTable;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.BorderMessage;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Creates the components of this package for one leadership, and dispatches sessions and messages to them. See docs/internals/recovery.md. */
public final class Witnesses {
    private final DomainState state;
    private final BooleanSupplier isStateVerified;
    private final DepositStore store;
    private final WitnessReplicator replicator;
    private final WitnessSelector selector;
    private final AbsenceTracker absences;

    /** The version of the configuration at the last review, or -1 if the state was not verified. */
    private long reviewedConfigVersion = -1;

    /** The parameters are those of the components. */
    public Witnesses(
            DomainState state,
            StoreReader reader,
            BorderChannel channel,
            BrokerOptions options,
            SessionTable sessions,
            WitnessTable table,
            Supplier<ByteString> positionSigner,
            ToLongFunction<String> absenceMs,
            BooleanSupplier isStateVerified) {
        this.state = state;
        this.isStateVerified = isStateVerified;
        store = new DepositStore(state, reader, channel, sessions.getFeatureLevels(), options.maxDepositBytes());
        replicator = new WitnessReplicator(state, reader, channel, sessions, table, positionSigner);
        selector = new WitnessSelector(
                state.getDomainId(),
                channel.environment(),
                reader.scheduler(),
                sessions,
                table,
                replicator,
                isStateVerified);
        absences = new AbsenceTracker(
                reader.scheduler(), sessions, table, replicator, absenceMs, isStateVerified, selector::reviewWitnesses);
    }

    public DepositStore getStore() {
        return store;
    }

    public WitnessReplicator getReplicator() {
        return replicator;
    }

    public WitnessSelector getSelector() {
        return selector;
    }

    public AbsenceTracker getAbsences() {
        return absences;
    }

    public void onEntryDurable() {
        replicator.onEntryDurable();
        long configVersion =
                isStateVerified.getAsBoolean() ? state.getHeaderView().getConfigVersion() : -1;
        if (configVersion != reviewedConfigVersion) {
            boolean wasVerified = reviewedConfigVersion >= 0;
            reviewedConfigVersion = configVersion;
            absences.reviewAbsences();
            selector.reviewWitnesses();
            if (!wasVerified) {
                // The position now attests that the witnesses have all deposits.
                replicator.publishPosition();
            }
        }
    }

    public void onNeighbourConnected(String neighbourId) {
        replicator.closeSession(neighbourId);
        absences.onNeighbourConnected(neighbourId);
        selector.reviewWitnesses();
    }

    public void onNeighbourDisconnected(String neighbourId) {
        replicator.closeSession(neighbourId);
        replicator.notifyListeners();
        absences.scheduleReview();
    }

    /** Ignores {@code message} unless it carries or answers a deposit or a position. */
    public void onBorderMessage(String neighbourId, BorderMessage message) {
        switch (message.getKindCase()) {
            case DEPOSIT_BATCH -> store.onBatch(neighbourId, message.getDepositBatch());
            case DEPOSIT_BACKFILL_BATCH -> store.onBackfillBatch(neighbourId, message.getDepositBackfillBatch());
            case SIGNED_POSITION -> store.onPosition(neighbourId, message);
            default -> replicator.onAnswer(neighbourId, message);
        }
    }
}
