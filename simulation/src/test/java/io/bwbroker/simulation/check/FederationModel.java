package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import io.bwbroker.core.DomainView.LinkLoad;
import io.bwbroker.core.StateMachine.Urgency;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.CommittedLog.Write;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.Observer;
import io.bwbroker.simulation.federation.SimulatedDomain;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The committed state of all domains, with the invariants that span domains or concern signals. */
public final class FederationModel implements Observer {
    private final Map<String, DomainModel> domains = new LinkedHashMap<>();
    private final Set<ByteString> abortedAttempts = new HashSet<>();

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

    public int countHolds() {
        return domains.values().stream()
                .mapToInt(domain -> domain.listHolds().size())
                .sum();
    }

    @Override
    public void onEntryCommitted(SimulatedDomain source, List<Write> writes) {
        DomainModel domain = domains.get(source.getId());
        writes.forEach(write -> domain.apply(write, source.getMaxMajorityTimeMs() / 1000));
        for (Write write : writes) {
            if (write.value() instanceof Segment segment && segment.hasHold()) {
                checkCommit(domain, segment);
            } else if (write.value() instanceof Reservation reservation && isHonest(reservation)) {
                LedgerChecker.checkOutcome(this, source.getId(), reservation);
            }
        }
    }

    /** Follows the order of the log: a domain charges after the origin, and while every other domain can follow. */
    private void checkCommit(DomainModel domain, Segment segment) {
        ByteString key = segment.getHold().getAttempt();
        Attempt attempt = Envelope.parseAttempt(key);
        if (!isHonest(attempt)) {
            return;
        }
        String reservationId = Envelope.getReservationId(attempt);
        Reservation reservation = domains.get(attempt.getDomains(0)).findReservation(reservationId);
        verify(
                reservation != null && reservation.getAttempt().equals(key),
                "%s charges for %s, but the origin has committed %s",
                domain.getId(),
                attempt,
                reservation);
        verify(!abortedAttempts.contains(key), "%s charges for the aborted attempt %s", domain.getId(), attempt);
        verify(domain.listCharges(reservationId).size() == 1, "%s charges %s twice", domain.getId(), reservationId);
        verify(domain.listCredits(reservationId).size() <= 1, "%s credits %s twice", domain.getId(), reservationId);
        for (String pathDomainId : attempt.getDomainsList()) {
            DomainModel other = domains.get(pathDomainId);
            verify(
                    other.hasCommitted(key) || other.findHold(key) != null,
                    "%s has no hold for the decided attempt %s",
                    pathDomainId,
                    attempt);
        }
    }

    @Override
    public void onSignalSent(Envelope envelope) {
        Signal signal = envelope.signal();
        ByteString key = signal.getAttempt();
        Attempt attempt = Envelope.parseAttempt(key);
        DomainModel sender = domains.get(envelope.from());
        DomainModel origin = domains.get(attempt.getDomains(0));
        Segment segment = sender.findSegment(key);
        boolean justified = switch (signal.getType()) {
            // A deposed leader may vote from a hold that its successor has dropped since.
            case HELD, REFUSED ->
                sender.hasEverHeld(key) || (signal.getType() == Signal.Type.REFUSED && segment != null);
            case COMMITTED -> sender.hasCommitted(key);
            case RELEASED -> segment != null && segment.hasReleasedAtS();
            case COMMIT -> !isHonest(attempt) || origin.hasCommitted(key);
            case ABORT -> !isHonest(attempt) || !origin.hasCommitted(key);
            default -> true;
        };
        verify(justified, "the committed state does not justify the signal %s", envelope);
        if (signal.getType() == Signal.Type.ABORT) {
            abortedAttempts.add(key);
        }
    }

    /** A leader's view includes its uncommitted holds. */
    @Override
    public void onStepFinished(SimulatedNode node) {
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
        return reservation.getHopsList().stream().allMatch(hop -> domains.containsKey(hop.getDomain()));
    }

    private boolean isHonest(Attempt attempt) {
        return domains.keySet().containsAll(attempt.getDomainsList());
    }
}
