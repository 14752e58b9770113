package io.bwbroker.simulation.random;

import static com.google.common.base.Verify.verify;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.simulation.check.CheckedFederation;
import io.bwbroker.simulation.check.DomainModel;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;

/** One seed: bursts of all calls on a random federation with slow processors and logs. No fault occurs, so only load could cause a timeout. */
final class LoadRun {
    private static final Set<Refusal.Reason> FAULT_REASONS = Set.of(Refusal.Reason.TIMEOUT, Refusal.Reason.UNREACHABLE);
    private static final int BURST_COUNT = 3;
    private static final long BURST_DURATION_US = 200_000;
    /** Thousands of times that of a real node. */
    private static final long MAX_PROCESSING_TIME_US = 100_000;

    private static final long DRAIN_MS = 240_000;

    private LoadRun() {}

    static CheckedFederation run(long seed) {
        Random random = new Random(new SplittableRandom(~seed).nextLong());
        FederationSpec spec = RandomTopology.generate(random);
        Federation federation = new Federation(seed, spec, BrokerOptions.DEFAULT, true);
        Scheduler scheduler = federation.getScheduler();
        Conditions conditions = Conditions.createFaultless(
                scheduler.drawDurationUs(200, 50_000), scheduler.drawDurationUs(1_000, 500_000));
        CheckedFederation checked = CheckedFederation.start(federation, conditions, AbstractGroup::new, Set.of());
        scheduler.runForMs(5_000);
        for (String domainId : spec.listDomainIds()) {
            federation
                    .getNetwork()
                    .setProcessingTimeUs(domainId, scheduler.drawDurationUs(1_000, MAX_PROCESSING_TIME_US));
        }
        RandomWorkload workload = new RandomWorkload(checked);
        for (int burstIndex = 0; burstIndex < BURST_COUNT; burstIndex++) {
            for (int callIndex = random.nextInt(50, 250); callIndex > 0; callIndex--) {
                scheduler.schedule(
                        random.nextLong(BURST_DURATION_US),
                        random.nextInt(5) == 0 ? workload::makeChange : workload::makeCall);
            }
            scheduler.runForMs(random.nextLong(1_000, 20_000));
        }
        scheduler.runForMs(DRAIN_MS);
        for (DomainModel domain : checked.model().getDomains()) {
            for (Reservation row : domain.getReservations().values()) {
                verify(!FAULT_REASONS.contains(row.getRefusal().getReason()), "load has caused the refusal %s", row);
            }
        }
        checked.healAndCheckProgress();
        return checked;
    }
}
