package io.bwbroker.core.origin.calls;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.FeedPlanner;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.attempts.Sequences;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.RequestSyntax;
import io.bwbroker.core.origin.negotiation.ReplacedLoads;
import io.bwbroker.core.origin.requests.CostLimit;
import io.bwbroker.core.origin.requests.Diversity;
import io.bwbroker.core.origin.requests.GroupSize;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Job;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the requests and revisions of a group into the members and releases of its transaction. It throws {@link InvalidInputException}. */
final class GroupPlan {
    private final DomainState state;
    private final LeaderLog log;
    private final Sequences sequences;
    private final RequestResolver resolver;
    private final Feeds feeds;
    private final PlanSelector plans;
    private final Group.Builder group;
    private final List<Reservation> members = new ArrayList<>();
    /** The feeds that the confirmation writes, by ID. */
    private final Map<String, FeedState> changedFeeds = new HashMap<>();

    GroupPlan(
            DomainState state,
            LeaderLog log,
            Feeds feeds,
            RequestResolver resolver,
            Sequences sequences,
            Group submitted,
            PlanSelector plans) {
        this.plans = plans;
        this.state = state;
        this.log = log;
        this.sequences = sequences;
        this.resolver = resolver;
        this.feeds = feeds;
        this.group = submitted.toBuilder();
    }

    /** Adds to {@code job} the steps that plan what is missing: everything, or what no neighbour has returned in a recovery. */
    void addSteps(Job job, Map<String, ReservationRequest> requests, Map<String, FeedRevision> revisions) {
        addRequestSteps(job, requests);
        job.addStep(() -> {
            Group stored = log.findGroup(StoreKeys.createGroupKey(group.getCustomer(), group.getGroupId()));
            if (stored != null) {
                addRecovered(stored);
            }
            job.addSteps(revisions.entrySet(), (Map.Entry<String, FeedRevision> revision) -> {
                Runnable step = () -> addRevision(revision.getKey(), revision.getValue(), stored);
                if (Revisions.isRevisionId(group.getGroupId())) {
                    step.run();
                } else {
                    runForElement("revisions", revision.getKey(), step);
                }
            });
        });
        job.addStep(this::completeFirstMember);
    }

    private void completeFirstMember() {
        if (!members.isEmpty()) {
            members.set(
                    0,
                    members.getFirst().toBuilder()
                            .addAllLockedFeedIds(Lists.transform(group.getChangesList(), FeedChange::getFeedId))
                            .addAllFreedRequestIds(Lists.transform(
                                    ReplacedLoads.listFreed(
                                            members,
                                            feeds.listReservations(
                                                    group.getCustomer(), group.getReleasedRequestIdsList())),
                                    Reservation::getRequestId))
                            .build());
        }
        InvalidInputException.checkRange(
                "number of reservations", group.getRequestIdsCount(), 0, Limits.MAX_GROUP_SIZE);
    }

    void setDigest(ByteString digest) {
        group.setDigest(digest);
    }

    Group getGroup() {
        return group.build();
    }

    List<Reservation> getMembers() {
        return members;
    }

    /** Runs {@code action}, and names the element {@code id} of the body's array {@code arrayName} in its error. */
    static void runForElement(String arrayName, String id, Runnable action) {
        try {
            action.run();
        } catch (InvalidInputException e) {
            throw e.withPrefix(arrayName + "[" + id + "].");
        }
    }

    private void addRequestSteps(Job job, Map<String, ReservationRequest> requests) {
        List<Reservation> resolved = new ArrayList<>();
        job.addSteps(requests.entrySet(), (Map.Entry<String, ReservationRequest> request) -> {
            if (feeds.findReservation(group.getCustomer(), request.getKey()) == null) {
                runForElement(
                        "reservations",
                        request.getKey(),
                        () -> resolved.add(
                                resolver
                                        .resolveMember(group.getCustomer(), request.getKey(), request.getValue())
                                        .toBuilder()
                                        .setGroupId(group.getGroupId())
                                        .build()));
            }
        });
        job.addStep(() -> {
            members.addAll(resolver.assignBackups(resolved));
            Diversity diversity = new Diversity(feeds, members, List.of());
            job.addSteps(members, (Reservation member) -> checkMember(member, diversity));
        });
        job.addStep(this::checkGrowth);
    }

    private void checkMember(Reservation member, Diversity diversity) {
        runForElement("reservations", member.getRequestId(), () -> {
            checkConflicts(member);
            diversity.checkDepth(member);
            resolver.checkPaths(member);
        });
        Reservation referenced =
                feeds.findReservation(group.getCustomer(), RequestSyntax.findReferencedId(member.getRequest()));
        if (referenced != null) {
            changedFeeds.computeIfAbsent(member.getFeedId(), _ -> feeds.getFeed(referenced));
        }
    }

    private void checkGrowth() {
        changedFeeds.forEach((feedId, feed) -> RequestResolver.checkGrowth(
                "reservations",
                feed,
                members.stream()
                        .filter(member -> member.getFeedId().equals(feedId)
                                && !member.getRequest().hasReplaces())
                        .count()));
    }

    /** An extension starts where its leg ends now, so no sibling may change that leg. */
    private void checkConflicts(Reservation member) {
        ReservationRequest request = member.getRequest();
        for (Reservation other : members) {
            boolean conflicts = request.hasExtendedRequestId()
                    ? other.getFeedId().equals(member.getFeedId())
                            && other.getLegId().equals(member.getLegId())
                    : request.hasReplaces()
                            && request.getReplaces().equals(other.getRequest().getReplaces());
            if (conflicts && !other.equals(member)) {
                throw new InvalidInputException(
                        request.hasReplaces() ? "replaces" : "extends",
                        "another member also changes " + RequestSyntax.findReferencedId(request));
            }
        }
    }

    /** Keeps the members and releases that the revisions of {@code recovered} had planned. */
    private void addRecovered(Group recovered) {
        for (String requestId : recovered.getRequestIdsList()) {
            if (!requestId.isEmpty() && !group.getRequestIdsList().contains(requestId)) {
                Reservation member = feeds.findReservation(group.getCustomer(), requestId);
                if (member == null && state.findRecoveryState() == null) {
                    // A deposit names it, and the only neighbour that had its commit is gone.
                    continue;
                }
                if (member == null || !Reservations.wasConfirmed(member)) {
                    throw new InvalidInputException(
                            Reply.Kind.UNAVAILABLE, "", "the reservation " + requestId + " is being recovered");
                }
                group.addRequestIds(requestId);
            }
        }
        group.addAllReleasedRequestIds(recovered.getReleasedRequestIdsList());
    }

    /** {@code recovered} is the group as a recovery has rebuilt it, or null if this call is not its retry. */
    private void addRevision(String requestId, FeedRevision revision, @Nullable Group recovered) {
        FeedState feed = resolver.getFeed(group.getCustomer(), requestId, Reply.Kind.NOT_FOUND);
        String feedId = feed.feed().getFeedId();
        if (changedFeeds.put(feedId, feed) != null) {
            throw new InvalidInputException("feed_id", "another element of the group also changes " + feedId);
        }
        FeedChange.Builder change = FeedChange.newBuilder()
                .setFeedId(feedId)
                .setRequestId(requestId)
                .setRevision(revision);
        String revisionId = Revisions.getRevisionId(revision, group.getGroupId());
        Group earlier = log.findGroup(
                StoreKeys.createGroupKey(group.getCustomer(), Revisions.createGroupId(feedId, revisionId)));
        if (earlier != null && recovered == null) {
            throw new InvalidInputException(
                    Reply.Kind.PARAMETER_MISMATCH, "revision_id", revisionId + " was used outside this group");
        }
        if (recovered == null) {
            Revisions.checkPreconditions(feed, revision);
        }
        FeedPlanner.Plan plan = recovered == null
                ? plans.resolveRevision(feed, revision, Revisions.reviseIntent(feed.getIntent(), revision))
                : planRemainder(feed, revision, recovered);
        if (plan == null) {
            group.addChanges(change.setSuperseded(true));
            return;
        }
        if (recovered == null && plan.members().isEmpty()) {
            // No member could carry a refusal.
            CostLimit limit = CostLimit.ofRevision(log, feeds, revision, List.of(), plan.releases());
            if (limit.computeExcessMicros(List.of()) > 0) {
                throw new InvalidInputException("max_cost_micros", limit.describeExcess(List.of()));
            }
        }
        for (Reservation member : plan.members()) {
            String memberId = createRequestId(feed, member, revision, revisionId);
            members.add(member.toBuilder()
                    .setRequestId(memberId)
                    .setGroupId(group.getGroupId())
                    .build());
            group.addRequestIds(memberId);
        }
        Set<String> recoveredIds = recovered == null ? Set.of() : Set.copyOf(recovered.getReleasedRequestIdsList());
        plan.releases().stream()
                .map(Reservation::getRequestId)
                .filter(releasedId -> !recoveredIds.contains(releasedId))
                .forEach(group::addReleasedRequestIds);
        group.addChanges(change.setIntent(plan.intent().toBuilder().clearSegments())
                .setKnownReleaseCount(feed.feed().getRecentReleasesCount()));
    }

    /**
     * Plans what the receipts of {@code recovered} lack: the labels and limits of {@code revision}, and the members that no neighbour
     * has returned. Returns null if {@code feed} has changed since.
     */
    private FeedPlanner.@Nullable Plan planRemainder(FeedState feed, FeedRevision revision, Group recovered) {
        if (feed.feed().getReleased() || feed.feed().getChangedMs() > feeds.getArrivalMs(recovered)) {
            return null;
        }
        // A deposit, or a recovered member or release, has set the intent, and extend_s must not apply twice.
        boolean hasIntent = recovered.getChangesCount() > 0
                || Stream.concat(
                                feeds.listReservations(group.getCustomer(), recovered.getRequestIdsList()).stream(),
                                feeds.listReleased(recovered).stream())
                        .anyMatch(member -> Reservations.getFeedId(member)
                                .equals(feed.feed().getFeedId()));
        boolean lacksMembers = feeds.listReservations(group.getCustomer(), recovered.getRequestIdsList())
                        .size()
                < recovered.getRequestIdsCount();
        try {
            FeedPlanner.Plan plan = resolver.resolveRevision(
                    feed,
                    revision,
                    hasIntent ? feed.getIntent() : Revisions.reviseIntent(feed.getIntent(), revision),
                    FeedPlanner.Variant.DEFAULT);
            return lacksMembers || plan.members().isEmpty() ? plan : null;
        } catch (InvalidInputException e) {
            if (lacksMembers) {
                throw e;
            }
            // The revision was valid when it was confirmed. The feed may have ended since.
            return null;
        }
    }

    /** Prefers an ID that the customer can predict. That of a revision with {@code extend_s} stands for the extra time alone. */
    private String createRequestId(FeedState feed, Reservation member, FeedRevision revision, String revisionId) {
        boolean backup = !Reservations.isPrimary(member);
        boolean newBackup = backup && !feed.getIntent().containsBackups(member.getLegId());

        boolean addsExtraTime = !member.getRequest().hasReplaces() && member.getIsExtraTime();
        String requestId = revision.hasExtendS() && !newBackup && !addsExtraTime
                ? sequences.createRequestId(group.getCustomer(), "revision-")
                : member.getFeedId() + (backup ? ":backup" : "") + (newBackup ? "" : ":" + revisionId);
        while (!Identifiers.isValidRequestId(requestId)
                || feeds.findReservation(group.getCustomer(), requestId) != null
                || group.getRequestIdsList().contains(requestId)) {
            requestId = sequences.createRequestId(group.getCustomer(), "revision-");
        }
        return requestId;
    }

    void checkSize() {
        GroupSize.checkConfirmation(feeds, group.build(), members, changedFeeds);
    }
}
