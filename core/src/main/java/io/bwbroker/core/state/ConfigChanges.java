package io.bwbroker.core.state;

import com.google.common.collect.Sets;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.config.ConfigEditor;
import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.core.config.Directories;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.proto.BootstrapRecord;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DirectoryChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.FormerNeighbour;
import io.bwbroker.proto.LinkUpdate;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.MaintenanceWindow;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Secret;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Appends changes of the configuration. */
public record ConfigChanges(DomainState state, LeaderLog log, ClockGuard clockGuard, BrokerEnvironment environment) {
    private static final int SERIAL_SEQ_BITS = 30;

    /** An origin credits a notice for a day after the reservation's end. The further hour is for the release. */
    private static final long FORMER_SESSION_DURATION_S = Disruptions.MAX_BACKDATING_S + 3_600;

    /** Returns the seq of the change that has declared the outage with {@code serial}. */
    public static long getChangeSeq(long serial) {
        return serial & ((1L << SERIAL_SEQ_BITS) - 1);
    }

    /** Returns the serial for an outage in the next change. A loss of data repeats seqs, so the upper bits hold its time. */
    public long createOutageSerial() {
        long lossTimeS = state.getHeader().getEventSeqFloor() / (1000 * EventTable.SEQS_PER_MS);
        return lossTimeS << SERIAL_SEQ_BITS | (state.getHeader().getConfigChangeCount() + 1);
    }

    /** @throws InvalidInputException if {@code change} does not apply, or leaves a link less capacity than its load */
    public PendingEntry append(String actor, ConfigChange change) {
        DomainConfig config = state.getConfig().getMessage();
        String importedId = change.getPutDescriptor().getId();
        if (state.getConfig().getDescriptors().isLearned(importedId)) {
            // The operator's file overrules a neighbour's word, whatever serial that has stated.
            config = ConfigEditor.applyChange(
                    state.getDomainId(),
                    config,
                    ConfigChange.newBuilder().setRemoveDescriptor(importedId).build());
        }
        ConfigValidator.validateChange(state.getDomainId(), config, change);
        MaintenanceWindow window = change.getPutMaintenanceWindow();
        switch (change.getChangeCase()) {
            case SET_CAPACITY ->
                checkLoad(
                        change.getSetCapacity().getId(), change.getSetCapacity().getCapacityMbps(), 0, Long.MAX_VALUE);
            case UPDATE_LINK -> {
                LinkUpdate update = change.getUpdateLink();
                if (update.hasCapacityMbps()) {
                    checkLoad(update.getId(), update.getCapacityMbps(), 0, Long.MAX_VALUE);
                }
            }
            case PUT_MAINTENANCE_WINDOW ->
                checkLoad(window.getLink(), window.getCapacityMbps(), window.getStartS(), window.getEndS());
            case ADD_CREDENTIAL -> {
                Credential token = change.getAddCredential();
                if (token.hasExpiryS() && token.getExpiryS() <= environment.getDomainTimeMs() / 1000) {
                    throw new InvalidInputException("expires_at", "has already passed");
                }
            }
            case REMOVE_LINK -> checkUnused(change.getRemoveLink());
            case REMOVE_SITE -> checkUnused(change.getRemoveSite());
            default -> {}
        }
        return appendRecord(actor, change, LogRecord.newBuilder());
    }

    /** The list of changes gets {@code change}, which has only the IDs of {@code added}. */
    public PendingEntry appendSecrets(String actor, ConfigChange change, List<Secret> added) {
        return appendRecord(actor, change, LogRecord.newBuilder().addAllAddedSecrets(added));
    }

    /** Appends the first configuration. Its directory may exceed an entry, so the descriptors' rows precede it. */
    public void appendBootstrap(DomainConfig config) {
        ConfigValidator.validate(state.getDomainId(), config);
        List<DescriptorRow> rows = new ArrayList<>();
        int sizeBytes = 0;
        for (DescriptorRow row : state.getConfig().getDescriptors().createInitialRows(config.getDirectory())) {
            rows.add(row);
            sizeBytes += row.getSerializedSize();
            if (sizeBytes >= LeaderLog.MAX_BATCH_BYTES) {
                appendDescriptorRows(rows);
                rows.clear();
                sizeBytes = 0;
            }
        }
        appendDescriptorRows(rows);
        log.append(LogRecord.newBuilder()
                        .setBootstrap(BootstrapRecord.newBuilder()
                                .setConfig(Directories.removeOtherDescriptors(state.getDomainId(), config))
                                .setFeedsReplayed(true)
                                .setMacKeyHigh(environment.createSecret())
                                .setMacKeyLow(environment.createSecret())))
                .markAwaited();
    }

    private void appendDescriptorRows(List<DescriptorRow> rows) {
        log.append(LogRecord.newBuilder()
                .setDirectoryChange(DirectoryChange.newBuilder().addAllRows(rows)));
    }

    /** The restored configuration may lack the link of {@code outage}, which then applies once the operator has added that again. */
    public void appendRecoveredOutage(String actor, Outage outage) {
        appendRecovered(actor, ConfigChange.newBuilder().setPutOutage(outage).build());
    }

    /** Repeats a {@code change} that a lost state has validated. */
    public void appendRecovered(String actor, ConfigChange change) {
        appendRecord(actor, change, LogRecord.newBuilder().setSkipsDeposit(true));
    }

    private PendingEntry appendRecord(String actor, ConfigChange change, LogRecord.Builder record) {
        PendingEntry entry = log.append(record.setConfigChange(ConfigChangeEntry.newBuilder()
                .setSeq(state.getHeader().getConfigChangeCount() + 1)
                .setActor(actor)
                .setChange(change)
                .addAllFormerNeighbours(listFormerNeighbours(change))
                .setTimeMs(environment.getDomainTimeMs())));
        entry.runWhenDurable(() -> environment.logEvent(
                "config_changed", "", change.getChangeCase().name().toLowerCase(Locale.ROOT) + " by " + actor));
        return entry;
    }

    /** Returns the former neighbours after {@code change}, or none unless it closes a border. */
    private List<FormerNeighbour> listFormerNeighbours(ConfigChange change) {
        DomainConfig config = state.getConfig().getMessage();
        if (!change.hasRemoveLink() && !change.hasPutDescriptor()) {
            return List.of();
        }
        Set<String> neighbourIds = Directories.listNeighbours(state.getDomainId(), config.getDirectory());
        Directory changed =
                ConfigEditor.applyChange(state.getDomainId(), config, change).getDirectory();
        return listFormerNeighbours(
                Sets.difference(neighbourIds, Directories.listNeighbours(state.getDomainId(), changed)));
    }

    /** Returns the former neighbours once the borders with {@code closedIds} have closed, or none if that is empty. */
    public List<FormerNeighbour> listFormerNeighbours(Set<String> closedIds) {
        DomainConfig config = state.getConfig().getMessage();
        long nowS = environment.getDomainTimeMs() / 1000;
        return closedIds.isEmpty()
                ? List.of()
                : Stream.concat(
                                config.getFormerNeighboursList().stream()
                                        .filter(former ->
                                                former.getSessionEndS() > nowS && !closedIds.contains(former.getId())),
                                closedIds.stream()
                                        .sorted()
                                        .map(id -> FormerNeighbour.newBuilder()
                                                .setId(id)
                                                .setSessionEndS(nowS + FORMER_SESSION_DURATION_S)
                                                .build()))
                        .toList();
    }

    private void checkLoad(String linkId, long capacityMbps, long startS, long endS) {
        long fromS = Math.max(startS, clockGuard.getPastEndS());
        long peakMbps = getPeakMbps(linkId, fromS, endS);
        if (peakMbps > capacityMbps) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT,
                    "capacity_mbps",
                    capacityMbps + " is below the " + peakMbps + " Mbps that are committed or held on " + linkId
                            + " after " + Instant.ofEpochSecond(fromS));
        }
    }

    /** @throws InvalidInputException if the link has load from now on */
    public void checkUnused(String linkId) {
        long peakMbps = getPeakMbps(linkId, clockGuard.getPastEndS(), Long.MAX_VALUE);
        if (peakMbps > 0) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT,
                    "id",
                    linkId + " has up to " + peakMbps
                            + " Mbps committed or held; declare an outage, or terminate its reservations");
        }
    }

    private long getPeakMbps(String linkId, long startS, long endS) {
        return startS < endS ? state.getLinks().getCalendar(linkId).getTotal().getPeak(startS, endS) : 0;
    }
}
