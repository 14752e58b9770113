package io.bwbroker.core.broker;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.config.ConfigEditor;
import io.bwbroker.core.disruption.RelayedOutages;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.witness.WitnessReplicator;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Document;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.LogRecord;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Appends what is not signalling: changes of configuration and documents. */
record OperatorHandler(
        DomainState state,
        LeaderLog log,
        BrokerEnvironment environment,
        ConfigChanges configChanges,
        StoreReader reader,
        RelayedOutages relayedOutages,
        WitnessReplicator witnesses) {

    void changeConfig(String actor, ConfigChange change, PendingCall<DomainConfig> call) {
        String neighbourId = findDisconnectedDomain(change);
        if (neighbourId != null) {
            new BorderCheck(
                            state,
                            reader,
                            environment,
                            relayedOutages,
                            neighbourId,
                            change.hasRemoveLink()
                                    ? ImmutableSet.copyOf(
                                            state.getConfig().getTopology().listOwnedLinks(neighbourId))
                                    : ImmutableSet.of(),
                            call)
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

    /** Returns the domain with which the removal {@code change} may end all sessions, or null. That neighbour may have removed its own links of the border already. */
    private @Nullable String findDisconnectedDomain(ConfigChange change) {
        if (!change.hasRemoveLink()) {
            return change.hasRemoveDescriptor() ? change.getRemoveDescriptor() : null;
        }
        configChanges.checkUnused(change.getRemoveLink());
        String domainId = state.getDomainId();
        Map<String, String> neighboursByLinkId = new HashMap<>();
        ConfigEditor.getOwnDescriptor(domainId, state.getConfig().getMessage().getDirectory())
                .getLinksList()
                .forEach(link ->
                        neighboursByLinkId.put(link.getId(), link.getA().equals(domainId) ? link.getB() : link.getA()));
        String neighbourId = neighboursByLinkId.remove(change.getRemoveLink());
        return neighboursByLinkId.containsValue(neighbourId) ? null : neighbourId;
    }

    private void appendChange(String actor, ConfigChange change, PendingCall<DomainConfig> call) {
        PendingEntry entry = configChanges.append(actor, change);
        DomainConfig changed = state.getConfig().getMessage();
        // Only a stored position reveals the loss of `change`, which may revoke a token.
        entry.runWhenDurable(() -> witnesses.runWhenPositionStored(() -> call.succeed(changed)));
    }
}
