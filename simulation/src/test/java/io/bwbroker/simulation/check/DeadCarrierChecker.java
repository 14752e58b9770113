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

/** Checks a federation in which the domain {@code deadId} stays down, and no other fault remains. {@code thorough} adds the age of every hold, and the ledgers across it. */
public record DeadCarrierChecker(CheckedFederation checked, String deadId, boolean thorough) {
    /** A request that stalled holds keep waiting is refused within a minute, and so is the reroute that follows. */
    private static final long SETTLE_MS = 150_000;

    public DeadCarrierChecker(CheckedFederation checked, String deadId) {
        this(checked, deadId, true);
    }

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

    /** Checks the events and the replicas of the surviving domains, after the write-off. */
    public void checkSurvivors() {
        checked.federation().getScheduler().runForMs(CheckedFederation.HOLD_RELEASE_TIMEOUT_MS);
        checked.checkReplicasAgree();
        checked.checkDisruptions();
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
        Map<DomainModel, List<String>> earlierIds = new HashMap<>();
        if (thorough) {
            checkHoldsEnd(
                    exemptsCrossing, /* precedesResume= */ exemptsCrossing, CheckedFederation.HOLD_RELEASE_TIMEOUT_MS);
        } else {
            checked.federation().getScheduler().runForMs(CheckedFederation.HOLD_RELEASE_TIMEOUT_MS);
        }
        for (DomainModel domain : listLiveDomains()) {
            earlierIds.put(domain, List.copyOf(domain.getReservations().keySet()));
        }
        if (exemptsCrossing) {
            resumeNeighbours();
        }
        long holdTimeoutMs = thorough ? CheckedFederation.HOLD_RELEASE_TIMEOUT_MS : SETTLE_MS;
        for (long elapsedMs = 0; elapsedMs < SETTLE_MS; elapsedMs += holdTimeoutMs) {
            checkHoldsEnd(exemptsCrossing, /* precedesResume= */ false, holdTimeoutMs);
        }
        for (DomainModel domain : listLiveDomains()) {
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

    /** Requires that every present hold is gone after {@code timeoutMs}. */
    private void checkHoldsEnd(boolean exemptsCrossing, boolean precedesResume, long timeoutMs) {
        Map<DomainModel, List<Hold>> earlierHolds = new HashMap<>();
        listLiveDomains().forEach(domain -> earlierHolds.put(domain, domain.listHolds()));
        checked.federation().getScheduler().runForMs(timeoutMs);
        for (DomainModel domain : listLiveDomains()) {
            for (Hold hold : earlierHolds.get(domain)) {
                verify(
                        domain.findHold(hold.getAttempt()) == null
                                || (exemptsCrossing && crossesDeadDomain(hold.getAttempt()))
                                || (precedesResume && awaitsResume(hold)),
                        "%s keeps %s",
                        domain.getId(),
                        hold);
            }
        }
    }

    /** A restarted origin keeps the holds of a group, of which the dead neighbour may have committed another member. */
    private boolean awaitsResume(Hold hold) {
        String originId = Envelope.parseAttempt(hold.getAttempt()).getDomains(0);
        Reservation reservation = checked.model()
                .getDomain(originId)
                .findReservation(hold.getAllocation().getReservationId());
        return (reservation == null || !reservation.getGroupId().isEmpty())
                && checked.federation()
                                .getDomain(originId)
                                .getLeader()
                                .getBroker()
                                .getLocalView()
                                .getCounts()
                                .getVerifiedTerm()
                        == 0;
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
        WriteOffLedgerChecker ledgers = new WriteOffLedgerChecker(checked.model(), deadId);
        new History(federation.getDomain(domain.getId()).getLeader().getDiskStore())
                .listAttemptRecords(
                        ByteString.EMPTY, hold -> thorough && crossesDeadDomain(hold.getAttempt()), Integer.MAX_VALUE)
                .rows()
                .forEach(committed -> ledgers.checkAttempt(committed.getHold().getAttempt()));
        domain.getReservations().forEach((id, reservation) -> {
            if (reservation.getNeverConfirmed()) {
                if (thorough && !reservation.getAttempt().isEmpty()) {
                    ledgers.checkAttempt(reservation.getAttempt());
                }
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
