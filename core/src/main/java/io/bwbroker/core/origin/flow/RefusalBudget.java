package io.bwbroker.core.origin.flow;

import java.util.HashMap;
import java.util.Map;

/** Limits the rate of each customer's refusals, which are stored forever. A new leader starts with full budgets. */
final class RefusalBudget {
    /** More than any race or sold-out kickoff causes at one origin. */
    static final int MAX_BURST_COUNT = 100_000;
    /** The budget regains one refusal in this time. */
    static final long REFILL_INTERVAL_MS = 10;

    /** When the budget of each customer will be full again. */
    private final Map<String, Long> fullTimesMsByCustomer = new HashMap<>();

    void countRefusal(String customer, long nowMs) {
        long fullTimeMs = Math.max(nowMs, fullTimesMsByCustomer.getOrDefault(customer, nowMs));
        fullTimesMsByCustomer.put(customer, fullTimeMs + REFILL_INTERVAL_MS);
    }

    boolean isExhausted(String customer, long nowMs) {
        Long fullTimeMs = fullTimesMsByCustomer.get(customer);
        return fullTimeMs != null && fullTimeMs - nowMs >= MAX_BURST_COUNT * REFILL_INTERVAL_MS;
    }
}
