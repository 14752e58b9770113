package io.bwbroker.core.origin.calls;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.attempts.Operation;
import io.bwbroker.core.origin.attempts.Sequences;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.RequestSyntax;
import io.bwbroker.core.origin.flow.FlowControl;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.origin.flow.RequestQueue;
import io.bwbroker.core.origin.negotiation.PlanQuoter;
import io.bwbroker.core.origin.releases.PendingReleases;
import io.bwbroker.core.origin.releases.Release;
import io.bwbroker.core.origin.releases.Releases;
import io.bwbroker.core.origin.requests.GroupSize;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.origin.transactions.OpenOperations;
import io.bwbroker.core.origin.transactions.Transactions;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Draft;
import io.bwbroker.core.state.Job;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.PendingBorders;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the calls about groups of reservations. */
public record GroupHandler(
        LeaderLog log,
        DomainState state,
        Scheduler scheduler,
        Feeds feeds,
        RequestResolver resolver,
        FlowControl flowControl,
        Sequences sequences,
        PlanQuoter planQuoter,
        Releases releases,
        PendingReleases pendingReleases,
        Transactions transactions,
        OpenOperations operations,
        CustomerHandler customers) {
    /** A call's parameters, normalized. {@code group} has only the IDs of {@code requests}. */
    private record Submission(
            Group group,
            Map<String, ReservationRequest> requests,
            Map<String, FeedRevision> revisions,
            PlanSelector plans) {
        /** Returns the request IDs by which the call names the feeds that it changes. */
        List<String> listReferencedIds() {
            return Stream.concat(
                            revisions.keySet().stream(),
                            requests.values().stream()
                                    .flatMap(request -> Stream.ofNullable(RequestSyntax.findReferencedId(request))))
                    .distinct()
                    .toList();
        }
    }

    /** {@code requests} are by request ID and {@code revisions} by feed ID, in the order of the body. */
    public void reserve(
            String customer,
            String groupId,
            Map<String, ReservationRequest> requests,
            Map<String, FeedRevision> revisions,
            PendingCall<GroupStatus> call) {
        Identifiers.checkRequestId("group_id", groupId);
        InvalidInputException.checkRange(
                "number of reservations", requests.size(), revisions.isEmpty() ? 1 : 0, Limits.MAX_GROUP_SIZE);
        InvalidInputException.checkRange("number of revisions", revisions.size(), 0, Limits.MAX_GROUP_SIZE);
        Map<String, ReservationRequest> normalized = new LinkedHashMap<>();
        requests.forEach((requestId, request) -> GroupPlan.runForElement("reservations", requestId, () -> {
            Identifiers.checkRequestId("request_id", requestId);
            normalized.put(requestId, RequestSyntax.normalizeBooking(request));
        }));
        Map<String, FeedRevision> normalizedRevisions = new LinkedHashMap<>();
        revisions.forEach((feedId, revision) -> GroupPlan.runForElement("revisions", feedId, () -> {
            Identifiers.checkRequestId("feed_id", feedId);
            normalizedRevisions.put(feedId, RequestSyntax.normalizeRevision(revision));
        }));
        submit(customer, groupId, normalized, normalizedRevisions, call);
    }

    public void getGroup(String customer, String groupId, PendingCall<GroupStatus> call) {
        Identifiers.checkRequestId("group_id", groupId);
        answerStored(customer, groupId, call);
    }

    /** As {@link #reserve}, for normalized parameters. */
    void submit(
            String customer,
            String groupId,
            Map<String, ReservationRequest> requests,
            Map<String, FeedRevision> revisions,
            PendingCall<GroupStatus> call) {
        Submission submission = new Submission(
                Group.newBuilder()
                        .setCustomer(customer)
                        .setGroupId(groupId)
                        .addAllRequestIds(requests.keySet())
                        .build(),
                requests,
                revisions,
                new PlanSelector(scheduler, resolver, planQuoter));
        loadAndStart(submission, call);
    }

    void answerStored(String customer, String groupId, PendingCall<GroupStatus> call) {
        ByteString key = StoreKeys.createGroupKey(customer, groupId);
        customers.load(key, call, () -> {
            checkMembersRecovered(key);
            Group group = log.findGroup(key);
            if (group == null) {
                throw new InvalidInputException(
                        Reply.Kind.NOT_FOUND,
                        getKind(groupId) + "_id",
                        "this origin has no " + getKind(groupId) + " " + groupId);
            }
            feeds.prefetch(
                    customer,
                    Stream.concat(
                                    group.getRequestIdsList().stream(),
                                    group.getChangesList().stream().map(FeedChange::getRequestId))
                            .toList(),
                    call,
                    () -> call.runHandler(() -> {
                        if (listMembers(group).size() < group.getRequestIdsCount()) {
                            throw new InvalidInputException(
                                    Reply.Kind.NOT_FOUND,
                                    getKind(groupId) + "_id",
                                    "this origin has lost members of " + groupId + "; repeat its request");
                        }
                        answerAfter(group, operations::findUncertainOperation, call);
                    }));
        });
    }

    private void loadAndStart(Submission submission, PendingCall<GroupStatus> call) {
        // The quotes that may have preceded this set a handler of their own.
        call.onTimeout(() -> call.runHandler(() -> answerPending(submission, call)));
        List<String> requestIds = new ArrayList<>(submission.requests.keySet());
        requestIds.addAll(submission.listReferencedIds());
        feeds.prefetch(
                submission.group.getCustomer(),
                requestIds,
                call,
                () -> customers.load(
                        createKey(submission.group),
                        call,
                        () -> startOrJoin(submission, call, /* conflictCount= */ 0)));
    }

    private void startOrJoin(Submission submission, PendingCall<GroupStatus> call, int conflictCount) {
        String customer = submission.group.getCustomer();
        Runnable retry = () -> loadAndStart(submission, call);
        Draft draft =
                new Draft(log, scheduler, call::isOpen, conflictCount, count -> startOrJoin(submission, call, count));
        // A call that occupies the window must not wait behind the plans of those that have yet to queue.
        draft.setOwner(call.hasPermit() ? call : customer);
        draft.setErrorHandler(call::runHandler);
        draft.addStep(() -> {
            Group stored = findRepeated(submission);
            if (stored != null) {
                draft.cancel();
                answerAfter(stored, this::findPendingOperation, call);
            } else if (mayReturnMembers(submission)) {
                checkMembersRecovered(createKey(submission.group));
            }
        });
        List<String> referencedIds = submission.listReferencedIds();
        GroupSize.addFeedChecks(draft, feeds, customer, referencedIds);
        draft.addSteps(referencedIds, (String id) -> {
            if (customers.awaitRecoveredMembers(customer, id, call, retry)) {
                draft.cancel();
            }
        });
        draft.addStep(() -> {
            if (!admitBeforePlan(submission, call, retry)) {
                draft.cancel();
            }
        });
        GroupPlan plan = new GroupPlan(state, log, feeds, resolver, sequences, submission.group, submission.plans);
        draft.addStep(() -> plan.setDigest(computeDigest(submission)));
        plan.addSteps(draft, submission.requests, submission.revisions);
        List<Reservation> releasing = new ArrayList<>();
        draft.addStep(() -> {
            if (plan.getMembers().isEmpty()) {
                plan.checkSize();
                transactions.stageChanges(draft, plan.getGroup(), releasing);
            } else {
                transactions.stageRequests(draft, plan.getGroup(), plan.getMembers());
                // The records have computed the sizes of the members.
                draft.addStep(plan::checkSize);
            }
        });
        draft.start(() -> publishPlan(submission, plan, draft, releasing, call));
    }

    /** Returns false if it has queued or shed {@code call}, which then costs no plan. */
    private boolean admitBeforePlan(Submission submission, PendingCall<GroupStatus> call, Runnable retry) {
        PurchaseEstimate estimate = new PurchaseEstimate(
                feeds, submission.group.getCustomer(), submission.requests.values(), submission.revisions);
        List<Reservation> members = estimate.getMembers();
        // The window can fill while a large group is planned.
        boolean needsPermit = (members.size() > Job.PAGE_SIZE && !estimate.changesFeed())
                || members.stream().anyMatch(flowControl::isWindowFull);
        return !needsPermit || estimate.hasUndecidedChange() || flowControl.admitUnplannedGroup(call, members, retry);
    }

    private boolean mayReturnMembers(Submission submission) {
        PendingBorders borders = new PendingBorders(state, log);
        return !submission.revisions.isEmpty()
                || submission.requests.values().stream()
                        .anyMatch(request -> borders.mayReturnCommit(request.getDestination(), request.getPath()));
    }

    /** Discards {@code draft} if the call must wait. */
    private void publishPlan(
            Submission submission,
            GroupPlan plan,
            Draft draft,
            List<Reservation> releasing,
            PendingCall<GroupStatus> call) {
        Runnable retry = () -> loadAndStart(submission, call);
        Group group = plan.getGroup();
        List<Reservation> members = plan.getMembers();
        if (members.stream().anyMatch(member -> customers.awaitOtherChange(member, call, retry))
                || group.getChangesList().stream()
                        .anyMatch(change ->
                                customers.awaitOtherChange(group.getCustomer(), change.getFeedId(), call, retry))
                || submission.plans.awaitQuotes(call, retry)) {
            return;
        }
        call.releaseQuotePermit();
        if (members.isEmpty() && log.isBacklogHalfFull()) {
            call.fail(Reply.Kind.OVERLOADED, "the origin has too many changes in progress; nothing was recorded");
            return;
        } else if (members.isEmpty()) {
            call.releasePermits();
            transactions.publishChanges(draft, group, releasing);
        } else {
            RequestQueue.Permit permit = flowControl.admitGroup(call, members, retry);
            if (permit == null) {
                return;
            }
            transactions.publishRequests(draft, group, members, permit, call.getStartMs());
        }
        answerAfter(group, this::findPendingOperation, call);
    }

    /**
     * Returns the stored group, if it has every member and revision of {@code submission}, or a write-off has ended it.
     *
     * @throws InvalidInputException if the group's ID or that of a member was used with other parameters
     */
    private @Nullable Group findRepeated(Submission submission) {
        Group group = submission.group;
        Group stored = log.findGroup(createKey(group));
        List<Reservation> existing = listMembers(group);
        for (Reservation member : existing) {
            if (stored == null || !member.getGroupId().equals(group.getGroupId())) {
                throw new InvalidInputException(
                        Reply.Kind.PARAMETER_MISMATCH,
                        "request_id",
                        member.getRequestId() + " was used outside this group");
            }
            RequestSyntax.checkRepetition(
                    member, Objects.requireNonNull(submission.requests.get(member.getRequestId())));
        }
        if (stored == null) {
            return null;
        }
        if (!hasSameContent(stored, submission)) {
            throw new InvalidInputException(
                    Reply.Kind.PARAMETER_MISMATCH,
                    getKind(group.getGroupId()) + "_id",
                    group.getGroupId() + " was used with other "
                            + (submission.revisions.isEmpty() ? "reservations" : "parameters"));
        }
        boolean complete = existing.size() == submission.requests.size()
                && stored.getChangesCount() == submission.revisions.size()
                && listMembers(stored).size() == stored.getRequestIdsCount();
        return complete || listMembers(stored).stream().anyMatch(Reservation::getNeverConfirmed) ? stored : null;
    }

    /** @throws InvalidInputException if a receipt or deposit shows the group with {@code key}, and a neighbour may yet return a missing member */
    private void checkMembersRecovered(ByteString key) {
        if (state.getHeaderView().getRecovery().getScansCount() == 0) {
            return;
        }
        Group group = Objects.requireNonNullElse(
                log.findGroup(key), Deposits.getRow(log::find, key).getGroup());
        if (listMembers(group).size() < group.getRequestIdsCount()) {
            throw new InvalidInputException(
                    Reply.Kind.UNAVAILABLE,
                    "",
                    state.getDomainId() + " has not yet recovered every member of " + group.getGroupId());
        }
    }

    /** A group that a recovery has rebuilt lacks its revisions, and has an empty request ID for each member that has not returned. */
    private boolean hasSameContent(Group stored, Submission submission) {
        if (!stored.getDigest().isEmpty() || !submission.revisions.isEmpty()) {
            return stored.getDigest().equals(computeDigest(submission));
        }
        return stored.getRequestIdsCount() == submission.requests.size()
                && stored.getRequestIdsList().stream()
                        .allMatch(id -> id.isEmpty() || submission.requests.containsKey(id));
    }

    private ByteString computeDigest(Submission submission) {
        Map<String, FeedRevision> revisionsByFeedId = new HashMap<>();
        submission.revisions.forEach((requestId, revision) -> {
            Reservation member = feeds.findReservation(submission.group.getCustomer(), requestId);
            revisionsByFeedId.put(member == null ? requestId : Reservations.getFeedId(member), revision);
        });
        return Revisions.computeDigest(submission.requests.keySet(), revisionsByFeedId);
    }

    /** Answers once {@code findOperation} returns null for every member. */
    private void answerAfter(
            Group group, Function<Reservation, @Nullable Operation> findOperation, PendingCall<GroupStatus> call) {
        Stream<Supplier<@Nullable Operation>> members = group.getRequestIdsList().stream()
                .map(requestId -> () -> {
                    Reservation member = feeds.findReservation(group.getCustomer(), requestId);
                    return member == null ? null : findOperation.apply(member);
                });
        Stream<Supplier<@Nullable Operation>> groupReleases = group.getReleasedRequestIdsList().stream()
                .map(requestId -> () -> findRelease(group.getCustomer(), requestId));
        Stream<Supplier<@Nullable Operation>> recoveredFeeds = group.getChangesList().stream()
                .map(change -> () -> findRecoveredCommit(group.getCustomer(), change.getRequestId()));
        Operation.awaitAll(
                Streams.concat(members, groupReleases, recoveredFeeds).toList(),
                call,
                () -> call.succeedWithRows(() -> createStatus(group)));
    }

    /** The answer shows the whole feed of {@code requestId}, in which a recovered reservation reads as pending until it is acknowledged again. */
    private @Nullable Operation findRecoveredCommit(String customer, String requestId) {
        Reservation member =
                state.getHeaderView().getRecoveredCount() == 0 ? null : feeds.findFeedMember(customer, requestId);
        if (member == null) {
            return null;
        }
        return Reservations.wasConfirmed(member)
                ? operations.resumeRecoveredMembers(feeds.getFeed(member))
                : operations.findUncertainOperation(member);
    }

    /** Returns what the release of a group's {@code requestId} waits for: its page, or its path unless that has stalled. */
    private @Nullable Operation findRelease(String customer, String requestId) {
        Reservation released = feeds.findReservation(customer, requestId);
        if (released != null && Reservations.isBooked(released)) {
            return pendingReleases.resumeFeed(customer, Reservations.getFeedId(released));
        }
        if (released != null) {
            // The job that starts the releases may have yet to reach it.
            releases.resumeRelease(released);
        }
        Release release = releases.findRelease(StoreKeys.createReservationKey(customer, requestId));
        return release != null && release.isProgressing() ? release : null;
    }

    private GroupStatus createStatus(Group group) {
        List<Reservation> members = listMembers(group);
        AnswerFeeds answerFeeds = new AnswerFeeds(feeds);
        GroupStatus.Builder status = GroupStatus.newBuilder()
                .setGroupId(group.getGroupId())
                .addAllReservations(Lists.transform(members, answerFeeds::addLists));
        if (members.stream().allMatch(Reservations::wasConfirmed)) {
            List<Reservation> released = feeds.listReleased(group);
            status.setCostMicros(members.stream().mapToLong(this::getCostMicros).sum()
                    - released.stream()
                            .mapToLong(old -> old.getGroupRelease().getCreditMicros())
                            .sum());
            // A recovered group has no changes until its retry, but its members and releases name their feeds.
            Map<String, Reservation> membersByFeedId = new LinkedHashMap<>();
            Stream.concat(
                            group.getChangesList().stream()
                                    .flatMap(change -> Stream.ofNullable(
                                            feeds.findFeedMember(group.getCustomer(), change.getRequestId()))),
                            Stream.concat(members.stream().filter(Reservation::hasIntent), released.stream()))
                    .forEach(member -> membersByFeedId.putIfAbsent(Reservations.getFeedId(member), member));
            membersByFeedId.values().stream()
                    .flatMap(member -> Stream.ofNullable(answerFeeds.findFeed(member)))
                    .forEach(feed -> status.addFeeds(feed.toStatus()));
        }
        status.addAllFeeds(answerFeeds.listOmitted());
        return status.build();
    }

    /** A replacement of format version 2 lacks {@code replaced_credit_micros}. */
    private long getCostMicros(Reservation member) {
        Reservation old = member.hasReplacedCreditMicros() ? null : feeds.findReplaced(member);
        return member.getTotalMicros()
                - (old == null ? member.getReplacedCreditMicros() : Reservations.sumCreditsMicros(old));
    }

    private void answerPending(Submission submission, PendingCall<GroupStatus> call) {
        Group stored = findRepeated(submission);
        if (stored != null) {
            answerAfter(stored, operations::findUncertainOperation, call);
        }
    }

    private @Nullable Operation findPendingOperation(Reservation member) {
        Operation uncertain = operations.findUncertainOperation(member);
        return uncertain != null ? uncertain : transactions.findMember(Reservations.createKey(member));
    }

    private List<Reservation> listMembers(Group group) {
        return listReservations(group, group.getRequestIdsList());
    }

    private List<Reservation> listReservations(Group group, List<String> requestIds) {
        return feeds.listReservations(group.getCustomer(), requestIds);
    }

    private static ByteString createKey(Group group) {
        return StoreKeys.createGroupKey(group.getCustomer(), group.getGroupId());
    }

    private static String getKind(String groupId) {
        return Revisions.isRevisionId(groupId) ? "revision" : "group";
    }
}
