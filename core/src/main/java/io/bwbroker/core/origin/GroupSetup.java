package io.bwbroker.core.origin;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Siblings;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds every member of a group, and then decides all of them in one log entry. The members are held in parallel. Those that meet
 * other holds are then held one at a time, with a list of their siblings, so that a domain can tell the group's own load from a
 * race. So are those that need the room of a reservation that a sibling replaces. In a race the younger group gives up all of its holds and starts again. See journal/groups.md.
 */
final class GroupSetup {
    private static final long MIN_BACKOFF_MS = 10;
    private static final long MAX_BACKOFF_WINDOW_MS = 600;
    /** How often a member that found no room beside its siblings is moved ahead of them. */
    private static final int MAX_REORDER_COUNT = 3;

    private record Vote(LocalAttempt local, List<Offer> offers, Reservation.Builder accepted) {}

    /** Collects the calls that wait for one member. */
    private final class Member extends Operation {
        final Reservation reservation;

        @Nullable
        Member primary;

        boolean hasBackup;
        boolean sequential;

        @Nullable
        MemberSetup setup;

        @Nullable
        Vote vote;

        Member(Reservation reservation) {
            super(Relations.createKey(reservation));
            this.reservation = reservation;
        }

        boolean isReady() {
            return setup == null && vote == null && (primary == null || primary.vote != null);
        }

        @Override
        void onSignal(Signal signal) {}

        @Override
        void checkProgress(long nowMs) {
            // A member that is being negotiated knows the cause, and refuses by itself.
            if (vote == null
                    && deadline.hasPassed(nowMs)
                    && members.stream().allMatch(member -> member.setup == null)) {
                refuseByOrigin(
                        this,
                        Refusal.Reason.TIMEOUT,
                        "the group was not held within " + deadline.getAgeMs(nowMs) + " ms");
            }
        }
    }

    private final class MemberSetup extends Setup {
        private final Member member;
        private final AttemptContext attemptContext;
        private boolean siblingsCanMove;
        /** Set if the refusal of a quote has excluded a route that lenders might make room on. */
        private boolean lendersCanHelp;

        MemberSetup(Member member, RouteSearch search) {
            super(
                    GroupSetup.this.coordinator,
                    GroupSetup.this.coordinator.createTemporaryKey(),
                    member.reservation,
                    search,
                    GroupSetup.this.permit,
                    GroupSetup.this.deadline);
            this.member = member;
            AttemptContext.Builder context = AttemptContext.newBuilder().setOriginReceipt(ByteString.EMPTY);
            this.attemptContext = (member.sequential ? context.setSiblings(listSiblings()) : context).build();
        }

        @Override
        AttemptContext getAttemptContext() {
            return attemptContext;
        }

        @Override
        LocalAttempt addLenders(LocalAttempt local) {
            return member.sequential ? lenders.addLenders(local) : local;
        }

        @Override
        void observeRefusal(Refusal refusal) {
            lendersCanHelp |= needsLenders(refusal);
            siblingsCanMove |= refusal.getRule().equals(Limits.GROUP_RULE)
                    && members.stream().anyMatch(sibling -> canAvoidLink(sibling, refusal.getLink()));
        }

        @Override
        void onAttemptSignal(Signal signal) {
            boolean contended = signal.getType() == Signal.Type.QUEUED
                    || signal.getType() == Signal.Type.BUSY
                    || (signal.getType() == Signal.Type.OVERLOADED && !signal.getMayWait());
            boolean holdsNothing = attemptContext.getSiblings().getSequencesCount() == 0;
            if (!(contended || needsLenders(signal.getRefusal()))
                    || (member.sequential && (holdsNothing || mayWait(signal)))) {
                super.onAttemptSignal(signal);
            } else if (member.sequential) {
                restartAfterBackoff(member);
            } else {
                retrySequentially();
            }
        }

        @Override
        void finishHeld(LocalAttempt local, List<Offer> offers, Reservation.Builder accepted) {
            coordinator.unregisterAttempt(local);
            coordinator.removeOperation(this);
            member.setup = null;
            member.vote = new Vote(local, offers, accepted);
            lenders.recordHold(local);
            countVote();
            advance();
        }

        @Override
        void finishRefused(Reservation refused, boolean byOrigin) {
            if (lendersCanHelp) {
                retrySequentially();
            } else if (siblingsCanMove
                    && refused.getRefusal().getReason() == Refusal.Reason.CAPACITY
                    && reorderCount++ < MAX_REORDER_COUNT) {
                moveToFront(member);
                restartAfterBackoff(member);
            } else {
                refuseGroup(member, refused, byOrigin);
            }
        }

        /** The wait is bounded, because the siblings keep their holds meanwhile. */
        private boolean mayWait(Signal signal) {
            return signal.getMayWait() && coordinator.getMonotonicMs() - lastVoteMs < Limits.DEADLINE_MS;
        }

        private boolean needsLenders(Refusal refusal) {
            return !member.sequential
                    && refusal.getReason() == Refusal.Reason.CAPACITY
                    && lenders.hasLenderOnLink(member.reservation, refusal.getLink());
        }

        private void retrySequentially() {
            cancel();
            member.setup = null;
            member.sequential = true;
            advance();
        }
    }

    private final Coordinator coordinator;

    private final RequestQueue.Permit permit;
    /** In the order in which they are held. */
    private final List<Member> members = new ArrayList<>();

    private final GroupLenders lenders;
    /** Shared by the members, so the progress of one counts for all. */
    private final Deadline deadline;
    /** The most members that one round has held. Holding fewer again is no progress. */
    private int maxVoteCount;

    private int voteCount;
    private long lastVoteMs;
    private long roundStartMs;
    private int roundCount;
    private int reorderCount;

    /** {@code reservations} are undecided and have no hold. A backup follows its primary, if that is among them. */
    GroupSetup(Coordinator coordinator, List<Reservation> reservations, RequestQueue.Permit permit) {
        this.coordinator = coordinator;
        this.permit = permit;
        this.lenders = new GroupLenders(coordinator, reservations);

        this.deadline = new Deadline(coordinator);
        long arrivalMs = coordinator.takeGroupArrivalMs();
        reservations.forEach(reservation -> members.add(
                new Member(reservation.toBuilder().setArrivalMs(arrivalMs).build())));
        for (Member member : members) {
            int primaryIndex = findPrimaryIndex(coordinator.getRelations(), member.reservation, reservations);
            if (primaryIndex >= 0) {
                member.primary = members.get(primaryIndex);
                member.primary.hasBackup = true;
            }
        }
    }

    /** Returns the index of the member that is, or replaces, the reservation that {@code backup} is diverse from, or -1. */
    static int findPrimaryIndex(Relations relations, Reservation backup, List<Reservation> members) {
        ReservationRequest request = Requests.getEffective(backup);
        if (!request.hasDiverseFrom()) {
            return -1;
        }
        Reservation booked = relations
                .log()
                .findReservation(StoreKeys.createReservationKey(backup.getCustomer(), request.getDiverseFrom()));
        String primaryId = booked == null
                ? request.getDiverseFrom()
                : relations.findSuccessor(booked).getRequestId();
        return Iterables.indexOf(
                members,
                member -> member.getRequestId().equals(primaryId)
                        || member.getRequest().getReplaces().equals(primaryId));
    }

    void start() {
        members.forEach(coordinator::addOperation);
        startRound();
    }

    private void startRound() {
        roundStartMs = coordinator.getMonotonicMs();
        advance();
    }

    private void advance() {
        int round = roundCount;
        for (Member member : members.stream()
                .filter(member -> member.isReady() && !member.sequential)
                .toList()) {
            if (round == roundCount) {
                startMember(member);
            }
        }
        if (round == roundCount && members.stream().allMatch(member -> member.setup == null)) {
            members.stream().filter(Member::isReady).findFirst().ifPresentOrElse(this::startMember, this::decideGroup);
        }
    }

    private void countVote() {
        lastVoteMs = coordinator.getMonotonicMs();
        if (++voteCount > maxVoteCount) {
            maxVoteCount = voteCount;
            deadline.recordProgress();
        }
    }

    private void startMember(Member member) {
        RequestResolver resolver = coordinator.getResolver();
        try {
            Route primaryRoute = member.primary == null
                    ? resolver.findPrimaryRoute(member.reservation)
                    : Relations.getRoute(
                            Objects.requireNonNull(member.primary.vote).accepted.build());
            member.setup = new MemberSetup(
                    member, resolver.createRouteSearch(member.reservation, primaryRoute, member.hasBackup));
        } catch (InvalidInputException e) {
            refuseByOrigin(member, Refusal.Reason.NO_ROUTE, String.valueOf(e.getMessage()));
            return;
        }
        coordinator.startNegotiation(member.setup);
    }

    /** Returns whether {@code member} is held on {@code linkId}, and the directory has a route for it without that link. */
    private boolean canAvoidLink(Member member, String linkId) {
        Attempt attempt = member.vote == null ? null : member.vote.local.attempt();
        return attempt != null
                && attempt.getLinksList().contains(linkId)
                && member.reservation.getPathCount() == 0
                && coordinator
                                .getState()
                                .getConfig()
                                .getRouter()
                                .findRoute(
                                        attempt.getDomainsList().getLast(),
                                        Exclusions.NONE.withLink(linkId),
                                        _ -> true,
                                        coordinator.getEnvironment().getRandom())
                        != null;
    }

    private Siblings.Builder listSiblings() {
        return Siblings.newBuilder()
                .addAllSequences(members.stream()
                        .map(member -> member.vote)
                        .filter(Objects::nonNull)
                        .map(vote -> vote.local.attempt().getSequence())
                        .toList());
    }

    private void moveToFront(Member member) {
        members.remove(member);
        members.addFirst(member);
        members.forEach(other -> other.sequential = true);
        if (member.primary != null) {
            moveToFront(member.primary);
        }
    }

    private void restartAfterBackoff(Member cause) {
        long nowMs = coordinator.getMonotonicMs();

        abortMembers();
        // Only the member that met the race goes first, so that the group holds nothing until that race is over.
        if (reorderCount == 0) {
            moveToFront(cause);
        }
        long windowMs = Math.min(MAX_BACKOFF_WINDOW_MS, Math.max(MIN_BACKOFF_MS, nowMs - roundStartMs) * roundCount);
        int round = roundCount;
        coordinator
                .getScheduler()
                .schedule(
                        MIN_BACKOFF_MS
                                + coordinator.getEnvironment().getRandom().nextLong(windowMs),
                        () -> {
                            if (round == roundCount) {
                                startRound();
                            }
                        });
    }

    private void abortMembers() {
        roundCount++;
        voteCount = 0;
        lenders.clearHolds();
        for (Member member : members) {
            if (member.setup != null) {
                member.setup.cancel();
            } else if (member.vote != null) {
                coordinator.getParticipant().sendFromOrigin(member.vote.local, Signal.Type.ABORT);
            }
            member.setup = null;
            member.vote = null;
        }
    }

    private void decideGroup() {
        Reservation first = members.getFirst().reservation;
        Group group = Objects.requireNonNull(coordinator
                        .getLog()
                        .findGroup(StoreKeys.createGroupKey(first.getCustomer(), first.getGroupId())))
                .toBuilder()
                .addAllDecidedSequences(listSiblings().getSequencesList())
                .build();
        // Each receipt lists the sequences, as offsets of at most 4 bytes.
        long byteCount = group.getSerializedSize() + 4L * group.getDecidedSequencesCount() * members.size();
        for (Member member : members) {
            Vote vote = Objects.requireNonNull(member.vote);
            // The commit record repeats the offers, and its receipt the request.
            byteCount += 2L
                            * coordinator
                                    .getRelations()
                                    .createRecord(vote.accepted
                                            .clone()
                                            .setPhase(Reservation.Phase.COMMITTING)
                                            .build())
                                    .build()
                                    .getSerializedSize()
                    + 2L * vote.local.key().size()
                    + vote.offers.stream().mapToInt(Offer::getSerializedSize).sum();
        }
        if (byteCount > LeaderLog.MAX_ATOMIC_BYTES) {
            refuseByOrigin(
                    members.getFirst(),
                    Refusal.Reason.POLICY,
                    "the group needs " + byteCount + " bytes in one log entry; split it");
            return;
        }
        roundCount++;
        coordinator.getLog().appendAtomically(() -> {
            coordinator.getLog().append(LogRecord.newBuilder().setGroup(group));
            // A root is decided before the extensions that it lists.
            members.stream()
                    .sorted(Comparator.comparing(
                            member -> !member.reservation.getRootRequestId().isEmpty()))
                    .forEach(member -> {
                        Vote vote = Objects.requireNonNull(member.vote);
                        coordinator.decideAttempt(member, vote.local, vote.offers, vote.accepted);
                    });
        });
        coordinator.getLog().runWhenAllDurable(permit::release);
    }

    private void refuseByOrigin(Member member, Refusal.Reason reason, String detail) {
        refuseGroup(
                member,
                coordinator.createRefused(
                        member.reservation,
                        Refusal.newBuilder().setReason(reason).setDetail(detail)),
                true);
    }

    private void refuseGroup(Member cause, Reservation refused, boolean byOrigin) {
        abortMembers();
        Refusal.Builder refusal = Refusal.newBuilder()
                .setReason(Refusal.Reason.POLICY)
                .setRule(Limits.GROUP_RULE)
                .setDetail("the group was refused because " + refused.getRequestId() + " was");
        coordinator
                .getLog()
                .appendAtomically(() -> members.forEach(member -> {
                    Reservation outcome =
                            member == cause ? refused : coordinator.createRefused(member.reservation, refusal);
                    coordinator.removeOperation(member);
                    coordinator
                            .appendRefusal(outcome, member != cause || byOrigin)
                            .runWhenDurable(() -> member.notifyListeners(outcome));
                }));
        coordinator.getLog().runWhenAllDurable(permit::release);
    }
}
