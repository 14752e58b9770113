package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.Federation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks a federation in which the domain {@code deadId} stays down, and no other fault remains. */
public record DeadCarrierChecker(CheckedFederation checked, String deadId) {
    /** A request that stalled holds keep waiting is refused within a minute, and so is the reroute that follows. */
    private static final long SETTLE_MS = 150_000;

    /** Requires that everything finishes that does not cross the dead domain, and that its write-off ends the rest. */
    public void checkProgressAndWriteOff() {
        checkProgress(true);
        checked.model().markWrittenOff(deadId);
        Federation federation = checked.federation();
        for (Link link : federation.getSpec().listLinks()) {
            if (List.of(link.getA(), link.getB()).contains(deadId)) {
                ClientCall<WriteOffResult> call = checked.client()
                        .callBroker(
                                federation
                                        .getDomain(link.getA().equals(deadId) ? link.getB() : link.getA())
                                        .getLeader(),
                                "writeOff",
                                (broker, callback) -> broker.writeOff("operator", deadId, "insolvent", callback));
                federation.getScheduler().runUntil(call::isAnswered, 6_000);
                verify(call.getValue().getComplete(), "the write-off over %s is incomplete", link);
            }
        }
        checkProgress(false);
        listLiveDomains().forEach(this::checkWrittenOff);
    }

    /** After a restart, only its operator can vouch for a neighbour of {@code deadId}. */
    private void resumeNeighbours() {
        Federation federation = checked.federation();
        for (String neighbourId : federation.getSpec().getNeighbours(deadId)) {
            checked.client()
                    .<RecoveryReport>callBroker(
                            federation.getDomain(neighbourId).getLeader(),
                            "resume",
                            (broker, callback) -> broker.resumeAdmission("operator", false, callback));
        }
    }

    /** Only what was unfinished at the start counts, because an impaired feed may start another reroute at any time. */
    private void checkProgress(boolean exemptsCrossing) {
        Map<DomainModel, List<Hold>> earlierHolds = new HashMap<>();
        Map<DomainModel, List<String>> earlierIds = new HashMap<>();
        checked.federation().getScheduler().runForMs(CheckedFederation.HOLD_RELEASE_TIMEOUT_MS);
        for (DomainModel domain : listLiveDomains()) {
            earlierHolds.put(domain, domain.listHolds());
            earlierIds.put(domain, List.copyOf(domain.getReservations().keySet()));
        }
        if (exemptsCrossing) {
            resumeNeighbours();
        }
        checked.federation().getScheduler().runForMs(SETTLE_MS);
        for (DomainModel domain : listLiveDomains()) {
            for (Hold hold : earlierHolds.get(domain)) {
                verify(
                        domain.findHold(hold.getAttempt()) == null
                                || (exemptsCrossing && crossesDeadDomain(hold.getAttempt())),
                        "%s keeps %s",
                        domain.getId(),
                        hold);
            }
            for (String id : earlierIds.get(domain)) {
                Reservation reservation = domain.findReservation(id);
                if (Outcomes.isPending(reservation) || reservation.getPhase() == Phase.RELEASING) {
                    verify(
                            exemptsCrossing && dependsOnDeadDomain(domain, id, reservation),
                            "%s has not finished %s",
                            domain.getId(),
                            reservation);
                } else if (checked.model().isHonest(reservation)) {
                    LedgerChecker.checkOutcome(checked.model(), domain.getId(), reservation);
                }
            }
        }
        checked.client().checkAllAnswered();
    }

    private boolean dependsOnDeadDomain(DomainModel origin, String id, Reservation reservation) {
        if (reservation.getPhase() == Phase.UNDECIDED) {
            return origin.listHolds().stream()
                    .anyMatch(hold ->
                            hold.getAllocation().getReservationId().equals(id) && crossesDeadDomain(hold.getAttempt()));
        }
        return (reservation.getPhase() == Phase.COMMITTING ? listMembers(origin, reservation) : List.of(reservation))
                .stream().anyMatch(member -> crossesDeadDomain(member.getAttempt()));
    }

    private void checkWrittenOff(DomainModel domain) {
        Federation federation = checked.federation();
        long nowS = federation
                        .getDomain(domain.getId())
                        .getLeader()
                        .getBroker()
                        .getLocalView()
                        .getTimeMs()
                / 1000;
        List<Hold> crossing = new History(
                        federation.getDomain(domain.getId()).getLeader().getDiskStore())
                .listLiveHolds(ByteString.EMPTY, nowS, hold -> crossesDeadDomain(hold.getAttempt()), 1)
                .rows();
        verify(crossing.isEmpty(), "%s keeps the allocations %s", domain.getId(), crossing);
        domain.getReservations().forEach((id, reservation) -> {
            if (reservation.getNeverConfirmed()) {
                verify(
                        listMembers(domain, reservation).stream().allMatch(Reservation::getNeverConfirmed),
                        "the group of %s is split",
                        id);
                verify(
                        domain.getReservations().values().stream()
                                .noneMatch(old -> old.getReplacedBy().equals(reservation.getRequestId())),
                        "%s has replaced a reservation",
                        id);
                verify(
                        reservation.getHopsList().stream()
                                .allMatch(hop -> hop.getCreditMicros() == hop.getChargeMicros()),
                        "a charge stays for %s",
                        reservation);
                verify(
                        listLiveDomains().stream()
                                .allMatch(other -> other.listAllocations(id).isEmpty()),
                        "%s stays booked",
                        id);
            }
        });
    }

    private static List<Reservation> listMembers(DomainModel origin, Reservation reservation) {
        return reservation.getGroupId().isEmpty()
                ? List.of(reservation)
                : origin.getReservations().values().stream()
                        .filter(member -> member.getGroupId().equals(reservation.getGroupId()))
                        .toList();
    }

    private boolean crossesDeadDomain(ByteString attempt) {
        return Envelope.parseAttempt(attempt).getDomainsList().contains(deadId);
    }

    private List<DomainModel> listLiveDomains() {
        return checked.model().getDomains().stream()
                .filter(domain -> !domain.getId().equals(deadId))
                .toList();
    }
}
