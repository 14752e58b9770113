package io.bwbroker.core.origin.requests;

import com.google.common.collect.Lists;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.migration.LegacyExtraTimes;
import io.bwbroker.core.model.feed.BackupLegs;
import io.bwbroker.core.model.feed.FeedLabels;
import io.bwbroker.core.model.feed.FeedPlanner;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.FeedTerms;
import io.bwbroker.core.model.feed.NamedPart;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.model.feed.RouteChanges;
import io.bwbroker.core.model.feed.RouteTerms;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.RequestSyntax;
import io.bwbroker.core.origin.routing.RouteSearch;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedLeg;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.RouteOptions;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Validates a request and turns it into an undecided reservation. It throws {@link InvalidInputException}. */
public record RequestResolver(DomainState state, LeaderLog log, BrokerEnvironment environment, Feeds feeds) {
    private static final int MAX_FEED_SIZE = 1024;

    /** The row also lists the terminated legs and the unfinished releases. The rows of 1,024 reservations alone need about half of this. */
    private static final int MAX_FEED_ROW_BYTES = 768 << 10;

    private static final long MAX_PAST_START_S = 15 * 60;
    private static final int MAX_YEARS_AHEAD = 2;

    /** {@code request} is normalized. */
    public Reservation resolve(String customer, String requestId, ReservationRequest request) {
        Reservation reservation = resolveMember(customer, requestId, request);
        return request.hasDiverseFrom() ? assignBackups(List.of(reservation)).getFirst() : reservation;
    }

    /** As {@link #resolve}, but a new backup has no feed until {@link #assignBackups}. */
    public Reservation resolveMember(String customer, String requestId, ReservationRequest request) {
        long nowMs = environment.getDomainTimeMs();
        long nowS = nowMs / 1000;
        Reservation.Builder reservation = Reservation.newBuilder()
                .setCustomer(customer)
                .setRequestId(requestId)
                .setRequest(request)
                .setArrivalMs(nowMs);
        if (request.hasExpectedPath()
                && (request.hasPath() || request.hasExtendedRequestId() || request.hasReplaces())) {
            throw new InvalidInputException("expected_path", "cannot be combined with path, extends or replaces");
        }
        if (request.hasRouteOptions()) {
            checkExcludedDomains(request.getRouteOptions(), RouteOptions.getDefaultInstance());
        }
        if (request.hasExtendedRequestId()) {
            resolveExtension(reservation, request);
        } else if (request.hasReplaces()) {
            resolveReplacement(reservation, request, nowS);
        } else {
            reservation
                    .setSource(request.getSource())
                    .setDestination(request.getDestination())
                    .setMbps(request.getMbps())
                    .addAllPath(
                            (request.hasExpectedPath() ? request.getExpectedPath() : request.getPath()).getLinksList());
            setInterval(reservation, request, request.hasStartS() ? request.getStartS() : nowS);
        }
        checkSites(reservation.getSource(), reservation.getDestination());
        if (request.hasExpectedTermsDigest()
                && !request.hasExpectedPath()
                && !getSiteDomain("destination", reservation.getDestination()).equals(state.getDomainId())) {
            throw new InvalidInputException("expected_terms_digest", "needs expected_path");
        }
        checkStart(request.hasExtendedRequestId() ? "extends" : "start", reservation.getStartS(), nowS);
        checkEnd(reservation.getEndS(), nowS);
        return reservation.build();
    }

    /** Returns {@code members}, with each new backup in the feed of the reservation or member that it names. */
    public List<Reservation> assignBackups(List<Reservation> members) {
        Map<String, Reservation> membersById = new LinkedHashMap<>();
        members.forEach(member -> membersById.put(member.getRequestId(), member));
        for (Reservation member : members) {
            ReservationRequest request = member.getRequest();
            boolean namesSibling = membersById.containsKey(request.getDiverseFrom())
                    && !request.getDiverseFrom().equals(member.getRequestId());
            if (request.hasReplaces() && request.hasDiverseFrom() && !namesSibling) {
                // A replacement keeps its feed, but can avoid only a path that is known.
                getConfirmed("diverse_from", member.getCustomer(), request.getDiverseFrom());
            }
        }
        Set<List<String>> joinedLegs = new HashSet<>();
        Map<String, BackupLegs> legsByFeedId = new HashMap<>();
        for (int depth = 0; depth < Diversity.MAX_BACKUP_DEPTH; depth++) {
            for (Reservation backup : membersById.values().stream()
                    .filter(RequestResolver::lacksFeed)
                    .toList()) {
                String namedId = backup.getRequest().getDiverseFrom();
                Reservation sibling = members.size() > 1 ? membersById.get(namedId) : null;
                Reservation.Builder assigned = backup.toBuilder().setLegId(backup.getRequestId());
                if (sibling == null) {
                    FeedState feed =
                            getGrowingFeed("diverse_from", getConfirmed("diverse_from", backup.getCustomer(), namedId));
                    String legId = legsByFeedId
                            .computeIfAbsent(feed.feed().getFeedId(), _ -> new BackupLegs(feed))
                            .selectLegId(backup);
                    assigned.setFeedId(feed.feed().getFeedId());
                    if (feed.feed().getReleased() && feed.feed().getDeleted()) {
                        throw createReleasedError("diverse_from", feed);
                    } else if (feed.feed().getReleased()) {
                        // The request only avoids the path of a reservation that has ended, and starts a feed of its
                        // own.
                        assigned.setFeedId(backup.getRequestId()).clearLegId();
                    } else {
                        FeedTerms.applyToChange(
                                assigned,
                                FeedLabels.getLabels(feed.feed()),
                                feed.feed().getRouteOptions());
                        if (joinedLegs.add(List.of(assigned.getFeedId(), legId))) {
                            assigned.setLegId(legId);
                            if (feed.getIntent().containsBackups(legId) && backup.getStartS() > feeds.getNowS()) {
                                Reservations.markExtraTime(assigned, feed.getIntent());
                            }
                        }
                    }
                } else if (!lacksFeed(sibling)) {
                    assigned.setFeedId(Reservations.getFeedId(sibling));
                    ReservationRequest terms = Requests.getEffective(sibling);
                    FeedTerms.applyToChange(assigned, terms.getLabelsMap(), terms.getRouteOptions());
                    membersById.put(namedId, RouteTerms.adoptDifference(sibling, assigned.build()));
                }
                membersById.put(backup.getRequestId(), assigned.build());
            }
        }
        if (membersById.values().stream().anyMatch(RequestResolver::lacksFeed)) {
            throw Diversity.createDepthError();
        }
        return List.copyOf(membersById.values());
    }

    /** Returns the feed of the reservation {@code requestId}. {@code unconfirmedKind} is the failure if that is pending or refused. */
    public FeedState getFeed(String customer, String requestId, Reply.Kind unconfirmedKind) {
        feeds.checkIndexed();
        Reservation member = feeds.findFeedMember(customer, requestId);
        if (member == null) {
            throw new InvalidInputException(Reply.Kind.NOT_FOUND, "feed_id", "this origin has no feed " + requestId);
        }
        FeedState substituted = member.getRequestId().equals(requestId) ? null : feeds.getFeed(member);
        // The caller has waited for neither, because it did not find the feed.
        if (substituted != null
                && (substituted.feed().getPendingReleasesCount() > 0
                        || substituted.reservations().stream().anyMatch(Reservations::isCommitting))) {
            throw new InvalidInputException(
                    Reply.Kind.UNAVAILABLE, "feed_id", "the feed " + requestId + " has unfinished commits or releases");
        }
        if (!Reservations.wasConfirmed(member)) {
            throw new InvalidInputException(
                    unconfirmedKind,
                    "feed_id",
                    "the request " + requestId + " is not confirmed, so it belongs to no feed");
        }
        return feeds.getFeed(member);
    }

    /** Plans and validates the normalized {@code revision}, which asks for {@code requested}. The members have no request IDs yet. */
    public FeedPlanner.Plan resolveRevision(
            FeedState feed, FeedRevision revision, FeedIntent requested, FeedPlanner.Variant variant) {
        long nowMs = environment.getDomainTimeMs();
        long nowS = nowMs / 1000;
        boolean endsNow = Revisions.cutsRunningExtraTime(feed.getIntent(), requested, nowS);
        FeedIntent intent = endsNow ? requested.toBuilder().setEndS(nowS).build() : requested;
        checkExcludedDomains(revision.getRouteOptions(), feed.feed().getRouteOptions());
        FeedPlanner planner = createPlanner(feed, revision, nowS, variant);
        if (feed.feed().getReleased() && !revision.getRelease()) {
            throw createReleasedError("feed_id", feed);
        }
        if (!revision.getRelease() && !Revisions.hasOnlyTerms(revision) && !endsNow) {
            RequestSyntax.computeDurationS(intent.getStartS(), intent.getEndS());
            checkEnd(intent.getEndS(), nowS);
            if (intent.getStartS() != feed.getIntent().getStartS()) {
                checkStart("start", intent.getStartS(), nowS);
            } else if (planner.getPlanStartS(intent) < nowS - MAX_PAST_START_S) {
                throw new InvalidInputException(
                        "end", "the feed ended more than 15 minutes ago, so it also needs a new start");
            }
        }
        FeedPlanner.Plan plan = planner.planRevision(revision, intent);
        InvalidInputException.checkRange(
                "number of reservations", plan.members().size(), 0, Limits.MAX_GROUP_SIZE);
        checkGrowth(
                "feed_id",
                feed,
                plan.members().stream()
                                .filter(member -> !member.getRequest().hasReplaces())
                                .count()
                        - plan.releases().size());
        if (revision.hasExtendS()) {
            checkRowSize("feed_id", feed);
        }
        List<Reservation> members = new ArrayList<>();
        for (Reservation planned : plan.members()) {
            checkSites(planned.getSource(), planned.getDestination());
            Reservation.Builder member = planned.toBuilder().setArrivalMs(nowMs);
            if (!(revision.hasPath() && Reservations.isPrimary(planned))
                    && !hasPathTo(planned.getEffectiveRequest(), planned.getDestination())) {
                member.getEffectiveRequestBuilder().clearPath();
            }
            members.add(member.build());
            checkPaths(members.getLast());
        }
        return new FeedPlanner.Plan(intent, members, plan.releases());
    }

    /** Returns {@code plan} with each member fixed to its element of the {@code expected_paths} of {@code revision}, if that has any. */
    public FeedPlanner.Plan applyExpectedPaths(FeedPlanner.Plan plan, FeedRevision revision) {
        if (revision.getExpectedPathsCount() == 0) {
            return plan;
        }
        if (revision.getExpectedPathsCount() != plan.members().size()) {
            throw new InvalidInputException(
                    "expected_paths",
                    "has %d paths, but the revision now buys %d reservations"
                            .formatted(
                                    revision.getExpectedPathsCount(),
                                    plan.members().size()));
        }
        List<Reservation> members = new ArrayList<>();
        for (Path path : revision.getExpectedPathsList()) {
            Reservation.Builder member = plan.members().get(members.size()).toBuilder();
            member.clearPath()
                    .addAllPath(path.getLinksList())
                    .getRequestBuilder()
                    .setExpectedPath(path);
            if (revision.getExpectedTermsDigestsCount() > 0) {
                member.getRequestBuilder().setExpectedTermsDigest(revision.getExpectedTermsDigests(members.size()));
            }
            members.add(member.build());
            ReservationRequest effective = Requests.getEffective(members.getLast());
            if (effective.hasPath() && !effective.getPath().equals(path)) {
                throw new InvalidInputException("expected_paths", "differs from the feed's fixed path");
            }
            checkPaths(members.getLast());
        }
        return new FeedPlanner.Plan(plan.intent(), members, plan.releases());
    }

    /** Returns the members of the unsplit {@code plan} that splitting its gaps would change. A fixed path leaves the primary one route. */
    public List<Reservation> listSplittableMembers(FeedState feed, FeedRevision revision, FeedPlanner.Plan plan) {
        if (plan.members().isEmpty() || plan.intent().getBackupsCount() == 0 || revision.hasPath()) {
            return List.of();
        }
        FeedPlanner planner = createPlanner(
                feed,
                revision,
                plan.members().getFirst().getArrivalMs() / 1000,
                FeedPlanner.Variant.DEFAULT.withSplitGaps());
        if (planner.listRouteChangesS(_ -> true).isEmpty()) {
            return List.of();
        }
        Function<Reservation, List<Object>> getPart =
                member -> List.of(member.getLegId(), member.getStartS(), member.getEndS());
        Set<List<Object>> splitParts = new HashSet<>(
                Lists.transform(planner.planRevision(revision, plan.intent()).members(), getPart::apply));
        return plan.members().stream()
                .filter(member -> !splitParts.contains(getPart.apply(member)))
                .toList();
    }

    /**
     * Returns whether {@code plan} adds the feed's backup, and another route of the primary could leave one for it. With at most one
     * transit domain or risk group it could not, since one of any two diverse routes avoids that, unless their delays must also match.
     */
    public boolean mayMovePrimary(FeedState feed, FeedRevision revision, FeedPlanner.Plan plan) {
        List<Reservation> primaries = feed.listLive(feeds.getNowS()).stream()
                .filter(Reservations::isPrimary)
                .toList();
        String destinationDomain = state.getConfig()
                .getTopology()
                .findSiteDomain(plan.intent().getPrimary().getDestination());
        return feed.getIntent().getBackupsCount() == 0
                && !revision.hasPath()
                && plan.members().stream()
                        .anyMatch(member -> !Reservations.isPrimary(member)
                                && getSiteDomain("backup_destination", member.getDestination())
                                        .equals(destinationDomain))
                && (Revisions.isCleared(revision, "path") || primaries.stream().noneMatch(Reservations::isOnFixedPath))
                && (plan.members().stream()
                                .anyMatch(member -> Requests.getEffective(member)
                                        .getRouteOptions()
                                        .hasMaxDelayDifferenceUs())
                        || primaries.stream()
                                .anyMatch(primary -> primary.getPathCount() + countRiskGroups(primary) > 2));
    }

    private long countRiskGroups(Reservation booked) {
        return booked.getPathList().stream()
                .flatMap(linkId -> feeds.getTopology().listRiskGroups(linkId).stream())
                .distinct()
                .count();
    }

    private FeedPlanner createPlanner(FeedState feed, FeedRevision revision, long nowS, FeedPlanner.Variant variant) {
        Topology topology = feeds.getTopology();
        return new FeedPlanner(
                feed,
                topology,
                nowS,
                topology.createExclusions(
                        state.getDomainId(), revision.getPath().getLinksList()),
                RouteChanges.create(feed, revision, topology, nowS, variant.reselectsRoutes()),
                backup -> Diversity.followsOtherBackup(feeds, backup),
                variant);
    }

    /** Returns whether {@code request} has a fixed path that ends in the domain of the site {@code destination}. */
    private boolean hasPathTo(ReservationRequest request, String destination) {
        return request.hasPath()
                && createSearchFactory()
                                .findFirstRoute(
                                        request.getPath().getLinksList(),
                                        getSiteDomain("destination", destination),
                                        Exclusions.NONE)
                        != null;
    }

    /** Returns whether the undecided {@code reservation} must take its path. Otherwise that is only the route to try first. */
    public static boolean hasFixedPath(Reservation reservation) {
        ReservationRequest request = Requests.getEffective(reservation);
        return request.hasPath()
                || reservation.getRequest().hasExpectedPath()
                || (request.hasExtendedRequestId() && !reservation.getMayShareLinks())
                || reservation.getRemainder()
                // Its price limit counts on the credit that the domains of this path have quoted.
                || (reservation.getRequest().getReroute() && reservation.hasReplacedCreditMicros());
    }

    public RouteSearch createRouteSearch(Reservation reservation) {
        return createRouteSearch(reservation, new Diversity(feeds, List.of(reservation), List.of()), List.of(), false);
    }

    /** Validates the paths that {@code reservation} names. {@code primaryRoutes} are those of {@link Diversity#listPrimaries}. */
    public RouteSearch createRouteSearch(
            Reservation reservation, Diversity diversity, List<Route> primaryRoutes, boolean protectable) {
        return createSearchFactory().createRouteSearch(reservation, diversity, primaryRoutes, protectable);
    }

    /** Validates the paths that {@code reservation} names, as {@link #createRouteSearch} does. It does not read its feed. */
    public void checkPaths(Reservation reservation) {
        createSearchFactory().checkPaths(reservation);
    }

    private RouteSearchFactory createSearchFactory() {
        return new RouteSearchFactory(state, environment, feeds);
    }

    /** Returns the origin's attempt record of the reservation that {@code reservation} replaces, or null if that is no longer booked. */
    @Nullable
    public AttemptRecord findReplacedAttemptRecord(Reservation reservation) {
        return findBookedAttemptRecord(getConfirmed(
                "replaces", reservation.getCustomer(), reservation.getRequest().getReplaces()));
    }

    /** Returns the origin's attempt record of {@code reservation}, or null unless that is booked. */
    public @Nullable AttemptRecord findBookedAttemptRecord(Reservation reservation) {
        return Reservations.isBooked(reservation) ? log.findAttemptRecord(reservation.getAttempt()) : null;
    }

    private void resolveExtension(Reservation.Builder reservation, ReservationRequest request) {
        Reservation base = getConfirmed("extends", reservation.getCustomer(), request.getExtendedRequestId());
        FeedState feed = getGrowingFeed("extends", base);
        Reservation last = feed.findLast(base.getLegId());
        // A backup that a move has left behind gets its extra time where the feed is now.
        long startS = last == null ? feed.getIntent().getEndS() : last.getEndS();
        if (last == null) {
            last = feed.listBooked(base.getLegId()).stream()
                    .max(Comparator.comparingLong(Reservation::getEndS))
                    .orElse(null);
            if (last != null && (hasOwnTime(base) || overlapsLeg(feed.listBooked(base.getLegId()), request, startS))) {
                startS = last.getEndS();
            }
        }
        if (last == null
                || feed.feed().getReleased()
                // A revision that releases a part has moved the leg's time to the others.
                || (isReleasedWithoutReplacement(base)
                        && !Reservations.isSettled(base)
                        && !base.hasGroupRelease()
                        && !isBoughtAgain(base, feed))) {
            throw createReleasedError("extends", base);
        }
        if (feed.getIntent().getEndS() <= reservation.getArrivalMs() / 1000) {
            // Extra time that was released while it ran has delivered the time until then.
            startS = Math.max(startS, feed.getIntent().getEndS());
        }
        FeedLeg leg = FeedState.getLeg(feed.getIntent(), base.getLegId());
        reservation
                .setFeedId(feed.feed().getFeedId())
                .setLegId(base.getLegId())
                .setSource(leg.getSource())
                .setDestination(leg.getDestination())
                .setMbps(Reservations.isPrimary(base) ? leg.getMbps() : last.getMbps())
                .addAllPath(last.getPathList());
        setInterval(reservation, request, startS);
        Reservations.markExtraTime(reservation, feed.getIntent());
        reservation.setMayShareLinks(!Reservations.hasSites(last, leg)
                || !RouteSearchFactory.listFailedLinks(last, reservation).isEmpty());
        if (Requests.getEffective(last).hasOwnRouteOptions()) {
            reservation.setEffectiveRequest(request.toBuilder()
                    .setOwnRouteOptions(Requests.getEffective(last).getOwnRouteOptions()));
        }
        FeedTerms.applyToChange(
                reservation,
                Requests.getEffective(Reservations.isBooked(base) ? base : last).getLabelsMap(),
                feed.feed().getRouteOptions());
        if (!reservation.getMayShareLinks() && Reservations.isOnFixedPath(last)) {
            reservation.setEffectiveRequest(Requests.getEffective(reservation.build()).toBuilder()
                    .setPath(Path.newBuilder().addAllLinks(last.getPathList())));
        }
        if (Requests.getEffective(last).hasDiverseFromPath()) {
            reservation.setEffectiveRequest(Requests.getEffective(reservation.build()).toBuilder()
                    .setDiverseFromPath(Requests.getEffective(last).getDiverseFromPath()));
        }
    }

    /** The loser of a race is refused rather than rejected, so a reservation that was replaced passes here. */
    private void resolveReplacement(Reservation.Builder reservation, ReservationRequest sent, long nowS) {
        Reservation named = getConfirmed("replaces", reservation.getCustomer(), sent.getReplaces());
        if (isReleasedWithoutReplacement(named) && (named.getNeverConfirmed() || !Reservations.isExtraTime(named))) {
            throw createReleasedError("replaces", named);
        }
        feeds.checkIndexed();
        new LegacyExtraTimes(feeds, log).resolveInterval("replaces", named);
        FeedState feed = feeds.getFeed(named);
        if (feed.feed().getReleased() && feed.feed().getDeleted()) {
            throw createReleasedError("replaces", feed);
        }

        NamedPart part = NamedPart.resolve(feed, named, nowS);
        Reservation old = part.present();
        if (isReleasedWithoutReplacement(named) && !Reservations.isUnreleased(old)) {
            throw createReleasedError("replaces", named);
        }
        if (part.startS() == part.endS()) {
            throw new InvalidInputException(
                    "replaces", "the extra time " + named.getRequestId() + " is no longer a part of its feed");
        }
        ReservationRequest request =
                sent.toBuilder().setReplaces(old.getRequestId()).build();
        reservation
                .setRequest(request)
                .setRequestedReplaces(request.equals(sent) ? "" : sent.getReplaces())
                .setFeedId(Reservations.getFeedId(old))
                .setLegId(old.getLegId())
                .setSource(request.hasSource() ? request.getSource() : old.getSource())
                .setDestination(request.hasDestination() ? request.getDestination() : old.getDestination())
                .setMbps(request.hasMbps() ? request.getMbps() : old.getMbps());
        ReservationRequest terms = Requests.getEffective(old);
        ReservationRequest effective = Requests.inheritConstraints(
                request, terms, Reservations.isOnFixedPath(old) && hasPathTo(terms, reservation.getDestination()));
        reservation
                .setEffectiveRequest(effective)
                .addAllPath(effective.getPath().getLinksList());
        setInterval(
                reservation,
                request.hasDurationS() || request.hasEndS()
                        ? request
                        : request.toBuilder()
                                .setDurationS(part.endS() - part.startS())
                                .build(),
                request.hasStartS() ? request.getStartS() : part.startS());
        FeedTerms.applyToChange(reservation, Map.of(), feed.feed().getRouteOptions());
        if (Reservations.isExtraTime(named)) {
            Reservations.markExtraTime(reservation, feed.getIntent());
        }
        if (!part.isWhole() && Reservations.isUnreleased(old)) {
            keepOtherTime(reservation, part);
        }
        boolean running = old.getStartS() <= nowS && nowS < old.getEndS();
        if (running || (reservation.getStartS() >= old.getStartS() && reservation.getStartS() < old.getEndS())) {
            // The old reservation has delivered the time until now, and stays charged for it.
            reservation.setStartS(Math.max(reservation.getStartS(), nowS));
        }
    }

    /** Gives {@code replacement}, which has the new interval of the extra time {@code part}, the interval of the reservation that it replaces. */
    private static void keepOtherTime(Reservation.Builder replacement, NamedPart part) {
        Reservation old = part.present();
        boolean endsTogether = part.endS() == old.getEndS();
        boolean changesEnd = replacement.getEndS() != part.endS();
        boolean changesLeg = !Reservations.getLeg(replacement.build()).equals(Reservations.getLeg(old));
        if (replacement.getStartS() != part.startS()
                || (changesLeg && !(endsTogether && part.startS() <= old.getStartS()))
                || (changesEnd && !(endsTogether && replacement.getEndS() > old.getStartS()))) {
            throw new InvalidInputException(
                    "replaces",
                    "a revision has moved the extra time " + part.named().getRequestId() + ", so this change of "
                            + old.getRequestId()
                            + " would affect other time; release the extra time, or revise the feed");
        }
        replacement.setStartS(old.getStartS()).setEndS(changesEnd ? replacement.getEndS() : old.getEndS());
        if (!Reservations.getOriginalId(old).equals(Reservations.getOriginalId(part.named()))) {
            // The request IDs of the other time continue to resolve to it.
            replacement
                    .setOriginalRequestId(Reservations.getOriginalId(old))
                    .setBranch(old.getBranch())
                    .setStartMoveCount(old.getStartMoveCount())
                    .getSegmentBuilder()
                    .setRequestId(replacement.getRequestId());
        }
    }

    private static void setInterval(Reservation.Builder reservation, ReservationRequest request, long startS) {
        reservation
                .setStartS(startS)
                .setEndS(startS
                        + (request.hasDurationS()
                                ? request.getDurationS()
                                : RequestSyntax.computeDurationS(startS, request.getEndS())));
    }

    /** Returns whether {@code extension} would buy time that {@code leg} already has, if it started at {@code startS}. */
    private static boolean overlapsLeg(List<Reservation> leg, ReservationRequest extension, long startS) {
        long endS = extension.hasDurationS() ? startS + extension.getDurationS() : extension.getEndS();
        return leg.stream().anyMatch(booked -> booked.getStartS() < endS && startS < booked.getEndS());
    }

    /** Returns whether the leg of {@code member} was booked for another time than the reservation that it is diverse from. */
    private boolean hasOwnTime(Reservation member) {
        Reservation first = feeds.findReservation(member.getCustomer(), member.getLegId());
        Reservation named = first == null
                ? null
                : feeds.findReservation(member.getCustomer(), first.getRequest().getDiverseFrom());
        return first != null && named != null && !Reservations.overlap(first, named);
    }

    /** Returns whether {@code released} has the ID of {@code feed}, and a revision has bought its leg again after its termination. */
    private static boolean isBoughtAgain(Reservation released, FeedState feed) {
        return released.getRequestId().equals(feed.feed().getFeedId())
                && Reservations.isTerminated(released)
                && feed.listBooked("").stream()
                        .anyMatch(part ->
                                part.getStartS() <= Math.max(feed.getIntent().getStartS(), part.getArrivalMs() / 1000));
    }

    private static boolean isReleasedWithoutReplacement(Reservation reservation) {
        return !Reservations.isBooked(reservation)
                && reservation.getReplacedBy().isEmpty();
    }

    private static InvalidInputException createReleasedError(String field, Reservation released) {
        return new InvalidInputException(field, "the reservation " + released.getRequestId() + " was released");
    }

    private static InvalidInputException createReleasedError(String field, FeedState released) {
        return new InvalidInputException(field, "the feed " + released.feed().getFeedId() + " was released");
    }

    private static boolean lacksFeed(Reservation member) {
        return member.getFeedId().isEmpty() && member.getRequest().hasDiverseFrom();
    }

    /** Returns the feed of {@code member}, if it has capacity for another reservation. */
    private FeedState getGrowingFeed(String field, Reservation member) {
        feeds.checkIndexed();
        if (member.getNeverConfirmed()) {
            throw createReleasedError(field, member);
        }
        FeedState feed = feeds.getFeed(member);
        checkGrowth(field, feed, 1);
        return feed;
    }

    private Reservation getConfirmed(String field, String customer, String requestId) {
        Reservation reservation = log.findReservation(StoreKeys.createReservationKey(customer, requestId));
        if (reservation == null) {
            throw new InvalidInputException(field, "this origin has no reservation " + requestId);
        }
        return switch (reservation.getPhase()) {
            case CONFIRMED, RELEASING, RELEASED -> reservation;
            case UNDECIDED, COMMITTING ->
                throw new InvalidInputException(
                        Reply.Kind.UNAVAILABLE, field, "the outcome of " + requestId + " is not known yet");
            case REFUSED, UNRECOGNIZED ->
                throw new InvalidInputException(field, "the reservation " + requestId + " was refused");
        };
    }

    private void checkSites(String source, String destination) {
        String origin = getSiteDomain("source", source);
        if (!origin.equals(state.getDomainId())) {
            throw new InvalidInputException(
                    Reply.Kind.NOT_ORIGIN,
                    "source",
                    "the origin of " + source + " is " + origin + ", not " + state.getDomainId());
        }
        if (source.equals(destination)) {
            throw new InvalidInputException("destination", "must differ from source");
        }
    }

    private String getSiteDomain(String field, String site) {
        return RouteSearchFactory.getSiteDomain(state, field, site);
    }

    /** A misspelled ID would exclude nothing. One of {@code feedOptions} may have left the directory. */
    private void checkExcludedDomains(RouteOptions options, RouteOptions feedOptions) {
        for (String domainId : options.getExcludeDomains().getNamesList()) {
            if (!feeds.getTopology().containsDomain(domainId)
                    && !feedOptions.getExcludeDomains().getNamesList().contains(domainId)) {
                throw new InvalidInputException("exclude_domains", "unknown domain " + domainId);
            }
        }
    }

    /** A feed that an earlier release has let grow beyond the limits can still be changed in other ways. */
    public static void checkGrowth(String field, FeedState feed, long addedCount) {
        if (addedCount > 0 && feed.listBooked().size() + addedCount > MAX_FEED_SIZE) {
            throw new InvalidInputException(
                    field, "a feed may have at most " + MAX_FEED_SIZE + " unreleased reservations");
        }
        if (addedCount > 0) {
            checkRowSize(field, feed);
        }
    }

    private static void checkRowSize(String field, FeedState feed) {
        if (feed.feed().getSerializedSize() > MAX_FEED_ROW_BYTES) {
            throw new InvalidInputException(
                    field,
                    "the feed's legs, segments and unfinished releases need more than " + MAX_FEED_ROW_BYTES
                            + " bytes");
        }
    }

    private static void checkEnd(long endS, long nowS) {
        if (endS <= nowS) {
            throw new InvalidInputException("end", "the interval has already ended, at " + Instant.ofEpochSecond(endS));
        }
    }

    public static long getMaxStartS(long nowS) {
        return Instant.ofEpochSecond(nowS)
                .atOffset(ZoneOffset.UTC)
                .plusYears(MAX_YEARS_AHEAD)
                .toEpochSecond();
    }

    private static void checkStart(String field, long startS, long nowS) {
        if (startS < nowS - MAX_PAST_START_S) {
            throw new InvalidInputException(
                    field, "the start is more than 15 minutes before " + Instant.ofEpochSecond(nowS));
        }
        boolean near = startS - nowS <= MAX_YEARS_AHEAD * 365L * 86_400;
        if (!near && startS > getMaxStartS(nowS)) {
            throw new InvalidInputException(
                    field, "the start is more than two years after " + Instant.ofEpochSecond(nowS));
        }
    }
}
