package io.bwbroker.core.model.codec;

import io.bwbroker.proto.Allocation;
import java.util.List;

/**
 * What a hold or an allocation occupies in this domain.
 *
 * @param payerKey the upstream domain or, at the origin, ORIGIN/CUSTOMER, which is no domain's name
 */
public record Load(List<String> links, long mbps, long startS, long endS, String payerKey) {
    public static Load create(DecodedAttempt attempt, boolean ownsIngress, boolean ownsEgress) {
        List<String> links = ownsIngress && ownsEgress
                ? List.of(attempt.getIngress(), attempt.getEgress())
                : ownsIngress ? List.of(attempt.getIngress()) : ownsEgress ? List.of(attempt.getEgress()) : List.of();
        return new Load(
                links,
                attempt.getMbps(),
                attempt.getStartS(),
                attempt.getEndS(),
                attempt.isOrigin() ? attempt.getOrigin() + '/' + attempt.getCustomer() : attempt.getUpstreamDomain());
    }

    public static Load fromAllocation(Allocation allocation) {
        String reservationId = allocation.getReservationId();
        return new Load(
                allocation.getLinksList(),
                allocation.getMbps(),
                allocation.getStartS(),
                allocation.getEndS(),
                allocation.getUpstreamDomain().isEmpty()
                        ? reservationId.substring(0, Math.max(0, reservationId.lastIndexOf('/')))
                        : allocation.getUpstreamDomain());
    }
}
