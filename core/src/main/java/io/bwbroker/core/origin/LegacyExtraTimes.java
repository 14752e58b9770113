package io.bwbroker.core.origin;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.feed.FeedEditor;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.LegacyMove;
import io.bwbroker.core.model.feed.NamedPart;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the extra time whose reservation a {@link LegacyMove} has released. */
record LegacyExtraTimes(Feeds feeds, LeaderLog log) {
    /**
     * Makes a booked reservation list the extra time {@code named}, which none lists, if such a move has left it in {@code feed}.
     *
     * @throws InvalidInputException if that time cannot be determined
     */
    void restoreEntries(FeedState feed, Reservation named) {
        if (named.hasExtraTimes() || !feed.hasRemainingTime(feeds.getNowS())) {
            return;
        }
        String customer = named.getCustomer();
        Reservation last = findLastVersion(named);
        Group group = last.hasGroupRelease() && !last.hasExtraTimes()
                ? log.findGroup(StoreKeys.createGroupKey(
                        customer, last.getGroupRelease().getGroupId()))
                : null;
        FeedChange change = findChange(group, named);
        if (group == null
                || change == null
                || change.getIntent().getShiftS() != 0
                || !change.getRevision().hasStartS()
                || feeds.findReleaseGroup(customer, named.getRequestId()) != null) {
            return;
        }
        List<Reservation> members = listLeg(named, group.getRequestIdsList());
        List<Reservation> released = listLeg(named, group.getReleasedRequestIdsList());
        List<Reservation> ended = new ArrayList<>(released);
        members.stream()
                .flatMap(member -> Stream.ofNullable(feeds.findReplaced(member)))
                .forEach(ended::add);
        LegacyMove move = new LegacyMove(change.getIntent(), members, ended);
        List<Reservation> booked = feed.listBooked(named.getLegId());
        if (booked.isEmpty() || !move.hasMoved(last)) {
            return;
        }
        feeds.checkIndexed();
        Map<String, Reservation> firstById = new HashMap<>();
        for (Reservation old : released) {
            Reservation first = feeds.findReservation(customer, Reservations.getOriginalId(old));
            if (first != null && NamedPart.isExtraTime(first)) {
                firstById.put(old.getRequestId(), first);
            }
        }
        boolean isLastChange =
                feed.feed().getChangedBy().equals(Revisions.getRevisionId(change.getRevision(), group.getGroupId()))
                        && feed.getIntent().equals(change.getIntent())
                        && booked.stream().noneMatch(Reservation::hasExtraTimes);
        // Otherwise a part that was terminated at either end of the leg cannot be told from a change of the duration.
        boolean keepsDuration =
                !change.getRevision().hasEndS() && !change.getRevision().hasDurationS();
        List<Reservation> adopters = isLastChange && keepsDuration ? move.listAdopters(booked, firstById) : null;
        if (adopters == null) {
            throw new InvalidInputException(
                    "request_id",
                    "an earlier release has moved the extra time " + named.getRequestId()
                            + " without recording its interval; nothing is released, so shorten the feed with a revision");
        }
        if (!adopters.isEmpty()) {
            FeedEditor editor = new FeedEditor(feed);
            adopters.forEach(editor::putReservation);
            log.append(feeds.createRecord(editor.getState(), Event.getDefaultInstance()));
        }
    }

    private static @Nullable FeedChange findChange(@Nullable Group group, Reservation member) {
        return Stream.ofNullable(group)
                .flatMap(stored -> stored.getChangesList().stream())
                .filter(change -> change.getFeedId().equals(Reservations.getFeedId(member)))
                .findFirst()
                .orElse(null);
    }

    private Reservation findLastVersion(Reservation first) {
        Reservation last = first;
        for (Reservation next = first;
                next != null && Reservations.getOriginalId(next).equals(Reservations.getOriginalId(first));
                next = feeds.findReservation(first.getCustomer(), next.getReplacedBy())) {
            last = next;
        }
        return last;
    }

    private List<Reservation> listLeg(Reservation named, List<String> requestIds) {
        return feeds.listReservations(named.getCustomer(), requestIds).stream()
                .filter(other -> Reservations.getFeedId(other).equals(Reservations.getFeedId(named))
                        && other.getLegId().equals(named.getLegId()))
                .toList();
    }
}
