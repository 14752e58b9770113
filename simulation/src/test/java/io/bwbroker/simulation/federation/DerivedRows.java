package io.bwbroker.simulation.federation;

import static com.google.common.base.Verify.verify;

import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.LedgerChange;
import io.bwbroker.core.model.ledger.Projections;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Decision;
import io.bwbroker.simulation.federation.CommittedLog.Write;
import java.util.ArrayList;
import java.util.List;

/** Reads what a change of the ledger has made visible in {@code history}, and presents it to the checkers as rows. */
record DerivedRows(History history) {
    List<Write> listWrites(LedgerChange change) {
        return switch (change) {
            case LedgerChange.Held held ->
                List.of(
                        new Write(
                                Table.HOLD.createKey(held.hold().getSeq()),
                                held.hold().toHold()),
                        readDecision(held.hold().getSeq()));
            case LedgerChange.Decided decided -> List.of(readDecision(decided.seq()));
            case LedgerChange.Aborted aborted -> List.of(new Write(Table.HOLD.createKey(aborted.holdSeq()), null));
            case LedgerChange.Committed commit -> listCommitWrites(commit);
            case LedgerChange.Freed freed ->
                List.of(new Write(StoreKeys.createAllocationKey(freed.endS(), freed.holdSeq()), null));
            case LedgerChange.Published event -> List.of(readEvent(event.feed(), event.seq()));
        };
    }

    private List<Write> listCommitWrites(LedgerChange.Committed commit) {
        // A later record of the same entry may have changed the rest of the attempt record.
        AttemptRecord attemptRecord =
                Projections.decodeAttemptRecord(commit.hold().getRecord(), commit.commitRecord());
        verify(
                history.findAttemptRecord(commit.hold().getAttemptKey())
                        .getHold()
                        .equals(attemptRecord.getHold()),
                "the ledger has lost %s",
                attemptRecord);
        List<Write> writes = new ArrayList<>();
        writes.add(new Write(Table.HOLD.createKey(commit.hold().getSeq()), null));
        writes.add(new Write(
                StoreKeys.createAllocationKey(
                        commit.hold().getLoad().endS(), commit.hold().getSeq()),
                attemptRecord.getHold().getAllocation()));
        history.scanCharges(
                commit.chargeSeq() - 1,
                charge -> !writes.add(new Write(Table.CHARGE.createKey(charge.getSeq()), charge)));
        writes.add(new Write(Table.ATTEMPT_RECORD.createKey(commit.hold().getAttemptKey()), attemptRecord));
        if (commit.eventSeq() != 0) {
            writes.add(readEvent("", commit.eventSeq()));
        }
        return writes;
    }

    private Write readDecision(long seq) {
        List<Decision> decisions = new ArrayList<>();
        history.scanDecisions(seq - 1, decision -> !decisions.add(decision));
        return new Write(Table.DECISION.createKey(seq), decisions.getFirst());
    }

    private Write readEvent(String feed, long seq) {
        return new Write(
                StoreKeys.createEventKey(feed, seq),
                history.listEvents(feed, seq - 1, 1).getFirst());
    }
}
