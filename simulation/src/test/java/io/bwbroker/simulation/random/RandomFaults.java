package io.bwbroker.simulation.random;

import io.bwbroker.proto.Link;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.ReplicationGroup.Disk;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedDomain;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Injects faults of a random subset of the kinds, so that some runs are dominated by one kind. */
final class RandomFaults {
    private enum Kind {
        CRASH,
        CRASH_DOMAIN,
        PAUSE,
        ISOLATE,
        CUT,
        FLAP,
        CLOCK_JUMP,
        DOMAIN_CLOCK_JUMP
    }

    private final Federation federation;
    private final Scheduler scheduler;
    private final List<Kind> kinds = new ArrayList<>();
    private final long maxDurationUs;
    private boolean stopped;
    private SimulatedDomain deadDomain;

    RandomFaults(Federation federation) {
        this.federation = federation;
        this.scheduler = federation.getScheduler();
        this.maxDurationUs = scheduler.drawDurationUs(200_000, 15_000_000);
        for (Kind kind : Kind.values()) {
            if (scheduler.drawBoolean(0.5)) {
                kinds.add(kind);
            }
        }
    }

    void stop() {
        stopped = true;
    }

    void stopDomainForGood(String domainId) {
        deadDomain = federation.getDomain(domainId);
        IntStream.range(0, deadDomain.getNodeCount()).forEach(deadDomain::crash);
    }

    void injectFault() {
        if (kinds.isEmpty() || stopped) {
            return;
        }
        SimulatedDomain domain = scheduler.drawElement(federation.listDomains());
        int nodeIndex = drawNodeIndex(domain);
        switch (scheduler.drawElement(kinds)) {
            case CRASH -> crash(domain, nodeIndex);
            case CRASH_DOMAIN -> IntStream.range(0, domain.getNodeCount()).forEach(index -> crash(domain, index));
            case PAUSE -> {
                domain.setPaused(nodeIndex, true);
                scheduleRecovery(() -> domain.setPaused(nodeIndex, false));
            }
            case ISOLATE -> {
                domain.setIsolated(nodeIndex, true);
                scheduleRecovery(() -> domain.setIsolated(nodeIndex, false));
            }
            case CUT -> cutBorder(1, maxDurationUs);
            case FLAP -> cutBorder(8, 400_000);
            case CLOCK_JUMP ->
                domain.setClockOffsetMs(nodeIndex, scheduler.getRandom().nextLong(-10, 11) * 3_600_000 + 1_234);
            case DOMAIN_CLOCK_JUMP -> {
                domain.setAllClockOffsetsMs(scheduler.getRandom().nextLong(-6, 7) * 86_400_000);
                scheduleRecovery(() -> domain.setAllClockOffsetsMs(0));
            }
        }
    }

    private int drawNodeIndex(SimulatedDomain domain) {
        List<SimulatedNode> leaders = domain.listLeaders();
        return !leaders.isEmpty() && scheduler.drawBoolean(0.8)
                ? leaders.getLast().getIndex()
                : scheduler.getRandom().nextInt(domain.getNodeCount());
    }

    private void crash(SimulatedDomain domain, int nodeIndex) {
        domain.crash(nodeIndex);
        Disk disk = scheduler.drawBoolean(0.7) ? Disk.INTACT : scheduler.drawElement(List.of(Disk.values()));
        scheduleRecovery(() -> {
            if (domain != deadDomain) {
                domain.restart(nodeIndex, disk);
            }
        });
    }

    private void cutBorder(int cutCount, long maxPeriodUs) {
        Link link = scheduler.drawElement(federation.getSpec().listLinks());
        int directions = scheduler.getRandom().nextInt(1, 4);
        long delayUs = 0;
        for (int i = 0; i < 2 * cutCount; i++) {
            boolean cut = i % 2 == 0;
            scheduleUnlessStopped(delayUs, () -> {
                federation.getNetwork().setCut(link.getA(), link.getB(), cut && (directions & 1) != 0);
                federation.getNetwork().setCut(link.getB(), link.getA(), cut && (directions & 2) != 0);
            });
            delayUs += scheduler.drawDurationUs(5_000, maxPeriodUs);
        }
    }

    private void scheduleRecovery(Runnable recovery) {
        scheduleUnlessStopped(scheduler.drawDurationUs(20_000, maxDurationUs), recovery);
    }

    private void scheduleUnlessStopped(long delayUs, Runnable task) {
        scheduler.schedule(delayUs, () -> {
            if (!stopped) {
                task.run();
            }
        });
    }
}
