package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.Terms;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.check.DomainModel;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The feed "feed" from d0 to z. The routes through the carriers a, b and c have equal prices, and the first link of each has its carrier's ID. */
final class FeedScenario {
    static final long START_S = io.bwbroker.simulation.federation.Scheduler.EPOCH_MS / 1000 + 3 * 86_400;
    static final String OTHER_SITE = FederationSpec.getSource("z");

    final Scenario scenario;
    private int revisionCount;

    FeedScenario(int routeCount, boolean refunds) {
        this(routeCount, refunds, _ -> {});
    }

    FeedScenario(int routeCount, boolean refunds, Consumer<FederationSpec> specEditor) {
        this(0, routeCount, refunds, specEditor);
    }

    FeedScenario(long seed, int routeCount, boolean refunds, Consumer<FederationSpec> specEditor) {
        FederationSpec spec = new FederationSpec().addDomain("d0", 3).addDomain("z", 3);
        for (String id : List.of("a", "b", "c").subList(0, routeCount)) {
            spec.addDomain(id, 3)
                    .addLink(id, id, "d0", Scenario.CAPACITY_MBPS)
                    .addLink(id + "z", id, "z", Scenario.CAPACITY_MBPS);
        }
        specEditor.accept(spec);
        for (String id : spec.listDomainIds()) {
            spec.editTerms(id).mergeFrom(createTerms(1));
            if (!refunds) {
                spec.editTerms(id).addRefundTiers(RefundTier.getDefaultInstance());
            }
        }
        scenario = new Scenario(seed, spec, BrokerOptions.DEFAULT, Set.of());
    }

    /** An hour of 1 Gbps, which costs 3,600 micros and a setup fee of 100 in each of three domains. */
    static ReservationRequest.Builder createRequest() {
        return Scenario.createRequest("d0", "z", 1_000).toBuilder().setStartS(START_S);
    }

    long getNowS() {
        return scenario.getLeader("d0").getBroker().getLocalView().getTimeMs() / 1000;
    }

    Reservation reserve(String requestId, ReservationRequest.Builder request) {
        Reservation result = this.<Reservation>call(
                        "d0", (broker, callback) -> broker.reserve(CUSTOMER, requestId, request.build(), callback))
                .getValue();
        assertThat(result.getPhase()).as("%s", result).isEqualTo(Reservation.Phase.CONFIRMED);
        return result;
    }

    Reservation extend(String requestId, String baseId) {
        return reserve(
                requestId,
                ReservationRequest.newBuilder().setExtendedRequestId(baseId).setDurationS(1_800));
    }

    ClientCall<GroupStatus> startRevision(String revisionId, FeedRevision revision) {
        return scenario.client.reviseFeed(scenario.getLeader("d0"), "feed", revisionId, revision);
    }

    GroupStatus tryRevision(FeedRevision.Builder revision) {
        return awaitReply(startRevision("r" + revisionCount++, revision.build()))
                .getValue();
    }

    /** Requires that {@code revision} is confirmed and leaves the feed whole, and returns its cost. */
    long revise(FeedRevision.Builder revision) {
        GroupStatus result = tryRevision(revision);
        assertThat(result.getFeedsCount()).as("%s", result).isOne();
        assertWhole();
        return result.getCostMicros();
    }

    FeedState getFeed() {
        return new FeedState(
                this.<FeedStatus>call("d0", (broker, callback) -> broker.getFeed(CUSTOMER, "feed", callback))
                        .getValue());
    }

    Feed.Health getHealth() {
        return getFeed().getHealth(getTopology(), getNowS());
    }

    Topology getTopology() {
        return new Topology(
                scenario.getLeader("d0").getBroker().getLocalView().getConfig().getDirectory());
    }

    /** Reads the checker's copy of the store, so that it also finds a reservation that the feed has lost. */
    List<Reservation> listLive(boolean backup) {
        return scenario.getModel("d0").getReservations().values().stream()
                .filter(row -> row.getPhase() == Reservation.Phase.CONFIRMED
                        && Reservations.getFeedId(row).equals("feed")
                        && row.getEndS() > getNowS()
                        && row.getLegId().isEmpty() != backup)
                .sorted(Comparator.comparingLong(Reservation::getStartS))
                .toList();
    }

    /** Requires that each leg covers the remaining interval once, with its sites and bandwidth. */
    void assertWhole() {
        FeedIntent intent = getFeed().getIntent();
        long nowS = getNowS();
        for (boolean backup : List.of(false, true)) {
            if (backup && intent.getBackupsCount() == 0) {
                assertThat(listLive(true)).isEmpty();
                continue;
            }
            long expectedStartS = Math.max(nowS, intent.getStartS());
            for (Reservation part : listLive(backup)) {
                assertThat(Math.max(nowS, part.getStartS()))
                        .as("the start of %s in %s", part, intent)
                        .isEqualTo(expectedStartS);
                assertThat(Reservations.getLeg(part)).isEqualTo(FeedState.getLeg(intent, part.getLegId()));
                expectedStartS = part.getEndS();
            }
            assertThat(expectedStartS).as("the end of backup=%s", backup).isEqualTo(intent.getEndS());
        }
    }

    boolean isDiverse() {
        return listLive(false).stream()
                .allMatch(primary -> listLive(true).stream()
                        .noneMatch(backup -> Reservations.overlap(primary, backup)
                                && primary.getPath(0).equals(backup.getPath(0))));
    }

    /** Returns the charges less the credits in the ledgers of all domains. */
    long sumLedgersMicros() {
        long netMicros = 0;
        for (String id : scenario.getModel("d0").getReservations().keySet()) {
            for (DomainModel domain : scenario.checked.model().getDomains()) {
                netMicros += domain.listCharges(id).stream()
                                .mapToLong(LedgerEntry::getAmountMicros)
                                .sum()
                        - domain.listCredits(id).stream()
                                .mapToLong(LedgerEntry::getAmountMicros)
                                .sum();
            }
        }
        return netMicros;
    }

    List<Event> listEvents(Event.Type type) {
        return scenario.getModel("d0").listEvents().stream()
                .filter(event -> event.getType() == type)
                .toList();
    }

    void startOutage(String linkId, long startS, long endS) {
        Outage outage = Outage.newBuilder()
                .setId("cut")
                .setLink(linkId)
                .setStartS(startS)
                .setEndS(endS)
                .build();
        scenario.client.<Outage>callBroker(
                scenario.getLeader(linkId),
                "outage",
                (broker, callback) -> broker.putOutage("operator", outage, callback));
    }

    void terminateReservation(String domainId, String requestId) {
        String id = CheckedClient.getReservationId("d0", requestId);
        this.<Termination>call(domainId, (broker, callback) -> broker.terminate("operator", id, "unpaid", callback));
    }

    void cutLink(String linkId) {
        startOutage(linkId, getNowS(), START_S + 10 * 86_400);
        scenario.runForMs(500);
    }

    void repairLink(String linkId) {
        this.<Boolean>call(linkId, (broker, callback) -> broker.withdrawOutage("operator", "cut", callback));
    }

    void setRateFactor(String domainId, int factor) {
        setTerms(domainId, createTerms(factor));
    }

    void setTerms(String domainId, Terms terms) {
        awaitReply(scenario.client.changeConfig(
                        scenario.getLeader(domainId),
                        ConfigChange.newBuilder().setSetTerms(terms).build()))
                .getValue();
    }

    <T> ClientCall<T> call(String domainId, BiConsumer<BrokerService, Consumer<Reply<T>>> invocation) {
        return awaitReply(scenario.client.callBroker(scenario.getLeader(domainId), "call", invocation));
    }

    <T> ClientCall<T> awaitReply(ClientCall<T> call) {
        scenario.federation.getScheduler().runUntil(call::isAnswered, 7_000);
        scenario.runUntilSettled();
        return call;
    }

    static Terms createTerms(int rateFactor) {
        return Terms.newBuilder()
                .setPricing(Pricing.newBuilder().setSetupFeeMicros(100).setMicrosPerGbpsHour(3_600L * rateFactor))
                .build();
    }
}
