package io.bwbroker.lab.chaos;

import io.bwbroker.cli.support.nodes.Federation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code topology}, if not null, replaces the cluster that the user chose. */
record Scenario(String name, String description, @Nullable Federation topology, Script script) {
    private static final Duration CLOCK_OFFSET = Duration.ofHours(6);

    static final List<Scenario> ALL = List.of(
            new Scenario(
                    "leaked-holds",
                    "Crashes and pauses stall 5% of setups on links that are 96% full",
                    run -> new LeakedHolds(run).runScenario()),
            new Scenario(
                    "last-capacity",
                    "400 requests race around a ring for 20 Gbps, in 25 rounds",
                    LastCapacity.createRing(),
                    run -> new LastCapacity(run).runScenario(0)),
            new Scenario(
                    "last-capacity-delayed",
                    "The same race with 10 ms of delay for each hop",
                    LastCapacity.createRing(),
                    run -> new LastCapacity(run).runScenario(10)),
            new Scenario(
                    "charge-drift",
                    "Client timeouts, duplicates, abandoned requests, lossy peers and failovers",
                    ProcessFaults::provokeChargeDrift),
            new Scenario(
                    "leader-kill", "SIGKILL for the leaders of the three busiest domains", ProcessFaults::killLeaders),
            new Scenario("leader-pause", "SIGSTOP for the same leaders", ProcessFaults::pauseLeaders),
            new Scenario(
                    "leader-isolation", "The same leaders reach no other node (root)", NetworkFaults::isolateLeaders),
            new Scenario(
                    "deposed-leader",
                    "A paused leader wakes to reads of what its successor decided",
                    ProcessFaults::wakeDeposedLeader),
            new Scenario("neighbour-cut", "The busiest border drops all packets (root)", NetworkFaults::cutNeighbours),
            new Scenario(
                    "neighbour-cut-one-way",
                    "That border drops each direction in turn (root)",
                    NetworkFaults::cutEachDirection),
            new Scenario(
                    "neighbour-flapping",
                    "That border fails and returns eight times (root)",
                    NetworkFaults::flapNeighbours),
            new Scenario(
                    "transit-down",
                    "The busiest transit domain is down for a minute",
                    ProcessFaults::stopTransitDomain),
            new Scenario("kill-all", "SIGKILL for every node at once", ProcessFaults::killAllNodes),
            new Scenario(
                    "rolling-restart",
                    "SIGTERM and restart for each node of the busiest domains in turn",
                    ProcessFaults::restartNodesInTurn),
            new Scenario(
                    "torn-log-tail",
                    "A leader's last log write is incomplete",
                    run -> new ReplicaFaults(run).simulateTornWrite()),
            new Scenario(
                    "corrupt-record",
                    "One byte of a leader's log is inverted",
                    run -> new ReplicaFaults(run).corruptRecord()),
            new Scenario("full-disk", "A leader's disk fills up (root)", run -> new ReplicaFaults(run).fillDisk()),
            new Scenario(
                    "clock-ahead",
                    "A leader's clock is 6 hours ahead",
                    run -> new ReplicaFaults(run).shiftClock(CLOCK_OFFSET)),
            new Scenario(
                    "clock-behind",
                    "A leader's clock is 6 hours behind",
                    run -> new ReplicaFaults(run).shiftClock(CLOCK_OFFSET.negated())),
            new Scenario("wiped-disk", "A leader returns with an empty disk", run -> new ReplicaFaults(run).wipeDisk()),
            new Scenario(
                    "rolled-back-disk",
                    "A node returns with an old copy of its disk",
                    run -> new ReplicaFaults(run).rollBackDisk()),
            new Scenario(
                    "wiped-disk-worst-case",
                    "Of the two nodes that hold a confirmation, one is wiped and the other killed",
                    run -> new ReplicaFaults(run).loseOneOfTwoCopies(false)),
            new Scenario(
                    "rolled-back-disk-worst-case",
                    "Of the two nodes that hold a confirmation, one is rolled back and the other killed",
                    run -> new ReplicaFaults(run).loseOneOfTwoCopies(true)),
            new Scenario(
                    "rolled-back-disk-no-observer",
                    "A node returns with an old disk while the only node that knows better is paused",
                    run -> new ReplicaFaults(run).rollBackWithoutObserver()),
            new Scenario(
                    "restored-transit",
                    "A transit domain is restored from an old backup and resumed",
                    DomainDataLoss.createFederation(3),
                    run -> new DomainDataLoss(run, TrafficProfile::getBusiestTransitDomain).restoreBackup()),
            new Scenario(
                    "restored-origin",
                    "An origin is restored from an old backup and resumed",
                    DomainDataLoss.createFederation(3),
                    run -> new DomainDataLoss(run, TrafficProfile::getBusiestOrigin).restoreBackup()),
            new Scenario(
                    "rolled-back-domain",
                    "Every node of a transit domain returns with an old disk",
                    DomainDataLoss.createFederation(3),
                    run -> new DomainDataLoss(run, TrafficProfile::getBusiestTransitDomain).rollBackDisks()),
            new Scenario(
                    "rolled-back-single-node",
                    "The only node of an origin returns with an old disk",
                    DomainDataLoss.createFederation(1),
                    run -> new DomainDataLoss(run, TrafficProfile::getBusiestOrigin).rollBackDisks()),
            new Scenario(
                    "domain-clocks-ahead",
                    "All clocks of a transit domain are 6 days ahead across a pruning, and are then corrected",
                    DomainClockFaults::advanceTransitClocks),
            new Scenario(
                    "origin-clocks-behind",
                    "All clocks of an origin are 6 hours behind, and are then corrected",
                    DomainClockFaults::delayOriginClocks));

    /** Runs load and faults on a serving cluster, and returns once both have ended. */
    interface Script {
        void execute(ScenarioRun run) throws IOException, InterruptedException;
    }

    Scenario(String name, String description, Script script) {
        this(name, description, null, script);
    }
}
