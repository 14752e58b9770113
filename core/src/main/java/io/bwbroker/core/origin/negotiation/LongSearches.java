package io.bwbroker.core.origin.negotiation;

import io.bwbroker.core.origin.routing.Demand;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lets one of several concurrent requests find the full links, while those that need at least as much wait and then use its refusals. */
final class LongSearches {
    private static final int MAX_SEARCH_COUNT = 16;

    private record Search(Demand demand, List<Runnable> waiters) {}

    private final Map<Negotiation, Search> searches = new LinkedHashMap<>();

    /** Returns true if {@code onEnd} will run when another search ends. Otherwise the search of {@code negotiation} is one that others may wait for. */
    boolean awaitOtherSearch(Negotiation negotiation, Demand demand, Runnable onEnd) {
        if (searches.containsKey(negotiation)) {
            return false;
        }
        for (Search search : searches.values()) {
            if (demand.includes(search.demand)) {
                search.waiters.add(onEnd);
                return true;
            }
        }
        if (searches.size() < MAX_SEARCH_COUNT) {
            searches.put(negotiation, new Search(demand, new ArrayList<>()));
        }
        return false;
    }

    /** The latest waiter resumes first, because its refusals also count for all earlier requests. */
    void endSearch(Negotiation negotiation) {
        Search search = searches.isEmpty() ? null : searches.remove(negotiation);
        if (search != null) {
            search.waiters.reversed().forEach(Runnable::run);
        }
    }
}
