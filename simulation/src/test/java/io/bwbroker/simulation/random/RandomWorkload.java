package io.bwbroker.simulation.random;

import static com.google.common.base.Verify.verify;

import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.LinkUpdate;
import io.bwbroker.proto.MaintenanceWindow;
import io.bwbroker.proto.NameList;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.RouteOptions;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.Terms;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.CheckedFederation;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.check.DomainModel;
import io.bwbroker.simulation.check.FederationModel;
import io.bwbroker.simulation.check.Outcomes;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedDomain;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Customers and operators that make random calls, repeat them and abandon them. */
final class RandomWorkload {
    private record Setup(String originId, String requestId, ReservationRequest request) {}

    private record GroupCall(String originId, String groupId, Map<String, ReservationRequest> requests) {}

    private static final long HOUR_S = 3_600;
    private static final int MAX_REVISED_COUNT = 5;

    private final Federation federation;
    private final FederationSpec spec;
    private final Scheduler scheduler;
    private final Random random;
    private final CheckedClient client;
    private final FederationModel model;
    private final boolean usesRouteOptions;
    private final List<Setup> setups = new ArrayList<>();
    private final List<GroupCall> groups = new ArrayList<>();

    RandomWorkload(CheckedFederation checked) {
        this(checked, /* usesRouteOptions= */ false);
    }

    RandomWorkload(CheckedFederation checked, boolean usesRouteOptions) {
        this.usesRouteOptions = usesRouteOptions;
        this.federation = checked.federation();
        this.spec = federation.getSpec();
        this.scheduler = federation.getScheduler();
        this.random = scheduler.getRandom();
        this.client = checked.client();
        this.model = checked.model();
    }

    /** Replaces a recent reservation, or books or repeats a group. */
    void makeChange() {
        if (setups.isEmpty()) {
            return;
        }
        Setup setup = setups.get(setups.size() - (int) scheduler.drawDurationUs(1, setups.size() + 1L));
        if (random.nextBoolean()) {
            startSetup(setup.originId, createReplacement(setup.requestId));
            return;
        }
        GroupCall revision = random.nextBoolean() ? createRevision() : null;
        if (revision != null) {
            groups.add(revision);
        } else if (groups.isEmpty() || random.nextInt(4) > 0) {
            String groupId = "g" + groups.size();
            Map<String, ReservationRequest> requests = new LinkedHashMap<>();
            for (int index = random.nextInt(4); index >= 0; index--) {
                requests.put(
                        groupId + "-" + index, createRequest(setup.originId).build());
            }
            if (random.nextInt(3) == 0) {
                requests.put(groupId + "-new", createReplacement(setup.requestId));
            }
            if (random.nextInt(3) == 0) {
                requests.put(
                        groupId + "-backup",
                        requests.get(groupId + "-0").toBuilder()
                                .clearPath()
                                .setDiverseFrom(groupId + "-0")
                                .build());
            }
            groups.add(new GroupCall(setup.originId, groupId, requests));
        }
        GroupCall group = groups.getLast();
        callNodes(group.originId, node -> client.reserveGroup(node, group.groupId, group.requests));
    }

    /**
     * Returns a group that changes the confirmed reservations of one origin, or null if no origin has two. Many members take the
     * bandwidth and the interval of a sibling's old reservation, so they need its capacity.
     */
    private GroupCall createRevision() {
        DomainModel origin = model.getDomains().stream()
                .max(Comparator.comparingInt(domain -> listConfirmed(domain).size()))
                .orElseThrow();
        List<Reservation> oldReservations = listConfirmed(origin);
        if (oldReservations.size() < 2) {
            return null;
        }
        String groupId = "g" + groups.size();
        Map<String, ReservationRequest> requests = new LinkedHashMap<>();
        for (Reservation old : oldReservations) {
            ReservationRequest.Builder request = createReplacement(old.getRequestId()).toBuilder();
            if (random.nextInt(3) > 0) {
                Reservation other = scheduler.drawElement(oldReservations);
                request.setMbps(other.getMbps())
                        .setStartS(other.getStartS())
                        .setDurationS(other.getEndS() - other.getStartS());
            }
            requests.put(groupId + "-" + requests.size(), request.build());
        }
        if (random.nextInt(3) == 0) {
            requests.put(groupId + "-new", createRequest(origin.getId()).build());
        }
        return new GroupCall(origin.getId(), groupId, requests);
    }

    private static List<Reservation> listConfirmed(DomainModel origin) {
        return origin.getReservations().values().stream()
                .filter(reservation -> reservation.getPhase() == Reservation.Phase.CONFIRMED)
                .limit(MAX_REVISED_COUNT)
                .toList();
    }

    /** Declares or withdraws an outage, or terminates a reservation. */
    void makeDisruption() {
        Link link = scheduler.drawElement(spec.listLinks());
        String outageId = "o" + random.nextInt(2);
        int kind = random.nextInt(4);
        if (kind == 0 && !setups.isEmpty()) {
            Setup setup = scheduler.drawElement(setups);
            String id = CheckedClient.getReservationId(setup.originId, setup.requestId);
            spec.listDomainIds().stream()
                    .filter(_ -> random.nextBoolean())
                    .forEach(domainId -> callNodes(
                            domainId,
                            node -> client.<Termination>callBroker(
                                    node,
                                    "terminate",
                                    (broker, callback) -> broker.terminate("operator", id, "unpaid", callback))));
        } else if (kind == 1) {
            callNodes(
                    link.getA(),
                    node -> client.<Boolean>callBroker(
                            node,
                            "withdrawOutage",
                            (broker, callback) -> broker.withdrawOutage("operator", outageId, callback)));
        } else {
            long startS = drawHourS();
            Outage outage = Outage.newBuilder()
                    .setId(outageId)
                    .setLink(link.getId())
                    .setStartS(startS)
                    .setEndS(startS + HOUR_S)
                    .build();
            callNodes(
                    link.getA(),
                    node -> client.<Outage>callBroker(
                            node, "putOutage", (broker, callback) -> broker.putOutage("operator", outage, callback)));
        }
    }

    private ReservationRequest createReplacement(String oldId) {
        ReservationRequest.Builder request = ReservationRequest.newBuilder().setReplaces(oldId);
        if (random.nextBoolean()) {
            request.setMbps(1_000L * random.nextInt(2, 9));
        }
        if (random.nextBoolean()) {
            request.setStartS(drawHourS());
        }
        if (random.nextInt(3) == 0) {
            request.setDurationS(HOUR_S * random.nextInt(1, 4));
        }
        drawRouteOptions().ifPresent(request::setRouteOptions);
        return request.build();
    }

    void makeCall() {
        int percentile = random.nextInt(100);
        if (setups.isEmpty() || percentile < 35) {
            String originId = scheduler.drawElement(spec.listDomainIds());
            startSetup(originId, createRequest(originId).build());
            return;
        }
        // Recent setups are still in flight, so they are preferred.
        Setup setup = setups.get(setups.size() - (int) scheduler.drawDurationUs(1, setups.size() + 1L));
        if (percentile < 50) {
            sendSetup(setup);
        } else if (percentile < 53) {
            sendSetup(new Setup(
                    setup.originId,
                    setup.requestId,
                    setup.request.toBuilder().setDurationS(HOUR_S + 1).build()));
        } else if (percentile < 65) {
            callNodes(setup.originId, node -> client.getReservation(node, setup.requestId));
        } else if (percentile < 77) {
            callNodes(setup.originId, node -> client.release(node, setup.requestId));
        } else if (percentile < 81) {
            ReservationRequest.Builder extension = ReservationRequest.newBuilder()
                    .setExtendedRequestId(setup.requestId)
                    .setDurationS(HOUR_S / 2);
            startSetup(setup.originId, extension.build());
        } else if (percentile < 86 && setup.request.hasSource()) {
            ReservationRequest.Builder backup =
                    setup.request.toBuilder().clearPath().clearProtectable().setDiverseFrom(setup.requestId);
            startSetup(setup.originId, backup.build());
        } else if (percentile < 91) {
            callNodes(setup.originId, node -> client.quote(node, setup.request));
        } else if (percentile < 94) {
            callNodes(setup.originId, client::readChargeCount);
        } else {
            changeConfig(scheduler.drawElement(spec.listLinks()));
        }
    }

    /** Repeats every setup and group in the healed federation, and requires a final answer that is no timeout for new ones. */
    void checkRetriesAreFinal(Set<String> deadIds) {
        for (Setup setup : setups) {
            checkRetryIsFinal(
                    setup.originId,
                    setup.requestId,
                    deadIds,
                    node -> client.reserve(node, setup.requestId, setup.request),
                    List::of);
        }
        for (GroupCall group : groups) {
            checkRetryIsFinal(
                    group.originId,
                    group.requests.keySet().iterator().next(),
                    deadIds,
                    node -> client.reserveGroup(node, group.groupId, group.requests),
                    GroupStatus::getReservationsList);
        }
    }

    /** A request that was never recorded is new, and may be pending for one call. Beside a dead carrier it may negotiate for a minute. */
    private <T> void checkRetryIsFinal(
            String originId,
            String requestId,
            Set<String> deadIds,
            Function<SimulatedNode, ClientCall<T>> startCall,
            Function<T, List<Reservation>> listReservations) {
        if (deadIds.contains(originId)) {
            return;
        }
        String id = CheckedClient.getReservationId(originId, requestId);
        boolean isRecorded = model.getDomain(originId).findReservation(id) != null;
        int callCount = isRecorded ? 1 : deadIds.isEmpty() ? 2 : 13;
        ClientCall<T> call;
        do {
            call = startCall.apply(federation.getDomain(originId).getLeader());
            verify(scheduler.runUntil(call::isAnswered, 6_000), "the retry of %s got no answer", id);
        } while (--callCount > 0
                && !isFinal(call.getReply(), listReservations)
                && (!deadIds.isEmpty() || call.getReply() instanceof Reply.Success<T>));
        verify(isFinal(call.getReply(), listReservations), "the retry of %s got %s", id, call.getReply());
    }

    private static <T> boolean isFinal(Reply<T> reply, Function<T, List<Reservation>> listReservations) {
        return switch (reply) {
            case Reply.Success<T>(T value) ->
                listReservations.apply(value).stream().noneMatch(Outcomes::isPending);
            case Reply.Failure<T> failure ->
                switch (failure.kind()) {
                    case OVERLOADED, UNAVAILABLE, NOT_LEADER -> false;
                    default -> true;
                };
        };
    }

    void startSetup(String originId, ReservationRequest request) {
        setups.add(new Setup(originId, "r" + setups.size(), request));
        sendSetup(setups.getLast());
    }

    private void sendSetup(Setup setup) {
        callNodes(setup.originId, node -> client.reserve(node, setup.requestId, setup.request));
    }

    /** Calls one node that believes that it leads or, at times, all nodes at once. */
    void callNodes(String domainId, Consumer<SimulatedNode> call) {
        SimulatedDomain domain = federation.getDomain(domainId);
        if (domain.listLeaders().isEmpty() || scheduler.drawBoolean(0.2)) {
            domain.listNodes().forEach(call);
        } else {
            call.accept(scheduler.drawElement(domain.listLeaders()));
        }
    }

    private ReservationRequest.Builder createRequest(String originId) {
        List<String> visitedIds = new ArrayList<>(List.of(originId));
        Path.Builder path = Path.newBuilder();
        for (int step = random.nextInt(30); step > 0; step--) {
            Link link = scheduler.drawElement(spec.listLinks());
            String nextId = link.getA().equals(visitedIds.getLast()) ? link.getB() : link.getA();
            if (List.of(link.getA(), link.getB()).contains(visitedIds.getLast()) && !visitedIds.contains(nextId)) {
                visitedIds.add(nextId);
                path.addLinks(link.getId());
            }
        }
        ReservationRequest.Builder request = ReservationRequest.newBuilder()
                .setSource(FederationSpec.getSource(originId))
                .setDestination(FederationSpec.getDestination(visitedIds.getLast()))
                .setMbps(1_000L * random.nextInt(2, 9))
                .setDurationS(HOUR_S * random.nextInt(1, 4));
        if (scheduler.drawBoolean(0.7)) {
            request.setStartS(drawHourS());
        }
        if (scheduler.drawBoolean(0.4)) {
            if (path.getLinksCount() > 0) {
                request.setPath(path);
            }
        } else if (scheduler.drawBoolean(0.2)) {
            request.setProtectable(true);
        }
        if (scheduler.drawBoolean(0.15)) {
            request.setMaxPriceMicros(random.nextInt(60_000_000));
        }
        drawRouteOptions().ifPresent(request::setRouteOptions);
        return request;
    }

    Optional<RouteOptions> drawRouteOptions() {
        if (!usesRouteOptions || random.nextBoolean()) {
            return Optional.empty();
        }
        RouteOptions.Builder options = RouteOptions.newBuilder();
        do {
            switch (random.nextInt(4)) {
                case 0 -> options.setOptimizeValue(random.nextInt(1, 3));
                case 1 -> options.setMaxDelayUs(1_000L * random.nextInt(2, 10));
                case 2 -> options.setMaxDelayDifferenceUs(1_000L * random.nextInt(4));
                default ->
                    options.setExcludeDomains(
                            NameList.newBuilder().addNames(scheduler.drawElement(spec.listDomainIds())));
            }
        } while (random.nextInt(3) == 0);
        return Optional.of(options.build());
    }

    /** Adds a link to a further risk group, or removes it from that. */
    void changeRiskGroups() {
        Link link = scheduler.drawElement(spec.listLinks());
        NameList.Builder groups = NameList.newBuilder().addAllNames(link.getRiskGroupsList());
        ConfigChange change = ConfigChange.newBuilder()
                .setUpdateLink(LinkUpdate.newBuilder()
                        .setId(link.getId())
                        .setRiskGroups(random.nextInt(4) > 0 ? groups.addNames("late") : groups))
                .build();
        callNodes(link.getA(), node -> client.changeConfig(node, change));
    }

    private void changeConfig(Link link) {
        ConfigChange.Builder change = ConfigChange.newBuilder();
        long capacityMbps = 1_000L * random.nextInt(40);
        String windowId = "w" + random.nextInt(2);
        switch (random.nextInt(4)) {
            case 0 -> change.setSetCapacity(FederationSpec.createCapacity(link.getId(), capacityMbps));
            case 1 -> {
                Terms.Builder terms = spec.editTerms(link.getA()).clone();
                terms.getPricingBuilder().setMicrosPerGbpsHour(random.nextInt(3_000_000));
                change.setSetTerms(terms);
            }
            case 2 -> {
                long startS = drawHourS();
                change.setPutMaintenanceWindow(MaintenanceWindow.newBuilder()
                        .setId(windowId)
                        .setLink(link.getId())
                        .setStartS(startS)
                        .setEndS(startS + HOUR_S)
                        .setCapacityMbps(capacityMbps / 2));
            }
            default -> change.setRemoveMaintenanceWindow(windowId);
        }
        callNodes(link.getA(), node -> client.changeConfig(node, change.build()));
    }

    /** Whole hours make many intervals start together or touch. */
    long drawHourS() {
        return Scheduler.EPOCH_MS / 1000 + HOUR_S * random.nextInt(4);
    }
}
