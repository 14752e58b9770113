package io.bwbroker.node.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.bwbroker.node.http.transport.Exchange;
import io.bwbroker.proto.Credential;
import org.jspecify.annotations.Nullable;

/**
 * Shares a limit on calls, such as that of unanswered ones, between callers. A caller may hold a multiple of the weight that is still free,
 * so the next caller is always admitted.
 */
final class CallBudget {
    /** The share of one call. {@code caller} is a customer ID, empty for operators, or {@link #UNKNOWN_CALLER}. */
    record Share(String caller, int weight) {}

    private static final String UNKNOWN_CALLER = "/unknown";
    private static final int BYTES_PER_WEIGHT = 1_024;

    private final int maxWeight;
    private final Multiset<String> weights = HashMultiset.create();

    CallBudget(int maxWeight) {
        this.maxWeight = maxWeight;
    }

    static Share computeShare(Exchange exchange, @Nullable Credential credential) {
        return computeShare(credential == null ? UNKNOWN_CALLER : credential.getCustomer(), exchange.getRequestBytes());
    }

    static Share computeShare(String caller, int byteCount) {
        return new Share(caller, 1 + byteCount / BYTES_PER_WEIGHT);
    }

    boolean hasCapacity(String caller, Route.Priority priority) {
        return weights.count(caller) < priority.freeWeightMultiple * (maxWeight - weights.size());
    }

    void addShare(Share share) {
        weights.add(share.caller(), share.weight());
    }

    void removeShare(Share share) {
        weights.remove(share.caller(), share.weight());
    }
}
