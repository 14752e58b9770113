package io.bwbroker.core.signalling;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.CreditReport;
import io.bwbroker.proto.Signal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns this domain's backlog into credit, and shares it, and the credit that it gets from downstream, between its upstream
 * neighbours and its own origin. A credit is a number of undecided attempts whose routes continue with one sequence of domains,
 * its prefix. While no domain is congested there is no report. See docs/overload.md.
 */
public final class CreditExchange {
    /** A smaller backlog is no congestion, however long it lasts. */
    private static final int MIN_TARGET_BACKLOG = 384;

    /** Beyond that, the target is the number of holds that the log makes durable in this time. */
    private static final int TARGET_DRAIN_MS = 150;

    /** Signals that wait for the state thread cannot be counted, but each stands for an undecided hold, so those have a limit too. */
    private static final int HOLD_LIMIT_PER_TARGET = 2;

    /** The credit of a domain that has measured nothing yet. */
    public static final int MIN_HOLD_LIMIT = HOLD_LIMIT_PER_TARGET * MIN_TARGET_BACKLOG;

    /** A report applies for this long, and a domain reports for this long after it was last congested. */
    private static final long REPORT_LIFETIME_MS = 1000;

    private static final int MAX_CREDITS_PER_REPORT = 256;

    /** The prefixes start at the neighbour. */
    private record Report(Map<List<String>, Integer> creditsByPrefix, long expiryMs) {}

    /** A credit, and the holds that use it, by upstream neighbour. This domain's own have the empty name. */
    private record Pool(int credit, Multiset<String> holdCounts) {}

    private final List<String> ownPrefix;
    private final ParticipationTable participations;
    private final BrokerEnvironment environment;
    private final OriginListener origin;
    private final Scheduler.PeriodicCheck check;
    private final Map<String, Report> reportsByNeighbour = new HashMap<>();
    private long lastDrainMs;
    private long lastDrainedCount;
    private int targetBacklog = MIN_TARGET_BACKLOG;
    private boolean aboveCredit;
    private long congestionEndMs;

    CreditExchange(
            String domainId,
            ParticipationTable participations,
            Scheduler scheduler,
            BrokerEnvironment environment,
            OriginListener origin) {
        this.ownPrefix = List.of(domainId);
        this.participations = participations;
        this.environment = environment;
        this.origin = origin;
        this.check = scheduler.createPeriodicCheck(this::updateCredits);
    }

    /** Replaces the previous report of {@code neighbourId}. It can limit only the attempts that go to that neighbour next. */
    public void onReport(String neighbourId, CreditReport report) {
        Map<List<String>, Integer> credits = new HashMap<>();
        report.getCreditsList().stream()
                .limit(MAX_CREDITS_PER_REPORT)
                .forEach(credit ->
                        credits.put(List.copyOf(credit.getDomainsList()), Math.max(1, credit.getAttemptCount())));
        reportsByNeighbour.put(neighbourId, new Report(credits, environment.getMonotonicMs() + REPORT_LIFETIME_MS));
        ensureScheduled();
    }

    /** Called whenever a hold may have been placed. */
    void ensureScheduled() {
        check.ensureScheduled();
    }

    private boolean updateCredits() {
        long nowMs = environment.getMonotonicMs();
        reportsByNeighbour.values().removeIf(report -> nowMs >= report.expiryMs);
        List<Participation> holds = participations.streamRecent().toList();
        int ownCredit = measureOwnCredit(holds, nowMs);

        Map<List<String>, Pool> poolsByPrefix = new LinkedHashMap<>();
        for (Participation hold : holds) {
            if (nowMs < congestionEndMs) {
                countHold(poolsByPrefix, ownPrefix, ownCredit, hold.local);
            }
            Report report = reportsByNeighbour.get(hold.local.getDownstreamDomain());
            if (report != null) {
                countDownstreamUse(poolsByPrefix, report, hold.local);
            }
        }
        publishShares(poolsByPrefix);
        return !holds.isEmpty();
    }

    /** Returns the holds that this domain can take. Only an excess that two checks in a row have seen is congestion, so a pause is none. */
    private int measureOwnCredit(List<Participation> holds, long nowMs) {
        int backlog =
                (int) holds.stream().filter(hold -> !hold.holdEntry.isDurable()).count();
        long drainedCount = participations.getAddedCount() - backlog;
        if (drainedCount > lastDrainedCount) {
            // One entry may take several checks, so the sample reaches back to the check that saw the previous one end.
            long sampleMs = Math.max(TARGET_DRAIN_MS / 2, nowMs - lastDrainMs);
            targetBacklog =
                    (int) Math.max(MIN_TARGET_BACKLOG, (drainedCount - lastDrainedCount) * TARGET_DRAIN_MS / sampleMs);
            lastDrainedCount = drainedCount;
            lastDrainMs = nowMs;
        }
        int credit = Math.min(getHoldLimit(), holds.size() - backlog + targetBacklog);
        boolean wasAboveCredit = aboveCredit;
        aboveCredit = holds.size() > credit;
        // Credit keeps the load near its limits, so congestion ends only when the senders use less than half of them.
        boolean busy = backlog > targetBacklog / 2 || holds.size() > getHoldLimit() / 2;
        if ((aboveCredit && wasAboveCredit) || (nowMs < congestionEndMs && busy)) {
            congestionEndMs = nowMs + REPORT_LIFETIME_MS;
        }
        return credit;
    }

    private int getHoldLimit() {
        return HOLD_LIMIT_PER_TARGET * targetBacklog;
    }

    private static void countDownstreamUse(Map<List<String>, Pool> poolsByPrefix, Report report, LocalAttempt local) {
        List<String> domains = local.listRemainingDomains();
        for (int end = 2; end <= domains.size(); end++) {
            Integer credit = report.creditsByPrefix.get(domains.subList(1, end));
            if (credit != null) {
                countHold(poolsByPrefix, domains.subList(0, end), credit, local);
            }
        }
    }

    private static void countHold(
            Map<List<String>, Pool> poolsByPrefix, List<String> prefix, int credit, LocalAttempt local) {
        poolsByPrefix
                .computeIfAbsent(prefix, _ -> new Pool(credit, LinkedHashMultiset.create()))
                .holdCounts
                .add(local.getUpstreamDomain());
    }

    private void publishShares(Map<List<String>, Pool> poolsByPrefix) {
        Map<List<String>, Integer> sharesByPrefix = new HashMap<>();
        Map<String, CreditReport.Builder> reports = new LinkedHashMap<>();
        poolsByPrefix.forEach((prefix, pool) -> {
            int share = computeShare(
                    pool.credit,
                    pool.holdCounts.entrySet().stream()
                            .mapToInt(Multiset.Entry::getCount)
                            .toArray());
            sharesByPrefix.put(prefix, share);
            for (String neighbourId : pool.holdCounts.elementSet()) {
                reports.computeIfAbsent(neighbourId, _ -> CreditReport.newBuilder())
                        .addCredits(CreditReport.Credit.newBuilder()
                                .addAllDomains(prefix)
                                .setAttemptCount(share));
            }
        });
        sharesByPrefix.putIfAbsent(ownPrefix, getHoldLimit());
        reports.remove("");
        reports.forEach((neighbourId, report) -> environment.sendSignal(
                neighbourId,
                Signal.newBuilder()
                        .setBorderMessage(BorderMessage.newBuilder()
                                .setCreditReport(report)
                                .build()
                                .toByteString())
                        .build()));
        origin.onCredits(sharesByPrefix, !poolsByPrefix.isEmpty());
    }

    /**
     * Returns the max-min fair limit for senders that have {@code holdCounts} now: what the light ones leave is divided between the
     * others. A sender near the largest count is presumed to be at its limit, and to have more to send.
     */
    static int computeShare(int credit, int... holdCounts) {
        Arrays.sort(holdCounts);
        int heavyCount = holdCounts.length;
        int remainingCredit = credit;
        for (int holdCount : holdCounts) {
            if (holdCount >= remainingCredit / heavyCount || 2 * holdCount >= holdCounts[holdCounts.length - 1]) {
                break;
            }
            remainingCredit -= holdCount;
            heavyCount--;
        }
        return Math.max(1, remainingCredit / heavyCount);
    }
}
