package io.bwbroker.core.migration;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.LegSegments;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.FeedSegmentList;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the segments of a feed that format version 4 or an earlier one has stored. Its extra time is listed in the reservations that
 * carry it, or did. The result is stored with the feed's next change.
 */
public final class LegacySegments {
    /** The hash of the one entry that spans all extra time beyond the 32 entries of a reservation. */
    private static final long OVERFLOW_HASH = 0;

    private LegacySegments() {}

    /** Returns {@code feed} if it has segments. */
    public static FeedState addSegments(FeedState.RowReader reader, FeedState feed) {
        if (LegSegments.hasSegments(feed.getIntent())) {
            return feed;
        }
        FeedIntent.Builder intent = feed.getIntent().toBuilder().putSegments("", FeedSegmentList.getDefaultInstance());
        if (!feed.feed().getReleased() || feed.feed().getLacksFirst()) {
            ListMultimap<String, Reservation> partsByLegId = Multimaps.index(
                    Iterables.filter(
                            feed.reservations(),
                            part -> Reservations.isUnreleased(part) || Reservations.isSettled(part)),
                    Reservation::getLegId);
            for (String legId : LegSegments.listLegIds(intent)) {
                LegSegments leg = createMainTime(feed, legId, partsByLegId.get(legId));
                addExtraTime(reader, feed, partsByLegId.get(legId), leg);
                intent.putSegments(legId, leg.toList());
            }
        }
        return new FeedState(feed.feed().toBuilder().setIntent(intent).build(), feed.reservations());
    }

    /** Returns whether the extra time of {@code named} may be a part of an overflow entry. */
    static boolean mayBeInOverflow(FeedIntent intent, Reservation named) {
        FeedSegment own = Reservations.findExtraTime(named);
        return own != null
                && named.hasExtraTimes()
                && LegSegments.listSegments(intent, named.getLegId()).stream()
                        .anyMatch(segment -> segment.hasRequestIdHash()
                                && segment.getRequestIdHash() == OVERFLOW_HASH
                                && segment.getStartS() < own.getEndS() + intent.getShiftS()
                                && own.getStartS() + intent.getShiftS() < segment.getEndS());
    }

    /** A gap between two reservations counts as released. One at either end of the primary was delivered or terminated. */
    private static LegSegments createMainTime(FeedState feed, String legId, List<Reservation> parts) {
        FeedIntent intent = feed.getIntent();
        List<Reservation> inInterval =
                parts.stream().filter(feed::overlapsInterval).toList();
        LegSegments leg = new LegSegments();
        if (inInterval.isEmpty() && (legId.isEmpty() || parts.isEmpty())) {
            leg.putSegment(LegSegments.createSegment(intent.getStartS(), intent.getEndS()));
        } else if (legId.isEmpty()) {
            leg.putSegment(LegSegments.createSegment(
                    intent.getStartS(), inInterval.getFirst().getStartS()));
            leg.putSegment(LegSegments.createSegment(inInterval.getLast().getEndS(), intent.getEndS()));
        }
        long previousEndS = intent.getStartS();
        for (Reservation part : parts) {
            boolean hasTakenOver = part.getRequest().hasReplaces() && part.getStartS() <= part.getArrivalMs() / 1000;
            leg.putSegment(LegSegments.addValues(
                    LegSegments.createSegment(
                            hasTakenOver ? Math.min(previousEndS, part.getStartS()) : part.getStartS(), part.getEndS()),
                    intent,
                    part));
            previousEndS = Math.max(previousEndS, part.getEndS());
        }
        return leg;
    }

    private static void addExtraTime(
            FeedState.RowReader reader, FeedState feed, List<Reservation> parts, LegSegments leg) {
        Map<Reservation, List<FeedSegment>> listsByHolder = new LinkedHashMap<>();
        parts.stream()
                .sorted(Comparator.comparingLong(Reservation::getArrivalMs))
                .forEach(holder -> listsByHolder.put(holder, listEntries(reader, feed.getIntent(), holder)));
        listsByHolder.values().removeIf(List::isEmpty);
        listsByHolder.forEach((holder, entries) -> {
            RangeSet<Long> excludedTime = TreeRangeSet.create();
            excludedTime.add(Range.atLeast(Math.max(feed.getIntent().getEndS(), holder.getEndS())));
            // The customer's replacement of another part has taken this time.
            parts.stream()
                    .filter(other -> !other.getRequestId().equals(holder.getRequestId())
                            && Reservations.overlap(other, holder)
                            && (other.getArrivalMs() > holder.getArrivalMs() || !Reservations.isExtraTime(other)))
                    .forEach(other -> excludedTime.add(Reservations.getInterval(other)));
            // The feed may have been shortened and extended again, so an entry ends where later extra time starts.
            List<FeedSegment> laterEntries = new ArrayList<>();
            listsByHolder.forEach((other, otherEntries) -> {
                if (other.getArrivalMs() > holder.getArrivalMs() || other.getStartS() >= holder.getEndS()) {
                    laterEntries.addAll(otherEntries);
                }
            });
            for (FeedSegment entry : entries) {
                long endS = laterEntries.stream()
                        .filter(later -> later.getEndS() > entry.getStartS() && later.getStartS() >= entry.getStartS())
                        .mapToLong(FeedSegment::getStartS)
                        .reduce(entry.getEndS(), Math::min);
                excludedTime
                        .complement()
                        .subRangeSet(LegSegments.createRange(entry.getStartS(), endS))
                        .asRanges()
                        .forEach(time -> leg.putSegment(
                                LegSegments.addValues(LegSegments.moveSegment(entry, time), feed.getIntent(), holder)));
            }
        });
    }

    /** Returns the extra time that {@code holder} lists, at its present interval. */
    private static List<FeedSegment> listEntries(FeedState.RowReader reader, FeedIntent intent, Reservation holder) {
        String originalId = Reservations.getOriginalId(holder);
        Supplier<@Nullable Reservation> findFirst =
                () -> holder.getOriginalRequestId().isEmpty()
                        ? holder
                        : reader.findRow(
                                StoreKeys.createReservationKey(holder.getCustomer(), originalId), Reservation.parser());
        if (holder.hasExtraTimes()) {
            // The remainder of a released extension has joined another chain, and still lists the released time.
            return holder.getExtraTimes().getEntriesList().stream()
                    .filter(entry -> entry.hasChainHash()
                            || Stream.ofNullable(findFirst.get()).allMatch(Reservations::isExtraTime))
                    .map(entry -> (entry.hasChainHash()
                                    ? FeedSegment.newBuilder().setRequestIdHash(entry.getChainHash())
                                    : FeedSegment.newBuilder().setRequestId(originalId))
                            .setStartS(entry.getStartS() + intent.getShiftS())
                            .setEndS(entry.getEndS() + intent.getShiftS())
                            .build())
                    .toList();
        }
        FeedSegment own = Reservations.findExtraTime(holder);
        if (own != null) {
            return List.of(LegSegments.shiftSegment(own, intent.getShiftS()));
        }
        // A revision of format version 3 has recorded nothing, and has left the extra time at the end of its
        // replacement.
        Reservation first = holder.hasIsExtraTime() ? null : findFirst.get();
        if (first == null || !Reservations.isExtraTime(first)) {
            return List.of();
        }
        long minStartS = holder.getStartS() <= holder.getArrivalMs() / 1000
                ? Math.min(first.getStartS(), holder.getStartS())
                : holder.getStartS();
        return List.of(FeedSegment.newBuilder()
                .setRequestId(originalId)
                .setStartS(Math.max(minStartS, holder.getEndS() - (first.getEndS() - first.getStartS())))
                .setEndS(holder.getEndS())
                .build());
    }
}
