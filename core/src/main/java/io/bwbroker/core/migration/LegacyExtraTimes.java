package io.bwbroker.core.migration;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.feed.FeedEditor;
import io.bwbroker.core.model.feed.FeedState;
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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds and checks the interval of extra time that a {@link LegacyMove} has moved. */
public record LegacyExtraTimes(FeedStore feeds, LeaderLog log) {
    /**
     * Makes a booked reservation list the extra time {@code named}, which none lists, if such a move has left it in {@code feed}.
     *
     * @throws InvalidInputException if that time cannot be determined
     */
    public void restoreEntries(FeedState feed, Reservation named) {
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
            if (first != null && NamedPart.isExtraTime(first)) {
                firstById.put(old.getRequestId(), first);
            }
        }
        boolean isLastChange =
                feed.feed().getChangedBy().equals(Revisions.getRevisionId(change.getRevision(), group.getGroupId()))
                        && feed.getIntent().equals(change.getIntent())
                        && change.getIntent().getShiftS() == 0
                        && booked.stream().noneMatch(Reservation::hasExtraTimes);
        // Otherwise a part that was terminated at either end of the leg cannot be told from a change of the duration.
        boolean keepsDuration =
                !change.getRevision().hasEndS() && !change.getRevision().hasDurationS();
        List<Reservation> adopters = isLastChange && keepsDuration ? move.listAdopters(booked, firstById) : null;
        if (adopters == null || adopters.stream().anyMatch(this::replacesExtraTime)) {
            throw createUnknownIntervalError("request_id", named);
        }
        if (!adopters.isEmpty()) {
            FeedEditor editor = new FeedEditor(feed);
            adopters.forEach(editor::putReservation);
            log.append(feeds.createRecord(editor.getState(), Event.getDefaultInstance()));
        }
    }

    /**
     * Checks that the time which {@code named} resolves to is where the revisions of its feed have moved that extra time.
     *
     * @throws InvalidInputException for {@code field}, if a change of that time could affect other time
     */
    public void checkInterval(String field, Reservation named) {
        if (named.hasExtraTimes() || !Reservations.wasConfirmed(named) || !NamedPart.isExtraTime(named)) {
            return;
        }
        long nowS = feeds.getNowS();
        FeedState feed = feeds.getFeed(named);
        NamedPart part = NamedPart.resolve(feed, named);
        if (feed.hasRemainingTime(nowS)
                && !feed.feed().getDeleted()
                && Reservations.isUnreleased(part.present())
                && !part.matchesShift(feed, feed.getIntent().getShiftS() + sumUnrecordedShiftsS(feed, named), nowS)) {
            throw createUnknownIntervalError(field, named);
        }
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
            if (change.getIntent().getShiftS() != 0) {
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

    /** The list of such an {@code adopter} would lack the extra time of its own chain, which would then count as released. */
    private boolean replacesExtraTime(Reservation adopter) {
        Reservation first = feeds.findReservation(adopter.getCustomer(), adopter.getOriginalRequestId());
        return first != null && NamedPart.isExtraTime(first);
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
