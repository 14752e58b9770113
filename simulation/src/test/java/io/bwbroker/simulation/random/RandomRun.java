package io.bwbroker.simulation.random;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.simulation.check.CheckedFederation;
import io.bwbroker.simulation.check.DeadCarrierChecker;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.ReplicationGroup;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedDomain;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;

/** One seed: a random federation under random calls and faults, then healed. It throws on a violated invariant. */
final class RandomRun {
    private RandomRun() {}

    static CheckedFederation run(long seed, Function<SimulatedDomain, ReplicationGroup> groupFactory) {
        return run(seed, groupFactory, false);
    }

    /** With {@code stopsCarrier}, one domain stops during the last bursts, is written off at the end, and then returns. */
    static CheckedFederation run(
            long seed, Function<SimulatedDomain, ReplicationGroup> groupFactory, boolean stopsCarrier) {
        return run(seed, groupFactory, stopsCarrier, /* changesFeeds= */ false);
    }

    /** {@code changesFeeds} adds a {@link FeedWorkload}, and for odd seeds route options and risk groups. */
    static CheckedFederation run(
            long seed,
            Function<SimulatedDomain, ReplicationGroup> groupFactory,
            boolean stopsCarrier,
            boolean changesFeeds) {
        Random random = new Random(new SplittableRandom(~seed).nextLong());
        boolean usesRouteOptions = changesFeeds && seed % 2 != 0;
        FederationSpec spec = RandomTopology.generate(random, usesRouteOptions);
        BrokerOptions options = new BrokerOptions(
                random.nextInt(8) == 0 ? 2 : BrokerOptions.DEFAULT.shedThreshold(),
                BrokerOptions.DEFAULT.targetDelayMs(),
                BrokerOptions.DEFAULT.maxLiveReservations(),
                seed % 2 == 0 ? 3_000 : BrokerOptions.DEFAULT.horizonIntervalMs());
        Federation federation = new Federation(seed, spec, options, false);
        Scheduler scheduler = federation.getScheduler();
        Conditions conditions = drawConditions(scheduler);
        federation.trace("%s %s", options, conditions);
        CheckedFederation checked = CheckedFederation.start(federation, conditions, groupFactory, Set.of());

        federation.getNetwork().setProcessingTimeUs(scheduler.drawDurationUs(10, 1_000));
        RandomWorkload workload = new RandomWorkload(checked, usesRouteOptions);
        FeedWorkload feedWorkload = new FeedWorkload(checked, workload);
        RandomFaults faults = new RandomFaults(federation);
        double faultProbability = scheduler.drawElement(List.of(0.3, 0.6, 0.9));
        String deadId = spec.listDomainIds()
                .get(Math.floorMod(seed, spec.listDomainIds().size()));
        for (int burstIndex = random.nextInt(5, 25); burstIndex > 0; burstIndex--) {
            // Faults fall within the few rounds that the calls of a burst take.
            long burstDurationUs = 4 * conditions.replicationRoundUs() + 10 * conditions.hopDelayUs();
            for (int callIndex = random.nextInt(1, 16); callIndex > 0; callIndex--) {
                scheduler.schedule(random.nextLong(burstDurationUs), workload::makeCall);
            }
            while (seed % 3 != 0 && scheduler.drawBoolean(0.7)) {
                scheduler.schedule(random.nextLong(burstDurationUs), workload::makeChange);
            }
            while (seed % 5 < 2 && scheduler.drawBoolean(0.5)) {
                scheduler.schedule(random.nextLong(burstDurationUs), workload::makeDisruption);
            }
            while (changesFeeds && scheduler.drawBoolean(0.7)) {
                feedWorkload.startRace(burstDurationUs);
            }
            while (usesRouteOptions && scheduler.drawBoolean(0.3)) {
                scheduler.schedule(random.nextLong(burstDurationUs), workload::changeRiskGroups);
            }
            if (stopsCarrier && burstIndex == 3) {
                scheduler.schedule(random.nextLong(burstDurationUs), () -> faults.stopDomainForGood(deadId));
            }
            while (scheduler.drawBoolean(faultProbability * 0.8)) {
                scheduler.schedule(random.nextLong(2 * burstDurationUs), faults::injectFault);
            }
            scheduler.runForMs(burstDurationUs / 1000 + scheduler.drawDurationUs(1_000, 6_000_000) / 1000);
        }
        faults.stop();
        if (stopsCarrier) {
            federation.heal();
            faults.stopDomainForGood(deadId);
            DeadCarrierChecker checker = new DeadCarrierChecker(checked, deadId);
            checker.checkProgressAndWriteOff();
            workload.checkRetriesAreFinal(Set.of(deadId));
            checker.checkSurvivors();
            checker.checkReturn();
            workload.checkRetriesAreFinal(Set.of());
            return checked;
        }
        // A reroute begins only when its notice has arrived.
        checked.healAndCheckProgress((seed % 5 < 2 ? 2 : 1) * CheckedFederation.HOLD_RELEASE_TIMEOUT_MS);
        workload.checkRetriesAreFinal(Set.of());
        feedWorkload.repeatRevisions();
        checked.healAndCheckProgress();
        checked.checkDisruptions();
        return checked;
    }

    private static Conditions drawConditions(Scheduler scheduler) {
        List<Double> rates = List.of(0.0, 0.0, 0.02, 0.2);
        return new Conditions(
                scheduler.drawDurationUs(200, 15_000),
                scheduler.drawDurationUs(1_000, 40_000),
                scheduler.drawElement(List.of(0.0, 0.5, 3.0)),
                scheduler.drawElement(rates),
                scheduler.drawElement(rates),
                scheduler.drawElement(rates),
                scheduler.drawElement(List.of(0.0, 0.1, 0.7)));
    }
}
