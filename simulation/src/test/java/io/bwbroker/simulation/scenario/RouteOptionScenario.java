package io.bwbroker.simulation.scenario;

import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.LinkUpdate;
import io.bwbroker.proto.NameList;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.RouteOptions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Creates a {@link FeedScenario} with four transit carriers, which are c, d, b and a by price. The origin owns the link "0a" to a, and a
 * owns the link "a" to z.
 */
final class RouteOptionScenario {
    /** Of the whole route through each carrier. */
    static final Map<String, Long> DELAYS_US =
            new TreeMap<>(Map.of("a", 2_000L, "b", 3_000L, "c", 6_000L, "d", 7_000L));

    private static final List<String> CARRIERS_BY_PRICE = List.of("c", "d", "b", "a");

    private RouteOptionScenario() {}

    /** The links of {@code cabledIds} to z share a risk group. */
    static FeedScenario create(long seed, String... cabledIds) {
        FeedScenario feeds = new FeedScenario(
                seed,
                0,
                true,
                spec -> DELAYS_US.forEach((id, delayUs) -> {
                    Link.Builder last =
                            Link.newBuilder().setId(id).setA(id).setB("z").setDelayUs(delayUs - 500);
                    spec.addDomain(id, 1)
                            .addLink(
                                    Link.newBuilder()
                                            .setId("0" + id)
                                            .setA("d0")
                                            .setB(id)
                                            .setDelayUs(500)
                                            .build(),
                                    "d0",
                                    Scenario.CAPACITY_MBPS)
                            .addLink(
                                    (List.of(cabledIds).contains(id) ? last.addRiskGroups("cable") : last).build(),
                                    id,
                                    Scenario.CAPACITY_MBPS);
                }));
        CARRIERS_BY_PRICE.forEach(id -> feeds.setRateFactor(id, 1 + CARRIERS_BY_PRICE.indexOf(id)));
        return feeds;
    }

    /** Returns the transit carrier of each live reservation of a leg. */
    static List<String> listCarriers(FeedScenario feeds, boolean backup) {
        return feeds.listLive(backup).stream().map(part -> part.getPath(1)).toList();
    }

    static Path createPath(String carrierId) {
        return Path.newBuilder().addLinks("0" + carrierId).addLinks(carrierId).build();
    }

    static RouteOptions.Builder excludeDomains(String... domainIds) {
        return RouteOptions.newBuilder().setExcludeDomains(NameList.newBuilder().addAllNames(List.of(domainIds)));
    }

    static RouteOptions.Builder limitDelay(long delayUs) {
        return RouteOptions.newBuilder().setMaxDelayUs(delayUs);
    }

    static RouteOptions.Builder limitDifference(long differenceUs) {
        return RouteOptions.newBuilder().setMaxDelayDifferenceUs(differenceUs);
    }

    static FeedRevision.Builder createRevision(RouteOptions.Builder options) {
        return FeedRevision.newBuilder().setRouteOptions(options);
    }

    /** The allowance lets a reroute take any carrier. */
    static ReservationRequest.Builder createPrimary(String carrierId) {
        ReservationRequest.Builder request = FeedScenario.createRequest().setReroutePercent(1_000);
        return carrierId.isEmpty() ? request : request.setPath(createPath(carrierId));
    }

    /** Books "feed" through {@code primaryId} and "backup" through {@code backupId}, and leaves neither path fixed. */
    static void bookPair(FeedScenario feeds, String primaryId, String backupId) {
        feeds.reserve("feed", createPrimary(primaryId));
        feeds.reserve(
                "backup", FeedScenario.createRequest().setDiverseFrom("feed").setPath(createPath(backupId)));
        feeds.revise(FeedRevision.newBuilder().addClearedFields("path"));
    }

    static void updateLink(FeedScenario feeds, LinkUpdate.Builder update) {
        feeds.awaitReply(feeds.scenario.client.changeConfig(
                        feeds.scenario.getLeader("d0"),
                        ConfigChange.newBuilder().setUpdateLink(update).build()))
                .getValue();
    }
}
