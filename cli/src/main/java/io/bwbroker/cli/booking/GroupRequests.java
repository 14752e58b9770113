package io.bwbroker.cli.booking;

import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Refusal;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.util.List;
import java.util.Map;

/** Sends requests that must all be confirmed or all be refused. */
public final class GroupRequests {
    private GroupRequests() {}

    /** Returns whether a member has {@code refusal} only because another member of its group was refused. */
    public static boolean isCausedBySibling(Refusal refusal) {
        return refusal.reason().equals("policy") && "group".equals(refusal.rule());
    }

    /** The group ID derives from the request IDs, so repeating the call books nothing twice. */
    public static List<Reservation> reserveAll(BrokerClient origin, Map<String, ReservationRequest> requestsById) {
        if (requestsById.size() == 1) {
            Map.Entry<String, ReservationRequest> only =
                    requestsById.entrySet().iterator().next();
            return List.of(origin.reserve(only.getKey(), only.getValue()));
        }
        String groupId = "group:" + Lineage.computeHash(String.join(" ", requestsById.keySet()));
        return origin.reserveGroup(groupId, requestsById).reservations();
    }
}
