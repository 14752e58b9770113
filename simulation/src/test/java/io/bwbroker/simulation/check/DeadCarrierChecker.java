package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.ResumeOptions;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.WitnessState;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Checks a federation in which the domain {@code deadId} stays down, and no other fault remains. */
public record DeadCarrierChecker(CheckedFederation checked, String deadId) {
    /** A request that stalled holds keep waiting is refused within a minute, and so is the reroute that follows. */
    private static final long SETTLE_MS = 150_000;

    /** Requires that everything finishes that does not cross the dead domain, and that its write-off ends the rest. */
    public void checkProgressAndWriteOff() {
        checkProgress(true, SETTLE_MS);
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
        checkProgress(false, SETTLE_MS);
        listLiveDomains().forEach(this::checkWrittenOff);
    }

    /** Checks the events and the replicas of the surviving domains, after the write-off. */
    public void checkSurvivors() {
        checked.federation().getScheduler().runForMs(CheckedFederation.HOLD_RELEASE_TIMEOUT_MS);
        checked.checkReplicasAgree();
        checked.checkDisruptions();
    }

    /** Starts the written-off domain again, and requires that it frees and credits by itself what the others have given up. */
    public void checkReturn() {
        checked.federation().heal();
        checked.model().markReturned(deadId);
        checkProgress(false, CheckedFederation.HOLD_RELEASE_TIMEOUT_MS);
        checkSurvivors();
        checked.model().getDomains().forEach(new WriteOffLedgerChecker(checked.model(), deadId)::checkReturn);
    }

    /** After a restart, only its operator can vouch for a neighbour of {@code deadId}. */
    private void resumeNeighbours() {
        Federation federation = checked.federation();
        for (String neighbourId : federation.getSpec().getNeighbours(deadId)) {
            checked.client()
                    .<RecoveryReport>callBroker(
                            federation.getDomain(neighbourId).getLeader(),
                            "resume",
                            (broker, callback) ->
                                    broker.resumeAdmission("operator", new ResumeOptions(false, false), callback));
        }
    }

    /** Only what was unfinished at the start counts, because an impaired feed may start another reroute at any time. */
    private void checkProgress(boolean exemptsCrossing, long settleMs) {
        Map<DomainModel, List<String>> earlierIds = new HashMap<>();
        long startMs = checked.federation().getScheduler().getTimeMs();
        createTimeoutChecker(startMs, exemptsCrossing, /* precedesResume= */ exemptsCrossing)
                .runForMs(CheckedFederation.HOLD_RELEASE_TIMEOUT_MS);
        for (DomainModel domain : listLiveDomains()) {
            earlierIds.put(domain, List.copyOf(domain.getReservations().keySet()));
        }
        if (exemptsCrossing) {
            listLiveDomains()
                    .forEach(domain -> domain.listHolds().stream()
                            .filter(this::awaitsResume)
                            .forEach(hold -> domain.restartHoldTime(
                                    hold, checked.federation().getScheduler().getTimeMs())));
            listLiveDomains().stream()
                    .filter(domain -> isUnverified(domain.getId()))
                    .forEach(domain -> domain.getReservations()
                            .values()
                            .forEach(request -> domain.recordProgress(
                                    request, checked.federation().getScheduler().getTimeMs())));
            resumeNeighbours();
        }
        createTimeoutChecker(startMs, exemptsCrossing, /* precedesResume= */ false)
                .runForMs(settleMs);
        // What a reroute has only just replaced gets its own timeout.
        Set<String> recentIds = checked.listRecentRerouteIds();
        List<BooleanSupplier> recentCompletions = new ArrayList<>();
        for (DomainModel domain : listLiveDomains()) {
            for (String id : earlierIds.get(domain)) {
                Reservation reservation = domain.findReservation(id);
                if (isFinished(reservation)) {
                    if (checked.model().isHonest(reservation)) {
                        LedgerChecker.checkOutcome(checked.model(), domain.getId(), reservation);
                    }
                } else if (!exemptsCrossing || !dependsOnDeadDomain(domain, id, reservation)) {
                    verify(recentIds.contains(id), "%s has not finished %s", domain.getId(), reservation);
                    recentCompletions.add(() -> isFinished(domain.findReservation(id)));
                }
            }
        }
        checked.client().checkAllAnswered();
        verify(
                checked.federation()
                        .getScheduler()
                        .runUntil(
                                () -> recentCompletions.stream().allMatch(BooleanSupplier::getAsBoolean),
                                CheckedFederation.REROUTE_TIMEOUT_MS),
                "a reroute or its release has not finished: one of %s",
                recentIds);
    }

    private static boolean isFinished(Reservation reservation) {
        return !Outcomes.isPending(reservation) && reservation.getPhase() != Phase.RELEASING;
    }

    private TimeoutChecker createTimeoutChecker(long startMs, boolean exemptsCrossing, boolean precedesResume) {
        return new TimeoutChecker(
                checked,
                startMs,
                hold -> (exemptsCrossing && crossesDeadDomain(hold.getAttempt()))
                        || (precedesResume && awaitsResume(hold)),
                (origin, request) -> (precedesResume && isUnverified(origin.getId()))
                        || (exemptsCrossing
                                && dependsOnDeadDomain(
                                        origin,
                                        CheckedClient.getReservationId(origin.getId(), request.getRequestId()),
                                        request)));
    }

    /**
     * A restarted origin keeps the holds of a group, of which the dead neighbour may have committed another member. It also keeps
     * an undecided attempt while it has no quorum of witnesses without the dead neighbour, which may have stored a refusal.
     */
    private boolean awaitsResume(Hold hold) {
        String originId = Envelope.parseAttempt(hold.getAttempt()).getDomains(0);
        Reservation reservation = checked.model()
                .getDomain(originId)
                .findReservation(hold.getAllocation().getReservationId());
        return isUnverified(originId)
                && (reservation == null
                        || !reservation.getGroupId().isEmpty()
                        || (reservation.getPhase() == Phase.UNDECIDED && needsDeadWitness(originId)));
    }

    private boolean needsDeadWitness(String originId) {
        WitnessState row = checked.federation().getDomain(originId).listNodes().stream()
                .max(Comparator.comparingInt(SimulatedNode::getAppliedCount))
                .map(node -> node.getDiskStore().get(Table.WITNESS_STATE.getFirstKey(), WitnessState.parser()))
                .orElse(WitnessState.getDefaultInstance());
        return row.getSet().getMemberIdsCount() == 0
                || Stream.of(row.getSet().getMemberIdsList(), row.getSet().getNextMemberIdsList())
                        .anyMatch(ids -> ids.contains(deadId) && ids.size() < 3);
    }

    private boolean isUnverified(String domainId) {
        List<SimulatedNode> leaders = checked.federation().getDomain(domainId).listLeaders();
        return !domainId.equals(deadId)
                && (leaders.isEmpty()
                        || leaders.getLast()
                                        .getBroker()
                                        .getLocalView()
                                        .getCounts()
                                        .getVerifiedTerm()
                                == 0);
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
                        ByteString.EMPTY,
                        // A wrong clock can book an interval that ends before the absence, which no write-off covers.
                        hold -> crossesDeadDomain(hold.getAttempt())
                                && hold.getAllocation().getEndS() > nowS,
                        Integer.MAX_VALUE)
                .rows()
                .forEach(committed -> ledgers.checkAttempt(committed.getHold().getAttempt()));
        domain.getReservations().forEach((id, reservation) -> {
            if (reservation.getNeverConfirmed()) {
                if (!reservation.getAttempt().isEmpty()) {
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
                .filter(domain -> !checked.federation()
                        .getDomain(domain.getId())
                        .listNodes()
                        .isEmpty())
                .toList();
    }
}
