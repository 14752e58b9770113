package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.DomainView.LinkLoad;
import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.CommittedLog.Write;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.Observer;
import io.bwbroker.simulation.federation.SimulatedDomain;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The committed state of all domains, with the invariants that span domains or concern signals. */
public final class FederationModel implements Observer {
    private final Map<String, DomainModel> domains = new LinkedHashMap<>();
    private final ReachabilityModel reachability = new ReachabilityModel();
    private final Set<String> writtenOffIds = new HashSet<>();
    private final Set<String> returnedIds = new HashSet<>();
    private final Set<ByteString> abortedAttempts = new HashSet<>();
    /** By reservation ID, the attempt for which any leader has sent COMMIT or any domain has charged. */
    private final Map<String, ByteString> decidedAttempts = new HashMap<>();
    /** By domain and attempt, the domain's own price in HELD. */
    private final Map<List<Object>, Long> votedPricesMicros = new HashMap<>();

    /** Attempts that cross any other domain are exempt from the invariants that span domains. */
    public FederationModel(Collection<String> honestDomainIds) {
        honestDomainIds.forEach(id -> domains.put(id, new DomainModel(id)));
    }

    public DomainModel getDomain(String id) {
        return domains.get(id);
    }

    public Collection<DomainModel> getDomains() {
        return domains.values();
    }

    /** Exempts the attempts that cross the domain from the invariants that span domains. */
    public void markWrittenOff(String id) {
        writtenOffIds.add(id);
        domains.values().forEach(DomainModel::recordWriteOff);
    }

    /** The attempts that cross the domain stay exempt, but it counts as a survivor again. */
    void markReturned(String id) {
        returnedIds.add(id);
    }

    boolean hasWriteOff() {
        return !writtenOffIds.isEmpty();
    }

    boolean isWrittenOff(String id) {
        return writtenOffIds.contains(id) && !returnedIds.contains(id);
    }

    List<DomainModel> listSurvivors() {
        return domains.values().stream()
                .filter(domain -> !isWrittenOff(domain.getId()))
                .toList();
    }

    ReachabilityModel getReachability() {
        return reachability;
    }

    public int countHolds() {
        return domains.values().stream()
                .mapToInt(domain -> domain.listHolds().size())
                .sum();
    }

    @Override
    public void onEntryCommitted(SimulatedDomain source, List<Write> writes) {
        DomainModel domain = domains.get(source.getId());
        List<Hold> earlierHolds = domain.listHolds();
        domain.feeds.setMaxClockErrorMs(source.getMaxClockErrorMs());
        domain.setEntryTimeMs(source.getSimulationTimeMs());
        domain.feeds.recordLeaderTerm(source.getMaxLeaderTerm());
        for (Write write : writes) {
            if (write.value() instanceof DescriptorRow row) {
                domain.feeds.routeTerms.putDescriptor(row);
            }
        }
        writes.forEach(write -> domain.apply(write, source.getMaxMajorityTimeMs() / 1000));
        domain.checkGroups();
        domain.checkOutageIds();
        for (Hold hold : earlierHolds) {
            ByteString decidedKey = decidedAttempts.get(hold.getAllocation().getReservationId());
            if (hold.getAttempt().equals(decidedKey) && isHonest(Envelope.parseAttempt(decidedKey))) {
                checkHeldOrCharged(domain, decidedKey);
            }
        }
        for (Write write : writes) {
            if (write.value() instanceof AttemptRecord attemptRecord && attemptRecord.hasHold()) {
                checkCommit(domain, attemptRecord);
            } else if (write.value() instanceof Reservation reservation && isHonest(reservation)) {
                checkAgreesWithDecidedAttempt(source.getId(), reservation);
                LedgerChecker.checkOutcome(this, source.getId(), reservation);
            }
        }
    }

    private void checkCommit(DomainModel domain, AttemptRecord attemptRecord) {
        ByteString key = attemptRecord.getHold().getAttempt();
        Attempt attempt = Envelope.parseAttempt(key);
        if (!isHonest(attempt)) {
            return;
        }
        recordDecidedAttempt(key, attempt);
        String reservationId = Envelope.getReservationId(attempt);
        verify(domain.listCharges(reservationId).size() == 1, "%s charges %s twice", domain.getId(), reservationId);
        verify(domain.listCredits(reservationId).size() <= 1, "%s credits %s twice", domain.getId(), reservationId);
    }

    /** A request has one decided attempt, which was never aborted and whose holds are all committed. */
    private void recordDecidedAttempt(ByteString key, Attempt attempt) {
        String reservationId = Envelope.getReservationId(attempt);
        verify(
                decidedAttempts.computeIfAbsent(reservationId, _ -> key).equals(key),
                "%s has a second decided attempt %s",
                reservationId,
                attempt);
        verify(!abortedAttempts.contains(key), "an aborted attempt is decided: %s", attempt);
        attempt.getDomainsList().forEach(id -> checkHeldOrCharged(domains.get(id), key));
        String originId = attempt.getDomains(0);
        checkAgreesWithDecidedAttempt(originId, domains.get(originId).findReservation(reservationId));
    }

    private static void checkHeldOrCharged(DomainModel domain, ByteString key) {
        if (!domain.hasCommitted(key) && domain.findHold(key) == null) {
            throw new AssertionError(
                    domain.getId() + " has no committed hold for the decided attempt " + Envelope.parseAttempt(key));
        }
    }

    /** The origin's record may lag behind the decided attempt, but never names another outcome. */
    private void checkAgreesWithDecidedAttempt(String originId, Reservation reservation) {
        ByteString decidedKey =
                decidedAttempts.get(originId + '/' + reservation.getCustomer() + '/' + reservation.getRequestId());
        verify(
                decidedKey == null
                        || reservation.getPhase() == Reservation.Phase.UNDECIDED
                        || reservation.getAttempt().equals(decidedKey),
                "%s has committed an outcome without the decided attempt: %s",
                originId,
                reservation);
    }

    @Override
    public void onSignalSent(SimulatedNode node, Envelope envelope) {
        Signal signal = envelope.signal();
        ByteString key = signal.getAttempt();
        Attempt attempt = Envelope.parseAttempt(key);
        DomainModel sender = domains.get(envelope.from());
        DomainModel origin = domains.get(attempt.getDomains(0));
        if (sender == origin) {
            reachability.recordSignal(node, attempt, signal);
        }
        Reservation request = origin == null ? null : origin.findReservation(Envelope.getReservationId(attempt));
        if (request != null && envelope.to().equals(origin.getId()) && isProgress(signal)) {
            origin.recordProgress(request, node.getSimulationTimeMs());
        }
        AttemptRecord attemptRecord = sender.findAttemptRecord(key);
        boolean justified = switch (signal.getType()) {
            // A deposed leader may vote from a hold that its successor has dropped since.
            case HELD, REFUSED ->
                sender.hasEverHeld(key) || (signal.getType() == Signal.Type.REFUSED && attemptRecord != null);
            case COMMITTED -> sender.hasCommitted(key);
            case RELEASED ->
                attemptRecord != null
                        && (attemptRecord.hasHold()
                                ? attemptRecord.hasReleasedAtS()
                                        && (signal.getCreditDeferred() || !ReleaseStatuses.awaitsCredit(attemptRecord))
                                : attempt.getDomainsList().stream().anyMatch(writtenOffIds::contains)
                                        // Only a dishonest domain can cause the release of an attempt that a downstream
                                        // domain has refused.
                                        || (!isHonest(attempt)
                                                && attempt.getDomainsList()
                                                                .indexOf(attemptRecord
                                                                        .getRefusal()
                                                                        .getDomain())
                                                        > attempt.getDomainsList()
                                                                .indexOf(envelope.from())));
            case ABORT ->
                !isHonest(attempt)
                        || (origin.findHold(key) == null
                                && !key.equals(decidedAttempts.get(Envelope.getReservationId(attempt))));
            default -> true;
        };
        verify(justified, "the committed state does not justify the signal %s", envelope);
        if (signal.getType() == Signal.Type.ABORT) {
            abortedAttempts.add(key);
        } else if (signal.getType() == Signal.Type.COMMIT && isHonest(attempt)) {
            recordDecidedAttempt(key, attempt);
        } else if (signal.getType() == Signal.Type.HELD) {
            long priceMicros = signal.getOffers(0).getPriceMicros();
            long firstMicros = votedPricesMicros.computeIfAbsent(List.of(envelope.from(), key), _ -> priceMicros);
            verify(priceMicros == firstMicros, "%s offers %s after firstMicros=%s", envelope, priceMicros, firstMicros);
        }
    }

    /** An inherited attempt has no deadline (rule 8), so its request's begins when the refusal arrives, however late that is. */
    @Override
    public void onSignalReceived(SimulatedNode node, Envelope envelope) {
        reachability.recordArrival(node, envelope.signal());
        DomainModel receiver = domains.get(envelope.to());
        if (receiver == null || envelope.signal().getType() != Signal.Type.REFUSED) {
            return;
        }
        for (Hold hold : receiver.listHolds()) {
            Reservation request = receiver.findReservation(hold.getAllocation().getReservationId());
            if (request != null
                    && hold.getAttempt().equals(envelope.signal().getAttempt())
                    && Envelope.parseAttempt(hold.getAttempt()).getTerm()
                            < node.getDomain().getMaxLeaderTerm()) {
                receiver.recordProgress(request, node.getSimulationTimeMs());
            }
        }
    }

    /** As docs/carrier/overload.md defines it for the deadline. */
    private static boolean isProgress(Signal answer) {
        return switch (answer.getType()) {
            case HELD, CLEAR, BLOCKED, REFUSED, PROBE_REFUSED -> true;
            default -> answer.getTransient();
        };
    }

    /** A leader's view includes its uncommitted holds. */
    @Override
    public void onStepFinished(SimulatedNode node) {
        if (node.isLeader()) {
            reachability.recordLeader(node);
        }
        if (node.isLeader() && node.getBroker().getUrgency() != Urgency.NONE) {
            boolean showsPast = node.getBroker().getLocalView().getTimeMs()
                    < node.getDomain().getMaxMajorityTimeMs();
            for (LinkLoad link : node.getBroker().getLocalView().listLinks()) {
                verify(
                        link.peakCommittedMbps() <= link.peakTotalMbps()
                                && (link.peakTotalMbps() <= link.capacityMbps() || showsPast),
                        "%s shows %s",
                        node,
                        link);
            }
        }
    }

    boolean isHonest(Reservation reservation) {
        boolean hasHonestPath = reservation.getHopsList().stream().allMatch(hop -> isHonest(hop.getDomain()));
        // An impersonated domain that changes its vote also causes a 410.
        verify(
                !reservation.getNeverConfirmed() || !writtenOffIds.isEmpty() || !hasHonestPath,
                "no write-off has caused %s",
                reservation);
        return !reservation.getNeverConfirmed() && hasHonestPath;
    }

    private boolean isHonest(Attempt attempt) {
        return attempt.getDomainsList().stream().allMatch(this::isHonest);
    }

    private boolean isHonest(String domainId) {
        return domains.containsKey(domainId) && !writtenOffIds.contains(domainId);
    }
}
