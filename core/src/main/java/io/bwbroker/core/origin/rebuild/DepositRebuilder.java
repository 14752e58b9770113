package io.bwbroker.core.origin.rebuild;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.migration.LegacyDeposits;
import io.bwbroker.core.model.feed.DepositedRows;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.RecoveredIntents;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.origin.transactions.OpenOperations;
import io.bwbroker.core.origin.transactions.Transactions;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.DepositedRow;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRecord;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Rebuilds the refusals, releases, groups and feeds that this origin has lost, from its deposits. */
public record DepositRebuilder(
        DomainState state,
        LeaderLog log,
        BrokerEnvironment environment,
        Feeds feeds,
        Transactions transactions,
        OpenOperations operations) {

    /** A confirmed reservation that is missing gets {@code deposited} later, with the import of its commit. */
    public void importReservation(Reservation deposited) {
        ByteString key = Reservations.createKey(deposited);
        Reservation stored = log.findReservation(key);
        if (stored == null || stored.getPhase() == Reservation.Phase.UNDECIDED) {
            if (!Reservations.wasConfirmed(deposited) && operations.findOperation(key) == null) {
                Reservation refused =
                        deposited.getPhase() == Reservation.Phase.REFUSED ? deposited : createWrittenOff(deposited);
                log.appendAtomically(() -> {
                    // Only the refusal of an open request causes an event.
                    appendRecord(LogRecord.newBuilder()
                            .setReservation(refused.toBuilder().setPhase(Reservation.Phase.UNDECIDED)));
                    appendRecord(LogRecord.newBuilder().setReservation(refused));
                });
            }
        } else if (stored.getAttempt().equals(deposited.getAttempt())) {
            Reservation updated = restoreRow(deposited, stored);
            if (!updated.equals(stored)) {
                appendRecord(LogRecord.newBuilder().addRelatedReservations(updated));
            }
            beginDepositedRelease(key);
        } else if (!stored.getNeverConfirmed() || !deposited.getNeverConfirmed()) {
            environment.logEvent(
                    "request_id_reused",
                    Identifiers.createReservationId(state.getDomainId(), stored.getCustomer(), stored.getRequestId()),
                    "a deposit has phase=" + deposited.getPhase() + ", and the later outcome stands");
        }
    }

    /** No neighbour need have the commit of {@code released}, so it gets its 410 as an undecided request would. A commit that returns replaces the result. */
    private Reservation createWrittenOff(Reservation released) {
        String domainId = state.getDomainId();
        return released.toBuilder()
                .setPhase(Reservation.Phase.REFUSED)
                .clearAttempt()
                .clearPath()
                .clearTotalMicros()
                .clearReleasedAtS()
                .clearHops()
                .addHops(Hop.newBuilder().setDomain(domainId))
                .setRefusal(Refusal.newBuilder()
                        .setReason(Refusal.Reason.UNREACHABLE)
                        .setDomain(domainId)
                        .setRule(Limits.WRITE_OFF_RULE)
                        .setDetail("a carrier on its path was written off"))
                .build();
    }

    /** Stores the reservation with {@code key} as {@code RELEASING} if it was released, and the signal has reached nobody. */
    public void beginDepositedRelease(ByteString key) {
        Reservation stored = log.findReservation(key);
        if (stored == null || !Reservations.isUnreleased(stored) || operations.findOperation(key) != null) {
            return;
        }
        Reservation.Builder releasing = findRelease(stored);
        if (releasing == null) {
            return;
        }
        LogRecord.Builder record = feeds.createRecord(releasing.build(), Feed.getDefaultInstance());
        // One deposit can release a page of a large feed.
        if (record.getFeed().getEventsCount() == 0
                && record.getFeed()
                        .getFeed()
                        .equals(feeds.findRow(stored.getCustomer(), Reservations.getFeedId(stored)))) {
            record.clearFeed();
        }
        appendRecord(new ReservationRebuilder(state, log, environment, feeds, transactions, operations)
                .addUnreportedEvents(record));
    }

    private Reservation.@Nullable Builder findRelease(Reservation stored) {
        Reservation deposited = feeds.findDeposited(stored);
        if (deposited == null || Reservations.isUnreleased(deposited)) {
            // After a forced resume, the customer may have released the feed without this reservation.
            Feed feed = state.getHeaderView().getRecovery().getSuspended()
                    ? null
                    : feeds.findRow(stored.getCustomer(), Reservations.getFeedId(stored));
            return feed != null && feed.getDeleted() ? ReleaseCredits.begin(log, stored, feeds.getNowS()) : null;
        }
        if (!deposited.getReplacedBy().isEmpty()) {
            // The import of the replacement releases it.
            return null;
        }
        Reservation.Builder releasing =
                deposited.toBuilder().setRequest(stored.getRequest()).setPhase(Reservation.Phase.RELEASING);
        return stored.hasIntent() ? releasing.setIntent(stored.getIntent()) : releasing;
    }

    /** The reservations of the feed may return before or after {@code deposited}. */
    public void importFeed(FeedRecord deposited, boolean isWhole) {
        Feed latest = deposited.getFeed();
        Reservation first = feeds.findReservation(latest.getCustomer(), latest.getFeedId());
        FeedState stored = first != null && (Reservations.wasConfirmed(first) || Reservations.isCommitting(first))
                ? feeds.getFeed(first)
                : FeedState.findStored(log::find, latest.getCustomer(), latest.getFeedId());
        Feed before = stored == null ? Feed.newBuilder().setLacksFirst(true).build() : stored.feed();
        Feed.Builder row = DepositedRows.restoreFeed(
                        isWhole ? latest : LegacyDeposits.completeFeed(latest, before), before)
                .setReleased((latest.getReleased() || before.getReleased())
                        && (stored == null || stored.listBooked().isEmpty()))
                .setRecoveredIntentMs(Math.max(before.getRecoveredIntentMs(), latest.getChangedMs()));
        if (before.getChangedMs() > latest.getChangedMs()) {
            if (before.getChangedMs() > state.getHeaderView().getIncarnation()
                    && !state.getHeaderView().getRecovery().getSuspended()) {
                // The customer has changed the feed since a forced resume.
                return;
            }
            // A receipt has returned a later change.
            row.setIntent(RecoveredIntents.mergeSegments(latest.getIntent(), before.getIntent()))
                    .setChangedBy(before.getChangedBy())
                    .setChangedMs(before.getChangedMs())
                    .setDeleted(before.getDeleted() || latest.getDeleted());
        }
        relistReleased(log, row, Reservation.getDefaultInstance());
        Reservation labelled = feeds.findReservation(latest.getCustomer(), latest.getLabelledRequestId());
        if (labelled != null
                && Deposits.hasOutcome(labelled)
                && !row.getRequestIdsList().contains(labelled.getRequestId())) {
            row.clearLabelledRequestId()
                    .putAllLabels(Requests.getEffective(labelled).getLabelsMap());
        }
        appendRecord(LogRecord.newBuilder().setFeed(deposited.toBuilder().setFeed(row)));
    }

    /**
     * A row lists a released reservation until the feed's next change, and a recovery settles it at once. This lists in {@code row} again
     * what its deposit lists. {@code unstored} is a reservation that is stored together with {@code row}.
     */
    static void relistReleased(LeaderLog log, Feed.Builder row, Reservation unstored) {
        Set<String> listedIds = new HashSet<>(row.getRequestIdsList());
        Feed deposited = Deposits.getRow(log::find, StoreKeys.createFeedKey(row.getCustomer(), row.getFeedId()))
                .getFeed();
        for (String requestId :
                deposited.getChangedMs() < row.getChangedMs() ? List.<String>of() : deposited.getRequestIdsList()) {
            if (listedIds.contains(requestId)) {
                continue;
            }
            Reservation member = requestId.equals(unstored.getRequestId())
                    ? unstored
                    : log.findReservation(StoreKeys.createReservationKey(row.getCustomer(), requestId));
            if (member != null
                    && member.getPhase() == Reservation.Phase.RELEASED
                    && Reservations.wasConfirmed(member)
                    && Reservations.getFeedId(member).equals(row.getFeedId())) {
                row.addRequestIds(requestId)
                        .setSettledMicros(row.getSettledMicros() - Reservations.getNetMicros(member));
            }
        }
    }

    /** Stores the group with {@code key} once deposits have the outcome of its members. Its changes are part of the deposited feeds. */
    public void importGroup(ByteString key) {
        Group stored = log.findGroup(key);
        DepositedRow row = Deposits.getRow(log::find, key);
        Group group = row.hasGroup() ? row.getGroup() : stored;
        if (group == null
                || (stored != null && !isSameCall(stored, group))
                || !group.getRequestIdsList().stream().allMatch(id -> Deposits.hasOutcome(getDeposited(group, id)))) {
            return;
        }
        Group.Builder imported = group.toBuilder();
        if (stored != null) {
            imported.clearDecidedSequences().addAllDecidedSequences(stored.getDecidedSequencesList());
        }
        imported.getChangesBuilderList().forEach(change -> change.setSuperseded(true));
        if (!imported.build().equals(stored)) {
            appendRecord(LogRecord.newBuilder().setGroup(imported));
        }
    }

    static Reservation restoreRow(Reservation deposited, Reservation rebuilt) {
        return rebuilt.getPhase() == Reservation.Phase.REFUSED || deposited.getPhase() == Reservation.Phase.REFUSED
                ? rebuilt
                : DepositedRows.restoreReservation(LegacyDeposits.completeReservation(deposited, rebuilt), rebuilt);
    }

    /** After a forced resume, the ID of a lost group may have been used again. */
    private static boolean isSameCall(Group stored, Group deposited) {
        return stored.getDigest().equals(deposited.getDigest())
                && stored.getRequestIdsList().stream()
                        .allMatch(id ->
                                id.isEmpty() || deposited.getRequestIdsList().contains(id));
    }

    private Reservation getDeposited(Group group, String requestId) {
        return Deposits.getRow(log::find, StoreKeys.createReservationKey(group.getCustomer(), requestId))
                .getReservation();
    }

    private void appendRecord(LogRecord.Builder record) {
        log.append(record.setSkipsDeposit(true));
    }
}
