package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.DepositedRows;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The origin d0 reaches z through a or through b, over links that have those carriers' IDs and belong to them. */
final class DepositScenario {
    static final String LOCAL_SITE = FederationSpec.getDestination("d0");

    final RollbackScenario scenario;

    /** Each of {@code leafIds} is a further neighbour of d0, on no route. */
    DepositScenario(String... leafIds) {
        FederationSpec spec = new FederationSpec()
                .addDomain("d0", 3)
                .addDomain("a", 1)
                .addDomain("b", 1)
                .addDomain("z", 1);
        for (String id : List.of("a", "b")) {
            spec.addLink(id, id, "d0", RollbackScenario.CAPACITY_MBPS)
                    .addLink(id + "z", id, "z", RollbackScenario.CAPACITY_MBPS);
        }
        for (String id : leafIds) {
            spec.addDomain(id, 1).addLink(id, id, "d0", RollbackScenario.CAPACITY_MBPS);
        }
        scenario = new RollbackScenario(spec);
    }

    static ReservationRequest.Builder createRequest(String lastId, long mbps) {
        return Scenario.createRequest("d0", lastId, mbps).toBuilder().setStartS(FeedScenario.START_S);
    }

    static Path createPath(String transitId) {
        return Path.newBuilder().addLinks(transitId).addLinks(transitId + "z").build();
    }

    static FeedRevision.Builder createLabelRevision(String value) {
        return FeedRevision.newBuilder()
                .setLabels(FeedRevision.Labels.newBuilder().putValues("camera", value));
    }

    /** Returns the row of {@code feed} without the progress that a recovery repeats. */
    static Feed describeRow(FeedState feed) {
        return DepositedRows.restoreFeed(feed.feed(), Feed.getDefaultInstance())
                .setReleased(feed.feed().getReleased())
                .build();
    }

    <T> ClientCall<T> callBroker(String domainId, BiConsumer<BrokerService, Consumer<Reply<T>>> invocation) {
        return scenario.await(scenario.checker.callLeader(
                domainId, (node, callback) -> invocation.accept(node.getBroker(), callback)));
    }

    ClientCall<Reservation> reserve(String requestId, ReservationRequest.Builder request) {
        return scenario.await(scenario.checker.reserve("d0", requestId, request.build()));
    }

    ClientCall<GroupStatus> reserveGroup(
            String groupId, Map<String, ReservationRequest> requests, Map<String, FeedRevision> revisions) {
        return callBroker(
                "d0", (broker, callback) -> broker.reserveGroup(CUSTOMER, groupId, requests, revisions, callback));
    }

    ClientCall<GroupStatus> reviseFeed(String feedId, String revisionId, FeedRevision.Builder revision) {
        return callBroker(
                "d0",
                (broker, callback) -> broker.reviseFeed(CUSTOMER, feedId, revisionId, revision.build(), callback));
    }

    ClientCall<FeedStatus> readFeed(String feedId) {
        return callBroker("d0", (broker, callback) -> broker.getFeed(CUSTOMER, feedId, callback));
    }

    ClientCall<FeedStatus> releaseFeed(String feedId) {
        return callBroker("d0", (broker, callback) -> broker.releaseFeed(CUSTOMER, feedId, callback));
    }

    FeedState getFeed(String feedId) {
        return new FeedState(readFeed(feedId).getValue());
    }

    History getHistory(String domainId) {
        return new History(scenario.federation.getDomain(domainId).getLeader().getDiskStore());
    }

    void restoreDomain(String domainId, Snapshot backup) {
        scenario.restore(domainId, backup);
        scenario.startAndResume(domainId);
    }

    /** Replaces the earlier choice of neighbours. */
    void dropDepositsTo(String... neighbourIds) {
        scenario.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.parseBorderMessage().hasDepositBatch()
                        && List.of(neighbourIds).contains(envelope.to()));
    }
}
