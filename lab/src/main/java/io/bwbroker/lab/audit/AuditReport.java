package io.bwbroker.lab.audit;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.lab.audit.Violation.Promise;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The result of an audit.
 *
 * @param pendingCount reservations without a final outcome at their origin, whose records may be incomplete
 * @param lostDecisionCount refusals whose decision a domain has lost in a restore or a rollback
 * @param firstLostDecisionS the arrival time of the first of those requests, or {@code Long.MAX_VALUE}
 * @param unlistedCount reservations whose customer has no token any more or whose origin is omitted; their records are compared only with each other
 * @param historyAnswerCount the responses checked; 0 without a history
 * @param violations examples of each broken promise; {@code violationCounts} has the totals
 * @param overdueHolds those older than 10 s, which break the third promise unless their path was unreachable meanwhile
 * @param failuresByDomain why each omitted domain could not be read
 */
public record AuditReport(
        int domainCount,
        long confirmedCount,
        long refusedCount,
        long pendingCount,
        long chargeCount,
        long creditCount,
        long lostDecisionCount,
        @JsonIgnore long firstLostDecisionS,
        long unlistedCount,
        long historyAnswerCount,
        double elapsedS,
        Map<Promise, Long> violationCounts,
        List<Violation> violations,
        List<Violation> overdueHolds,
        Map<String, String> failuresByDomain) {
    private static final int MAX_PRINTED_HOLD_COUNT = 10;

    @JsonProperty
    public boolean isClean() {
        return !hasViolations() && failuresByDomain.isEmpty();
    }

    boolean hasViolations() {
        return !violationCounts.isEmpty() || lostDecisionCount > 0;
    }

    void requireAllDomains() {
        failuresByDomain.values().stream().findFirst().ifPresent(cause -> {
            throw new CommandException("the audit is incomplete, because of domain %s: %s"
                    .formatted(String.join(", ", failuresByDomain.keySet()), cause));
        });
    }

    public void print(PrintWriter output) {
        output.printf(
                Locale.ROOT,
                "Audited %d domains in %.1f s: %d confirmed, %d refused, %d pending, %d charges, %d credits,"
                        + " %d client answers%n",
                domainCount,
                elapsedS,
                confirmedCount,
                refusedCount,
                pendingCount,
                chargeCount,
                creditCount,
                historyAnswerCount);
        for (Promise promise : Promise.values()) {
            long count = violationCounts.getOrDefault(promise, 0L);
            if (count > 0) {
                output.printf(Locale.ROOT, "  VIOLATED  %s (%d times)%n", promise.description, count);
            } else if (!failuresByDomain.isEmpty()) {
                output.printf("  partial   %s%n", promise.description);
            } else if (promise == Promise.IDEMPOTENCE && historyAnswerCount == 0) {
                output.printf("  skipped   %s (needs a client history)%n", promise.description);
            } else {
                output.printf("  ok        %s%n", promise.description);
            }
            violations.stream()
                    .filter(violation -> violation.promise() == promise)
                    .forEach(violation -> output.printf("      %s: %s%n", violation.subject(), violation.detail()));
        }
        if (!overdueHolds.isEmpty()) {
            output.printf(
                    Locale.ROOT,
                    "  warning   %d holds were older than 10 s, which only an unreachable domain excuses%n",
                    overdueHolds.size());
            overdueHolds.stream()
                    .limit(MAX_PRINTED_HOLD_COUNT)
                    .forEach(hold -> output.printf("      %s: %s%n", hold.subject(), hold.detail()));
        }
        if (lostDecisionCount > 0) {
            output.printf(
                    Locale.ROOT,
                    "  VIOLATED  every decision is on record: a restore or a rollback has lost those of %d refusals%n",
                    lostDecisionCount);
        }
        if (unlistedCount > 0) {
            output.printf(
                    Locale.ROOT,
                    "  skipped   %d reservations of omitted origins, or of customers without a token; only their ledger entries were compared%n",
                    unlistedCount);
        }
        failuresByDomain
                .keySet()
                .forEach(domain -> output.printf("  skipped   domain %s, which did not answer%n", domain));
        output.flush();
    }
}
