package io.bwbroker.core.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.StateMachine;
import io.bwbroker.core.broker.warmup.LocalFederation;
import io.bwbroker.core.broker.warmup.SampleConfigs;
import io.bwbroker.core.broker.warmup.SimulatedEnvironment;
import io.bwbroker.core.model.store.MemoryStore;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.CreditReport;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Real brokers in virtual time. The hub "h" gets the setups of "a" and "b" through "t", and those of "c" directly. */
class CreditTest {
    private static final Directory DIRECTORY = SampleConfigs.createDirectory("a-t", "b-t", "t-h", "c-h", "t-y");

    private final class Domain {
        final Broker broker;
        final Set<ByteString> heldAttempts = new HashSet<>();

        /** The log takes this long for each hold that an entry contains, and 1 ms for the entry. */
        double holdCostMs;

        int unloggedHoldCount;
        boolean replicating;
        long pauseEndMs;

        Domain(int index) {
            String id = DIRECTORY.getDomains(index).getId();
            var config = SampleConfigs.createConfig(DIRECTORY.getDomains(index), DIRECTORY).toBuilder();
            config.getCapacitiesBuilderList().forEach(link -> link.setCapacityMbps(1_000_000));
            var environment = new SimulatedEnvironment(new SplittableRandom(index)) {
                @Override
                public long getMonotonicMs() {
                    return nowMs;
                }

                @Override
                public long getLocalTimeMs() {
                    return LocalFederation.START_S * 1000 + nowMs;
                }

                @Override
                public void sendSignal(String domainId, Signal signal) {
                    creditReportCount += isCreditReport(signal) ? 1 : 0;
                    scheduleTask(hopDelayMs, () -> domains.get(domainId).receiveSignal(id, signal));
                }
            };
            broker = new Broker(id, config::build, new MemoryStore(), environment, BrokerOptions.DEFAULT);
        }

        void receiveSignal(String senderId, Signal signal) {
            unloggedHoldCount += signal.getType() == Signal.Type.HOLD && heldAttempts.add(signal.getAttempt()) ? 1 : 0;
            broker.onSignal(senderId, signal);
        }

        void runIteration() {
            broker.runTimers();
            if (!replicating && nowMs >= pauseEndMs && broker.getUrgency() != StateMachine.Urgency.NONE) {
                replicating = true;
                byte[] entry = broker.pollEntry();
                scheduleTask(1 + (long) (holdCostMs * unloggedHoldCount), () -> {
                    replicating = false;
                    broker.applyEntry(entry);
                });
                unloggedHoldCount = 0;
            }
        }
    }

    private final Map<String, Domain> domains = new TreeMap<>();
    private final TreeMap<Long, Queue<Runnable>> tasksByTimeMs = new TreeMap<>();
    private final Map<String, LongSummaryStatistics> latenciesByFlow = new TreeMap<>();
    private long nowMs;
    private long hopDelayMs = 1;
    private int requestCount;
    private int creditReportCount;

    CreditTest() {
        for (int index = 0; index < DIRECTORY.getDomainsCount(); index++) {
            Domain domain = new Domain(index);
            domains.put(DIRECTORY.getDomains(index).getId(), domain);
            domain.broker.restore();
            domain.broker.onLeadershipGained(1);
        }
        DIRECTORY.getDomainsList().stream()
                .flatMap(domain -> domain.getLinksList().stream())
                .forEach(link -> {
                    domains.get(link.getA()).broker.onNeighbourConnected(link.getB());
                    domains.get(link.getB()).broker.onNeighbourConnected(link.getA());
                });
        runFor(1000, () -> {});
        creditReportCount = 0;
    }

    private static boolean isCreditReport(Signal signal) {
        return assertDoesNotThrow(() -> BorderMessage.parseFrom(signal.getBorderMessage()))
                .hasCreditReport();
    }

    @Test
    void slowLogIsSharedByNeighbourAndDelaysNoOtherRoute() {
        domains.get("h").holdCostMs = 0.25;
        Runnable flood = () -> {
            for (int count = 0; count < 3; count++) {
                reserve("jelvane", "a", "h");
                reserve("jelvane", "b", "h");
                reserve("jelvane", "c", "h");
            }
            if (nowMs % 100 == 0) {
                reserve("second", "a", "h");
                reserve("jelvane", "a", "y");
            }
        };
        runFor(5000, flood);
        latenciesByFlow.clear();
        runFor(4000, flood);

        // The hub confirms at most 16,000 in that time.
        assertThat(latenciesByFlow.get("jelvane c h").getCount()).isBetween(6400L, 9200L);
        assertThat(latenciesByFlow.get("jelvane a h").getCount()).isBetween(3200L, 4800L);
        assertThat(latenciesByFlow.get("jelvane b h").getCount()).isBetween(3200L, 4800L);
        assertThat(latenciesByFlow.values().stream()
                        .mapToLong(LongSummaryStatistics::getCount)
                        .sum())
                .isGreaterThan(14_400);
        // Each of its two entries waits behind a backlog of about 150 ms.
        assertThat(latenciesByFlow.get("second a h").getMax()).isLessThan(750);
        assertThat(latenciesByFlow.get("jelvane a y").getMax()).isLessThan(20);
    }

    @Test
    void pausesAndDistanceAreNoCongestion() {
        hopDelayMs = 50;
        runFor(3000, () -> {
            if (nowMs % 330 == 0) {
                domains.get("h").pauseEndMs = nowMs + 90;
            }
            reserve("jelvane", "a", "h");
            reserve("jelvane", "b", "h");
        });

        assertThat(creditReportCount).isZero();
        assertThat(latenciesByFlow.get("jelvane a h").getMax()).isBetween(400L, 400L + 2 * 90 + 10);
    }

    @Test
    void reportLimitsOnlyRoutesThroughItsSenderAndExpires() {
        hopDelayMs = 10;
        CreditReport.Builder report = CreditReport.newBuilder();
        for (String domainId : domains.keySet()) {
            report.addCredits(
                    CreditReport.Credit.newBuilder().addDomains(domainId).setAttemptCount(-1));
        }
        Runnable load = () -> {
            reserve("jelvane", "a", "h");
            reserve("jelvane", "a", "y");
        };
        domains.get("t")
                .receiveSignal(
                        "y",
                        Signal.newBuilder()
                                .setBorderMessage(BorderMessage.newBuilder()
                                        .setCreditReport(report)
                                        .build()
                                        .toByteString())
                                .build());
        runFor(3000, load);
        assertThat(latenciesByFlow.get("jelvane a h").getMax()).isLessThan(100);
        assertThat(latenciesByFlow.get("jelvane a y").getMax()).isGreaterThan(1000);

        latenciesByFlow.clear();
        runFor(500, load);
        assertThat(latenciesByFlow.get("jelvane a y").getMax()).isLessThan(100);
    }

    private void reserve(String customer, String origin, String destination) {
        long startMs = nowMs;
        var request = OverloadModel.createRequest(destination).toBuilder().setSource("site-" + origin);
        domains.get(origin).broker.reserve(customer, "r" + requestCount++, request.build(), reply -> {
            if (reply instanceof Reply.Success<Reservation>(Reservation reservation)) {
                assertThat(reservation.getRefusal().getDetail()).isEmpty();
                if (reservation.getPhase() == Reservation.Phase.CONFIRMED) {
                    latenciesByFlow
                            .computeIfAbsent(
                                    customer + " " + origin + " " + destination, _ -> new LongSummaryStatistics())
                            .accept(nowMs - startMs);
                }
            }
        });
    }

    private void scheduleTask(long delayMs, Runnable task) {
        tasksByTimeMs.computeIfAbsent(nowMs + delayMs, _ -> new ArrayDeque<>()).add(task);
    }

    /** Runs {@code step} once in each millisecond. */
    private void runFor(long durationMs, Runnable step) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            step.run();
            while (!tasksByTimeMs.isEmpty() && tasksByTimeMs.firstKey() <= nowMs) {
                tasksByTimeMs.pollFirstEntry().getValue().forEach(Runnable::run);
            }
            domains.values().forEach(Domain::runIteration);
        }
    }
}
