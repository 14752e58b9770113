package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Receipts stay within the limits of a signal. The simulation fails on an oversized signal and on an omitted receipt. */
class LargeReceiptTest {
    private final RollbackScenario scenario =
            new RollbackScenario(FederationSpec.createChain(3, 1, 20_000).addLink("direct", "d0", "d2", 20_000));

    @ParameterizedTest
    @CsvSource({"d0, 0", "d0, 1", "d0, 2", "d1, 0"})
    void restoreRecoversChangesOfAFeedWithManyBackups(String restoredId, int savedStepCount) {
        List<Snapshot> snapshots = new ArrayList<>(List.of(scenario.createSnapshot(restoredId)));
        scenario.reserve("feed", 10);
        addBackups(0);
        snapshots.add(scenario.createSnapshot(restoredId));
        IntStream.range(1, 4).forEach(this::addBackups);
        snapshots.add(scenario.createSnapshot(restoredId));
        assertThat(scenario.await(scenario.checker.release("d0", createBackupId(0, 0)))
                        .getValue()
                        .getPhase())
                .isEqualTo(Reservation.Phase.RELEASED);
        FeedRevision revision =
                FeedRevision.newBuilder().setMbps(20).setBackupMbps(10).build();
        this.<GroupStatus>callOrigin(
                (broker, callback) -> broker.reviseFeed(CUSTOMER, "feed", "raise", revision, callback));
        FeedState expected = getFeed();
        assertThat(expected.getIntent().getPrimary().getMbps()).isEqualTo(20);

        scenario.restore(restoredId, snapshots.get(savedStepCount));
        scenario.start(restoredId);
        // Each record of the feed fills a log entry, so the recovery takes a thousand rounds of replication.
        scenario.runForMs(30_000);
        scenario.await(scenario.checker.resume(restoredId, false)).getValue();

        FeedState restored = getFeed();
        assertThat(restored.getIntent()).isEqualTo(expected.getIntent());
        assertThat(restored.getNetMicros()).isEqualTo(expected.getNetMicros());
        assertThat(restored.listBooked()).hasSize(1000);
        scenario.finish();
    }

    /** The receipt of each domain repeats the whole old path. */
    @ParameterizedTest
    @CsvSource({"20, CONFIRMED", "40, REFUSED"})
    void replacementIsRefusedUnlessTheReceiptsOfItsPathFit(int domainCount, Reservation.Phase expectedPhase) {
        FederationSpec spec = new FederationSpec().addDomain("d0", 1);
        for (int index = 1; index < domainCount; index++) {
            spec.addDomain("d" + index, 1).addLink("%064d".formatted(index), "d" + index, "d" + (index - 1), 10);
        }
        Scenario chain = new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
        chain.reserve("old", Scenario.createRequest("d0", "d" + (domainCount - 1), 1).toBuilder());
        chain.runForMs(1_000);

        chain.reserve("new", ReservationRequest.newBuilder().setReplaces("old").setMbps(2));

        chain.finishAndExpect("new", expectedPhase);
    }

    private static String createBackupId(int groupIndex, int index) {
        return "%064d%064d".formatted(groupIndex, index);
    }

    private void addBackups(int groupIndex) {
        ReservationRequest backup = scenario.createRequest(10).toBuilder()
                .setDiverseFrom("feed")
                .setStartS(getFeed().getIntent().getStartS())
                .build();
        Map<String, ReservationRequest> requests = new LinkedHashMap<>();
        IntStream.range(0, 250).forEach(index -> requests.put(createBackupId(groupIndex, index), backup));
        this.<GroupStatus>callOrigin(
                (broker, callback) -> broker.reserveGroup(CUSTOMER, "group" + groupIndex, requests, callback));
    }

    private FeedState getFeed() {
        return new FeedState(
                this.<FeedStatus>callOrigin((broker, callback) -> broker.getFeed(CUSTOMER, "feed", callback)));
    }

    private <T> T callOrigin(BiConsumer<BrokerService, Consumer<Reply<T>>> invocation) {
        return scenario.await(scenario.checker.<T>callLeader(
                        "d0", (node, callback) -> invocation.accept(node.getBroker(), callback)))
                .getValue();
    }
}
