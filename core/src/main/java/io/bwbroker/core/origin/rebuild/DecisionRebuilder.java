package io.bwbroker.core.origin.rebuild;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.DecisionRecord;
import io.bwbroker.proto.DepositedRow;
import io.bwbroker.proto.LogRecord;
import java.util.ArrayList;
import java.util.List;

/** Lists the deposited decisions without a charge again: refusals, admitted probes and aborted holds. Each keeps its time, and gets a new seq. */
public record DecisionRebuilder(DomainState state, StoreReader reader) {
    public void importDecision(long depositId, Decision decision) {
        LeaderLog log = reader.log();
        // A hold of a backup is aborted, and so deposited, once more after each restore.
        ByteString key = Table.DECISION.createKey(
                ByteString.copyFromUtf8(decision.getAttempt() + ' ' + decision.getTimeMs() + decision.getReason()));
        if (Deposits.getRow(log::find, key).getDepositId() != 0 || isListed(decision)) {
            return;
        }
        log.appendAtomically(() -> {
            log.append(LogRecord.newBuilder()
                    .setDepositedRow(DepositedRow.newBuilder().setKey(key).setDepositId(depositId)));
            log.append(LogRecord.newBuilder()
                    .setDecision(DecisionRecord.newBuilder()
                            .setDecision(decision.toBuilder().setSeq(state.getNextDecisionSeq())))
                    .setSkipsDeposit(true));
        });
    }

    /** Only the decision of a hold precedes its deposit, so that the restored ledger can have it. */
    private boolean isListed(Decision decision) {
        List<Decision> listed = new ArrayList<>();
        if (decision.getReason().isEmpty() && decision.getSeq() < state.getNextDecisionSeq()) {
            new History(reader.store()).scanDecisions(decision.getSeq() - 1, first -> !listed.add(first));
        }
        return listed.contains(decision);
    }
}
