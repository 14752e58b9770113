package io.bwbroker.simulation.check;

import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.tariff.PricedParts;
import io.bwbroker.core.model.tariff.Purchase;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Reservation;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Computes the price and the price limit that the reroutes of {@code origin} would have had at an earlier time. */
record ReroutePrices(DomainModel origin) {
    /** Returns how many confirmed reroutes follow a refused one, and would have exceeded their limit {@code intervalMs} before their arrival. */
    long countUnaffordableEarlier(long intervalMs) {
        return origin.getReservations().values().stream()
                .filter(row -> row.getRequest().getReroute() && Reservations.wasConfirmed(row))
                .filter(row -> followsRefusal(row) && exceedsLimit(row, (row.getArrivalMs() - intervalMs) / 1000))
                .count();
    }

    private boolean followsRefusal(Reservation reroute) {
        return origin.getReservations().values().stream()
                .anyMatch(row -> row.hasRefusal()
                        && row.getRequest().getReroute()
                        && row.getRequest()
                                .getReplaces()
                                .equals(reroute.getRequest().getReplaces()));
    }

    /** At {@code earlierS}, {@code reroute} would have bought more time for the same setup fees, and what it replaces would have had another credit. */
    private boolean exceedsLimit(Reservation reroute, long earlierS) {
        Reservation old = origin.findReservation(CheckedClient.getReservationId(
                origin.getId(), reroute.getRequest().getReplaces()));
        long addedS = reroute.getStartS() - Math.max(earlierS, old.getStartS());
        long priceMicros = reroute.getTotalMicros() + addedS * computeFirstSecondMicros(reroute);
        long limitMicros = reroute.getRequest().getMaxPriceMicros()
                + computeCreditMicros(old, earlierS)
                - computeCreditMicros(old, reroute.getArrivalMs() / 1000);
        return priceMicros > limitMicros;
    }

    private long computeFirstSecondMicros(Reservation reroute) {
        AttemptRecord committed = origin.findAttemptRecord(reroute.getAttempt());
        Allocation allocation = committed.getHold().getAllocation();
        return listOffers(committed).stream()
                .mapToLong(offer -> new Purchase(offer, allocation)
                        .computeUsageMicros(List.of(PricedParts.createBlock(
                                allocation.getStartS(), allocation.getStartS() + 1, allocation.getMbps()))))
                .sum();
    }

    private long computeCreditMicros(Reservation old, long releasedAtS) {
        AttemptRecord committed = origin.findAttemptRecord(old.getAttempt());
        AttemptRecord released = AttemptRecord.newBuilder()
                .setHold(committed.getHold())
                .addAllDownstreamOffers(committed.getDownstreamOffersList())
                .addAllDisruptions(old.getDisruptionsList())
                .setReleasedAtS(releasedAtS)
                .build();
        return Arrays.stream(Billing.computeRefundsMicros(
                        Billing.addDisruptionCredits(released, listOffers(committed), releasedAtS)))
                .sum();
    }

    private static List<Offer> listOffers(AttemptRecord committed) {
        return Stream.concat(Stream.of(committed.getHold().getOffer()), committed.getDownstreamOffersList().stream())
                .toList();
    }
}
