package io.bwbroker.core.migration;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.LegSegments;
import io.bwbroker.core.model.feed.NamedPart;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds and checks the interval of extra time that a {@link LegacyMove} has moved. */
public record LegacyExtraTimes(FeedStore feeds, LeaderLog log) {
    /**
     * Stores the segment of {@code named} if such a move has left it unrecorded, and checks it.
     *
     * @throws InvalidInputException for {@code field}, if a change of that time could affect other time
     */
    public void resolveInterval(String field, Reservation named) {
        if (named.hasIsExtraTime() || !Reservations.wasConfirmed(named) || !Reservations.isExtraTime(named)) {
            return;
        }
        FeedState feed = feeds.getFeed(named);
        if (!feed.hasRemainingTime(feeds.getNowS()) || feed.feed().getDeleted()) {
            return;
        }
        if (!Reservations.isUnreleased(named)
                && LegSegments.listExtraTime(feed.getIntent(), named).isEmpty()) {
            if (LegacySegments.mayBeInOverflow(feed.getIntent(), named)) {
                throw createUnknownIntervalError(field, named);
            }
            if (!named.hasExtraTimes()) {
                restoreSegments(field, feed, named);
            }
        }
        if (!named.hasExtraTimes()) {
            checkInterval(field, feeds.getFeed(named), named);
        }
    }

    private void restoreSegments(String field, FeedState feed, Reservation named) {
        String customer = named.getCustomer();
        Reservation last = feeds.findLastVersion(named);
        Group group = last.hasGroupRelease() && !recordsExtraTime(last)
                ? log.findGroup(StoreKeys.createGroupKey(
                        customer, last.getGroupRelease().getGroupId()))
                : null;
        FeedChange change = findChange(group, named);
        if (group == null
                || change == null
                || (change.getIntent().getShiftS() != 0 && last.getRequestId().equals(named.getRequestId()))
                || !change.getRevision().hasStartS()
                || feeds.findReleaseGroup(customer, named.getRequestId()) != null) {
            return;
        }
        LegacyMove move = createMove(group, change, named);
        List<Reservation> booked = feed.listBooked(named.getLegId());
        if (booked.isEmpty() || !move.hasMoved(last)) {
            return;
        }
        feeds.checkIndexed();
        Map<String, Reservation> firstById = new HashMap<>();
        for (Reservation old : listLeg(named, group.getReleasedRequestIdsList())) {
            Reservation first = feeds.findReservation(customer, Reservations.getOriginalId(old));
            if (first != null && Reservations.isExtraTime(first)) {
                firstById.put(old.getRequestId(), first);
            }
        }
        boolean isLastChange =
                feed.feed().getChangedBy().equals(Revisions.getRevisionId(change.getRevision(), group.getGroupId()))
                        && feed.getIntent().toBuilder().clearSegments().build().equals(change.getIntent())
                        && change.getIntent().getShiftS() == 0
                        && booked.stream().noneMatch(LegacyExtraTimes::recordsExtraTime);
        // Otherwise a part that was terminated at either end of the leg cannot be told from a change of the duration.
        boolean keepsDuration =
                !change.getRevision().hasEndS() && !change.getRevision().hasDurationS();
        List<FeedSegment> segments = isLastChange && keepsDuration ? move.listExtraTime(booked, firstById) : null;
        LegSegments leg = new LegSegments(feed.getIntent(), named.getLegId());
        if (segments == null
                || segments.stream()
                        .flatMap(segment -> leg.listWithin(LegSegments.getTime(segment)).stream())
                        .anyMatch(LegSegments::isExtraTime)) {
            throw createUnknownIntervalError(field, named);
        }
        if (!segments.isEmpty()) {
            segments.forEach(leg::putSegment);
            Feed.Builder row = feed.feed().toBuilder();
            row.getIntentBuilder().putSegments(named.getLegId(), leg.toList());
            log.append(feeds.createRecord(new FeedState(row.build(), feed.reservations()), Event.getDefaultInstance()));
        }
    }

    /** Requires that the undelivered segment of {@code named} is where the revisions have moved its time. Its end may have been cut. */
    private void checkInterval(String field, FeedState feed, Reservation named) {
        List<FeedSegment> segments = LegSegments.listExtraTime(feed.getIntent(), named);
        if (segments.isEmpty()) {
            return;
        }
        long shiftS = feed.getIntent().getShiftS() + sumUnrecordedShiftsS(feed, named);
        long minStartS = Math.max(feeds.getNowS(), feed.getIntent().getStartS());
        long expectedStartS = Math.max(minStartS, named.getStartS() + shiftS);
        long actualStartS = Math.max(minStartS, segments.getFirst().getStartS());
        // Only a change that has recorded the extra time can have cut its start.
        boolean mayLackStart = shiftS == feed.getIntent().getShiftS()
                || NamedPart.resolve(feed, named, feeds.getNowS()).present().hasExtraTimes();
        if (segments.getLast().getEndS() > named.getEndS() + shiftS
                || (mayLackStart ? actualStartS < expectedStartS : actualStartS != expectedStartS)) {
            throw createUnknownIntervalError(field, named);
        }
    }

    private static boolean recordsExtraTime(Reservation reservation) {
        return reservation.hasExtraTimes() || reservation.hasIsExtraTime();
    }

    /** Sums the revisions from the arrival of {@code named} to the first one that has recorded a {@code shift_s}. */
    private long sumUnrecordedShiftsS(FeedState feed, Reservation named) {
        long shiftS = 0;
        for (String groupId : listLaterRevisionGroupIds(feed, named)) {
            Group group = log.findGroup(StoreKeys.createGroupKey(named.getCustomer(), groupId));
            FeedChange change = findChange(group, named);
            if (group == null || change == null) {
                continue;
            }
            if (change.getIntent().getShiftS() != 0
                    || group.getRequestIdsList().stream()
                            .map(id -> feeds.findReservation(named.getCustomer(), id))
                            .anyMatch(member -> member != null && member.hasIsExtraTime())) {
                break;
            }
            shiftS += createMove(group, change, named).estimateShiftS(change.getRevision());
        }
        return shiftS;
    }

    /** Returns, oldest first, the revisions after {@code named} that have bought a booked reservation of its leg or a predecessor of one. */
    private List<String> listLaterRevisionGroupIds(FeedState feed, Reservation named) {
        List<Reservation> versions = new ArrayList<>();
        for (Reservation booked : feed.listBooked(named.getLegId())) {
            for (Reservation version = booked;
                    version != null && version.getArrivalMs() > named.getArrivalMs();
                    version = feeds.findReplaced(version)) {
                versions.add(version);
            }
        }
        return versions.stream()
                .filter(Reservation::hasIntent)
                .sorted(Comparator.comparingLong(Reservation::getArrivalMs))
                .map(Reservation::getGroupId)
                .distinct()
                .toList();
    }

    private LegacyMove createMove(Group group, FeedChange change, Reservation named) {
        List<Reservation> members = listLeg(named, group.getRequestIdsList());
        List<Reservation> ended = new ArrayList<>(listLeg(named, group.getReleasedRequestIdsList()));
        members.stream()
                .flatMap(member -> Stream.ofNullable(feeds.findReplaced(member)))
                .forEach(ended::add);
        return new LegacyMove(change.getIntent(), members, ended);
    }

    private static InvalidInputException createUnknownIntervalError(String field, Reservation named) {
        return new InvalidInputException(
                field,
                "an earlier release has moved the extra time " + named.getRequestId()
                        + " without recording its interval; nothing is released, so shorten the feed with a revision");
    }

    private static @Nullable FeedChange findChange(@Nullable Group group, Reservation member) {
        return Stream.ofNullable(group)
                .flatMap(stored -> stored.getChangesList().stream())
                .filter(change -> change.getFeedId().equals(Reservations.getFeedId(member)))
                .findFirst()
                .orElse(null);
    }

    private List<Reservation> listLeg(Reservation named, List<String> requestIds) {
        return feeds.listReservations(named.getCustomer(), requestIds).stream()
                .filter(other -> Reservations.getFeedId(other).equals(Reservations.getFeedId(named))
                        && other.getLegId().equals(named.getLegId()))
                .toList();
    }
}
