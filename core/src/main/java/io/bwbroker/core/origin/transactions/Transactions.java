package io.bwbroker.core.origin.transactions;

import com.google.common.collect.ImmutableMultimap;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.origin.attempts.Attempts;
import io.bwbroker.core.origin.attempts.Deadline;
import io.bwbroker.core.origin.attempts.Sequences;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.OutageEventRebuilder;
import io.bwbroker.core.origin.flow.FlowControl;
import io.bwbroker.core.origin.flow.RequestQueue;
import io.bwbroker.core.origin.negotiation.Negotiations;
import io.bwbroker.core.origin.releases.PendingReleases;
import io.bwbroker.core.origin.releases.Releases;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.DecisionFactory;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Draft;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.SetupRound;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.DecisionRecord;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The transactions in progress, the records that end them, and the dependencies that they share. */
public final class Transactions {
    final DomainState state;
    final LeaderLog log;
    final Scheduler scheduler;
    final BrokerEnvironment environment;
    final Participant participant;
    final Feeds feeds;
    final RequestResolver resolver;
    final FlowControl flowControl;
    final Sequences sequences;
    final Attempts attempts;
    final Negotiations negotiations;
    final Releases releases;
    final Resumer resumer;
    final OpenOperations operations;
    final PendingReleases pendingReleases;

    private final Map<ByteString, Transaction.Member> membersByKey = new LinkedHashMap<>();

    public Transactions(
            DomainState state,
            StoreReader reader,
            Scheduler scheduler,
            BrokerEnvironment environment,
            Participant participant,
            Feeds feeds,
            RequestResolver resolver,
            FlowControl flowControl,
            Sequences sequences,
            Attempts attempts,
            Negotiations negotiations,
            Releases releases,
            PendingReleases pendingReleases) {
        this.state = state;
        this.log = reader.log();
        this.scheduler = scheduler;
        this.environment = environment;
        this.participant = participant;
        this.feeds = feeds;
        this.resolver = resolver;
        this.flowControl = flowControl;
        this.sequences = sequences;
        this.attempts = attempts;
        this.negotiations = negotiations;
        this.releases = releases;
        this.pendingReleases = pendingReleases;
        this.resumer = new Resumer(state, participant, releases, this, reader);
        this.operations = new OpenOperations(scheduler, feeds, releases, pendingReleases, this, resumer);
    }

    public Resumer getResumer() {
        return resumer;
    }

    public OpenOperations getOperations() {
        return operations;
    }

    Collection<Transaction.Member> getMembers() {
        return membersByKey.values();
    }

    /** Registers {@code members}, without a record. {@code group} is null for a single request. {@code callStartMs} is monotonic. */
    public Transaction createTransaction(@Nullable Group group, List<Reservation> members, long callStartMs) {
        Transaction transaction = new Transaction(this, group, members);
        for (int i = 0; i < members.size(); i++) {
            attempts.getRecentSetups().recordStart(members.get(i), callStartMs, transaction.getStartMs());
        }
        return transaction;
    }

    /**
     * Returns the arrival time of a change of {@code feed} that was called at {@code calledMs}. It follows the feed's other changes, which
     * are ordered by that time. It is the present after a loss of data, or if the other domains would soon reject it.
     */
    public long boundArrivalMs(FeedState feed, long calledMs) {
        long lastChangeMs = feed.reservations().stream()
                .mapToLong(Reservation::getArrivalMs)
                .reduce(feed.feed().getChangedMs(), Math::max);
        long arrivalMs = Math.max(calledMs, lastChangeMs + 1);
        long nowMs = environment.getDomainTimeMs();
        return calledMs > state.getHeaderView().getIncarnation() && nowMs - arrivalMs < Deadline.MAX_ARRIVAL_AGE_MS
                ? Math.min(arrivalMs, nowMs)
                : nowMs;
    }

    public Transaction.@Nullable Member findMember(ByteString reservationKey) {
        return membersByKey.get(reservationKey);
    }

    void addMember(Transaction.Member member) {
        membersByKey.put(member.key, member);
    }

    void removeMember(Transaction.Member member) {
        membersByKey.remove(member.key);
    }

    /** Ends the operation of the request with {@code reservationKey} if it only waits for its lost attempt. */
    public void removeIfAwaitingLostAttempt(ByteString reservationKey) {
        if (!operations.isInProgress(reservationKey)) {
            membersByKey.remove(reservationKey);
        }
    }

    /** Records {@code members}, which are undecided, and negotiates them. {@code group} is null for a single request. */
    public Transaction startTransaction(@Nullable Group group, List<Reservation> members, RequestQueue.Permit permit) {
        Transaction transaction = createTransaction(group, members, scheduler.getMonotonicMs());
        transaction.appendRequests();
        transaction.negotiate(permit);
        return transaction;
    }

    /** As {@link #startTransaction}, for a group whose requests {@code draft} has staged. */
    public void publishRequests(
            Draft draft, Group group, List<Reservation> members, RequestQueue.Permit permit, long callStartMs) {
        Transaction transaction = createTransaction(group, members, callStartMs);
        draft.publish();
        transaction.negotiate(permit);
    }

    /** Stages in {@code draft} what {@link #startTransaction} would record. */
    public void stageRequests(Draft draft, Group group, List<Reservation> members) {
        draft.startStaging();
        draft.addStep(() -> log.append(LogRecord.newBuilder().setGroup(group)));
        draft.addSteps(
                members,
                (Reservation member) -> log.append(LogRecord.newBuilder().setReservation(member)));
    }

    /** Applies the revisions and starts the releases of {@code group}, which changes one feed and has no member to negotiate. */
    public void applyChanges(Group group) {
        Draft draft = Draft.createUnpaged(log, scheduler);
        List<Reservation> releasing = new ArrayList<>();
        stageChanges(draft, group, releasing);
        draft.start(() -> publishChanges(draft, group, releasing));
    }

    /** Stages in {@code draft} the changes of {@code group}, which has no member to negotiate. Its steps fill {@code releasing}. */
    public void stageChanges(Draft draft, Group group, List<Reservation> releasing) {
        draft.startStaging();
        if (!group.getGroupId().isEmpty()) {
            draft.addStep(() -> log.append(LogRecord.newBuilder().setGroup(group)));
        }
        List<Reservation> staged = feeds.addConfirmationSteps(draft, group, List.of(), ImmutableMultimap.of());
        draft.addStep(() -> releasing.addAll(staged));
    }

    /** Publishes what {@link #stageChanges} has staged, and starts its releases. */
    public void publishChanges(Draft draft, Group group, List<Reservation> releasing) {
        publishConfirmation(draft, group, List.of());
        pendingReleases.startReleases(releasing, _ -> {});
    }

    /**
     * Confirms {@code members} and the revisions of {@code group} in one entry. The records of the releases that it begins follow that
     * entry, because a new leader derives them from it.
     */
    void publishConfirmation(Draft draft, Group group, List<Reservation> members) {
        PendingEntry entry = log.appendAtomically(() -> {
            draft.publish();
            members.stream()
                    .filter(member ->
                            member.getArrivalMs() <= state.getHeaderView().getIncarnation())
                    .forEach(member -> new OutageEventRebuilder(log)
                            .appendEvents(member.toBuilder()
                                    .setPhase(Reservation.Phase.CONFIRMED)
                                    .build()));
        });
        if (!members.isEmpty()) {
            entry.markAwaited(SetupRound.CONFIRMATION, members.getFirst().getArrivalMs());
        }
        feeds.listReservations(group.getCustomer(), group.getReleasedRequestIdsList()).stream()
                .map(Reservations::getFeedId)
                .distinct()
                .forEach(feedId -> pendingReleases.resumeFeed(group.getCustomer(), feedId));
    }

    /** {@code byOrigin} adds the origin's own decision record. */
    void appendRefusal(Reservation refused, boolean byOrigin) {
        if (!refused.getRequest().getReroute()) {
            flowControl.countRefusal(refused.getCustomer());
        }
        LogRecord.Builder record = LogRecord.newBuilder().setReservation(refused);
        if (byOrigin) {
            String reservationId =
                    Identifiers.createReservationId(state.getDomainId(), refused.getCustomer(), refused.getRequestId());
            String attemptId =
                    LocalAttempt.formatAttemptId(state.getDomainId(), log.getTerm(), sequences.takeSequence());
            record.setDecision(DecisionRecord.newBuilder()
                    .setDecision(new DecisionFactory(state, environment)
                            .createDecision(reservationId, attemptId, refused.getRefusal())));
            environment.logEvent("refused", reservationId, refused.getRefusal().getDetail());
        }
        log.append(record);
    }
}
