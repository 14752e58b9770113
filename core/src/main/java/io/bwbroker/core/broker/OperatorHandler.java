package io.bwbroker.core.broker;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.config.ConfigEditor;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.origin.PendingCalls.PendingCall;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Document;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.LogRecord;
import org.jspecify.annotations.Nullable;

/** Appends what is not signalling: changes of configuration and documents. */
record OperatorHandler(
        DomainState state,
        LeaderLog log,
        BrokerEnvironment environment,
        ConfigChanges configChanges,
        StoreReader reader) {

    void changeConfig(String actor, ConfigChange change, PendingCall<DomainConfig> call) {
        String neighbourId = findDisconnectedDomain(change);
        if (neighbourId != null) {
            new BorderCheck(state, reader, environment, neighbourId, call)
                    .runIfUnused(() -> appendChange(actor, change, call));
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

    /** Returns the domain with which the removal {@code change} ends all sessions, or null. */
    private @Nullable String findDisconnectedDomain(ConfigChange change) {
        if (!change.hasRemoveLink()) {
            return change.hasRemoveDescriptor() ? change.getRemoveDescriptor() : null;
        }
        configChanges.checkUnused(change.getRemoveLink());
        String domainId = state.getDomainId();
        DomainConfig changed =
                ConfigEditor.applyChange(domainId, state.getConfig().getMessage(), change);
        return Iterables.getFirst(
                Sets.difference(
                        state.getConfig().getTopology().getNeighbours(domainId),
                        new Topology(changed.getDirectory()).getNeighbours(domainId)),
                null);
    }

    private void appendChange(String actor, ConfigChange change, PendingCall<DomainConfig> call) {
        PendingEntry entry = configChanges.append(actor, change);
        DomainConfig changed = state.getConfig().getMessage();
        entry.runWhenDurable(() -> call.succeed(changed));
    }
}
