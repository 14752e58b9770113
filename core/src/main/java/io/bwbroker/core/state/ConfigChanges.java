package io.bwbroker.core.state;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.MaintenanceWindow;
import java.time.Instant;
import java.util.Locale;

/** Appends changes of the configuration. */
public final class ConfigChanges {
    private ConfigChanges() {}

    /** @throws InvalidInputException if {@code change} does not apply, or leaves a link less capacity than its load */
    public static PendingEntry append(LeaderContext context, String actor, ConfigChange change) {
        ConfigValidator.validateChange(context.domainId(), context.getConfig().getMessage(), change);
        MaintenanceWindow window = change.getPutMaintenanceWindow();
        switch (change.getChangeCase()) {
            case SET_CAPACITY ->
                checkLoad(
                        context,
                        change.getSetCapacity().getId(),
                        change.getSetCapacity().getCapacityMbps(),
                        0,
                        Long.MAX_VALUE);
            case PUT_MAINTENANCE_WINDOW ->
                checkLoad(context, window.getLink(), window.getCapacityMbps(), window.getStartS(), window.getEndS());
            case REMOVE_LINK -> checkUnused(context, change.getRemoveLink());
            case REMOVE_SITE -> checkUnused(context, change.getRemoveSite());
            default -> {}
        }
        PendingEntry entry = context.log()
                .append(LogRecord.newBuilder()
                        .setConfigChange(ConfigChangeEntry.newBuilder()
                                .setSeq(context.state().getHeader().getConfigChangeCount() + 1)
                                .setActor(actor)
                                .setChange(change)
                                .setTimeMs(context.getTimeMs())));
        entry.afterCommit(() -> context.environment()
                .logEvent(
                        "config_changed", "", change.getChangeCase().name().toLowerCase(Locale.ROOT) + " by " + actor));
        return entry;
    }

    private static void checkLoad(LeaderContext context, String linkId, long capacityMbps, long startS, long endS) {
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

    private static void checkUnused(LeaderContext context, String linkId) {
        long peakMbps = context.state()
                .getLinks()
                .getCalendar(linkId)
                .getTotal()
                .getPeak(context.clockGuard().getPastEndS(), Long.MAX_VALUE);
        if (peakMbps > 0) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT,
                    "id",
                    linkId + " has up to " + peakMbps
                            + " Mbps committed or held; declare an outage, or terminate its reservations");
        }
    }
}
