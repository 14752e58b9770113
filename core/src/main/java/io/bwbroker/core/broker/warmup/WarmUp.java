package io.bwbroker.core.broker.warmup;

import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;

/**
 * Runs setups on a throwaway federation in memory, so that the JVM has linked and compiled the broker before the first
 * burst, and before a follower takes over in the middle of one. See journal/decisions/cold-start.md.
 */
public final class WarmUp {
    /** Enough calls for the compiler thresholds of a node. */
    private static final int SETUP_COUNT = 24;

    /** Late enough that the neighbours have records to send as evidence. */
    private static final int FAILOVER_INDEX = 16;

    private WarmUp() {}

    /** Returns the number of confirmed setups. The later ones meet a full link, are rerouted and are refused. */
    public static int runSetups() {
        LocalFederation federation = new LocalFederation("a-b", "b-z", "a-c", "c-z");
        int confirmedCount = 0;
        for (int index = 0; index < SETUP_COUNT; index++) {
            if (index == FAILOVER_INDEX) {
                federation.swapLeaders();
            }
            String requestId = "warm-up-" + index;
            ReservationRequest request = ReservationRequest.newBuilder()
                    .setSource("site-a")
                    .setDestination("site-z")
                    .setMbps(SampleConfigs.CAPACITY_MBPS / 10)
                    .setDurationS(3600L + index)
                    .build();
            Reply<Reservation> reply = federation.call(
                    callback -> federation.getBroker("a").reserve("customer", requestId, request, callback));
            if (reply instanceof Reply.Success<Reservation>(Reservation reservation)
                    && reservation.getPhase() == Reservation.Phase.CONFIRMED) {
                confirmedCount++;
            }
            federation.advanceTime(100);
        }
        return confirmedCount;
    }
}
