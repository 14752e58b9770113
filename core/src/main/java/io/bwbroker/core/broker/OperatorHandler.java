package io.bwbroker.core.broker;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.core.origin.Calls.Call;
import io.bwbroker.core.state.LeaderContext;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Document;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.MaintenanceWindow;
import java.time.Instant;
import java.util.Locale;

/** Appends what is not signalling: changes of configuration and documents. */
record OperatorHandler(LeaderContext context) {

    void changeConfig(String actor, ConfigChange change, Call<DomainConfig> call) {
        DomainConfig changed = ConfigValidator.validateChange(
                context.domainId(), context.getConfig().getMessage(), change);
        if (change.hasSetCapacity()) {
            checkLoad(change.getSetCapacity().getId(), change.getSetCapacity().getCapacityMbps(), 0, Long.MAX_VALUE);
        } else if (change.hasPutMaintenanceWindow()) {
            MaintenanceWindow window = change.getPutMaintenanceWindow();
            checkLoad(window.getLink(), window.getCapacityMbps(), window.getStartS(), window.getEndS());
        }
        context.log()
                .append(LogRecord.newBuilder()
                        .setConfigChange(ConfigChangeEntry.newBuilder()
                                .setSeq(context.state().getHeader().getConfigChangeCount() + 1)
                                .setActor(actor)
                                .setChange(change)
                                .setTimeMs(context.getTimeMs())))
                .afterCommit(() -> {
                    String kind = change.getChangeCase().name().toLowerCase(Locale.ROOT);
                    context.environment().logEvent("config_changed", "", kind + " by " + actor);
                    call.succeed(changed);
                });
    }

    void storeDocument(String name, ByteString content, Call<Boolean> call) {
        InvalidInputException.checkRange("length of name", name.length(), 1, Limits.MAX_DETAIL_LENGTH);
        InvalidInputException.checkRange("size of content", content.size(), 0, Limits.MAX_DOCUMENT_BYTES);
        context.log()
                .append(LogRecord.newBuilder()
                        .setDocument(Document.newBuilder()
                                .setName(name)
                                .setContent(content)
                                .setTimeMs(context.getTimeMs())))
                .afterCommit(() -> call.succeed(true));
    }

    private void checkLoad(String linkId, long capacityMbps, long startS, long endS) {
        long fromS = Math.max(startS, context.clockGuard().getPastEndS());
        long peakMbps = fromS < endS
                ? context.state().getLinks().getCalendar(linkId).getTotal().getPeak(fromS, endS)
                : 0;
        if (peakMbps > capacityMbps) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT,
                    "capacity_mbps",
                    capacityMbps + " is below the " + peakMbps + " Mbps that are committed or held on " + linkId
                            + " after " + Instant.ofEpochSecond(fromS));
        }
    }
}
