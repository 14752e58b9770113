package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Checks that a confirmed reservation is what its request asked for. */
final class RequestChecker {
    private RequestChecker() {}

    /** {@code findReservation} returns the committed reservation of the same customer for a request ID. */
    static void checkRoute(
            FederationSpec spec,
            ReservationRequest request,
            Reservation result,
            Function<String, Reservation> findReservation) {
        if (!Outcomes.isConfirmed(result)) {
            return;
        }
        if (request.hasReplaces()) {
            Reservation old = findReservation.apply(result.getRequest().getReplaces());
            verify(
                    result.getMbps() == (request.hasMbps() ? request.getMbps() : old.getMbps())
                            && result.getDestination().equals(old.getDestination())

                            // FeedChecker has the feed's start, on which the time of a rerouted or revised one depends.
                            && (!result.getRequestedReplaces().isEmpty()
                                    || old.hasIsExtraTime()
                                    || result.getEndS() == computeEndS(request, old.getStartS(), old.getEndS())),
                    "the request\n%s\ngot\n%s",
                    request,
                    result);
            return;
        }
        List<String> domains = listDomains(result);
        boolean valid = result.getSource().equals(FederationSpec.getSource(domains.getFirst()))
                && result.getDestination().equals(FederationSpec.getDestination(domains.getLast()))
                && Set.copyOf(domains).size() == result.getPathCount() + 1
                && result.getEndS() - result.getStartS() == request.getDurationS();
        for (int i = 0; valid && i < result.getPathCount(); i++) {
            Link link = spec.getLink(result.getPath(i));
            valid = Set.of(link.getA(), link.getB()).containsAll(domains.subList(i, i + 2));
        }
        if (request.hasExtendedRequestId()) {
            Reservation extended = findReservation.apply(request.getExtendedRequestId());
            // DomainModel compares it with the present reservations of that leg.
            valid &= Reservations.getFeedId(extended).equals(result.getFeedId())
                    && extended.getLegId().equals(result.getLegId());
        } else {
            valid &= request.getMbps() == result.getMbps()
                    && request.getDestination().equals(result.getDestination())
                    && (!request.hasStartS() || request.getStartS() == result.getStartS())
                    && (!request.hasPath() || request.getPath().getLinksList().equals(result.getPathList()));
        }
        if (request.hasDiverseFrom()) {
            // DomainModel checks it against a primary that has been replaced.
            Reservation primary = findReservation.apply(request.getDiverseFrom());
            valid &= !primary.getReplacedBy().isEmpty() || areDiverse(primary, result);
        }
        verify(valid, "the request\n%s\ngot\n%s", request, result);
    }

    /** Returns the end that {@code replacement} asks for, in place of {@code [oldStartS, oldEndS)}. */
    static long computeEndS(ReservationRequest replacement, long oldStartS, long oldEndS) {
        return replacement.hasEndS()
                ? replacement.getEndS()
                : (replacement.hasStartS() ? replacement.getStartS() : oldStartS)
                        + (replacement.hasDurationS() ? replacement.getDurationS() : oldEndS - oldStartS);
    }

    static boolean areDiverse(Reservation first, Reservation second) {
        return Collections.disjoint(first.getPathList(), second.getPathList())
                && Collections.disjoint(listTransitDomains(first), listTransitDomains(second));
    }

    private static List<String> listDomains(Reservation reservation) {
        return reservation.getHopsList().stream().map(Hop::getDomain).toList();
    }

    private static List<String> listTransitDomains(Reservation reservation) {
        List<String> domains = listDomains(reservation);
        return domains.size() < 3 ? List.of() : domains.subList(1, domains.size() - 1);
    }
}
