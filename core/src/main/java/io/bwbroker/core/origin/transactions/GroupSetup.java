package io.bwbroker.core.origin.transactions;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.RouteMetric;
import io.bwbroker.core.origin.attempts.Deadline;
import io.bwbroker.core.origin.attempts.HeldAttempt;
import io.bwbroker.core.origin.attempts.Offers;
import io.bwbroker.core.origin.flow.RequestQueue;
import io.bwbroker.core.origin.negotiation.QuotedLoads;
import io.bwbroker.core.origin.negotiation.ReplacedLoads;
import io.bwbroker.core.origin.negotiation.Setup;
import io.bwbroker.core.origin.requests.Diversity;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.origin.routing.RouteSearch;
import io.bwbroker.core.state.Job;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.PlannedLoad;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Siblings;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of a transaction with a group: it holds every member. The members are held in parallel. Those that meet other
 * holds, or need the capacity of a reservation that a sibling replaces, are then held one at a time with a list of their siblings, so
 * that a domain can tell the group's own load from a race.
 *
 * <p>In a race only the oldest group holds. A younger one gives up its holds and repeats a dry run, which probes its members with the
 * load of those before them. That refuses any number of groups at once when they no longer fit. See journal/decisions/groups.md.
 */
final class GroupSetup {
    /** How often a member that found no capacity beside its siblings is moved ahead of them, without a gain from the last order. */
    private static final int MAX_REORDER_COUNT = 3;

    /** The progress of one member in the present round. */
    private static final class Slot {
        final Transaction.Member member;

        final List<Slot> primaries = new ArrayList<>();

        boolean hasBackup;
        boolean sequential;

        @Nullable
        MemberSetup setup;

        /** The attempt that is held or, during a dry run, probed. */
        @Nullable
        LocalAttempt local;

        /** Whether a hold could take the route of the dry run. */
        boolean planned;

        Slot(Transaction.Member member) {
            this.member = member;
        }

        boolean isReady() {
            return setup == null && local == null && primaries.stream().allMatch(primary -> primary.local != null);
        }
    }

    private final class MemberSetup extends Setup {
        private final Slot slot;
        private final AttemptContext attemptContext;
        private boolean siblingsCanMove;
        /** Set if the refusal of a quote has excluded a route that replaced reservations might free capacity on. */
        private boolean replacedLoadCanHelp;

        MemberSetup(Slot slot, RouteSearch search) {
            super(
                    GroupSetup.this.transactions.negotiations,
                    slot.member.reservation,
                    search,
                    GroupSetup.this.permit,
                    GroupSetup.this.deadline);
            this.slot = slot;
            AttemptContext.Builder context = AttemptContext.newBuilder();
            this.attemptContext = (slot.sequential ? context.setSiblings(listSiblings()) : context).build();
        }

        @Override
        protected AttemptContext getAttemptContext() {
            return attemptContext;
        }

        @Override
        protected LocalAttempt addReplacedAttempts(LocalAttempt attempt) {
            LocalAttempt local = firstHops.addToAttempt(attempt);
            if (!slot.sequential) {
                return local;
            }
            // A replacement adds less than its own load, so a dry run with replaced reservations errs toward holding.
            return dryRun && replacedLoads.isEmpty()
                    ? addPlannedLoads(local)
                    : replacedLoads.addReplacedAttempts(local);
        }

        @Override
        protected boolean isDryRun() {
            return dryRun && slot.sequential;
        }

        @Override
        protected void observeRefusal(Refusal refusal) {
            replacedLoadCanHelp |= needsReplacedLoad(refusal);
            siblingsCanMove |= refusal.getRule().equals(Limits.GROUP_RULE)
                    && slots.stream().anyMatch(sibling -> canAvoidLink(sibling, refusal.getLink()));
        }

        @Override
        protected void onAttemptSignal(Signal signal) {
            boolean contended = signal.getType() == Signal.Type.QUEUED
                    || signal.getType() == Signal.Type.BUSY
                    || (signal.getType() == Signal.Type.OVERLOADED && !signal.getMayWait());
            if (isDryRun()
                    || !(contended || needsReplacedLoad(signal.getRefusal()))
                    || (slot.sequential && mayWait(signal))) {
                super.onAttemptSignal(signal);
            } else if (slot.sequential) {
                giveWay();
            } else {
                dryRun |= contended;
                retrySequentially();
            }
        }

        /** Refusals count as progress, but must not keep the holds of the siblings. In the next round this member precedes them. */
        @Override
        protected void checkAttempts(long nowMs) {
            if (voteCount > 0
                    && nowMs - lastVoteMs >= 2 * Limits.DEADLINE_MS
                    && !GroupSetup.this.deadline.isDelayed(nowMs)) {
                moveToFront(slot);
                restartAfter(0);
            } else {
                super.checkAttempts(nowMs);
            }
        }

        @Override
        protected void finishHeld(HeldAttempt vote) {
            slot.setup = null;
            slot.local = vote.local();
            slot.member.vote = vote;
            replacedLoads.recordHold(vote.local());
            countVote();
            advance();
        }

        @Override
        protected void finishDryRun(LocalAttempt local, Signal answer) {
            boolean clear = answer.getType() == Signal.Type.CLEAR;
            blocked |= !clear && !answer.getMayWait();
            slot.local = local;
            // The hold may take another route, so no backup may be held yet.
            slots.stream().filter(other -> other.primaries.contains(slot)).forEach(backup -> backup.sequential = true);
            slot.planned = clear
                    ? Offers.areAcceptable(reservation, answer.getOffersList())
                    : !Requests.getEffective(reservation).hasMaxPriceMicros();
            if (blocked && slots.stream().noneMatch(Slot::isReady)) {
                giveWay();
            } else {
                cancel();
                slot.setup = null;
                advance();
            }
        }

        @Override
        protected void finishRefused(Reservation refused, boolean byOrigin) {
            if (replacedLoadCanHelp) {
                retrySequentially();
            } else if (siblingsCanMove && !RerouteFailures.isTransient(refused.getRefusal()) && countReorder()) {
                moveToFront(slot);
                restartAfter(0);
                // With replaced reservations, only holds show whether the new order fits.
                dryRun = replacedLoads.isEmpty();
            } else {
                transaction.refuse(slot.member, refused, byOrigin);
            }
        }

        /** The wait is bounded, because the siblings keep their holds meanwhile. */
        private boolean mayWait(Signal signal) {
            return signal.getMayWait()
                    && (voteCount == 0 || transactions.scheduler.getMonotonicMs() - lastVoteMs < Limits.DEADLINE_MS);
        }

        private boolean needsReplacedLoad(Refusal refusal) {
            return !slot.sequential
                    && refusal.getReason() == Refusal.Reason.CAPACITY
                    && replacedLoads.hasLoadOnLink(reservation, refusal.getLink());
        }

        private void retrySequentially() {
            cancel();
            slot.setup = null;
            slot.sequential = true;
            advance();
        }

        private void giveWay() {
            long nowMs = transactions.scheduler.getMonotonicMs();
            if (hasExpired(nowMs)) {
                checkProgress(nowMs);
            } else {
                restartAfter(getProbeIntervalMs(nowMs));
            }
        }
    }

    private final Transactions transactions;
    private final Transaction transaction;
    private final Group group;
    private final RequestQueue.Permit permit;
    /** In the order in which they are held. */
    private final List<Slot> slots = new ArrayList<>();

    private final ReplacedLoads replacedLoads;
    private final Diversity diversity;
    private final GroupFirstHops firstHops;
    private final CostSearch costSearch;
    /** Shared by the members, so the progress of one counts for all. */
    private final Deadline deadline;

    /** Whether the sequential members are being probed. */
    private boolean dryRun;
    /** Whether the dry run has found an older request in the way. */
    private boolean blocked;

    /** The most members that one round has held. Holding fewer again is no progress. */
    private int maxVoteCount;

    private int voteCount;
    private long lastVoteMs;
    private int roundCount;

    /** The round in which a job is starting members or preparing the decision, or -1. */
    private int pausedRound = -1;

    private int reorderCount;

    /** The most members that had a route when one was refused, since the first change of their order. */
    private long maxRoutedCount;

    GroupSetup(
            Transactions transactions,
            Transaction transaction,
            Group group,
            RequestQueue.Permit permit,
            long arrivalMs) {
        this.transactions = transactions;
        this.transaction = transaction;
        this.group = group;
        this.permit = permit;
        this.deadline = transactions.negotiations.createDeadline(arrivalMs, transaction::restartNegotiation);
        for (Transaction.Member member : transaction.getMembers()) {
            member.reservation =
                    member.reservation.toBuilder().setArrivalMs(arrivalMs).build();
            slots.add(new Slot(member));
        }
        List<Reservation> reservations =
                slots.stream().map(slot -> slot.member.reservation).toList();
        this.firstHops = new GroupFirstHops(transactions.state, transactions.sequences, reservations);
        this.replacedLoads = new ReplacedLoads(
                transactions.state,
                transactions.resolver,
                reservations,
                transactions.feeds.listReservations(
                        group.getCustomer(), reservations.getFirst().getFreedRequestIdsList()));
        this.diversity = new Diversity(transactions.feeds, reservations, group.getReleasedRequestIdsList());
        this.costSearch = new CostSearch(
                transactions.log,
                transactions.scheduler,
                transactions.feeds,
                transactions.resolver,
                transactions.negotiations,
                transaction,
                group,
                diversity,
                permit,
                deadline,
                this::advance);
    }

    void start() {
        int round = roundCount;
        Job job = new Job(transactions.scheduler, () -> round == roundCount);
        job.addSteps(
                slots.stream()
                        .filter(slot -> Diversity.mayHavePrimaries(slot.member.reservation))
                        .toList(),
                this::linkPrimaries);
        job.start(this::advance);
    }

    /** A backup follows its primary, if that is among the members. */
    private void linkPrimaries(Slot slot) {
        for (Reservation primary : diversity.listPrimaries(slot.member.reservation)) {
            Slot primarySlot = slots.get(diversity.getMembers().indexOf(primary));
            // Backups of a released primary can name each other. They are diverse whichever is routed first.
            if (!Iterables.contains(
                    Traverser.<Slot>forGraph(other -> other.primaries).breadthFirst(primarySlot), slot)) {
                slot.primaries.add(primarySlot);
                primarySlot.hasBackup = true;
            } else if (!primarySlot.primaries.contains(slot)) {
                primarySlot.primaries.add(slot);
                slot.hasBackup = true;
            }
        }
    }

    /** Starts the members that can start, or has the transaction decided if all are held. */
    private void advance() {
        int round = roundCount;
        if (pausedRound == round) {
            return;
        }
        List<Slot> ready = slots.stream()
                .filter(slot -> slot.isReady() && !slot.sequential)
                .toList();
        if (!ready.isEmpty()) {
            pausedRound = round;
            Job job = new Job(transactions.scheduler, () -> round == roundCount);
            job.addSteps(ready, (Slot slot) -> {
                if (round == roundCount && slot.isReady() && !slot.sequential) {
                    startMember(slot);
                }
            });
            job.start(() -> {
                if (round == roundCount) {
                    pausedRound = -1;
                    advance();
                }
            });
            return;
        }
        if (slots.stream().anyMatch(slot -> slot.setup != null)) {
            return;
        }
        if (dryRun && slots.stream().noneMatch(Slot::isReady)) {
            dryRun = false;
            clearPlan();
        }
        slots.stream().filter(Slot::isReady).findFirst().ifPresentOrElse(this::startMember, this::decideWithinLimits);
    }

    private void decideWithinLimits() {
        if (costSearch.checkVotes()) {
            int round = roundCount;
            pausedRound = round;
            new GroupDecision(transactions, transaction, group, () -> round == roundCount, /* conflictCount= */ 0)
                    .start();
        } else {
            abortHolds();
            costSearch.start();
        }
    }

    void cancel() {
        costSearch.cancel();
        abortHolds();
    }

    /** Also cancels a pending restart. */
    private void abortHolds() {
        roundCount++;
        voteCount = 0;
        replacedLoads.clearHolds();
        for (Slot slot : slots) {
            if (slot.setup != null) {
                slot.setup.cancel();
            } else if (slot.member.vote != null) {
                transactions.participant.sendFromOrigin(slot.member.vote.local(), Signal.Type.ABORT);
            }
            slot.setup = null;
            slot.member.vote = null;
        }
        clearPlan();
    }

    private void clearPlan() {
        blocked = false;
        for (Slot slot : slots) {
            slot.planned = false;
            slot.local = slot.member.vote == null ? null : slot.local;
        }
    }

    private void restartAfter(long delayMs) {
        abortHolds();
        dryRun = true;
        slots.forEach(slot -> slot.sequential = true);
        int round = roundCount;
        transactions.scheduler.schedule(delayMs, () -> {
            if (round == roundCount) {
                advance();
            }
        });
    }

    private void countVote() {
        lastVoteMs = transactions.scheduler.getMonotonicMs();
        if (++voteCount > maxVoteCount) {
            maxVoteCount = voteCount;
            deadline.recordProgress();
        }
    }

    private void startMember(Slot slot) {
        RequestResolver resolver = transactions.resolver;
        Reservation reservation = slot.member.reservation;
        try {
            List<Route> primaryRoutes = slot.primaries.stream()
                    .map(primary -> Objects.requireNonNull(primary.local).attempt())
                    .map(primary -> new Route(primary.getDomainsList(), primary.getLinksList()))
                    .toList();
            RouteSearch search = resolver.createRouteSearch(reservation, diversity, primaryRoutes, slot.hasBackup);
            Route plannedRoute = costSearch.findPlannedRoute(reservation.getRequestId());
            if (plannedRoute != null) {
                search.setFirstRoute(plannedRoute);
            }
            slot.setup = new MemberSetup(slot, search);
        } catch (InvalidInputException e) {
            transaction.refuseByOrigin(slot.member, Refusal.Reason.NO_ROUTE, "", String.valueOf(e.getMessage()));
            return;
        }
        transactions.negotiations.startNegotiation(slot.setup);
    }

    /** Returns whether {@code slot} is on {@code linkId}, and the directory has a route for it without that link. */
    private boolean canAvoidLink(Slot slot, String linkId) {
        Attempt attempt = slot.local == null ? null : slot.local.attempt();
        return attempt != null
                && attempt.getLinksList().contains(linkId)
                && !RequestResolver.hasFixedPath(slot.member.reservation)
                && transactions
                                .state
                                .getConfig()
                                .getRouter()
                                .findRoute(
                                        attempt.getDomainsList().getLast(),
                                        Exclusions.NONE.withLink(linkId),
                                        RouteMetric.FEWEST_DOMAINS,
                                        transactions.environment.getRandom())
                        != null;
    }

    private Siblings.Builder listSiblings() {
        return Siblings.newBuilder()
                .addAllSequences(slots.stream()
                        .flatMap(slot -> Stream.ofNullable(slot.member.vote))
                        .map(vote -> vote.local().attempt().getSequence())
                        .toList());
    }

    /** Returns {@code local} with the planned loads on its links, as far as its context can take them. */
    private LocalAttempt addPlannedLoads(LocalAttempt local) {
        List<String> links = ReplacedLoads.createLoad(local.attempt()).getLinksList();
        List<PlannedLoad> loads = new ArrayList<>();
        for (Slot slot : slots) {
            if (slot.planned) {
                Allocation sibling = ReplacedLoads.createLoad(
                        Objects.requireNonNull(slot.local).attempt());
                PlannedLoad load = PlannedLoad.newBuilder()
                        .addAllLinks(sibling.getLinksList().stream()
                                .filter(links::contains)
                                .toList())
                        .setMbps(sibling.getMbps())
                        .setStartS(sibling.getStartS())
                        .setEndS(sibling.getEndS())
                        .build();
                loads.add(load);
            }
        }
        return QuotedLoads.addPlannedLoads(local, loads);
    }

    /** Returns whether another order of the members may be tried. One that has routed more members than any before is not counted. */
    private boolean countReorder() {
        long routedCount = slots.stream().filter(slot -> slot.local != null).count();
        if (reorderCount > 0 && routedCount > maxRoutedCount) {
            maxRoutedCount = routedCount;
            return true;
        }
        return reorderCount++ < MAX_REORDER_COUNT;
    }

    private void moveToFront(Slot slot) {
        slots.remove(slot);
        slots.addFirst(slot);
        slot.primaries.forEach(this::moveToFront);
    }
}
