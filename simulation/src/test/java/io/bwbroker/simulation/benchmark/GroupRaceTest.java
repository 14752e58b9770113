package io.bwbroker.simulation.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.check.CheckedFederation;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** 400 groups of six arrive from both ends of a chain within 20 ms, and race for its 20 Gbps. */
class GroupRaceTest {
    private static final int GROUP_COUNT = 400;
    private static final long CAPACITY_MBPS = 20_000;

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2", "3, 3", "2, 4", "2, 8"})
    void refusesOnlyGroupsThatNoLongerFit(int minGbps, int maxGbps) {
        Federation federation =
                new Federation(0, FederationSpec.createChain(4, 1, CAPACITY_MBPS), BrokerOptions.DEFAULT, true);
        CheckedFederation checked = CheckedFederation.start(
                federation, Conditions.createFaultless(500, 5_000), AbstractGroup::new, Set.of());
        Scheduler scheduler = federation.getScheduler();
        Random random = new Random(maxGbps);
        List<ClientCall<GroupStatus>> calls = new ArrayList<>();
        for (int index = 0; index < GROUP_COUNT; index++) {
            String groupId = "g" + index;
            List<String> ends = index % 2 == 0 ? List.of("d0", "d3") : List.of("d3", "d0");
            Map<String, ReservationRequest> requests = new LinkedHashMap<>();
            for (int memberIndex = 0; memberIndex < 6; memberIndex++) {
                requests.put(
                        groupId + "-" + memberIndex,
                        ReservationRequest.newBuilder()
                                .setSource(FederationSpec.getSource(ends.getFirst()))
                                .setDestination(FederationSpec.getDestination(ends.getLast()))
                                .setMbps(1_000L * random.nextInt(minGbps, maxGbps + 1))
                                .setStartS(Scheduler.EPOCH_MS / 1000 + 3_600)
                                .setDurationS(7_200)
                                .build());
            }
            scheduler.schedule(
                    random.nextInt(20_000),
                    () -> calls.add(checked.client()
                            .reserveGroup(federation.getDomain(ends.getFirst()).getLeader(), groupId, requests)));
        }
        long startMs = scheduler.getTimeMs();

        scheduler.runUntil(() -> calls.size() == GROUP_COUNT && calls.stream().allMatch(ClientCall::isAnswered), 6_000);

        System.out.println(
                "minGbps=" + minGbps + " maxGbps=" + maxGbps + " lastAnswerMs=" + (scheduler.getTimeMs() - startMs));
        Map<Reservation.Phase, LongSummaryStatistics> mbpsByPhase = calls.stream()
                .map(call -> call.getValue().getReservationsList())
                .collect(Collectors.groupingBy(
                        members -> members.getFirst().getPhase(),
                        Collectors.summarizingLong(members ->
                                members.stream().mapToLong(Reservation::getMbps).sum())));
        assertThat(mbpsByPhase).containsOnlyKeys(Reservation.Phase.CONFIRMED, Reservation.Phase.REFUSED);
        assertThat(mbpsByPhase.get(Reservation.Phase.REFUSED).getMin())
                .isGreaterThan(CAPACITY_MBPS
                        - mbpsByPhase.get(Reservation.Phase.CONFIRMED).getSum());
        assertThat(calls)
                .flatExtracting(call -> call.getValue().getReservationsList())
                .noneMatch(member -> member.getRefusal().getReason() == Refusal.Reason.TIMEOUT);
        checked.healAndCheckProgress();
    }
}
