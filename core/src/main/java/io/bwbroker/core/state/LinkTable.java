package io.bwbroker.core.state;

import com.google.common.collect.Streams;
import io.bwbroker.core.config.ConfigEditor;
import io.bwbroker.core.model.calendar.FreeCapacity;
import io.bwbroker.core.model.calendar.LinkCalendar;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.BlockedLink;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.LinkCapacity;
import io.bwbroker.proto.MaintenanceWindow;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The calendars of the links that a domain owns. */
public final class LinkTable {
    private final Map<String, LinkCalendar> calendars = new LinkedHashMap<>();
    /** Also has the removed links, which allocations of the past still refer to. */
    private final Map<String, LinkCalendar> allCalendars = new HashMap<>();

    private DomainConfig appliedConfig = DomainConfig.getDefaultInstance();
    private List<BlockedLink> blockedLinks = List.of();

    private final boolean hasCalendars;

    public LinkTable() {
        this(true);
    }

    /** Without {@code hasCalendars}, the table keeps no load and checks no capacity. */
    LinkTable(boolean hasCalendars) {
        this.hasCalendars = hasCalendars;
    }

    boolean hasCalendars() {
        return hasCalendars;
    }

    /** Makes the links and their capacities those of {@code config}. */
    void setCapacities(DomainConfig config) {
        DomainConfig previous = appliedConfig;
        appliedConfig = config;
        if (config.getCapacitiesList().equals(previous.getCapacitiesList())
                && config.getOutagesList().equals(previous.getOutagesList())
                && config.getMaintenanceWindowsList().equals(previous.getMaintenanceWindowsList())) {
            return;
        }
        updateCalendars(config);
    }

    /** Each of {@code links} stops sales as an outage does. */
    void setBlockedLinks(List<BlockedLink> links) {
        if (!links.equals(blockedLinks)) {
            blockedLinks = links;
            updateCalendars(appliedConfig);
        }
    }

    private void updateCalendars(DomainConfig config) {
        Map<String, List<MaintenanceWindow>> windowsByLinkId = Streams.concat(
                        blockedLinks.stream()
                                .map(link -> MaintenanceWindow.newBuilder()
                                        .setId(LinkCalendar.CONFLICT_WINDOW_ID)
                                        .setLink(link.getLink())
                                        .setStartS(link.getStartS())
                                        .setEndS(link.getEndS())
                                        .build()),
                        config.getMaintenanceWindowsList().stream(),
                        config.getOutagesList().stream()
                                .filter(outage -> !outage.hasWithdrawnAtS())
                                .map(outage -> ConfigEditor.createWindow(outage).toBuilder()
                                        .setId(LinkCalendar.OUTAGE_WINDOW_ID)
                                        .build()))
                .collect(Collectors.groupingBy(MaintenanceWindow::getLink));
        for (LinkCapacity capacity : config.getCapacitiesList()) {
            calendars
                    .computeIfAbsent(capacity.getId(), this::getCalendar)
                    .setCapacity(capacity.getCapacityMbps(), windowsByLinkId.getOrDefault(capacity.getId(), List.of()));
        }
        if (calendars.size() > config.getCapacitiesCount()) {
            calendars
                    .keySet()
                    .retainAll(config.getCapacitiesList().stream()
                            .map(LinkCapacity::getId)
                            .collect(Collectors.toSet()));
        }
    }

    public Map<String, LinkCalendar> getCalendars() {
        return Collections.unmodifiableMap(calendars);
    }

    /** A link that the domain does not own has no capacity. */
    public LinkCalendar getCalendar(String linkId) {
        return allCalendars.computeIfAbsent(linkId, _ -> new LinkCalendar());
    }

    /** Returns whether {@code allocation} fits beside the committed load and the holds, less {@code ignored}. */
    public boolean hasFreeCapacity(Allocation allocation, List<Allocation> ignored) {
        return allocation.getLinksList().stream()
                .allMatch(linkId -> hasFreeCapacityOnLink(linkId, allocation, ignored));
    }

    /** Enforces the first promise: committed plus held load never exceeds a capacity. Call it before the shared load is subtracted. */
    void checkFreeCapacity(LoggedHold hold) {
        Load load = hold.getLoad();
        for (int i = 0; hasCalendars && i < load.links().size(); i++) {
            String linkId = load.links().get(i);
            LinkCalendar calendar = getCalendar(linkId);
            if (!calendar.hasFreeCapacity(load.startS(), load.endS(), load.mbps())
                    && !hasFreeCapacityOnLink(
                            linkId,
                            hold.toAllocation(),
                            hold.getExtension().getOverlapsList().stream()
                                    .flatMap(overlap -> overlap.getLoadsList().stream())
                                    .toList())) {
                throw new IllegalStateException(
                        "mbps=" + load.mbps() + " of " + hold.getAttempt().getReservationId() + " exceeds freeMbps="
                                + calendar.getFreeMbps(load.startS(), load.endS()) + " on linkId=" + linkId);
            }
        }
    }

    void addLoad(Allocation allocation, int totalSign, int committedSign) {
        addLoad(Load.fromAllocation(allocation), totalSign, committedSign);
    }

    /** Each sign is 1 to add {@code load} to that calendar, -1 to remove it, or 0. */
    void addLoad(Load load, int totalSign, int committedSign) {
        for (int i = 0; hasCalendars && i < load.links().size(); i++) {
            LinkCalendar calendar = getCalendar(load.links().get(i));
            calendar.getTotal().add(load.startS(), load.endS(), totalSign * load.mbps());
            calendar.getCommitted().add(load.startS(), load.endS(), committedSign * load.mbps());
        }
    }

    void clearLoads() {
        for (LinkCalendar calendar : allCalendars.values()) {
            calendar.getTotal().clear();
            calendar.getCommitted().clear();
        }
    }

    void prune(long horizonS) {
        allCalendars.values().forEach(calendar -> calendar.prune(horizonS));
    }

    public boolean hasFreeCapacityOnLink(String linkId, Allocation allocation, List<Allocation> ignored) {
        return new FreeCapacity(getCalendar(linkId), linkId, ignored)
                        .getFreeMbps(allocation.getStartS(), allocation.getEndS())
                >= allocation.getMbps();
    }
}
