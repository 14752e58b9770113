package io.bwbroker.core.model.feed;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hashing;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedIntentOrBuilder;
import io.bwbroker.proto.FeedLeg;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.FeedSegmentList;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;

/** The segments of one leg, which do not overlap. A mutable copy. */
public final class LegSegments {
    /** The values have no times, so that adjacent main time coalesces. */
    private final RangeMap<Long, FeedSegment> segmentsByTime = TreeRangeMap.create();

    public LegSegments() {}

    public LegSegments(FeedIntentOrBuilder intent, String legId) {
        listSegments(intent, legId).forEach(this::putSegment);
    }

    /** Returns false for an intent from a receipt, or from format version 4 or earlier. */
    public static boolean hasSegments(FeedIntentOrBuilder intent) {
        return intent.containsSegments("");
    }

    /** Returns the primary's ID, and then those of the backups in order. */
    public static SortedSet<String> listLegIds(FeedIntentOrBuilder intent) {
        SortedSet<String> legIds = new TreeSet<>(intent.getBackupsMap().keySet());
        legIds.add("");
        return legIds;
    }

    public static List<FeedSegment> listSegments(FeedIntentOrBuilder intent, String legId) {
        return intent.getSegmentsOrDefault(legId, FeedSegmentList.getDefaultInstance())
                .getEntriesList();
    }

    public static boolean isExtraTime(FeedSegment segment) {
        return !segment.getRequestId().isEmpty() || segment.hasRequestIdHash();
    }

    /** Returns the segments of the extra time that {@code named} stands for. A cut in its middle leaves two. */
    public static List<FeedSegment> listExtraTime(FeedIntentOrBuilder intent, Reservation named) {
        String requestId = Reservations.getSegmentId(named);
        return requestId.isEmpty()
                ? List.of()
                : listSegments(intent, named.getLegId()).stream()
                        .filter(segment -> segment.hasRequestIdHash()
                                ? segment.getRequestIdHash() == computeHash(requestId)
                                : segment.getRequestId().equals(requestId))
                        .toList();
    }

    /** Omits the main time of each leg that has exactly the interval, as nearly all have. */
    static FeedIntent compactSegments(FeedIntent intent) {
        if (!hasSegments(intent)) {
            return intent;
        }
        FeedIntent.Builder compact = intent.toBuilder();
        for (String legId : listLegIds(intent)) {
            FeedSegmentList segments = intent.getSegmentsOrDefault(legId, FeedSegmentList.getDefaultInstance());
            List<FeedSegment> extraTime =
                    ImmutableList.copyOf(Iterables.filter(segments.getEntriesList(), LegSegments::isExtraTime));
            if (!fillInterval(intent, extraTime).getEntriesList().equals(segments.getEntriesList())) {
                compact.putSegments(legId, segments);
            } else if (extraTime.isEmpty() && !legId.isEmpty()) {
                compact.removeSegments(legId);
            } else {
                compact.putSegments(
                        legId,
                        FeedSegmentList.newBuilder()
                                .addAllEntries(extraTime)
                                .setFillsInterval(true)
                                .build());
            }
        }
        return compact.build();
    }

    /** Undoes {@link #compactSegments}. */
    static FeedIntent expandSegments(FeedIntent intent) {
        if (!hasSegments(intent)) {
            return intent;
        }
        FeedIntent.Builder expanded = intent.toBuilder();
        for (String legId : listLegIds(intent)) {
            FeedSegmentList segments = intent.getSegmentsMap().get(legId);
            if (segments == null || segments.getFillsInterval()) {
                expanded.putSegments(legId, fillInterval(intent, listSegments(intent, legId)));
            }
        }
        return expanded.build();
    }

    /** It runs on each read and write of a row, so it builds no {@link RangeMap}. */
    private static FeedSegmentList fillInterval(FeedIntentOrBuilder intent, List<FeedSegment> extraTime) {
        FeedSegmentList.Builder list = FeedSegmentList.newBuilder();
        long startS = intent.getStartS();
        for (FeedSegment segment : extraTime) {
            if (startS < segment.getStartS()) {
                list.addEntries(createSegment(startS, segment.getStartS()));
            }
            list.addEntries(segment);
            startS = segment.getEndS();
        }
        return (startS < intent.getEndS() ? list.addEntries(createSegment(startS, intent.getEndS())) : list).build();
    }

    /** Returns the {@code FeedSegment.request_id_hash} of {@code requestId}. */
    public static long computeHash(String requestId) {
        return Hashing.farmHashFingerprint64().hashUnencodedChars(requestId).asLong();
    }

    public static FeedSegment createSegment(long startS, long endS) {
        return FeedSegment.newBuilder().setStartS(startS).setEndS(endS).build();
    }

    public static FeedSegment moveSegment(FeedSegment segment, Range<Long> time) {
        return segment.toBuilder()
                .setStartS(time.lowerEndpoint())
                .setEndS(time.upperEndpoint())
                .build();
    }

    public static FeedSegment shiftSegment(FeedSegment segment, long shiftS) {
        return moveSegment(segment, createRange(segment.getStartS() + shiftS, segment.getEndS() + shiftS));
    }

    /** Returns {@code segment} with the sites and bandwidth of {@code member}, if that is a primary that differs from {@code intent}. */
    public static FeedSegment addValues(FeedSegment segment, FeedIntentOrBuilder intent, Reservation member) {
        FeedLeg values = Reservations.getLeg(member);
        return (Reservations.isPrimary(member) && !values.equals(intent.getPrimary())
                        ? segment.toBuilder().setValues(values)
                        : segment.toBuilder().clearValues())
                .build();
    }

    public static Range<Long> getTime(FeedSegment segment) {
        return createRange(segment.getStartS(), segment.getEndS());
    }

    /** The result is empty unless {@code startS} is before {@code endS}. */
    public static Range<Long> createRange(long startS, long endS) {
        return Range.closedOpen(Math.min(startS, endS), endS);
    }

    /** Overwrites the time of {@code segment}. */
    public void putSegment(FeedSegment segment) {
        if (segment.getStartS() < segment.getEndS()) {
            segmentsByTime.putCoalescing(
                    getTime(segment),
                    segment.toBuilder().clearStartS().clearEndS().build());
        }
    }

    public void removeTime(Range<Long> time) {
        segmentsByTime.remove(time);
    }

    /** Returns the segments, clipped to {@code time}. */
    public List<FeedSegment> listWithin(Range<Long> time) {
        return time.isEmpty() ? List.of() : listSegments(segmentsByTime.subRangeMap(time));
    }

    private static List<FeedSegment> listSegments(RangeMap<Long, FeedSegment> segments) {
        List<FeedSegment> timed = new ArrayList<>();
        segments.asMapOfRanges().forEach((time, segment) -> timed.add(moveSegment(segment, time)));
        return timed;
    }

    public RangeSet<Long> getTime() {
        return TreeRangeSet.create(segmentsByTime.asMapOfRanges().keySet());
    }

    /** Returns the gapless time that {@code seed}, which must not be empty, forms with the segments. */
    Range<Long> findRun(Range<Long> seed) {
        RangeSet<Long> time = getTime();
        time.add(seed);
        return Objects.requireNonNull(time.rangeContaining(seed.lowerEndpoint()));
    }

    public FeedSegmentList toList() {
        return FeedSegmentList.newBuilder()
                .addAllEntries(listSegments(segmentsByTime))
                .build();
    }
}
