package io.bwbroker.core.origin.transactions;

import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.migration.LegacyMembers;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.origin.attempts.HeldAttempt;
import io.bwbroker.core.origin.attempts.Offers;
import io.bwbroker.core.origin.attempts.OpenSignal;
import io.bwbroker.core.origin.attempts.Operation;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.origin.flow.RequestQueue;
import io.bwbroker.core.origin.negotiation.Setup;
import io.bwbroker.core.origin.releases.Release;
import io.bwbroker.core.origin.routing.RouteSearch;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.Draft;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.PendingBorders;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.core.state.SetupRound;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reservations to confirm together or not at all, and reservations to release once those are committed everywhere. A plain setup, a
 * group, a replacement and a reroute differ only in their members. Each step is one log entry, so a new leader continues from the
 * phase that the members share. The rule numbers are those of docs/internals/protocol.md.
 */
public final class Transaction {
    /** One reservation of the transaction, and the calls that wait for its outcome. */
    public final class Member extends Operation {
        final ByteString key;
        /** As of the transaction's latest record. */
        public Reservation reservation;

        @Nullable
        HeldAttempt vote;
        /** {@code RECOVER} or {@code COMMIT}. */
        private @Nullable OpenSignal signal;

        private Member(Reservation reservation) {
            this.key = Reservations.createKey(reservation);
            this.reservation = reservation;
        }

        public Transaction getTransaction() {
            return Transaction.this;
        }

        /** Runs {@code retry} after the outcome. A change that waits for disk space is refused, since it would block its feed without limit. */
        public void retryAfterOutcome(PendingCall<?> call, Runnable retry) {
            addListener(call, _ -> call.runHandler(retry));
            if (permit != null && permit.isSuspended()) {
                transactions.scheduler.enqueue(() -> {
                    if (canBeRefused() && equals(transactions.findMember(key))) {
                        refuseByOrigin(
                                this,
                                Refusal.Reason.UNREACHABLE,
                                "",
                                "a domain on the way had too little disk space until a later call for the feed arrived");
                    }
                });
            }
        }

        HeldAttempt getVote() {
            return Objects.requireNonNull(vote, "a member has no vote");
        }

        boolean awaitsReleases() {
            return reservation.getPhase() == Phase.CONFIRMED || reservation.getPhase() == Phase.RELEASING;
        }

        /** Rule 6: a state that is lost, or a leader of an earlier release, may have answered "confirmed". */
        public boolean mayBeConfirmed() {
            return ((lostAttempt != null || awaitsLostAttempt) && !isDecided())
                    || (inherited && reservation.getPhase() == Phase.COMMITTING);
        }

        @Override
        public void onSignal(Signal answer) {
            if (reservation.getPhase() == Phase.UNDECIDED) {
                if (answer.getType() == Signal.Type.REFUSED) {
                    onInheritedRefusal(this, answer.getRefusal());
                }
            } else if (answer.getType() == Signal.Type.COMMITTED) {
                markCommitted();
            } else if (answer.getType() == Signal.Type.DISRUPTED) {
                writeOff(this, answer.getDisruptions(0));
            }
        }

        private void markCommitted() {
            if (signal != null) {
                signal.complete();
                closeSignal();
                if (++committedCount == members.size()) {
                    confirm();
                }
            }
        }

        @Override
        public void onHeld(OfferList offers) {
            if (reservation.getPhase() == Phase.UNDECIDED) {
                onInheritedVote(this, offers);
            }
        }

        private void openSignal(LocalAttempt local, Signal.Type type) {
            transactions.attempts.registerAttempt(local, this);
            signal = new OpenSignal(transactions.attempts, local, type);
        }

        private void closeSignal() {
            if (signal != null) {
                signal.close();
                signal = null;
            }
        }
    }

    private final class SingleSetup extends Setup {
        SingleSetup(Reservation reservation, RouteSearch search, RequestQueue.Permit permit) {
            super(
                    Transaction.this.transactions.negotiations,
                    reservation,
                    search,
                    permit,
                    Transaction.this.transactions.negotiations.createDeadline(
                            reservation.getArrivalMs(), Transaction.this::restartNegotiation));
        }

        @Override
        protected void finishHeld(HeldAttempt vote) {
            members.getFirst().vote = vote;
            abortAction = () -> transactions.participant.sendFromOrigin(vote.local(), Signal.Type.ABORT);
            decide();
            // The collector would otherwise copy the whole first phase while the commit is in flight.
            members.getFirst().vote = null;
            abortAction = () -> {};
        }

        @Override
        protected void finishRefused(Reservation refused, boolean byOrigin) {
            refuse(members.getFirst(), refused, byOrigin);
        }
    }

    private final Transactions transactions;
    private final LeaderLog log;
    /** Null for a single request. */
    private final @Nullable Group group;

    private final List<Member> members;
    private final long startMs;
    private RequestQueue.@Nullable Permit permit;
    /** Ends the first phase and aborts its holds. */
    private Runnable abortAction = () -> {};

    private boolean inherited;
    private boolean awaitsLostAttempt;
    /** The last domain's latest report of an attempt that this origin has lost. */
    private @Nullable Refusal lostAttempt;

    private int committedCount;
    /** By attempt. Created on first use, because a plain setup has none. */
    private @Nullable Multimap<ByteString, Disruption> deferredOutages;
    /** Set while the confirmation is being prepared. */
    private @Nullable Draft confirmation;

    /** {@code reservations} are all undecided or all committing. */
    Transaction(Transactions transactions, @Nullable Group group, List<Reservation> reservations) {
        this.transactions = transactions;
        this.log = transactions.log;
        this.group = group;
        this.startMs = transactions.scheduler.getMonotonicMs();
        this.members = new ArrayList<>(reservations.size());
        for (int i = 0; i < reservations.size(); i++) {
            members.add(new Member(reservations.get(i)));
            transactions.addMember(members.get(i));
        }
    }

    public List<Member> getMembers() {
        return members;
    }

    public long getStartMs() {
        return startMs;
    }

    /** Returns whether it is one request without a path of its own, which changes no other reservation. */
    private boolean isPlain() {
        Reservation reservation = members.getFirst().reservation;
        return group == null
                && !Feeds.isChange(reservation)
                && !reservation.getRequest().hasPath();
    }

    public void appendRequests() {
        if (isPlain()) {
            log.append(RecordCodec.encodeRequest(members.getFirst().key, members.getFirst().reservation));
            return;
        }
        log.appendAtomically(() -> {
            if (group != null) {
                log.append(LogRecord.newBuilder().setGroup(group));
            }
            members.forEach(member -> log.append(LogRecord.newBuilder().setReservation(member.reservation)));
        });
    }

    /** Rule 8: an earlier leader may have sent {@code COMMIT} for an inherited attempt. */
    public boolean canBeRefused() {
        return isNegotiating() && lostAttempt == null;
    }

    private boolean isNegotiating() {
        return !isDecided() && !awaitsLostAttempt && members.getFirst().signal == null;
    }

    public boolean awaitsInheritedVote() {
        return !isDecided() && !canBeRefused();
    }

    /** Returns whether the negotiation has ended without an outcome, because a neighbour may yet return an attempt that this origin has lost. */
    boolean awaitsLostAttempt() {
        return awaitsLostAttempt;
    }

    /** Negotiates again unless the last domain has committed the lost attempt, because no scan reports its abort. */
    void renegotiateIfLostAttemptHeld() {
        // A recovery drops the members whose commits have returned.
        if (awaitsLostAttempt
                && (lostAttempt == null || lostAttempt.getLostAttemptHeld())
                && members.stream().allMatch(member -> member.equals(transactions.findMember(member.key)))) {
            awaitsLostAttempt = false;
            renegotiate();
        }
    }

    public List<FeedChange> listChanges() {
        return group == null ? List.of() : group.getChangesList();
    }

    public boolean isDecided() {
        return members.getFirst().reservation.getPhase() != Phase.UNDECIDED;
    }

    /** Starts the first phase. No member has a hold. */
    void negotiate(RequestQueue.Permit newPermit) {
        permit = newPermit;
        if (group != null) {
            GroupSetup setup = new GroupSetup(
                    transactions,
                    this,
                    group,
                    newPermit,
                    transactions.sequences.takeGroupArrivalMs(selectGroupArrivalMs()));
            abortAction = setup::cancel;
            setup.start();
            return;
        }
        Member member = members.getFirst();
        RouteSearch search;
        try {
            search = transactions.resolver.createRouteSearch(member.reservation);
        } catch (InvalidInputException e) {
            // The directory has changed since the request was accepted.
            refuseByOrigin(member, Refusal.Reason.NO_ROUTE, "", String.valueOf(e.getMessage()));
            return;
        }
        negotiateSingle(newPermit, search);
    }

    /** A group that changes a feed keeps its recorded time after a wait or a failover, because that sets its credits. Otherwise the result is the present. */
    private long selectGroupArrivalMs() {
        long recordedMs = members.getFirst().reservation.getArrivalMs();
        long nowMs = transactions.environment.getDomainTimeMs();
        if (group == null || recordedMs / 1000 >= nowMs / 1000) {
            return nowMs;
        }
        Feeds feeds = transactions.feeds;
        return Stream.concat(
                        group.getChangesList().stream().map(FeedChange::getFeedId),
                        members.stream().map(member -> member.reservation.getFeedId()))
                .distinct()
                .flatMap(feedId -> Stream.ofNullable(feeds.findFeedMember(group.getCustomer(), feedId)))
                .filter(Reservations::wasConfirmed)
                .mapToLong(member -> transactions.boundArrivalMs(feeds.getFeed(member), recordedMs))
                .max()
                .orElse(nowMs);
    }

    /** As {@link #negotiate}, for a group that waits for its permit as a release does. */
    public void queueGroupNegotiation() {
        RequestQueue.Permit turn = transactions.flowControl.queueWork(members.getFirst().reservation);
        abortAction = () -> turn.runWhenGranted(turn::release);
        turn.runWhenGranted(() -> negotiate(turn));
    }

    /** Ends the first phase without an outcome, and starts it again. */
    void restartNegotiation() {
        RequestQueue.Permit expired = Objects.requireNonNull(permit);
        abortAction.run();
        abortAction = () -> {};
        renegotiate();
        expired.release();
    }

    /** As {@link #negotiate}, for the only member, whose route search the caller has created. */
    public void negotiateSingle(RequestQueue.Permit newPermit, RouteSearch search) {
        permit = newPermit;
        Setup setup = new SingleSetup(members.getFirst().reservation, search, newPermit);
        abortAction = setup::cancel;
        transactions.negotiations.startNegotiation(setup);
    }

    /** As {@link #negotiate}, for requests that are recorded. They get a new deadline. */
    void renegotiate() {
        if (transactions.resumer.deferNegotiation(this) || awaitReroute()) {
            return;
        }
        long timeMs = transactions.environment.getDomainTimeMs();
        Member first = members.getFirst();
        // The other domains compare the arrival time with their clocks.
        if (Math.abs(timeMs - first.reservation.getArrivalMs()) > ClockGuard.MAX_SIGNAL_DELAY_S * 1000
                && selectGroupArrivalMs() >= timeMs) {
            first.reservation =
                    first.reservation.toBuilder().setArrivalMs(timeMs).build();
            log.append(LogRecord.newBuilder().setReservation(first.reservation));
        }
        negotiate(transactions.flowControl.admitRecordedSetups(first.reservation, members.size()));
    }

    /** As {@link #renegotiate}, after a wait in which the transaction may have been refused. */
    void renegotiateIfUndecided() {
        if (isNegotiating()) {
            renegotiate();
        }
    }

    /** Returns true if a reroute has overtaken this stalled change, and negotiates after that, so that the two routes are diverse. */
    private boolean awaitReroute() {
        Reservation change = members.getFirst().reservation;
        if (change.getFeedId().isEmpty() || change.getRequest().getReroute()) {
            return false;
        }
        for (Reservation other : transactions.feeds.listOpenRequests(change.getCustomer(), change.getFeedId())) {
            Member reroute =
                    other.getRequest().getReroute() ? transactions.findMember(Reservations.createKey(other)) : null;
            if (reroute != null) {
                reroute.addContinuation(this::renegotiateIfUndecided);
                return true;
            }
        }
        return false;
    }

    /**
     * Rule 8: collects the votes on the attempt of a single request again. An earlier leader may have sent its {@code COMMIT}, so it
     * has no deadline, and is aborted only if no leader can have committed it.
     */
    void inheritAttempt(LocalAttempt local) {
        Member member = members.getFirst();
        abortAction = () -> {
            member.closeSignal();
            transactions.participant.sendFromOrigin(local, Signal.Type.ABORT);
        };
        member.openSignal(local, Signal.Type.RECOVER);
    }

    void inheritDecision() {
        inherited = true;
        if (writeOffWithSibling()) {
            return;
        }
        for (Member member : members) {
            member.openSignal(transactions.attempts.parseAttempt(member.reservation), Signal.Type.COMMIT);
        }
    }

    private void onInheritedVote(Member member, OfferList offers) {
        LocalAttempt local = Objects.requireNonNull(member.signal).local;
        if (Offers.areAcceptable(member.reservation, offers)) {
            Reservation.Builder routed = member.reservation.toBuilder()
                    .setStartS(local.getStartS())
                    .clearPath()
                    .addAllPath(local.attempt().getLinksList());
            member.closeSignal();
            member.vote = new HeldAttempt(
                    local, offers, Offers.addPrices(routed, local.attempt().getDomainsList(), offers));
            decide();
        } else {
            abortAction.run();
            renegotiate();
        }
    }

    private void onInheritedRefusal(Member member, Refusal refusal) {
        if (Disruptions.isWriteOff(refusal)) {
            // The domains beyond the write-off may have charged for this attempt, so no other one may follow.
            writeOffUndecided(member);
        } else {
            abortAction.run();
            renegotiate();
        }
    }

    /** Appends the decision of a single request, which has its vote, and sends {@code COMMIT}. */
    private void decide() {
        Member member = members.getFirst();
        if (Feeds.isChange(member.reservation)) {
            AmountRange range = new AmountRange(log, transactions.feeds);
            range.addVote(member.getVote());
            if (!range.isInRange()) {
                refuseByOrigin(member, Refusal.Reason.PRICE, "", AmountRange.DETAIL);
                return;
            }
        }
        prepareDecision(member).accept(transactions.environment.getDomainTimeMs());
        if (member.getVote().local().isLast()) {
            releasePermitWhenDurable();
        } else if (permit != null) {
            permit.release();
        }
    }

    /** For work against which only the origin's own log can push back. */
    void releasePermitWhenDurable() {
        if (permit != null) {
            log.runWhenAllDurable(permit::release);
        }
    }

    /** Returns an action that appends the decision of {@code member} with a time, and sends its {@code COMMIT}. */
    LongConsumer prepareDecision(Member member) {
        HeldAttempt vote = member.getVote();
        // The vote of a group's member stays as it is, because its draft may be discarded.
        Reservation.Builder accepted =
                group == null ? vote.accepted() : vote.accepted().clone();
        Reservation old = group == null ? null : transactions.feeds.findReplaced(member.reservation);
        if (old != null) {
            accepted.setReplacedCreditMicros(Reservations.sumCreditsMicros(
                    ReleaseCredits.beginReplacement(log, old, accepted.build(), vote.offers())));
        }
        Reservation decided = accepted.setPhase(Phase.COMMITTING)
                .setAttempt(vote.local().key())
                .build();
        LongConsumer appender = transactions.participant.prepareDecision(
                vote.local(), vote.offers(), decided, isPlain() && decided.getEarlierRefusalsCount() == 0);
        return timeMs -> {
            member.reservation = decided;
            appender.accept(timeMs);
            member.openSignal(vote.local(), Signal.Type.COMMIT);
        };
    }

    /** A recovery returns the members of a group singly. Returns true, and ends these too, if a write-off has ended another one. */
    private boolean writeOffWithSibling() {
        Disruption writeOff = group == null
                ? null
                : Reservations.findWriteOff(
                        transactions.feeds.listReservations(group.getCustomer(), group.getRequestIdsList()));
        if (writeOff != null && Reservations.isCommitting(members.getFirst().reservation)) {
            writeOff(members.getFirst(), writeOff);
        }
        return writeOff != null;
    }

    /** Keeps the notice of {@code outage} for the confirmation of {@code attempt}. A further one is recorded when its owner repeats it. */
    public void deferOutage(ByteString attempt, Disruption outage) {
        if (deferredOutages == null) {
            deferredOutages = LinkedHashMultimap.create();
        }
        // This bounds what the outages and their events add to the entry of the confirmation.
        if (deferredOutages.size() < Limits.MAX_GROUP_SIZE
                && deferredOutages.get(attempt).size() < Disruptions.MAX_COUNT) {
            if (deferredOutages.put(attempt, outage) && confirmation != null) {
                confirmation.markConflict();
            }
        }
    }

    private void confirm() {
        confirm(/* conflictCount= */ 0);
    }

    private void confirm(int conflictCount) {
        if (inherited && writeOffWithSibling()) {
            return;
        }
        Member first = members.getFirst();
        Reservation open = transactions.state.findOpenReservation(first.key);
        if (group == null && !Feeds.isChange(first.reservation) && open != null) {
            first.reservation = open.toBuilder().setPhase(Phase.CONFIRMED).build();
            // Rule 7: without this record, a later leader would let a write-off end the request with another outcome.
            PendingEntry entry = log.append(RecordCodec.encodeCompletion(first.key));
            entry.markAwaited(SetupRound.CONFIRMATION, open.getArrivalMs());
            entry.runWhenDurable(this::finish);
            return;
        }
        if (awaitMigration() || (group != null && awaitRecoveredReleases(group))) {
            return;
        }
        // A write-off may end the transaction between two pages.
        Draft draft = new Draft(
                log,
                transactions.scheduler,
                () -> Reservations.isCommitting(first.reservation),
                conflictCount,
                this::confirm);
        confirmation = draft;
        draft.startStaging();
        Group changes = Objects.requireNonNullElse(group, Group.getDefaultInstance());
        List<Reservation> committed = members.stream().map(this::getStored).toList();
        // This step adds the members to what the draft has read.
        draft.addStep(() -> members.forEach(this::getStored));
        List<Reservation> releasing = transactions.feeds.addConfirmationSteps(
                draft, changes, committed, Objects.requireNonNullElse(deferredOutages, ImmutableMultimap.of()));
        draft.start(() -> {
            confirmation = null;
            transactions.participant.appendConfirmation(
                    committed, () -> transactions.publishConfirmation(draft, changes, committed));
            members.forEach(member -> member.reservation = getStored(member));
            transactions.pendingReleases.startReleases(releasing, this::finishConfirmed);
        });
    }

    private void finishConfirmed(List<Release> releases) {
        if (group == null) {
            members.getFirst().reservation = transactions.feeds.addLists(members.getFirst().reservation);
        }
        finishAfterReleases(releases);
    }

    /** Returns true if a member of format version 2 joins a feed that is not built yet, and confirms after that. */
    private boolean awaitMigration() {
        if (transactions.feeds.isIndexed()
                || members.stream()
                        .noneMatch(member -> LegacyMembers.isLegacy(member.reservation)
                                && transactions.state.findOpenReservation(member.key) != null)) {
            return false;
        }
        transactions.feeds.runAfterMigration(() -> {
            // A write-off may have ended the transaction meanwhile.
            if (Reservations.isCommitting(members.getFirst().reservation)) {
                confirm();
            }
        });
        return true;
    }

    /** Returns true if {@code decided} releases a recovered reservation that is still {@code COMMITTING}, and confirms after it. */
    private boolean awaitRecoveredReleases(Group decided) {
        for (Reservation old :
                transactions.feeds.listReservations(decided.getCustomer(), decided.getReleasedRequestIdsList())) {
            Operation pending =
                    Reservations.isCommitting(old) ? transactions.operations.findUncertainOperation(old) : null;
            if (pending != null) {
                pending.addContinuation(this::confirm);
                return true;
            }
        }
        return false;
    }

    /** Ends the transaction without an outcome, because {@code cause} crosses a border that is written off. */
    public void writeOff(Member cause, Disruption writeOff) {
        if (!isDecided()) {
            writeOffUndecided(cause);
            return;
        }
        if (!writeOff.getUnconfirmed() && transactions.state.findOpenReservation(cause.key) == null) {
            // A recovery has returned it, so its client has almost certainly seen 201. The repeated notice terminates
            // it.
            cause.markCommitted();
            return;
        }
        long nowS = transactions.environment.getDomainTimeMs() / 1000;
        for (Member member : members) {
            member.closeSignal();
            // From its start on, so that every charge is credited in full.
            Reservation.Builder abandoned = getCurrent(member)
                    .setNeverConfirmed(true)
                    .addDisruptions(Disruptions.markUnconfirmed(writeOff, member.reservation.getStartS()));
            member.reservation =
                    ReleaseCredits.begin(log, abandoned.build(), nowS).build();
        }
        log.appendAtomically(() -> members.forEach(
                member -> log.append(transactions.feeds.createRecord(member.reservation, /* receipt= */ null))));
        finishAfterReleases(members.stream()
                .map(member ->
                        transactions.releases.startRelease(getCurrent(member).build()))
                .toList());
    }

    private void writeOffUndecided(Member cause) {
        members.forEach(member -> member.reservation =
                member.reservation.toBuilder().setNeverConfirmed(true).build());
        refuseByOrigin(
                cause, Refusal.Reason.UNREACHABLE, Limits.WRITE_OFF_RULE, "a carrier on its path was written off");
    }

    public void refuseByOrigin(Member cause, Refusal.Reason reason, String rule, String detail) {
        refuse(cause, createRefused(cause, reason, rule, detail), true);
    }

    /** Rule 7: the refusal is durable before the client sees it. {@code byOrigin} means that no domain has recorded it. */
    void refuse(Member cause, Reservation refused, boolean byOrigin) {
        abortAction.run();
        if (transactions.negotiations.reportsLostAttempt(refused.getRefusal())) {
            lostAttempt = refused.getRefusal();
        }
        // A write-off ends the request in either case.
        awaitsLostAttempt = (transactions.negotiations.reportsLostAttempt(refused.getRefusal()) || mayHaveLostAttempt())
                && !refused.getNeverConfirmed();
        if (awaitsLostAttempt) {
            abortAction = () -> {};
            if (permit != null) {
                permit.release();
            }
            return;
        }
        log.appendAtomically(() -> {
                    for (Member member : members) {
                        member.reservation = member == cause
                                ? refused
                                : createRefused(
                                        member,
                                        Refusal.Reason.POLICY,
                                        Limits.GROUP_RULE,
                                        "the group was refused because " + refused.getRequestId() + " was");
                        transactions.appendRefusal(member.reservation, member != cause || byOrigin);
                    }
                })
                .runWhenDurable(this::finish);
    }

    /** Returns whether a scan may yet return a commit of this request, which would contradict its refusal. */
    boolean mayHaveLostAttempt() {
        if (!transactions.negotiations.hasPendingScans()) {
            return false;
        }
        PendingBorders borders = new PendingBorders(transactions.state, log);
        return (lostAttempt != null && !lostAttempt.getLostAttemptHeld())
                || members.stream().anyMatch(member -> borders.mayReturnCommit(member.reservation));
    }

    private Reservation createRefused(Member member, Refusal.Reason reason, String rule, String detail) {
        String domainId = transactions.state.getDomainId();
        return member.reservation.toBuilder()
                .setPhase(Phase.REFUSED)
                .addHops(Hop.newBuilder().setDomain(domainId))
                .setRefusal(Refusal.newBuilder()
                        .setReason(reason)
                        .setDomain(domainId)
                        .setRule(rule)
                        .setDetail(detail))
                .build();
    }

    /** The answer shows {@code releases} finished, but waits for none that has stalled. */
    private void finishAfterReleases(List<Release> releases) {
        log.getOpenEntry().runWhenDurable(() -> awaitReleases(releases.iterator()));
    }

    private void awaitReleases(Iterator<Release> releases) {
        while (releases.hasNext()) {
            Release release = releases.next();
            if (release.isProgressing()) {
                release.addContinuation(() -> awaitReleases(releases));
                return;
            }
        }
        finish();
    }

    private void finish() {
        if (permit != null) {
            // Storing a refusal is part of the work that counts against the customer's share.
            permit.release();
        }
        for (int i = 0; i < members.size(); i++) {
            transactions.removeMember(members.get(i));
            transactions.attempts.getRecentSetups().recordEnd(members.get(i).reservation);
        }
        for (int i = 0; i < members.size(); i++) {
            Reservation outcome = members.get(i).reservation;
            if (outcome.getPhase() == Phase.CONFIRMED && transactions.environment.isDebugLogEnabled()) {
                LocalAttempt local = transactions.attempts.parseAttempt(outcome);
                transactions.environment.logEvent(
                        "confirmed",
                        local.getReservationId(),
                        "across " + local.attempt().getDomainsList());
            }
            members.get(i).notifyListeners(outcome);
        }
    }

    private Reservation.Builder getCurrent(Member member) {
        return getStored(member).toBuilder();
    }

    private Reservation getStored(Member member) {
        return Objects.requireNonNull(log.findReservation(member.key));
    }
}
