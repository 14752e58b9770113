package io.bwbroker.core.state;

import io.bwbroker.core.calendar.LinkCalendar;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.LinkCapacity;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The calendars of the links that a domain owns. */
public final class LinkTable {
    private final Map<String, LinkCalendar> calendars = new LinkedHashMap<>();

    /** Creates and drops calendars to match {@code config}. Only a rollback drops one, and then it is empty. */
    void setCapacities(DomainConfig config) {
        Map<String, LinkCalendar> previous = new HashMap<>(calendars);
        calendars.clear();
        for (LinkCapacity capacity : config.getCapacitiesList()) {
            LinkCalendar calendar = Objects.requireNonNullElseGet(previous.get(capacity.getId()), LinkCalendar::new);
            calendar.setCapacity(
                    capacity.getCapacityMbps(),
                    config.getMaintenanceWindowsList().stream()
                            .filter(window -> window.getLink().equals(capacity.getId()))
                            .toList());
            calendars.put(capacity.getId(), calendar);
        }
    }

    public Map<String, LinkCalendar> getCalendars() {
        return Collections.unmodifiableMap(calendars);
    }

    public LinkCalendar getCalendar(String linkId) {
        LinkCalendar calendar = calendars.get(linkId);
        if (calendar == null) {
            throw new IllegalStateException("no calendar for linkId=" + linkId);
        }
        return calendar;
    }

    /** Returns whether {@code allocation} fits beside the committed load and the holds, less {@code ignored}. */
    public boolean hasRoom(Allocation allocation, List<Allocation> ignored) {
        ignored.forEach(other -> addLoad(other, -1, 0));
        boolean room = allocation.getLinksList().stream()
                .allMatch(linkId -> getFreeMbps(linkId, allocation) >= allocation.getMbps());
        ignored.forEach(other -> addLoad(other, 1, 0));
        return room;
    }

    /** Enforces the first promise: committed plus held load never exceeds a capacity. */
    void checkRoom(Allocation allocation) {
        for (String linkId : allocation.getLinksList()) {
            long freeMbps = getFreeMbps(linkId, allocation);
            if (allocation.getMbps() > freeMbps) {
                throw new IllegalStateException("mbps=" + allocation.getMbps() + " of " + allocation.getReservationId()
                        + " exceeds freeMbps=" + freeMbps + " on linkId=" + linkId);
            }
        }
    }

    /** Each sign is 1 to add the allocation to that load, -1 to remove it, or 0. */
    void addLoad(Allocation allocation, int totalSign, int committedSign) {
        for (int i = 0; i < allocation.getLinksCount(); i++) {
            LinkCalendar calendar = getCalendar(allocation.getLinks(i));
            calendar.getTotal().add(allocation.getStartS(), allocation.getEndS(), totalSign * allocation.getMbps());
            calendar.getCommitted()
                    .add(allocation.getStartS(), allocation.getEndS(), committedSign * allocation.getMbps());
        }
    }

    void clearLoads() {
        for (LinkCalendar calendar : calendars.values()) {
            calendar.getTotal().clear();
            calendar.getCommitted().clear();
        }
    }

    void prune(long horizonS) {
        calendars.values().forEach(calendar -> calendar.prune(horizonS));
    }

    private long getFreeMbps(String linkId, Allocation allocation) {
        return getCalendar(linkId).getFreeMbps(allocation.getStartS(), allocation.getEndS());
    }
}
