package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.simulation.federation.CalendarChecker;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.ReplicationGroup;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedDomain;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** A running federation whose every step, signal and reply is checked. */
public record CheckedFederation(Federation federation, FederationModel model, CheckedClient client) {
    /** The third promise. */
    public static final long HOLD_RELEASE_TIMEOUT_MS = 10_000;

    static final long REROUTE_TIMEOUT_MS = 1_000;

    /** Two passes of the reroutes. */
    private static final long REROUTE_OBSERVATION_MS = 4_500;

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
        healAndCheckProgress(HOLD_RELEASE_TIMEOUT_MS);
    }

    /** The requests and releases get {@code timeoutMs}. Each hold has {@link #HOLD_RELEASE_TIMEOUT_MS} of its own. */
    public void healAndCheckProgress(long timeoutMs) {
        federation.heal();
        Scheduler scheduler = federation.getScheduler();
        TimeoutChecker timeouts = new TimeoutChecker(this, scheduler.getTimeMs(), _ -> false, (_, _) -> true);
        timeouts.runForMs(timeoutMs);
        // An origin retries a reroute whenever it becomes affordable, so one may have just started. It gets its own
        // deadline.
        Set<String> recentIds = listRecentRerouteIds();
        String unfinished = findUnfinished(recentIds);
        if (unfinished == null && findUnfinished(Set.of()) != null) {
            scheduler.runUntil(() -> findUnfinished(Set.of()) == null, REROUTE_TIMEOUT_MS);
            unfinished = findUnfinished(Set.of());
        }
        verify(unfinished == null, "%s", unfinished);
        // A late HOLD may have just arrived.
        while (countSurvivingHolds() > 0) {
            timeouts.runForMs(100);
        }
        for (DomainModel domain : model.getDomains()) {
            domain.getReservations().values().forEach(row -> LedgerChecker.checkOutcome(model, domain.getId(), row));
        }
        client.checkAllAnswered();
        checkReplicasAgree();
    }

    private int countSurvivingHolds() {
        return model.listSurvivors().stream()
                .mapToInt(domain -> domain.listHolds().size())
                .sum();
    }

    /** Returns the reservation IDs of the reroutes of the last {@link #REROUTE_TIMEOUT_MS}, and of what they replace. */
    Set<String> listRecentRerouteIds() {
        long minArrivalMs = Scheduler.EPOCH_MS + federation.getScheduler().getTimeUs() / 1000 - REROUTE_TIMEOUT_MS;
        Set<String> ids = new HashSet<>();
        for (DomainModel domain : model.getDomains()) {
            domain.getReservations().forEach((id, row) -> {
                if (row.getRequest().getReroute() && row.getArrivalMs() >= minArrivalMs) {
                    ids.add(id);
                    ids.add(CheckedClient.getReservationId(
                            domain.getId(), row.getRequest().getReplaces()));
                }
            });
        }
        return ids;
    }

    /** Describes an unfinished reservation whose reservation ID is not in {@code excludedIds}, or returns null. */
    private String findUnfinished(Set<String> excludedIds) {
        for (DomainModel domain : model.listSurvivors()) {
            for (Map.Entry<String, Reservation> entry : domain.getReservations().entrySet()) {
                Reservation row = entry.getValue();
                if ((Outcomes.isPending(row) || row.getPhase() == Reservation.Phase.RELEASING)
                        && !excludedIds.contains(entry.getKey())) {
                    return domain.getId() + " has not finished " + row;
                }
            }
        }
        return null;
    }

    /** Follows {@link #healAndCheckProgress} in a run without a rollback. */
    public void checkDisruptions() {
        // A reroute may have started while the replicas caught up.
        federation
                .getScheduler()
                .runUntil(() -> findUnfinished(Set.of()) == null && countSurvivingHolds() == 0, REROUTE_TIMEOUT_MS);
        String unfinished = findUnfinished(Set.of());
        verify(unfinished == null, "%s", unfinished);
        verify(countSurvivingHolds() == 0, "holdCount=%s remains", countSurvivingHolds());
        for (DomainModel domain : model.listSurvivors()) {
            DisruptionChecker.checkDomain(model, domain);
            domain.feeds.checkEvents(
                    (Scheduler.EPOCH_MS + federation.getScheduler().getTimeMs()) / 1000);
        }
        checkRefusalsAreNotRepeated();
        checkNothingIsStored();
    }

    /**
     * Requires that the next passes store no reroute, decision or event. Time alone can bring a reroute within its price limit, which ends
     * the reservation that was refused. The observation then starts again.
     */
    private void checkNothingIsStored() {
        if (model.listSurvivors().stream()
                .flatMap(domain -> domain.getReservations().values().stream())
                .noneMatch(row -> row.getDisruptionsCount() > 0)) {
            return;
        }
        List<List<Object>> expected;
        long earlierCount;
        do {
            expected = describeOrigins();
            earlierCount = countNewlyAffordableReroutes();
            federation.getScheduler().runForMs(REROUTE_OBSERVATION_MS);
            federation.getScheduler().runUntil(() -> findUnfinished(Set.of()) == null, REROUTE_TIMEOUT_MS);
        } while (countNewlyAffordableReroutes() > earlierCount);
        List<List<Object>> actual = describeOrigins();
        verify(
                actual.equals(expected),
                "nothing has changed, but the origins have gone from %s to %s",
                expected,
                actual);
    }

    /** The stored refusals do not show these reroutes, because the first lasting one hides a later one for {@code price}. */
    private long countNewlyAffordableReroutes() {
        return model.getDomains().stream()
                .mapToLong(origin -> new ReroutePrices(origin).countUnaffordableEarlier(REROUTE_OBSERVATION_MS))
                .sum();
    }

    private List<List<Object>> describeOrigins() {
        return model.listSurvivors().stream()
                .map(domain -> List.<Object>of(
                        domain.getId(),
                        domain.getReservations().size(),
                        domain.listEvents().size(),
                        federation
                                .getDomain(domain.getId())
                                .getLeader()
                                .getBroker()
                                .getLocalView()
                                .getCounts()
                                .getDecisionCount()))
                .toList();
    }

    /** Requires that the next passes store no further refusal of a reroute that already has a lasting one. */
    private void checkRefusalsAreNotRepeated() {
        List<Reservation> earlier = listRefusedReroutes();
        if (earlier.isEmpty()) {
            return;
        }
        federation.getScheduler().runForMs(REROUTE_OBSERVATION_MS);
        for (Reservation later : listRefusedReroutes()) {
            verify(
                    earlier.contains(later)
                            || earlier.stream()
                                    .noneMatch(first -> first.getRequest()
                                                    .getReplaces()
                                                    .equals(later.getRequest().getReplaces())
                                            && first.getSource().equals(later.getSource())),
                    "nothing has changed, but another refusal was stored: %s",
                    later);
        }
    }

    private List<Reservation> listRefusedReroutes() {
        return model.getDomains().stream()
                .flatMap(domain -> domain.getReservations().values().stream())
                .filter(row -> row.getRequest().getReroute()
                        && row.hasRefusal()
                        && !Set.of(Refusal.Reason.TIMEOUT, Refusal.Reason.UNREACHABLE)
                                .contains(row.getRefusal().getReason()))
                .toList();
    }

    /** Also compares the memory of the nodes, which a faulty rollback or restore would leave different. */
    public void checkReplicasAgree() {
        for (SimulatedDomain domain : federation.listDomains()) {
            if (model.isWrittenOff(domain.getId())) {
                continue;
            }
            // An idle leader logs the verified time now and then, which takes a moment to reach the followers.
            federation.getScheduler().runUntil(() -> findDifference(domain) == null, REPLICATION_TIMEOUT_MS);
            String difference = findDifference(domain);
            verify(difference == null, "%s", difference);
            CalendarChecker.checkStore(domain.getLeader());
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
