package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import io.bwbroker.core.api.Limits;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Compares an outcome with the committed records of every domain. */
final class LedgerChecker {
    private LedgerChecker() {}

    static void checkOutcome(FederationModel model, String originId, Reservation reservation) {
        String id = originId + '/' + reservation.getCustomer() + '/' + reservation.getRequestId();
        if (reservation.getPhase() == Phase.REFUSED) {
            checkRefusal(model, id, reservation);
        } else if (Outcomes.isConfirmed(reservation)) {
            long totalMicros = checkEntries(model, reservation, domain -> domain.listCharges(id), Hop::getChargeMicros);
            verify(totalMicros == reservation.getTotalMicros(), "totalMicros=%s in %s", totalMicros, reservation);
            verify(
                    !reservation.getRequest().hasMaxPriceMicros()
                            || totalMicros <= reservation.getRequest().getMaxPriceMicros(),
                    "the price exceeds the limit in %s",
                    reservation);
            if (reservation.getPhase() == Phase.RELEASED) {
                checkEntries(model, reservation, domain -> domain.listAdjustedCredits(id), Hop::getCreditMicros);
            }
            checkAllocations(model, originId, id, reservation);
            if (reservation.getRequest().hasReplaces()) {
                Reservation old = model.getDomain(originId)
                        .findReservation(originId
                                + '/'
                                + reservation.getCustomer()
                                + '/'
                                + reservation.getRequest().getReplaces());
                verify(
                        (old.getPhase() == Phase.RELEASING || old.getPhase() == Phase.RELEASED)
                                && old.getReplacedBy().equals(reservation.getRequestId()),
                        "%s is confirmed beside %s",
                        id,
                        old);
            }
        }
    }

    /**
     * Requires that {@code old}, whose replacement has got 201, is released unless its path was unreachable for a call of {@code callTimeMs}.
     * An origin finds that a path answers again within {@link Limits#DEADLINE_MS}, its longest interval between markers.
     */
    static void checkReplacedIsReleased(FederationModel model, Reservation old, long callTimeMs, long nowMs) {
        List<String> path = old.getHopsList().stream().map(Hop::getDomain).toList();
        verify(
                old.getPhase() == Phase.RELEASED
                        || model.getReachability()
                                .wasUnreachable(
                                        path,
                                        CheckedClient.getReservationId(path.getFirst(), old.getRequestId()),
                                        CheckedClient.getReservationId(path.getFirst(), old.getReplacedBy()),
                                        callTimeMs - Limits.DEADLINE_MS,
                                        nowMs),
                "its replacement has got 201 and its path is reachable, but this is not released: %s",
                old);
    }

    private static void checkRefusal(FederationModel model, String id, Reservation reservation) {
        for (DomainModel domain : model.getDomains()) {
            verify(domain.listCharges(id).isEmpty(), "%s has charged for the refused %s", domain.getId(), id);
        }
        Refusal refusal = reservation.getRefusal();
        if (refusal.getReason() == Refusal.Reason.CAPACITY || refusal.getReason() == Refusal.Reason.POLICY) {
            verify(
                    model.getDomain(refusal.getDomain()).hasRefused(id, refusal)
                            || (id.startsWith(refusal.getDomain() + "/")
                                    && model.getDomain(refusal.getDomain()).hasRefusalDecision(id)),
                    "the refusing domain has not committed the refusal of %s",
                    reservation);
        }
        for (Hop hop : reservation.getHopsList()) {
            verify(
                    !hop.getAdmitted() || model.getDomain(hop.getDomain()).hasAdmitted(id),
                    "%s has committed no admit decision for %s",
                    hop.getDomain(),
                    reservation);
        }
    }

    /** Requires one entry in each domain of the path and none elsewhere, and that neighbours agree. Returns the sum. */
    static long checkEntries(
            FederationModel model,
            Reservation reservation,
            Function<DomainModel, List<LedgerEntry>> listEntries,
            ToLongFunction<Hop> getExpectedMicros) {
        List<String> path =
                reservation.getHopsList().stream().map(Hop::getDomain).toList();
        for (DomainModel domain : model.getDomains()) {
            List<LedgerEntry> entries = listEntries.apply(domain);
            verify(
                    entries.size() == (path.contains(domain.getId()) ? 1 : 0),
                    "%s has committed the entries %s for %s",
                    domain.getId(),
                    entries,
                    reservation);
        }
        long downstreamMicros = 0;
        long downstreamTimeS =
                listEntries.apply(model.getDomain(path.getLast())).getFirst().getBillingTimeS();
        for (int i = path.size() - 1; i >= 0; i--) {
            LedgerEntry entry = listEntries.apply(model.getDomain(path.get(i))).getFirst();
            verify(
                    entry.getAmountMicros() == getExpectedMicros.applyAsLong(reservation.getHops(i))
                            && entry.getDownstreamMicros() == downstreamMicros
                            && (entry.hasDownstreamBillingTimeS()
                                            ? entry.getDownstreamBillingTimeS()
                                            : entry.getBillingTimeS())
                                    == downstreamTimeS
                            && entry.getPayer().equals(i == 0 ? reservation.getCustomer() : path.get(i - 1)),
                    "the entry %s of %s disagrees with downstreamMicros=%s or with %s",
                    entry,
                    path.get(i),
                    downstreamMicros,
                    reservation);
            downstreamMicros += entry.getAmountMicros();
            downstreamTimeS = entry.getBillingTimeS();
        }
        return downstreamMicros;
    }

    /** Requires that every link of the path is booked exactly once before a release, and none is after it. */
    private static void checkAllocations(FederationModel model, String originId, String id, Reservation reservation) {
        List<String> bookedLinks = new ArrayList<>();
        for (DomainModel domain : model.getDomains()) {
            for (Allocation allocation : domain.listAllocations(id)) {
                verify(
                        allocation.getMbps() == reservation.getMbps()
                                && allocation.getStartS() == reservation.getStartS()
                                && allocation.getEndS() == reservation.getEndS(),
                        "the allocation %s differs from %s",
                        allocation,
                        reservation);
                bookedLinks.addAll(allocation.getLinksList());
            }
        }
        List<String> expectedLinks = new ArrayList<>();
        Phase committedPhase = model.getDomain(originId).findReservation(id).getPhase();

        // A carrier that terminates frees its part before the origin knows.
        if (committedPhase != Phase.RELEASED
                && model.getDomains().stream().anyMatch(domain -> domain.hasTerminated(id))) {
            return;
        }
        if (committedPhase == Phase.RELEASING && reservation.getPhase() != Phase.RELEASED) {
            return;
        }
        if (committedPhase == Phase.COMMITTING || committedPhase == Phase.CONFIRMED) {
            expectedLinks.addAll(reservation.getPathList());
            expectedLinks.addAll(List.of(reservation.getSource(), reservation.getDestination()));
        }
        verify(
                bookedLinks.size() == expectedLinks.size() && bookedLinks.containsAll(expectedLinks),
                "bookedLinks=%s differs from expectedLinks=%s of %s",
                bookedLinks,
                expectedLinks,
                reservation);
    }
}
