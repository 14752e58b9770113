package io.bwbroker.core.broker;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.ledger.Borders;
import io.bwbroker.core.origin.PendingCalls.PendingCall;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Document;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;

/** Appends what is not signalling: changes of configuration and documents. */
record OperatorHandler(
        DomainState state,
        LeaderLog log,
        BrokerEnvironment environment,
        ConfigChanges configChanges,
        StoreReader reader) {

    void changeConfig(String actor, ConfigChange change, PendingCall<DomainConfig> call) {
        if (change.hasRemoveDescriptor()) {
            removeDescriptor(actor, change, call);
        } else {
            appendChange(actor, change, call);
        }
    }

    void storeDocument(String name, ByteString content, PendingCall<Boolean> call) {
        InvalidInputException.checkRange("length of name", name.length(), 1, Limits.MAX_DETAIL_LENGTH);
        InvalidInputException.checkRange("size of content", content.size(), 0, Limits.MAX_DOCUMENT_BYTES);
        log.append(LogRecord.newBuilder()
                        .setDocument(Document.newBuilder()
                                .setName(name)
                                .setContent(content)
                                .setTimeMs(environment.getDomainTimeMs())))
                .runWhenDurable(() -> call.succeed(true));
    }

    private void removeDescriptor(String actor, ConfigChange change, PendingCall<DomainConfig> call) {
        String neighbourId = change.getRemoveDescriptor();
        long nowS = environment.getDomainTimeMs() / 1000;
        int[] allocationCount = {0};
        Sweep<Hold> sweep = new Sweep<>(
                reader,
                () -> (history, cursor) -> history.listLiveHolds(
                        cursor, nowS, hold -> Borders.crossesBorder(hold, neighbourId), Sweep.PAGE_SIZE),
                _ -> allocationCount[0]++);
        call.onTimeout(() -> {
            sweep.cancel();
            call.runHandler(() -> checkBorderUnused(neighbourId, allocationCount[0]));
        });
        sweep.setCompletionListener(() -> call.runHandler(() -> {
            checkBorderUnused(neighbourId, allocationCount[0]);
            appendChange(actor, change, call);
        }));
        sweep.start();
    }

    private void appendChange(String actor, ConfigChange change, PendingCall<DomainConfig> call) {
        PendingEntry entry = configChanges.append(actor, change);
        DomainConfig changed = state.getConfig().getMessage();
        entry.runWhenDurable(() -> call.succeed(changed));
    }

    /** Without the descriptor there is no session, so nothing on the border could be released. */
    private void checkBorderUnused(String neighbourId, int allocationCount) {
        long count = allocationCount
                + state.getHolds().getHolds().stream()
                        .filter(hold -> Borders.crossesBorder(hold, neighbourId))
                        .count();
        if (count > 0) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT,
                    "id",
                    count + " allocations and holds cross the border with " + neighbourId
                            + "; terminate them, or write the neighbour off");
        }
    }
}
