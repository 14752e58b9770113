package io.bwbroker.core.origin.feeds;

import com.google.common.collect.Iterables;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.migration.FeedMigration;
import io.bwbroker.core.migration.LegacyDeposits;
import io.bwbroker.core.migration.LegacyMembers;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.FeedEditor;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.HealthReport;
import io.bwbroker.core.model.feed.RecoveredIntents;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.OutageList;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds the log records that store a feed with one of its reservations. {@link Feeds} documents the methods that it passes on. */
final class FeedRecords {
    private final Feeds feeds;
    private final FeedMigration migration;
    private final LeaderLog log;
    private final ClockGuard clockGuard;
    private final BrokerEnvironment environment;
    private Consumer<Feed> watchListener = _ -> {};

    FeedRecords(
            Feeds feeds, FeedMigration migration, LeaderLog log, ClockGuard clockGuard, BrokerEnvironment environment) {
        this.feeds = feeds;
        this.migration = migration;
        this.log = log;
        this.clockGuard = clockGuard;
        this.environment = environment;
    }

    void setWatchListener(Consumer<Feed> listener) {
        watchListener = listener;
    }

    LogRecord.Builder createRecord(Reservation reservation, @Nullable Feed receipt) {
        boolean hasRow = feeds.needsRow(reservation) || (receipt != null && receipt.hasIntent());
        if (!hasRow || (reservation.getNeverConfirmed() && !isListed(reservation))) {
            return LogRecord.newBuilder().setReservation(reservation);
        }
        Reservation member = migration.assignFeed(reservation);
        Reservation stored = log.findReservation(Reservations.createKey(member));
        if (receipt == null && stored != null && LegacyMembers.lacksFeed(stored)) {
            // The feed's row is incomplete, so its intent must not enter a receipt.
            return LogRecord.newBuilder().setReservation(reservation);
        }
        if (receipt != null && Feeds.isChange(member) && (member.getMigrated() || !feeds.isIndexed())) {
            // The records of format version 2 carry no intent, and return in any order.
            migration.start();
        }
        boolean known = stored != null && (Reservations.wasConfirmed(stored) || isListed(stored));
        if (stored != null && known && !Reservations.isUnreleased(stored)) {
            return LogRecord.newBuilder().setReservation(member);
        }
        FeedEditor editor = new FeedEditor(feeds.getFeed(member));
        Feed before = editor.getState().feed();
        List<Reservation> replaced = known
                ? List.of()
                : addMember(
                        editor,
                        member.toBuilder()
                                .setPhase(Reservation.Phase.COMMITTING)
                                .build(),
                        /* confirming= */ false);
        if (!Reservations.isUnreleased(member)) {
            editor.addRelease(member);
        }
        Reservation deposited = receipt == null ? null : feeds.findDeposited(member);
        boolean isDeposited =
                deposited != null && (Reservations.isUnreleased(member) || !Reservations.isUnreleased(deposited));
        if (receipt == null) {
            editor.updateChangeTime(before, environment.getDomainTimeMs());
        } else if (isDeposited) {
            restoreRow(editor, before);
        } else {
            new RecoveredIntents(editor).selectLatestIntent(before, receipt, member);
        }

        Event.Builder cause = Event.newBuilder();
        member.getDisruptionsList().stream()
                .filter(Disruptions::isTermination)
                .forEach(termination -> Disruptions.setCause(cause, termination));
        LogRecord.Builder record = createRecord(editor.buildState(feeds.getTopology()), cause.build())
                .setReservation(Reservations.isUnreleased(member) ? member : editor.addFinalLists(member));
        int index = Iterables.indexOf(
                record.getRelatedReservationsList(),
                related -> related.getRequestId().equals(member.getRequestId()));
        if (index >= 0) {
            // This copy of the member has its left_behind.
            record.setReservation(record.getRelatedReservations(index)).removeRelatedReservations(index);
        }
        if (receipt != null
                && before.getRecoveredIntentMs() > member.getArrivalMs()
                && (Reservations.isUnreleased(member) || !member.getReplacedBy().isEmpty())) {
            // The intent may need reservations that have yet to return. Their confirmation reports the health.
            record.getFeedBuilder()
                    .clearEvents()
                    .getFeedBuilder()
                    .setReportedHealth(before.getReportedHealth())
                    .setReportedUnprotected(before.getReportedUnprotected());
            if (before.hasReportedOutage()) {
                record.getFeedBuilder().getFeedBuilder().setReportedOutage(before.getReportedOutage());
            }
        }
        return record.addAllRelatedReservations(replaced);
    }

    LogRecord.Builder createOutageRecord(Reservation reservation, Disruption outage, boolean isNew) {
        Reservation impaired = migration.assignFeed(reservation);
        FeedEditor editor = new FeedEditor(feeds.getFeed(impaired)).putReservation(impaired);
        Event.Builder cause = Disruptions.setCause(Event.newBuilder(), outage);
        LogRecord.Builder record = isNew
                ? createRecord(editor.addOutage(outage).getState(), cause.build())
                        .setImpairment(true)
                : createRecord(editor.getState(), cause.setCause("outage_ended").build());
        if (record.getFeed().getEventsCount() == 0
                && record.getFeed()
                        .getFeed()
                        .equals(feeds.findRow(impaired.getCustomer(), Reservations.getFeedId(impaired)))) {
            // An outage changes the row only for the first reservations of a large feed.
            record.getFeedBuilder().clearFeed();
        }
        return record.clearRelatedReservations().setReservation(impaired);
    }

    LogRecord.Builder createRecord(FeedState feed, Event cause) {
        LogRecord.Builder record = LogRecord.newBuilder()
                .setFeed(HealthReport.createRecord(
                        feed, feeds.getTopology(), cause, feeds.getNowS(), clockGuard.getPastEndS()));
        feed.compactRow(record.getFeedBuilder().getFeedBuilder());
        feed.listBooked().stream()
                .filter(booked -> !booked.equals(log.findReservation(Reservations.createKey(booked))))
                .forEach(record::addRelatedReservations);
        Feed row = record.getFeed().getFeed();
        if (row.getWatch().hasDueS()) {
            log.runWhenAppended(() -> watchListener.accept(row));
        }
        return record;
    }

    Reservation addOutages(Reservation member, Collection<Disruption> notices) {
        List<Disruption> outages = member.getDisruptionsList();
        for (Disruption notice : notices) {
            outages = Objects.requireNonNullElse(
                    new OutageList(outages, member.getStartS(), member.getEndS())
                            .applyNotice(notice, clockGuard.getPastEndS()),
                    outages);
        }
        return member.toBuilder().clearDisruptions().addAllDisruptions(outages).build();
    }

    /** Returns whether the row of its feed lists {@code reservation}. */
    boolean isListed(Reservation reservation) {
        Feed feed = feeds.findRow(reservation.getCustomer(), Reservations.getFeedId(reservation));
        return feed != null && feed.getRequestIdsList().contains(reservation.getRequestId());
    }

    /** Returns the reservations whose release {@code member} begins. */
    List<Reservation> addMember(FeedEditor editor, Reservation member, boolean confirming) {
        Reservation old = feeds.findReplaced(member);
        List<Reservation> releasing = new ArrayList<>();
        if (old != null && Reservations.isCommitting(old) && Feeds.isChange(old) && !isListed(old)) {
            // The restored state has the decision of old, but not its confirmation.
            releasing.addAll(addMember(editor, migration.assignFeed(old), /* confirming= */ false));
        }
        if (old != null && Reservations.isUnreleased(old)) {
            releasing.add(editor.addFinalLists(ReleaseCredits.beginReplacement(log, old, member)
                    .setReplacementReported(confirming)
                    .build()));
        }
        releasing.forEach(editor::putReservation);
        if (!Feeds.isChange(member)) {
            Feed before = editor.getState().feed();
            new RecoveredIntents(editor)
                    .addFirst(
                            member,
                            before.getLacksFirst()
                                    && Deposits.getRow(
                                                            log::find,
                                                            StoreKeys.createFeedKey(
                                                                    member.getCustomer(), member.getRequestId()))
                                                    .getDepositId()
                                            == 0);
        } else {
            // Building the state copies the whole feed.
            Feed deposited = feeds.findDeposited(member) == null
                    ? null
                    : editor.getState().feed();
            if (member.hasIntent() && !confirming) {
                new RecoveredIntents(editor).applyMemberIntent(member);
            }
            editor.addMember(member, old);
            if (deposited != null) {
                restoreRow(editor, deposited);
            }
        }
        return releasing;
    }

    private void restoreRow(FeedEditor editor, Feed before) {
        boolean isWhole = Deposits.getRow(log::find, StoreKeys.createFeedKey(before.getCustomer(), before.getFeedId()))
                .hasFeed();
        new RecoveredIntents(editor)
                .restoreRow(
                        isWhole
                                ? before
                                : LegacyDeposits.completeFeed(
                                        before, editor.getState().feed()));
    }
}
