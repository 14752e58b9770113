package io.bwbroker.core.broker.warmup;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.broker.Broker;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.List;

/**
 * Runs calls on a throwaway federation in memory, so that the JVM has linked and compiled the broker before the first
 * burst, and before a follower takes over in the middle of one. See journal/decisions/cold-start.md.
 */
public final class WarmUp {
    /** Enough calls for the compiler thresholds of a node on a shared machine. */
    private static final int FILLING_SETUP_COUNT = 24;

    /** Late enough that the neighbours have records to send as evidence. */
    private static final int FAILOVER_INDEX = 16;

    private static final int MIXED_SETUP_COUNT = 200;
    private static final int SETUPS_PER_CHANGED_FEED = 10;

    private static final List<FeedRevision> REVISIONS = List.of(
            FeedRevision.newBuilder().setBackup(true).build(),
            FeedRevision.newBuilder().setExtendS(1800).build(),
            FeedRevision.newBuilder().setMbps(2).build());

    private WarmUp() {}

    /** Returns the number of confirmed setups. The later ones meet a full link, are rerouted and are refused. */
    public static int runSetups() {
        LocalFederation federation = createFederation();
        int confirmedCount = 0;
        for (int index = 0; index < FILLING_SETUP_COUNT; index++) {
            if (index == FAILOVER_INDEX) {
                federation.swapLeaders();
            }
            confirmedCount += bookFeed(federation, index, SampleConfigs.CAPACITY_MBPS / 10) ? 1 : 0;
            federation.advanceTime(100);
        }
        return confirmedCount;
    }

    /** Books feeds, and protects, extends, resizes and releases some of them. Returns the number of calls that succeeded. */
    public static int runMixedCalls() {
        LocalFederation federation = createFederation();
        int successCount = 0;
        for (int index = 0; index < MIXED_SETUP_COUNT; index++) {
            successCount += bookFeed(federation, index, 1) ? 1 : 0;
            if (index % SETUPS_PER_CHANGED_FEED == 0) {
                successCount += changeFeed(federation, createFeedId(index));
            }
            federation.advanceTime(1);
        }
        return successCount;
    }

    private static LocalFederation createFederation() {
        return new LocalFederation("a-b", "b-z", "a-c", "c-z");
    }

    private static String createFeedId(int index) {
        return "warm-up-" + index;
    }

    private static boolean bookFeed(LocalFederation federation, int index, long mbps) {
        ReservationRequest request = ReservationRequest.newBuilder()
                .setSource("site-a")
                .setDestination("site-z")
                .setMbps(mbps)
                .setDurationS(3600L + index)
                .build();
        Reply<Reservation> reply = federation.call(
                callback -> federation.getBroker("a").reserve("customer", createFeedId(index), request, callback));
        return reply instanceof Reply.Success<Reservation>(Reservation reservation) && isConfirmed(reservation);
    }

    private static int changeFeed(LocalFederation federation, String feedId) {
        Broker origin = federation.getBroker("a");
        int successCount = 0;
        for (FeedRevision revision : REVISIONS) {
            String revisionId = "change-" + REVISIONS.indexOf(revision);
            Reply<GroupStatus> reply =
                    federation.call(callback -> origin.reviseFeed("customer", feedId, revisionId, revision, callback));
            if (reply instanceof Reply.Success<GroupStatus>(GroupStatus status)
                    && status.getReservationsList().stream().allMatch(WarmUp::isConfirmed)) {
                successCount++;
            }
        }
        Reply<FeedStatus> release = federation.call(callback -> origin.releaseFeed("customer", feedId, callback));
        return successCount + (release instanceof Reply.Success ? 1 : 0);
    }

    private static boolean isConfirmed(Reservation reservation) {
        return reservation.getPhase() == Reservation.Phase.CONFIRMED;
    }
}
