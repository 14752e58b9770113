package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Calls brokers, and checks each reply against the committed state and against all replies before the call. */
public final class CheckedClient {
    public static final String CUSTOMER = "jelvane";

    /** As in docs/reference/api.md. {@code DeadlineTest} has the 5 s of a domain whose replication works. */
    private static final long MAX_REPLY_DELAY_MS = 6_000;

    private final Federation federation;
    private final FederationModel model;
    private final List<ClientCall<?>> calls = new ArrayList<>();
    /** The most advanced reservation that any reply has shown, by reservation ID. */
    private final Map<String, Reservation> observations = new HashMap<>();

    /** By origin and group ID. */
    private final Map<List<String>, Long> costsMicros = new HashMap<>();

    /** By reservation ID, when a reply first showed its replacement as confirmed. */
    private final Map<String, Long> replacedTimesMs = new HashMap<>();

    public CheckedClient(Federation federation, FederationModel model) {
        this.federation = federation;
        this.model = model;
    }

    public static String getReservationId(String originId, String requestId) {
        return originId + '/' + CUSTOMER + '/' + requestId;
    }

    public ClientCall<Reservation> reserve(SimulatedNode node, String requestId, ReservationRequest request) {
        return callForReservation(
                node,
                "reserve",
                requestId,
                request,
                callback -> node.getBroker().reserve(CUSTOMER, requestId, request, callback));
    }

    /** The members of a reply are checked as the replies to single calls are. */
    public ClientCall<GroupStatus> reserveGroup(
            SimulatedNode node, String groupId, Map<String, ReservationRequest> requests) {
        String originId = node.getDomain().getId();
        Map<String, Reservation> earlier = Map.copyOf(observations);
        long callTimeMs = node.getSimulationTimeMs();
        return startCall(
                node,
                "reserveGroup " + groupId,
                callback -> node.getBroker().reserveGroup(CUSTOMER, groupId, requests, callback),
                reply -> {
                    if (reply instanceof Reply.Success<GroupStatus>(GroupStatus group)) {
                        verify(
                                group.getReservationsCount() == requests.size(),
                                "%s was answered with %s",
                                requests,
                                group);
                        checkGroup(node, group, callTimeMs);
                        for (Reservation member : group.getReservationsList()) {
                            String id = getReservationId(originId, member.getRequestId());
                            checkObservation(
                                    node,
                                    earlier.get(id),
                                    member,
                                    getOrigin(node).findReservation(id));
                            observations.merge(id, member, (a, b) -> a.getPhaseValue() > b.getPhaseValue() ? a : b);
                        }
                    }
                });
    }

    public ClientCall<GroupStatus> reviseFeed(
            SimulatedNode node, String feedId, String revisionId, FeedRevision revision) {
        long callTimeMs = node.getSimulationTimeMs();
        return startCall(
                node,
                "reviseFeed " + feedId + " " + revisionId,
                callback -> node.getBroker().reviseFeed(CUSTOMER, feedId, revisionId, revision, callback),
                reply -> {
                    if (reply instanceof Reply.Success<GroupStatus>(GroupStatus group)) {
                        checkGroup(node, group, callTimeMs);
                    }
                });
    }

    public ClientCall<FeedStatus> releaseFeed(SimulatedNode node, String feedId) {
        return startCall(
                node,
                "releaseFeed " + feedId,
                callback -> node.getBroker().releaseFeed(CUSTOMER, feedId, callback),
                reply -> {
                    if (reply instanceof Reply.Success<FeedStatus>(FeedStatus status)
                            && status.getReservationsList().stream()
                                    .allMatch(member -> member.getPhase() == Phase.RELEASED)) {
                        getOrigin(node).feeds.markDeleted(status.getFeed().getFeedId());
                    }
                });
    }

    public ClientCall<Reservation> getReservation(SimulatedNode node, String requestId) {
        return callForReservation(
                node,
                "get",
                requestId,
                null,
                callback -> node.getBroker().getReservation(CUSTOMER, requestId, callback));
    }

    public ClientCall<Reservation> release(SimulatedNode node, String requestId) {
        return callForReservation(
                node, "release", requestId, null, callback -> node.getBroker().release(CUSTOMER, requestId, callback));
    }

    public ClientCall<Reservation> quote(SimulatedNode node, ReservationRequest request) {
        return startCall(node, "quote", callback -> node.getBroker().quote(CUSTOMER, request, callback), reply -> {
            if (reply instanceof Reply.Success<Reservation>(Reservation quote)) {
                verify(!Outcomes.isPending(quote), "a quote is pending: %s", quote);
                RequestChecker.checkRoute(federation.getSpec(), request, quote, findCommitted(node));
            }
        });
    }

    public ClientCall<DomainConfig> changeConfig(SimulatedNode node, ConfigChange change) {
        return startCall(
                node,
                "changeConfig",
                callback -> node.getBroker().changeConfig("operator", change, callback),
                reply -> {
                    if (reply instanceof Reply.Success<DomainConfig>(DomainConfig config)) {
                        verify(
                                getOrigin(node).hasCommitted(config)
                                        && getOrigin(node).hasCommittedDescriptorRow(change),
                                "%s replied before it committed %s",
                                node,
                                change);
                    }
                });
    }

    /** Makes a call whose reply only has to come in time. */
    public <T> ClientCall<T> callBroker(
            SimulatedNode node, String name, BiConsumer<BrokerService, Consumer<Reply<T>>> invocation) {
        return startCall(node, name, callback -> invocation.accept(node.getBroker(), callback), _ -> {});
    }

    /** Reads the number of charges, which must lie between the committed counts at the call and at the reply. */
    public ClientCall<Long> readChargeCount(SimulatedNode node) {
        long minCount = getOrigin(node).getChargeCount();
        return startCall(
                node,
                "read",
                callback -> node.getBroker().read(view -> view.getCounts().getChargeCount(), callback),
                reply -> {
                    if (reply instanceof Reply.Success<Long>(Long count)) {
                        verify(
                                count >= minCount && count <= getOrigin(node).getChargeCount(),
                                "%s read chargeCount=%s, which is stale or uncommitted",
                                node,
                                count);
                    }
                });
    }

    /** Requires a reply to every call whose node has not crashed. */
    public void checkAllAnswered() {
        for (ClientCall<?> call : calls) {
            verify(
                    call.isAnswered() || call.node.isStopped(),
                    "%s never answered the call of timeMs=%s",
                    call.node,
                    call.startTimeMs);
        }
    }

    private ClientCall<Reservation> callForReservation(
            SimulatedNode node,
            String name,
            String requestId,
            ReservationRequest request,
            Consumer<Consumer<Reply<Reservation>>> invocation) {
        String id = getReservationId(node.getDomain().getId(), requestId);
        Reservation earlier = observations.get(id);
        long callTimeMs = node.getSimulationTimeMs();
        return startCall(node, name + " " + requestId, invocation, reply -> {
            Reservation committed = getOrigin(node).findReservation(id);
            switch (reply) {
                case Reply.Success<Reservation>(Reservation reservation) -> {
                    verify(
                            request == null || request.equals(Requests.getSent(reservation)),
                            "%s was answered with %s",
                            request,
                            reservation);
                    verify(committed != null, "%s showed a reservation that is not committed: %s", node, reservation);
                    checkObservation(node, earlier, reservation, committed);
                    checkReplaced(node, reservation, callTimeMs);
                    observations.merge(id, reservation, (a, b) -> a.getPhaseValue() > b.getPhaseValue() ? a : b);
                }
                case Reply.Failure<Reservation> failure -> {
                    boolean valid = switch (failure.kind()) {
                        case PARAMETER_MISMATCH ->
                            committed != null && !Requests.getSent(committed).equals(request);
                        case NOT_FOUND, INVALID -> earlier == null;
                        case CONFLICT -> earlier == null || (request == null && !Outcomes.isConfirmed(earlier));
                        case NOT_ORIGIN -> false;
                        case OVERLOADED, UNAVAILABLE, NOT_LEADER -> true;
                    };
                    verify(valid, "%s of %s got %s after a reply with %s", name, id, failure, earlier);
                }
            }
        });
    }

    /** Every final answer about a group or revision has the same cost. */
    private void checkGroup(SimulatedNode node, GroupStatus group, long callTimeMs) {
        if (group.getReservationsList().stream().noneMatch(Outcomes::isPending)) {
            long expectedMicros = costsMicros.computeIfAbsent(
                    List.of(node.getDomain().getId(), group.getGroupId()), _ -> group.getCostMicros());
            verify(
                    group.getCostMicros() == expectedMicros,
                    "an earlier answer had cost_micros=%s: %s",
                    expectedMicros,
                    group);
        }
        group.getReservationsList().forEach(member -> checkReplaced(node, member, callTimeMs));
    }

    private void checkReplaced(SimulatedNode node, Reservation shown, long callTimeMs) {
        String originId = node.getDomain().getId();
        if (Reservations.wasConfirmed(shown) && shown.getRequest().hasReplaces()) {
            String oldId = getReservationId(originId, shown.getRequest().getReplaces());
            replacedTimesMs.putIfAbsent(oldId, node.getSimulationTimeMs());
            LedgerChecker.checkReplacedIsReleased(
                    model, getOrigin(node).findReservation(oldId), callTimeMs, node.getSimulationTimeMs());
        }
        if (replacedTimesMs.getOrDefault(getReservationId(originId, shown.getRequestId()), Long.MAX_VALUE)
                < callTimeMs) {
            LedgerChecker.checkReplacedIsReleased(model, shown, callTimeMs, node.getSimulationTimeMs());
        }
    }

    private void checkObservation(
            SimulatedNode node, Reservation earlier, Reservation reservation, Reservation committed) {
        // COMMITTING and UNDECIDED are both "pending" to a client.
        if (earlier != null && !Outcomes.isPending(earlier)) {
            Outcomes.checkSuccessor(earlier, reservation);
        }
        if (Outcomes.isPending(reservation)) {
            return;
        }
        Outcomes.checkSuccessor(reservation, committed);
        RequestChecker.checkRoute(federation.getSpec(), reservation.getRequest(), reservation, findCommitted(node));
        if (model.isHonest(reservation)) {
            LedgerChecker.checkOutcome(model, node.getDomain().getId(), reservation);
        }
    }

    private <T> ClientCall<T> startCall(
            SimulatedNode node, String name, Consumer<Consumer<Reply<T>>> invocation, Consumer<Reply<T>> check) {
        ClientCall<T> call = new ClientCall<>(node);
        calls.add(call);
        node.execute(() -> {
            federation.trace("%s is called: %s", node, name);
            call.startTimeMs = federation.getScheduler().getTimeMs();
            invocation.accept(reply -> {
                federation.trace("%s answers %s: %s", node, name, describeReply(reply));
                verify(!call.isAnswered(), "%s answered %s twice", node, name);
                call.reply = reply;
                call.replyTimeUs = federation.getScheduler().getTimeUs();
                long delayMs = call.replyTimeUs / 1000 - Math.max(call.startTimeMs, node.getResumeTimeMs());
                verify(delayMs <= MAX_REPLY_DELAY_MS, "%s answered %s after delayMs=%s", node, name, delayMs);
                federation.runCheck(() -> check.accept(reply));
            });
        });
        return call;
    }

    private static Object describeReply(Reply<?> reply) {
        return reply instanceof Reply.Success<?>(Object value)
                ? (value instanceof Reservation reservation ? reservation.getPhase() : "success")
                : reply;
    }

    private Function<String, Reservation> findCommitted(SimulatedNode node) {
        return requestId -> getOrigin(node)
                .findReservation(getReservationId(node.getDomain().getId(), requestId));
    }

    private DomainModel getOrigin(SimulatedNode node) {
        return model.getDomain(node.getDomain().getId());
    }
}
