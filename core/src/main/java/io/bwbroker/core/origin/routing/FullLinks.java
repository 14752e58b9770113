package io.bwbroker.core.origin.routing;

import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Refusal;
import java.util.HashMap;
import java.util.Map;

/** When each link was last reported full. It only breaks ties between equal routes. */
public final class FullLinks {
    private static final long FULL_LINK_MEMORY_MS = 5000;

    private final Scheduler scheduler;
    private final Map<String, Long> fullLinkTimesMs = new HashMap<>();

    public FullLinks(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void noteRefusal(Refusal refusal) {
        if (refusal.getReason() == Refusal.Reason.CAPACITY) {
            fullLinkTimesMs.put(refusal.getLink(), scheduler.getMonotonicMs());
        }
    }

    public boolean avoidsFullLinks(Route route) {
        if (fullLinkTimesMs.isEmpty()) {
            return true;
        }
        for (String linkId : route.links()) {
            Long timeMs = fullLinkTimesMs.get(linkId);
            if (timeMs != null && scheduler.getMonotonicMs() - timeMs < FULL_LINK_MEMORY_MS) {
                return false;
            }
        }
        return true;
    }
}
