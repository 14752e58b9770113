package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import io.bwbroker.proto.Reservation;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.ReplicationGroup;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedDomain;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** A running federation whose every step, signal and reply is checked. */
public record CheckedFederation(Federation federation, FederationModel model, CheckedClient client) {
    /** The third promise. */
    public static final long HOLD_RELEASE_TIMEOUT_MS = 10_000;

    private static final long REPLICATION_TIMEOUT_MS = 1_000;

    public static CheckedFederation start(
            Federation federation,
            Conditions conditions,
            Function<SimulatedDomain, ReplicationGroup> groupFactory,
            Set<String> impersonatedDomainIds) {
        List<String> honestIds = new ArrayList<>(federation.getSpec().listDomainIds());
        honestIds.removeAll(impersonatedDomainIds);
        FederationModel model = new FederationModel(honestIds);
        federation.start(conditions, model, groupFactory, impersonatedDomainIds);
        return new CheckedFederation(federation, model, new CheckedClient(federation, model));
    }

    /** Ends all faults, and requires that the brokers finish everything in time without any client's help. */
    public void healAndCheckProgress() {
        federation.heal();
        Scheduler scheduler = federation.getScheduler();
        scheduler.runForMs(HOLD_RELEASE_TIMEOUT_MS);
        for (DomainModel domain : model.getDomains()) {
            verify(domain.listHolds().isEmpty(), "%s has leaked the holds %s", domain.getId(), domain.listHolds());
            for (Reservation reservation : domain.getReservations().values()) {
                verify(
                        !Outcomes.isPending(reservation) && reservation.getPhase() != Reservation.Phase.RELEASING,
                        "%s has not finished %s",
                        domain.getId(),
                        reservation);
                LedgerChecker.checkOutcome(model, domain.getId(), reservation);
            }
        }
        client.checkAllAnswered();
        checkReplicasAgree();
    }

    /** Follows {@link #healAndCheckProgress} in a run without a rollback. */
    public void checkDisruptions() {
        model.getDomains().forEach(domain -> DisruptionChecker.checkDomain(model, domain));
    }

    /** Also compares the memory of the nodes, which a faulty rollback or restore would leave different. */
    public void checkReplicasAgree() {
        for (SimulatedDomain domain : federation.listDomains()) {
            // An idle leader logs the verified time now and then, which takes a moment to reach the followers.
            federation.getScheduler().runUntil(() -> findDifference(domain) == null, REPLICATION_TIMEOUT_MS);
            String difference = findDifference(domain);
            verify(difference == null, "%s", difference);
        }
    }

    private static String findDifference(SimulatedDomain domain) {
        List<Object> expectedState = describeState(domain.getLeader());
        for (SimulatedNode node : domain.listNodes()) {
            if (node.isLeader() && node != domain.getLeader()) {
                continue;
            }
            List<Object> state = describeState(node);
            if (!state.equals(expectedState)) {
                return node + " has " + state + ", but its leader has " + expectedState;
            }
        }
        return null;
    }

    private static List<Object> describeState(SimulatedNode node) {
        return List.of(
                node.getAppliedCount(),
                node.getBroker().getLocalView().listLinks(),
                node.getBroker().getLocalView().listHolds(),
                node.getBroker().getLocalView().getCounts(),
                node.getBroker().getLocalView().getConfig(),
                node.getBroker().getLocalView().getOpenReservationCount());
    }
}
