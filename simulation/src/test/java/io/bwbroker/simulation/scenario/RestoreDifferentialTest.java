package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Termination;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Makes random calls of every kind, and requires that a loss of the origin's data changes no row, no feed and no answer to a retry. */
class RestoreDifferentialTest {
    private final DepositScenario deposits = new DepositScenario();
    private final RollbackScenario scenario = deposits.scenario;
    private final List<String> feedIds = new ArrayList<>();
    private final List<String> steps = new ArrayList<>();

    /** The calls that have an outcome, by their IDs. */
    private final Map<String, Supplier<ClientCall<?>>> retries = new TreeMap<>();

    private SplittableRandom random;

    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("simulation.firstRestoreSeed", 0);
        return IntStream.range(firstSeed, firstSeed + Integer.getInteger("simulation.restoreSeedCount", 100));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void lossOfDataChangesNothing(int seed) {
        checkRestores(seed, List.of());
    }

    static IntStream listLateNeighbourSeeds() {
        return listSeeds().filter(seed -> seed % 5 == 0);
    }

    /** The other neighbour's records then precede all deposits. */
    @ParameterizedTest
    @MethodSource("listLateNeighbourSeeds")
    void lossOfDataChangesNothingBesideALateNeighbour(int seed) {
        checkRestores(seed, List.of(seed % 2 == 0 ? "a" : "b"));
    }

    private void checkRestores(int seed, List<String> lateIds) {
        random = new SplittableRandom(seed);
        List<Snapshot> backups = new ArrayList<>(List.of(scenario.createSnapshot("d0")));
        Snapshot neighbourBackup = scenario.createSnapshot("a");
        for (int round = 0; round < 3; round++) {
            boolean restoresNeighbour = random.nextInt(4) == 0;
            deposits.dropDepositsTo(restoresNeighbour ? "" : drawElement(List.of("", "a", "b")));
            for (int index = 0; index < 20; index++) {
                makeCall(random.nextInt(1_000) + "-" + steps.size());
                if (random.nextInt(8) == 0) {
                    steps.add("backup " + backups.size());
                    backups.add(scenario.createSnapshot("d0"));
                }
            }
            scenario.runForMs(5_000);
            Map<String, Object> expected = describeOrigin();

            // A snapshot is a length of the log, which may not have regained it since the last restore.
            int entryCount = scenario.getGroup("d0").createSnapshot().entryCount();
            backups.removeIf(backup -> backup.entryCount() > entryCount);
            int backupIndex = random.nextInt(backups.size());
            steps.add("restore " + backupIndex);
            scenario.restore("d0", backups.get(backupIndex));
            if (restoresNeighbour) {
                scenario.restore("a", neighbourBackup);
            }
            for (String lateId : lateIds) {
                scenario.stop(lateId);
                scenario.start("d0", lateId.equals("a") ? "b" : "a");
                scenario.runForMs(5_000);
                scenario.start(lateId);
            }
            scenario.startAndResume(restoresNeighbour ? new String[] {"d0", "a"} : new String[] {"d0"});
            scenario.runForMs(5_000);

            Map<String, Object> actual = describeOrigin();
            expected.forEach((key, value) -> assertThat(actual.get(key))
                    .as("seed=%d: %s after %s", seed, key, steps)
                    .isEqualTo(value));
            // The origin may store the refusal of a reroute once more.
            assertThat(actual.keySet())
                    .as("seed=%d", seed)
                    .filteredOn(key -> !key.startsWith("reservation reroute-"))
                    .isSubsetOf(expected.keySet());
        }
        scenario.finish();
    }

    private void makeCall(String id) {
        List<Reservation> booked = feedIds.isEmpty() || random.nextInt(7) == 0
                ? List.of()
                : deposits.getFeed(drawElement(feedIds)).listBooked();
        if (booked.isEmpty()) {
            ReservationRequest.Builder request = createRequest();
            submitCall(id, request, () -> deposits.reserve(id, request));
            if (deposits.readFeed(id).getReply() instanceof Reply.Success<?>) {
                feedIds.add(id);
            }
            return;
        }
        Reservation part = drawElement(booked);
        String feedId = Reservations.getFeedId(part);
        FeedRevision.Builder revision = createRevision();
        ReservationRequest.Builder change = createChange(part);
        ReservationRequest other = createRequest().build();
        switch (random.nextInt(14)) {
            case 0 -> {
                steps.add("release " + part.getRequestId());
                scenario.await(scenario.checker.release("d0", part.getRequestId()));
            }
            case 1 -> {
                steps.add("terminate " + part.getRequestId());
                String reservationId = CheckedClient.getReservationId("d0", part.getRequestId());
                deposits.<Termination>callBroker(
                        drawElement(part.getHopsList()).getDomain(),
                        (broker, callback) -> broker.terminate("operator", reservationId, "unpaid", callback));
            }
            case 2 -> cutLink(drawElement(List.of("a", "b")), part);
            case 3 ->
                submitCall(
                        id,
                        List.of(feedId, revision),
                        () -> deposits.reserveGroup(id, Map.of(id + "-new", other), Map.of(feedId, revision.build())));
            case 4 ->
                submitCall(
                        id,
                        change,
                        () -> deposits.reserveGroup(
                                id,
                                new TreeMap<>(Map.of(id + "-new", other, id + "-change", change.build())),
                                Map.of()));
            case 5, 6, 7, 8 -> submitCall(id, change, () -> deposits.reserve(id, change));
            default -> submitCall(id, List.of(feedId, revision), () -> deposits.reviseFeed(feedId, id, revision));
        }
    }

    private void submitCall(String id, Object parameters, Supplier<ClientCall<?>> call) {
        if (call.get().getReply() instanceof Reply.Success<?>) {
            steps.add(id + " " + parameters.toString().replaceAll("\\s+", " "));
            retries.put(id, call);
        }
    }

    private void cutLink(String linkId, Reservation part) {
        steps.add("cut " + linkId);
        Outage outage = Outage.newBuilder()
                .setId("cut")
                .setLink(linkId)
                .setStartS(part.getStartS())
                .setEndS(part.getEndS())
                .build();
        deposits.<Outage>callBroker(linkId, (broker, callback) -> broker.putOutage("operator", outage, callback));
        scenario.runForMs(1_000);
        deposits.<Boolean>callBroker(linkId, (broker, callback) -> broker.withdrawOutage("operator", "cut", callback));
        scenario.runForMs(3_000);
    }

    private ReservationRequest.Builder createRequest() {
        ReservationRequest.Builder request =
                DepositScenario.createRequest(drawElement(List.of("d0", "z", "z")), drawMbps());
        return random.nextBoolean()
                ? request.putLabels("match", "m" + steps.size()).setReroutePercent(100)
                : request;
    }

    private ReservationRequest.Builder createChange(Reservation part) {
        ReservationRequest.Builder replacement = ReservationRequest.newBuilder().setReplaces(part.getRequestId());
        return switch (random.nextInt(7)) {
            case 0 -> replacement.setMbps(drawMbps());
            case 1 -> replacement.setStartS(START_S + 900L * random.nextInt(5));
            case 2 -> replacement.setDurationS(900L * random.nextInt(1, 6)).putLabels("part", "p" + steps.size());
            case 3 -> replacement.setDestination(drawDestination());
            case 4 -> DepositScenario.createRequest("z", drawMbps()).setDiverseFrom(part.getRequestId());
            default ->
                ReservationRequest.newBuilder()
                        .setExtendedRequestId(part.getRequestId())
                        .setDurationS(900);
        };
    }

    private FeedRevision.Builder createRevision() {
        FeedRevision.Builder revision = random.nextInt(3) == 0
                ? DepositScenario.createLabelRevision("c" + steps.size())
                : FeedRevision.newBuilder();
        return switch (random.nextInt(10)) {
            case 0 -> revision.setExtendS(900);
            case 1 -> revision.setStartS(START_S + 900L * random.nextInt(5));
            case 2 -> revision.setDurationS(900L * random.nextInt(1, 6));
            case 3 -> revision.setMbps(drawMbps());
            case 4 -> revision.setDestination(drawDestination());
            case 5, 6 -> revision.setBackup(random.nextInt(3) > 0);
            case 7 -> FeedRevision.newBuilder().setRelease(true);
            default -> revision.setReroutePercent(random.nextInt(200)).setMaxPriceMicros(1_000_000_000L + steps.size());
        };
    }

    private long drawMbps() {
        return drawElement(List.of(500L, 1_000L, 1_000L, 2_000L, 3_000L, 19_000L));
    }

    private String drawDestination() {
        return FederationSpec.getDestination(drawElement(List.of("d0", "z")));
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private Map<String, Object> describeOrigin() {
        Map<String, Object> state = new LinkedHashMap<>();
        History history = deposits.getHistory("d0");
        for (Reservation row : history.listRows(StoreKeys.Table.RESERVATION, Reservation.parser())) {
            state.put("reservation " + row.getRequestId(), describeReservation(row));
        }
        for (String feedId : feedIds) {
            FeedState feed = deposits.getFeed(feedId);
            state.put(
                    "feed " + feedId,
                    List.of(
                            DepositScenario.describeRow(feed),
                            feed.getNetMicros(),
                            feed.listBooked().stream()
                                    .map(Reservation::getRequestId)
                                    .sorted()
                                    .toList()));
        }
        retries.forEach((id, call) -> state.put(
                "retry " + id,
                switch (call.get().getValue()) {
                    case GroupStatus group ->
                        List.of(
                                group.getCostMicros(),
                                group.getFeedsCount(),
                                group.getReservationsList().stream()
                                        .map(RestoreDifferentialTest::describeReservation)
                                        .toList());
                    case Object reservation -> describeReservation((Reservation) reservation);
                }));
        List<String> entries = new ArrayList<>();
        history.scanCharges(0, charge -> entries.add(charge.getReservationId() + " +" + charge.getAmountMicros()));
        history.scanCredits(0, credit -> entries.add(credit.getReservationId() + " -" + credit.getAmountMicros()));
        history.scanAllocations(0, allocation -> entries.add(allocation.getReservationId()));
        state.put("ledger", entries.stream().sorted().toList());
        return state;
    }

    /** Omits the outages that were withdrawn before their start, what only controls events, and the order of lists. */
    private static Object describeReservation(Reservation reservation) {
        return List.of(
                reservation.toBuilder()
                        .clearReplacementReported()
                        .clearDisruptions()
                        .clearExtensions()
                        .clearBackups()
                        .build(),
                new HashSet<>(reservation.getExtensionsList()),
                new TreeSet<>(reservation.getBackupsList()),
                reservation.getDisruptionsList().stream()
                        .filter(disruption -> disruption.getStartS() < disruption.getEndS())
                        .collect(Collectors.toSet()));
    }
}
