package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Reservation;
import io.bwbroker.simulation.federation.Envelope;
import java.util.List;
import java.util.function.ToLongFunction;

/** Compares the surviving ledgers once every neighbour has written off {@code deadId}. */
record WriteOffLedgerChecker(FederationModel model, String deadId) {
    /** {@code attemptKey} was committed somewhere, and crosses the dead domain or has got 410. */
    void checkAttempt(ByteString attemptKey) {
        Attempt attempt = Envelope.parseAttempt(attemptKey);
        String id = Envelope.getReservationId(attempt);
        List<String> path = attempt.getDomainsList();
        int deadIndex = path.contains(deadId) ? path.indexOf(deadId) : path.size();
        Reservation reservation = model.getDomain(path.getFirst()).findReservation(id);
        for (int index = 0; index < path.size(); index++) {
            if (index == deadIndex) {
                continue;
            }
            DomainModel domain = model.getDomain(path.get(index));
            int expectedCount = domain.hasCommitted(attemptKey)
                            || (Outcomes.isConfirmed(reservation) && !reservation.getNeverConfirmed())
                    ? 1
                    : 0;
            verify(
                    domain.listCharges(id).size() == expectedCount
                            && domain.listCredits(id).size() == expectedCount,
                    "%s has charges=%s and credits=%s for %s",
                    domain.getId(),
                    domain.listCharges(id),
                    domain.listCredits(id),
                    attempt);
            if (index > 0 && index - 1 != deadIndex) {
                verify(
                        sumNetMicros(model.getDomain(path.get(index - 1)), id, LedgerEntry::getDownstreamMicros)
                                == sumNetMicros(
                                        domain, id, entry -> entry.getAmountMicros() + entry.getDownstreamMicros()),
                        "%s and its upstream neighbour disagree on %s",
                        domain.getId(),
                        attempt);
            }
            if (deadIndex > 0 && (index < deadIndex || isCreditedAlike(attemptKey, path, deadIndex, domain, id))) {
                Hop hop = reservation.hasRefusal() ? Hop.getDefaultInstance() : reservation.getHops(index);
                verify(
                        sumNetMicros(domain, id, LedgerEntry::getAmountMicros)
                                == hop.getChargeMicros() - hop.getCreditMicros(),
                        "the ledger of %s differs from %s",
                        domain.getId(),
                        reservation);
            }
        }
    }

    /**
     * Checks the reservations of {@code origin} after the return of the dead domain. Each that has ended is freed and credited wherever it
     * was charged, each that is booked is so in every domain, and all ledgers agree with the origin.
     */
    void checkReturn(DomainModel origin) {
        origin.getReservations().forEach((id, reservation) -> {
            boolean booked = reservation.getPhase() == Reservation.Phase.CONFIRMED;
            boolean confirmed = Outcomes.isConfirmed(reservation) && !reservation.getNeverConfirmed();
            for (DomainModel domain : model.getDomains()) {
                int chargeCount = domain.listCharges(id).size();
                boolean onPath = reservation.getHopsList().stream()
                        .anyMatch(hop -> hop.getDomain().equals(domain.getId()));
                verify(
                        (reservation.getNeverConfirmed()
                                        ? chargeCount <= 1
                                        : chargeCount == (confirmed && onPath ? 1 : 0))
                                && domain.listCredits(id).size() == (booked ? 0 : chargeCount)
                                && domain.listAllocations(id).size() == (booked ? chargeCount : 0),
                        "after the return, %s has charges=%s, credits=%s and allocations=%s for %s",
                        domain.getId(),
                        domain.listCharges(id),
                        domain.listCredits(id),
                        domain.listAllocations(id),
                        reservation);
            }
            verify(
                    !reservation.getNeverConfirmed()
                            || sumNetMicros(origin, id, entry -> entry.getAmountMicros() + entry.getDownstreamMicros())
                                    == 0,
                    "the customer pays for %s",
                    reservation);
            if (reservation.getNeverConfirmed()) {
                model.getDomains()
                        .forEach(domain -> verify(
                                sumNetMicros(domain, id, LedgerEntry::getAmountMicros) == 0
                                        && sumNetMicros(domain, id, LedgerEntry::getDownstreamMicros) == 0,
                                "after the return, %s has charges=%s and credits=%s for %s",
                                domain.getId(),
                                domain.listCharges(id),
                                domain.listAdjustedCredits(id),
                                reservation));
            } else if (reservation.getPhase() == Reservation.Phase.RELEASED) {
                LedgerChecker.checkEntries(
                        model, reservation, domain -> domain.listAdjustedCredits(id), Hop::getCreditMicros);
            }
        });
    }

    /**
     * Until the return, {@code domain} differs from the origin if the release has crossed the dead domain, or if each side has ended a running
     * attempt. A failover can have lost the release in the first domain beyond, after {@code domain} has credited it.
     */
    private boolean isCreditedAlike(
            ByteString attemptKey, List<String> path, int deadIndex, DomainModel domain, String reservationId) {
        AttemptRecord before = model.getDomain(path.get(deadIndex - 1)).findAttemptRecord(attemptKey);
        AttemptRecord beyond = model.getDomain(path.get(deadIndex + 1)).findAttemptRecord(attemptKey);
        boolean committed = before != null && before.hasHold();
        if (committed && !ReleaseStatuses.isPresumed(before)) {
            return true;
        }
        return isWrittenOffWhole(before)
                && isWrittenOffWhole(beyond)
                && !(committed && domain.hasCreditedBeforeWriteOff(reservationId));
    }

    private boolean isWrittenOffWhole(AttemptRecord attemptRecord) {
        return attemptRecord == null
                || !attemptRecord.hasHold()
                || attemptRecord.getDisruptionsList().stream()
                        .anyMatch(known -> known.getWrittenOffDomain().equals(deadId)
                                && known.getStartS()
                                        <= attemptRecord
                                                .getHold()
                                                .getAllocation()
                                                .getStartS());
    }

    private static long sumNetMicros(DomainModel domain, String id, ToLongFunction<LedgerEntry> getMicros) {
        return domain.listCharges(id).stream().mapToLong(getMicros).sum()
                - domain.listAdjustedCredits(id).stream().mapToLong(getMicros).sum();
    }
}
