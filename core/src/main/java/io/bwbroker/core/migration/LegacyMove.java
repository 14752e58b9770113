package io.bwbroker.core.migration;

import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a revision of format version 3 has done to one leg. Such a revision recorded no {@code shift_s}, and passed no extra time on.
 *
 * @param intent the result of the revision
 * @param ended the reservations that it has replaced or released
 */
public record LegacyMove(FeedIntent intent, List<Reservation> members, List<Reservation> ended) {
    /** Returns whether the revision has released {@code released} by a move, rather than by a shortening. */
    public boolean hasMoved(Reservation released) {
        return released.getEndS() <= intent.getStartS()
                || members.stream()
                        .anyMatch(member -> member.getStartS() == intent.getStartS()
                                && ended.stream()
                                        .anyMatch(old -> old.getReplacedBy().equals(member.getRequestId())
                                                && old.getStartS() > member.getStartS()));
    }

    /**
     * Returns the {@code shift_s} that {@code revision} would add today. The old interval is taken from {@code ended}, so the result is
     * too large if the leg's last part was terminated or has stayed unchanged.
     */
    public long estimateShiftS(FeedRevision revision) {
        if (!revision.hasStartS() && !revision.hasEndS() && !revision.hasDurationS()) {
            return 0;
        }
        LongSummaryStatistics bounds = (ended.isEmpty() ? members : ended)
                .stream()
                        .flatMapToLong(part -> LongStream.of(part.getStartS(), part.getEndS()))
                        .summaryStatistics();
        boolean changesStart =
                revision.hasStartS() && members.stream().anyMatch(member -> member.getStartS() == intent.getStartS());
        boolean changesEnd = bounds.getMax() >= intent.getEndS()
                || members.stream().anyMatch(member -> member.getEndS() == intent.getEndS());
        long oldEndS = ended.isEmpty() ? bounds.getMin() : bounds.getMax();
        return Revisions.computeShiftS(
                changesStart ? intent.getStartS() - bounds.getMin() : 0,
                changesEnd ? intent.getEndS() - oldEndS - revision.getExtendS() : 0);
    }

    /**
     * Returns the segments of the extra time whose reservations the revision has released. Returns null if the leg had gaps or
     * overlaps, also at its ends, so that its old interval is unknown. The revision must have kept the feed's duration.
     *
     * @param booked the leg, which no later change may have altered
     * @param firstById the first version of each released extension, by the request ID of its last version
     */
    public @Nullable List<FeedSegment> listExtraTime(List<Reservation> booked, Map<String, Reservation> firstById) {
        Set<String> boughtIds =
                members.stream().map(Reservations::getOriginalId).collect(Collectors.toSet());
        List<Reservation> oldParts = new ArrayList<>(ended);
        booked.stream()
                .filter(part -> !boughtIds.contains(Reservations.getOriginalId(part)))
                .forEach(oldParts::add);
        oldParts.sort(Comparator.comparingLong(Reservation::getStartS));
        for (int index = 1; index < oldParts.size(); index++) {
            if (oldParts.get(index - 1).getEndS() != oldParts.get(index).getStartS()) {
                return null;
            }
        }
        long shiftS = intent.getStartS() - oldParts.getFirst().getStartS();
        if (shiftS != intent.getEndS() - oldParts.getLast().getEndS()) {
            return null;
        }
        List<FeedSegment> segments = new ArrayList<>();
        for (Reservation old : oldParts) {
            Reservation first = firstById.get(old.getRequestId());
            if (first == null) {
                continue;
            }
            if (first.getStartS() != old.getStartS() || first.getEndS() != old.getEndS()) {
                return null;
            }
            segments.add(FeedSegment.newBuilder()
                    .setRequestId(first.getRequestId())
                    .setStartS(old.getStartS() + shiftS)
                    .setEndS(old.getEndS() + shiftS)
                    .build());
        }
        return segments;
    }
}
