package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.DiverseRoutes;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Outages and write-offs around a restore. Feeds run from d0 to z through a or b, or to y through a. The link "az" belongs to z. */
class DisruptedRestoreTest {
    private static final long CAPACITY_MBPS = 1_000_000;

    private final FederationSpec spec = new FederationSpec()
            .addDomain("d0", 1)
            .addDomain("a", 1)
            .addDomain("y", 1)
            .addDomain("z", 1)
            .addLink("a", "d0", "a", CAPACITY_MBPS)
            .addLink("ay", "a", "y", CAPACITY_MBPS)
            .addLink("az", "z", "a", CAPACITY_MBPS);
    private RollbackScenario scenario;

    @ParameterizedTest
    @ValueSource(strings = {"az", "z-destination"})
    void outageThatItsOwnerHasLostEndsWhenTheOwnerServes(String linkId) {
        scenario = new RollbackScenario(spec);
        scenario.disableDeposits("z");
        reserve("feed", createRequest("z"));
        Snapshot backup = scenario.createSnapshot("z");
        putOutage("z", linkId);
        scenario.restore("z", backup);
        scenario.start("z");
        scenario.runForMs(600_000);
        long resumeS = getNowS();
        scenario.await(scenario.checker.resume("z", false)).getValue();
        scenario.runForMs(3_000);

        assertThat(getFeed().getHealth(DiverseRoutes.NO_RISK_GROUPS, getNowS())).isEqualTo(Feed.Health.OK);

        assertThat(listEventTypes()).endsWith(Event.Type.RESTORED);
        assertThat(listDisruptions().getFirst().getEndS()).isBetween(resumeS, resumeS + 2);
        scenario.runForMs(3_600_000);
        assertThat(getFeed().reservations().getFirst().getHopsList()).allMatch(hop -> hop.getCreditMicros() > 0);
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostOutageEndsAtOriginThatWasDown(boolean restoresOrigin) {
        scenario = new RollbackScenario(spec);
        scenario.disableDeposits("z");
        reserve("feed", createRequest("z"));
        Snapshot ownerBackup = scenario.createSnapshot("z");
        putOutage("z", "az");
        Snapshot originBackup = scenario.createSnapshot("d0");
        if (!restoresOrigin) {
            scenario.stop("d0");
        }
        scenario.restore("z", ownerBackup);
        scenario.startAndResume("z");
        scenario.runForMs(60_000);
        if (restoresOrigin) {
            scenario.restore("d0", originBackup);
        }
        scenario.startAndResume("d0");

        assertThat(getFeed().getHealth(DiverseRoutes.NO_RISK_GROUPS, getNowS())).isEqualTo(Feed.Health.OK);
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outageStaysIfTheBackupHasItOrTheOperatorRepeatsIt(boolean inBackup) {
        scenario = new RollbackScenario(spec);
        reserve("feed", createRequest("z"));
        Snapshot backup = scenario.createSnapshot("z");
        putOutage("z", "az");
        scenario.restore("z", inBackup ? scenario.createSnapshot("z") : backup);
        scenario.start("z");
        if (!inBackup) {
            putOutage("z", "az");
        }
        scenario.startAndResume("z");
        scenario.runForMs(3_000);

        assertThat(getFeed().getHealth(DiverseRoutes.NO_RISK_GROUPS, getNowS())).isEqualTo(Feed.Health.IMPAIRED);
        assertThat(listEventTypes()).doesNotContain(Event.Type.RESTORED);
        this.<Boolean>call("z", (broker, callback) -> broker.withdrawOutage("operator", "az", callback));
        scenario.runForMs(1_000);
        assertThat(getFeed().getHealth(DiverseRoutes.NO_RISK_GROUPS, getNowS())).isEqualTo(Feed.Health.OK);
        scenario.finish();
    }

    /** The feeds to y, which a cannot reach, come first in each pass, and no two have the same interval. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reroutesTowardDeadCarrierDelayNoOthers(boolean hasFullDetour) {
        if (hasFullDetour) {
            spec.addLink("zy", "z", "y", 1);
        }
        int blockedCount = 1_000;
        int reroutableCount = 100;
        spec.addLink("a2", "d0", "a", CAPACITY_MBPS);
        scenario = new RollbackScenario(spec);
        Snapshot backup = scenario.createSnapshot("d0");
        for (int index = 0; index < blockedCount + reroutableCount; index++) {
            String lastId = index < blockedCount ? "y" : "z";
            reserve(
                    "feed" + index,
                    createRequest(lastId)
                            .setStartS(FeedScenario.START_S + index)
                            .setPath(Path.newBuilder().addLinks("a").addLinks("a" + lastId)));
        }
        scenario.restore("d0", backup);
        scenario.startAndResume("d0");
        scenario.federation.getNetwork().setCut("a", "y", true);
        scenario.runForMs(5_000);
        putOutage("d0", "a");
        scenario.runForMs(4_000);

        assertThat(listEventTypes()).filteredOn(Event.Type.RESTORED::equals).hasSize(reroutableCount);
        scenario.runForMs(30_000);
        assertThat(listEventTypes()).filteredOn(Event.Type.REFUSED::equals).hasSize(blockedCount);
    }

    /** The backup runs through b and c. No recovered {@code COMMIT} through a is acknowledged before b writes c off. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void writeOffOfRecoveredBackupLeavesTheFeedUnprotected(int seed) {
        spec.addDomain("b", 1)
                .addDomain("c", 1)
                .addLink("b", "b", "d0", CAPACITY_MBPS)
                .addLink("bc", "b", "c", CAPACITY_MBPS)
                .addLink("cz", "c", "z", CAPACITY_MBPS);
        scenario = new RollbackScenario(spec);
        SplittableRandom random = new SplittableRandom(seed);
        List<Snapshot> backups = new ArrayList<>(List.of(scenario.createSnapshot("d0")));
        ReservationRequest.Builder request = createRequest("z").setStartS(FeedScenario.START_S);
        if (random.nextBoolean()) {
            reserve("feed", request);
        } else {
            Map<String, ReservationRequest> pair = new TreeMap<>(Map.of(
                    "feed",
                    request.build(),
                    "backup",
                    request.setDiverseFrom("feed").build()));
            scenario.await(scenario.checker.reserveGroup("d0", "pair", pair));
        }
        List<String> steps = new ArrayList<>();
        for (int count = random.nextInt(4);
                steps.size() < count || getFeed().getIntent().getBackupsCount() == 0; ) {
            backups.add(scenario.createSnapshot("d0"));
            steps.add(changeFeed("r" + steps.size(), random));
        }
        FeedState before = getFeed();
        scenario.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.signal().getType() == Signal.Type.COMMITTED);
        int backupIndex = random.nextBoolean() ? 0 : random.nextInt(backups.size());
        scenario.restore("d0", backups.get(backupIndex));
        scenario.startAndResume("d0");
        scenario.stop("c");
        scenario.runForMs(1_000);
        this.<WriteOffResult>call("b", (broker, callback) -> broker.writeOff("operator", "c", "insolvent", callback));
        scenario.runForMs(5_000);
        scenario.deliverAllSignals();
        scenario.runForMs(5_000);

        String description = "steps=" + steps + " backupIndex=" + backupIndex;
        assertThat(describeIntent(getFeed())).as(description).isEqualTo(describeIntent(before));
        assertThat(getFeed().listBooked())
                .as(description)
                .noneMatch(booked -> booked.getPathList().contains("bc"));
        if (before.getHealth(DiverseRoutes.NO_RISK_GROUPS, getNowS()) == Feed.Health.OK) {
            assertThat(getFeed().getHealth(DiverseRoutes.NO_RISK_GROUPS, getNowS()))
                    .as(description)
                    .isEqualTo(Feed.Health.UNPROTECTED);
            assertThat(listEventTypes())
                    .as(description)
                    .filteredOn(type -> type == Event.Type.UNPROTECTED || type == Event.Type.PROTECTED)
                    .endsWith(Event.Type.UNPROTECTED);
        }
    }

    static IntStream listSeeds() {
        return FeedRestoreTest.listSeeds();
    }

    /** Returns a description of the change. */
    private String changeFeed(String changeId, SplittableRandom random) {
        FeedState feed = getFeed();
        Reservation primary = feed.listBooked("").getLast();
        boolean hasBackup = feed.getIntent().getBackupsCount() > 0;
        ReservationRequest.Builder request = ReservationRequest.newBuilder();
        FeedRevision.Builder revision = FeedRevision.newBuilder();
        int kind = random.nextInt(7);
        switch (kind) {
            case 0 -> revision.setBackup(!hasBackup);
            case 1 -> revision.setMbps(primary.getMbps() + 1);
            case 2 -> revision.setExtendS(600);
            case 3 -> request.setReplaces(primary.getRequestId()).setMbps(primary.getMbps() + 1);
            case 4 -> request.setExtendedRequestId(primary.getRequestId()).setDurationS(600);
            default -> {
                if (hasBackup) {
                    String backupId = feed.listBooked().getLast().getRequestId();
                    scenario.await(scenario.checker.release("d0", backupId));
                    return "release " + backupId;
                }
                request = createRequest("z")
                        .setStartS(feed.getIntent().getStartS())
                        .setDurationS(
                                feed.getIntent().getEndS() - feed.getIntent().getStartS())
                        .setDiverseFrom(primary.getRequestId());
            }
        }
        if (kind < 3) {
            this.<GroupStatus>call(
                    "d0",
                    (broker, callback) -> broker.reviseFeed(CUSTOMER, "feed", changeId, revision.build(), callback));
        } else {
            reserve(changeId, request);
        }
        return (kind < 3 ? revision : request).toString().replace('\n', ' ');
    }

    private static List<Object> describeIntent(FeedState feed) {
        return List.of(
                feed.getIntent().toBuilder().clearBackups().build(),
                Set.copyOf(feed.getIntent().getBackupsMap().keySet()));
    }

    private static ReservationRequest.Builder createRequest(String lastId) {
        return Scenario.createRequest("d0", lastId, 10).toBuilder();
    }

    private void reserve(String requestId, ReservationRequest.Builder request) {
        assertThat(scenario.await(scenario.checker.reserve("d0", requestId, request.build()))
                        .getValue())
                .matches(Reservations::isBooked);
    }

    private void putOutage(String ownerId, String linkId) {
        Outage outage = Outage.newBuilder()
                .setId(linkId)
                .setLink(linkId)
                .setStartS(getNowS())
                .setEndS(FeedScenario.START_S + 86_400)
                .build();
        this.<Outage>call(ownerId, (broker, callback) -> broker.putOutage("operator", outage, callback));
        scenario.runForMs(1_000);
    }

    private FeedState getFeed() {
        return new FeedState(
                this.<FeedStatus>call("d0", (broker, callback) -> broker.getFeed(CUSTOMER, "feed", callback)));
    }

    private List<Disruption> listDisruptions() {
        return getFeed().reservations().getFirst().getDisruptionsList();
    }

    private List<Event.Type> listEventTypes() {
        return new History(scenario.federation.getDomain("d0").getLeader().getDiskStore())
                .listEvents(CUSTOMER, 0, Integer.MAX_VALUE).stream()
                        .map(Event::getType)
                        .toList();
    }

    private long getNowS() {
        return scenario.federation
                        .getDomain("a")
                        .getLeader()
                        .getBroker()
                        .getLocalView()
                        .getTimeMs()
                / 1000;
    }

    private <T> T call(String domainId, BiConsumer<BrokerService, Consumer<Reply<T>>> invocation) {
        ClientCall<T> call = scenario.checker.callLeader(
                domainId, (node, callback) -> invocation.accept(node.getBroker(), callback));
        return scenario.await(call).getValue();
    }
}
