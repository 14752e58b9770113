package io.bwbroker.simulation.random;

import static com.google.common.base.Verify.verify;

import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Termination;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.CheckedFederation;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Adds races about one feed to a {@link RandomWorkload}: revisions, its release, requests that join it, and terminations. */
final class FeedWorkload {
    private record Revision(String originId, String feedId, String revisionId, FeedRevision body) {}

    private final CheckedFederation checked;
    private final CheckedClient client;
    private final RandomWorkload workload;
    private final Scheduler scheduler;
    private final Random random;
    private final List<Revision> revisions = new ArrayList<>();
    private int groupCount;

    FeedWorkload(CheckedFederation checked, RandomWorkload workload) {
        this.checked = checked;
        this.client = checked.client();
        this.workload = workload;
        this.scheduler = checked.federation().getScheduler();
        this.random = scheduler.getRandom();
    }

    /** Makes a few calls about the feed of a booked reservation within {@code durationUs}. */
    void startRace(long durationUs) {
        List<Reservation> booked = checked.model().getDomains().stream()
                .flatMap(domain -> domain.getReservations().values().stream())
                .filter(Reservations::isBooked)
                .toList();
        if (!booked.isEmpty()) {
            Reservation member = scheduler.drawElement(booked);
            for (int callCount = random.nextInt(1, 4); callCount > 0; callCount--) {
                scheduler.schedule(random.nextLong(durationUs), () -> makeCall(member));
            }
        }
    }

    /** Repeats every revision in the healed federation, so that the client compares the answers. */
    void repeatRevisions() {
        for (Revision revision : revisions) {
            ClientCall<GroupStatus> call = sendRevision(
                    checked.federation().getDomain(revision.originId).getLeader(), revision);
            verify(scheduler.runUntil(call::isAnswered, 6_000), "the retry of %s got no answer", revision);
        }
    }

    private void makeCall(Reservation member) {
        String originId = member.getHops(0).getDomain();
        String requestId = member.getRequestId();
        switch (random.nextInt(8)) {
            case 0 -> workload.callNodes(originId, node -> client.releaseFeed(node, requestId));
            case 1 -> {
                String id = CheckedClient.getReservationId(originId, requestId);
                workload.callNodes(
                        scheduler.drawElement(member.getHopsList()).getDomain(),
                        node -> client.<Termination>callBroker(
                                node,
                                "terminate",
                                (broker, callback) -> broker.terminate("operator", id, "unpaid", callback)));
            }
            case 2, 3 -> workload.startSetup(originId, createJoiningRequest(member));
            case 4 -> {
                String groupId = "join" + groupCount++;
                Map<String, ReservationRequest> requests = Map.of(groupId + "-0", createJoiningRequest(member));
                workload.callNodes(originId, node -> client.reserveGroup(node, groupId, requests));
            }
            default -> {
                Revision revision = new Revision(originId, requestId, "v" + revisions.size(), createRevision(member));
                revisions.add(revision);
                workload.callNodes(originId, node -> sendRevision(node, revision));
            }
        }
    }

    private ClientCall<GroupStatus> sendRevision(SimulatedNode node, Revision revision) {
        return client.reviseFeed(node, revision.feedId, revision.revisionId, revision.body);
    }

    private ReservationRequest createJoiningRequest(Reservation member) {
        ReservationRequest.Builder request = ReservationRequest.newBuilder();
        switch (random.nextInt(3)) {
            case 0 -> request.setExtendedRequestId(member.getRequestId()).setDurationS(1_800L * random.nextInt(1, 4));
            case 1 -> request.setReplaces(member.getRequestId()).setStartS(workload.drawHourS());
            default ->
                request.setDiverseFrom(member.getRequestId())
                        .setSource(member.getSource())
                        .setDestination(member.getDestination())
                        .setMbps(member.getMbps())
                        .setStartS(member.getStartS())
                        .setDurationS(member.getEndS() - member.getStartS());
        }
        workload.drawRouteOptions().ifPresent(request::setRouteOptions);
        return request.build();
    }

    private FeedRevision createRevision(Reservation member) {
        FeedRevision.Builder revision = FeedRevision.newBuilder();
        do {
            switch (random.nextInt(6)) {
                case 0 -> revision.setStartS(workload.drawHourS());
                case 1 -> revision.clearExtendS().setDurationS(1_800L * random.nextInt(1, 5));
                case 2 -> revision.clearDurationS().setExtendS(1_800);
                case 3 -> revision.setMbps(1_000L * random.nextInt(1, 9));
                case 4 -> revision.setBackup(Reservations.isPrimary(member));
                default -> {}
            }
        } while (random.nextInt(3) == 0);
        workload.drawRouteOptions().ifPresent(revision::setRouteOptions);
        return revision.build();
    }
}
