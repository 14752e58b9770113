package io.bwbroker.core.origin.negotiation;

import com.google.protobuf.CodedOutputStream;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.signalling.SignalValidator;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.PlannedHolds;
import io.bwbroker.proto.PlannedLoad;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Siblings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Tells the domains, in the quote of one member of a revision, what the other members free and take. */
public final class QuotedLoads {
    private final ReplacedLoads replacedLoads;
    private final List<Reservation> replaced;
    private final List<Reservation> quoted;

    /** Reads what {@code members} replace, once for all of their quotes. {@code freed} is a result of {@link ReplacedLoads#listFreed}. */
    QuotedLoads(
            DomainState state,
            Feeds feeds,
            RequestResolver resolver,
            List<Reservation> members,
            List<Reservation> freed) {
        this.replacedLoads = new ReplacedLoads(state, resolver, members, freed);
        this.replaced = Stream.concat(
                        members.stream().flatMap(member -> Stream.ofNullable(feeds.findReplaced(member))),
                        freed.stream())
                .toList();
        this.quoted = List.of();
    }

    private QuotedLoads(QuotedLoads all, List<Reservation> quoted) {
        this.replacedLoads = all.replacedLoads.withoutMember(quoted.size());
        this.replaced = all.replaced;
        this.quoted = List.copyOf(quoted);
    }

    /** Returns the loads for the next member. {@code results} are the quotes of the earlier ones. */
    QuotedLoads selectForNextMember(List<Reservation> results) {
        return new QuotedLoads(this, results);
    }

    /** Returns {@code attempt} with these loads, as far as its context can take them. */
    LocalAttempt addToAttempt(LocalAttempt attempt) {
        LocalAttempt local = replacedLoads.addReplacedAttempts(attempt.withContext(attempt.context().toBuilder()
                .setSiblings(Siblings.newBuilder()
                        .addAllPlannedHolds(listPlannedHolds(attempt.attempt().getDomainsList())))
                .build()));
        Allocation own = ReplacedLoads.createLoad(local.attempt());
        return addPlannedLoads(
                local,
                own.getLinksList().stream()
                        .flatMap(linkId -> listPlannedLoads(own, linkId).stream())
                        .toList());
    }

    /** Returns {@code local} with those of {@code loads} that fit its context. */
    public static LocalAttempt addPlannedLoads(LocalAttempt local, List<PlannedLoad> loads) {
        AttemptContext.Builder context = local.context().toBuilder();
        int byteCount = local.context().getSerializedSize() + ReplacedLoads.LENGTH_PREFIX_BYTES;
        for (PlannedLoad load : loads) {
            int loadBytes = CodedOutputStream.computeMessageSize(Siblings.PLANNED_LOADS_FIELD_NUMBER, load);
            if (load.getLinksCount() > 0 && byteCount + loadBytes <= SignalValidator.MAX_CONTEXT_BYTES) {
                byteCount += loadBytes;
                context.getSiblingsBuilder().addPlannedLoads(load);
            }
        }
        return local.withContext(context.build());
    }

    /** A transaction holds all of its members at once, so they count together against the hold quota of each border of {@code domains}. */
    private List<PlannedHolds> listPlannedHolds(List<String> domains) {
        List<PlannedHolds> planned = new ArrayList<>(List.of(PlannedHolds.getDefaultInstance()));
        for (int index = 1; index < domains.size(); index++) {
            List<String> border = domains.subList(index - 1, index + 1);
            LongSummaryStatistics mbps = quoted.stream()
                    .filter(sibling -> Collections.indexOfSubList(
                                    Reservations.getRoute(sibling).domains(), border)
                            >= 0)
                    .mapToLong(Reservation::getMbps)
                    .summaryStatistics();
            planned.add(PlannedHolds.newBuilder()
                    .setHoldCount((int) mbps.getCount())
                    .setMbps(mbps.getSum())
                    .build());
        }
        return planned;
    }

    /** A domain frees only as much replaced load as {@code own} needs, so the rest is deducted from the load of the siblings. */
    private List<PlannedLoad> listPlannedLoads(Allocation own, String linkId) {
        NavigableMap<Long, Long> takenSteps = computeSteps(quoted, own, linkId);
        NavigableMap<Long, Long> freedSteps = computeSteps(replaced, own, linkId);
        freedSteps.keySet().forEach(timeS -> takenSteps.putIfAbsent(timeS, 0L));
        List<PlannedLoad> loads = new ArrayList<>();
        long takenMbps = 0;
        long freedMbps = 0;
        long startS = own.getStartS();
        for (Map.Entry<Long, Long> step : takenSteps.entrySet()) {
            long mbps = takenMbps - Math.max(0, freedMbps - own.getMbps());
            if (mbps > 0) {
                loads.add(PlannedLoad.newBuilder()
                        .addLinks(linkId)
                        .setMbps(Math.min(mbps, Limits.MAX_MBPS))
                        .setStartS(startS)
                        .setEndS(step.getKey())
                        .build());
            }
            startS = step.getKey();
            takenMbps += step.getValue();
            freedMbps += freedSteps.getOrDefault(startS, 0L);
        }
        return loads;
    }

    /** Returns the changes of the load of {@code reservations} on {@code linkId} during {@code own}, by time. */
    private static NavigableMap<Long, Long> computeSteps(
            List<Reservation> reservations, Allocation own, String linkId) {
        NavigableMap<Long, Long> steps = new TreeMap<>();
        for (Reservation other : reservations) {
            long startS = Math.max(own.getStartS(), other.getStartS());
            long endS = Math.min(own.getEndS(), other.getEndS());
            if (startS < endS
                    && (other.getPathList().contains(linkId)
                            || other.getSource().equals(linkId)
                            || other.getDestination().equals(linkId))) {
                steps.merge(startS, other.getMbps(), Long::sum);
                steps.merge(endS, -other.getMbps(), Long::sum);
            }
        }
        return steps;
    }
}
