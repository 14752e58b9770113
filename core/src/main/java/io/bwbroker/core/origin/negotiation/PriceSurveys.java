package io.bwbroker.core.origin.negotiation;

import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.DelayRange;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.origin.routing.RouteRanking;
import io.bwbroker.core.origin.routing.RouteSearch;
import io.bwbroker.proto.Reservation;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the prices current that plain setups select by, with a periodic {@link PriceSurvey} for each choice of routes that requests have
 * recently had. The number of quotes depends on the topology, and not on the load. See journal/decisions/route-prices.md.
 */
final class PriceSurveys {
    private static final long INTERVAL_MS = 30_000;
    /** A price that is this recent is not quoted again, so the choices of one pass share their quotes. */
    private static final long MAX_PRICE_AGE_MS = 10_000;

    private static final long MAX_IDLE_MS = 3_600_000;
    private static final int MAX_CHOICE_COUNT = 1024;
    /** The surveys of waiting requests have as many again. */
    private static final int MAX_RUNNING_COUNT = 4;

    /**
     * Requests with one choice have the same candidates, so that the survey of one serves all.
     *
     * @param excludedLinks those of the request and its diversity
     * @param detourLinkCount 0 for the choice before any refusal
     */
    private record Choice(
            String destinationDomain,
            Set<String> excludedDomains,
            Set<String> excludedLinks,
            DelayRange delays,
            int detourLinkCount) {}

    /** The latest request that had a choice. */
    private record Sample(Reservation reservation, RouteSearch search, Exclusions exclusions, long timeMs) {}

    private final Negotiations negotiations;
    /** The least recently used first. */
    private final SequencedMap<Choice, Sample> samples = new LinkedHashMap<>();

    private final SequencedSet<Choice> dueChoices = new LinkedHashSet<>();
    private int backgroundCount;
    private int foregroundCount;
    private boolean passScheduled;

    PriceSurveys(Negotiations negotiations) {
        this.negotiations = negotiations;
    }

    /** Starts a survey for a request that waits for prices, unless too many are running. */
    @Nullable
    PriceSurvey startSurvey(Reservation reservation, RouteSearch search, RouteRanking ranking) {
        if (foregroundCount == MAX_RUNNING_COUNT) {
            return null;
        }
        foregroundCount++;
        return new PriceSurvey(negotiations, reservation, search, ranking, _ -> foregroundCount--);
    }

    /** Records that {@code search} has ended with {@code route}, which was admitted. */
    void recordChoice(Reservation reservation, RouteSearch search, Route route) {
        long nowMs = negotiations.scheduler.getMonotonicMs();
        String destinationDomain = route.domains().getLast();
        addSample(destinationDomain, 0, new Sample(reservation, search, search.getInitialExclusions(), nowMs));
        if (search.getRefusalCount() > 0) {
            addSample(
                    destinationDomain,
                    route.links().size(),
                    new Sample(reservation, search, search.getExclusions(), nowMs));
        }
    }

    private void addSample(String destinationDomain, int detourLinkCount, Sample sample) {
        Choice choice = new Choice(
                destinationDomain,
                sample.exclusions.domains(),
                sample.search.getInitialExclusions().links(),
                sample.search.getDelayRange(),
                detourLinkCount);
        if (samples.putLast(choice, sample) != null) {
            return;
        }
        if (samples.size() > MAX_CHOICE_COUNT) {
            dueChoices.remove(samples.pollFirstEntry().getKey());
        }
        dueChoices.addFirst(choice);
        startDueSurveys();
        schedulePass();
    }

    private void schedulePass() {
        if (!passScheduled && !samples.isEmpty()) {
            passScheduled = true;
            negotiations.scheduler.schedule(INTERVAL_MS, this::runPass);
        }
    }

    private void runPass() {
        passScheduled = false;
        long nowMs = negotiations.scheduler.getMonotonicMs();
        samples.values().removeIf(sample -> nowMs - sample.timeMs >= MAX_IDLE_MS);
        dueChoices.retainAll(samples.keySet());
        dueChoices.addAll(samples.keySet());
        startDueSurveys();
        schedulePass();
    }

    private void startDueSurveys() {
        while (backgroundCount < MAX_RUNNING_COUNT && !dueChoices.isEmpty()) {
            Sample sample = samples.get(dueChoices.removeFirst());
            if (sample != null) {
                backgroundCount++;
                runSurvey(createCurrentRequest(sample.reservation), sample, /* retries= */ true);
            }
        }
    }

    /** A full link would hide the prices behind it, so the least bandwidth is then quoted for the time that follows. */
    private void runSurvey(Reservation reservation, Sample sample, boolean retries) {
        RouteRanking ranking = negotiations.memory.createRanking(reservation, /* exact= */ true, MAX_PRICE_AGE_MS);
        new PriceSurvey(negotiations, reservation, sample.search.copyForSurvey(sample.exclusions), ranking, survey -> {
            if (retries && survey.hasMetFullLink()) {
                Reservation smaller = reservation.toBuilder()
                        .setMbps(1)
                        .setStartS(reservation.getEndS())
                        .setEndS(2 * reservation.getEndS() - reservation.getStartS())
                        .build();
                runSurvey(smaller, sample, /* retries= */ false);
            } else {
                backgroundCount--;
                startDueSurveys();
            }
        });
    }

    /** Returns a request like {@code earlier} that replaces nothing, and has not begun. */
    private Reservation createCurrentRequest(Reservation earlier) {
        long nowMs = negotiations.environment.getDomainTimeMs();
        long shiftS = Math.max(0, nowMs / 1000 - earlier.getStartS());
        return earlier.toBuilder()
                .setRequestId(Quote.REQUEST_ID)
                .clearRequest()
                .setEffectiveRequest(Requests.getEffective(earlier))
                .setArrivalMs(nowMs)
                .setStartS(earlier.getStartS() + shiftS)
                .setEndS(earlier.getEndS() + shiftS)
                .build();
    }
}
