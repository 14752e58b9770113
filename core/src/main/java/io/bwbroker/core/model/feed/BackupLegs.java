package io.bwbroker.core.model.feed;

import com.google.common.collect.Iterables;
import io.bwbroker.proto.FeedLeg;
import io.bwbroker.proto.Reservation;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The backup legs of a feed by their sites and bandwidth, so that a group's new backups share one pass over the feed. */
public final class BackupLegs {
    private record Leg(String id, List<Reservation> booked) {}

    private final Map<FeedLeg, List<Leg>> legsByValues;

    public BackupLegs(FeedState state) {
        Map<String, List<Reservation>> bookedByLegId =
                state.listBooked().stream().collect(Collectors.groupingBy(Reservation::getLegId));
        legsByValues = state.getIntent().getBackupsMap().keySet().stream()
                .sorted()
                .map(legId -> new Leg(legId, bookedByLegId.getOrDefault(legId, List.of())))
                .collect(Collectors.groupingBy(leg -> FeedState.getLeg(state.getIntent(), leg.id)));
    }

    /** Returns the leg of the new backup {@code backup}: one with the same sites and bandwidth that lacks its time, or a new one. */
    public String selectLegId(Reservation backup) {
        for (Leg leg : legsByValues.getOrDefault(Reservations.getLeg(backup), List.of())) {
            if (!Iterables.any(leg.booked, other -> Reservations.overlap(other, backup))) {
                return leg.id;
            }
        }
        return backup.getRequestId();
    }
}
