package io.bwbroker.core.model.feed;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedLeg;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the difference between a feed's intent and its reservations into the members and releases of a transaction. See docs/customer/feeds.md. */
public final class FeedPlanner {
    /** {@code members} are undecided, and lack their request ID and arrival time. The path of each is the route to try first. An inherited fixed path may lead to another domain. */
    public record Plan(FeedIntent intent, List<Reservation> members, List<Reservation> releases) {}

    /**
     * A choice between plans that give the same segments.
     *
     * @param splitsGaps no reservation that closes a gap spans a time at which it would have to avoid another route
     * @param primaryPath the route to which the primary moves, so that a backup can be diverse from it. It is empty if the origin is to
     *     search for one, and null if the primary stays.
     * @param reselectsRoutes all legs are routed again, so that one which meets the route options does not block another
     */
    public record Variant(boolean splitsGaps, @Nullable List<String> primaryPath, boolean reselectsRoutes) {
        public static final Variant DEFAULT = new Variant(false, null, false);

        public Variant withReselectedRoutes() {
            return new Variant(splitsGaps, primaryPath, true);
        }

        public Variant withSplitGaps() {
            return new Variant(true, primaryPath, reselectsRoutes);
        }

        public Variant withPrimaryPath(List<String> path) {
            return new Variant(splitsGaps, path, reselectsRoutes);
        }
    }

    /** The part {@code [startS, endS)} of a leg, and the reservation that carries it or that it replaces. */
    private record Part(@Nullable Reservation old, long startS, long endS) {}

    private final FeedState state;
    private final long nowS;
    private final Supplier<Boolean> degraded = Suppliers.memoize(this::isDegraded);
    private final Supplier<Set<String>> sharingBackupIds;
    private final Supplier<Boolean> sharesOnlyRisk;
    private final RouteChanges routeChanges;

    /** What a backup must avoid because of the {@code path} of the revision. */
    private final Exclusions pathExclusions;

    /** Selects the backups that are to be diverse from another backup, rather than from the primary. */
    private final Predicate<Reservation> followsOtherBackup;

    private final Variant variant;

    public FeedPlanner(FeedState state, Topology topology, long nowS) {
        this(state, topology, nowS, Exclusions.NONE, RouteChanges.NONE, _ -> false, Variant.DEFAULT);
    }

    public FeedPlanner(
            FeedState state,
            Topology topology,
            long nowS,
            Exclusions pathExclusions,
            RouteChanges routeChanges,
            Predicate<Reservation> followsOtherBackup,
            Variant variant) {
        this.followsOtherBackup = followsOtherBackup;
        this.pathExclusions = pathExclusions;
        this.variant = variant;
        this.state = state;
        this.nowS = nowS;
        this.sharingBackupIds = Suppliers.memoize(() -> state.listSharingBackupIds(topology, nowS));
        this.sharesOnlyRisk = Suppliers.memoize(() -> state.sharesOnlyRisk(topology, nowS));
        this.routeChanges = routeChanges;
    }

    public FeedState getState() {
        return state;
    }

    public long getNowS() {
        return nowS;
    }

    /** {@code intent} is the result of {@code revision}. */
    public Plan planRevision(FeedRevision revision, FeedIntent intent) {
        if (revision.getRelease()) {
            return new Plan(state.getIntent(), List.of(), state.listBooked());
        }
        if (Revisions.hasOnlyTerms(revision)) {
            return new Plan(intent, List.of(), List.of());
        }
        if (intent.getEndS() <= nowS) {
            return new Plan(intent, List.of(), state.listLive(nowS));
        }
        List<Reservation> members = new ArrayList<>();
        Set<String> usedIds = new HashSet<>();

        FeedIntent.Builder segmented = state.getIntent().toBuilder();
        new IntentEditor(segmented).applyRevision(intent);
        FeedIntent target = segmented.build();
        List<Reservation> booked = state.listBooked();
        ListMultimap<String, Reservation> bookedByLegId = Multimaps.index(booked, Reservation::getLegId);
        NavigableSet<Long> primaryChangesS =
                variant.splitsGaps ? listRouteChangesS(Reservations::isPrimary) : new TreeSet<>();
        NavigableSet<Long> backupChangesS =
                variant.splitsGaps ? listRouteChangesS(part -> !Reservations.isPrimary(part)) : new TreeSet<>();
        for (String legId : LegSegments.listLegIds(target)) {
            for (Part part : divideLeg(
                    intent,
                    legId,
                    bookedByLegId.get(legId),
                    revision,
                    legId.isEmpty() ? backupChangesS : primaryChangesS)) {
                if (part.old != null) {
                    usedIds.add(part.old.getRequestId());
                }
                if (!isUnchanged(part, intent, revision) && !keepsOtherDiversity(part, intent)) {
                    members.add(createMember(part, target, legId, revision));
                }
            }
        }
        List<Reservation> releases = booked.stream()
                .filter(old -> old.getEndS() > nowS && !usedIds.contains(old.getRequestId()))
                .toList();
        return new Plan(intent, members, releases);
    }

    /** Returns the times at which a leg changes its route, among the live reservations that pass {@code filter}. */
    public NavigableSet<Long> listRouteChangesS(Predicate<Reservation> filter) {
        NavigableSet<Long> timesS = new TreeSet<>();
        List<Reservation> live = state.listLive(nowS).stream().filter(filter).toList();
        for (int index = 1; index < live.size(); index++) {
            Reservation earlier = live.get(index - 1);
            Reservation later = live.get(index);
            if (earlier.getLegId().equals(later.getLegId())
                    && !earlier.getPathList().equals(later.getPathList())) {
                timesS.add(later.getStartS());
            }
        }
        return timesS;
    }

    /** Returns the reservations that another path would help, primaries first. No path avoids an access link. */
    public List<Reservation> listRerouteCandidates() {
        boolean separatesLegs = hasGivenUpDiversity();
        return state.listLive(nowS).stream()
                .filter(reservation -> Reservations.isImpaired(reservation, nowS)
                        ? !Collections.disjoint(
                                reservation.getPathList(), Disruptions.listFailedLinks(reservation, nowS))
                        : separatesLegs && sharingBackupIds.get().contains(reservation.getRequestId()))
                .toList();
    }

    /** Returns the replacement of {@code old} on another path. {@code creditMicros} is what the release of {@code old} would credit now. */
    public Reservation planReroute(Reservation old, long creditMicros) {
        long bookedMicros = old.hasBookedMicros() ? old.getBookedMicros() : old.getTotalMicros();
        long spentMicros = old.getSpentMicros() + old.getTotalMicros() - creditMicros;
        long limitMicros = FeedTerms.computeRerouteLimitMicros(state.feed(), Requests.getEffective(old), bookedMicros);
        Reservation.Builder reroute = createReservation(
                        new Part(old, Math.max(nowS, old.getStartS()), old.getEndS()),
                        old.getLegId(),
                        Reservations.getLeg(old),
                        state.getIntent())
                .setBookedMicros(bookedMicros)
                .setSpentMicros(spentMicros)
                .setMayShareLinks(Reservations.isImpaired(old, nowS) && !isCarriedByOtherLegs(old));
        FeedSegment extraTime = Reservations.findExtraTime(old);
        if (extraTime != null
                && !reroute.getIsExtraTime()
                && NamedPart.resolve(state, old, nowS).isWhole()) {
            // Another part covers some of it, and may give that back.
            reroute.setIsExtraTime(true).setSegment(extraTime);
        }
        RouteTerms.applyToPlanned(
                reroute.getEffectiveRequestBuilder().clearPath(), state.feed().getRouteOptions());
        reroute.getRequestBuilder().setReroute(true).setMaxPriceMicros(limitMicros - spentMicros);
        return reroute.build();
    }

    /** Removes the time of {@code released} from its leg. The members keep, on the same paths, the other time of the affected reservations. */
    public Plan planRelease(NamedPart released) {
        Reservation named = released.named();
        if (released.isWhole()) {
            return new Plan(
                    state.getIntent(),
                    List.of(),
                    NamedPart.listPresentVersions(state, named).stream()
                            .filter(Reservations::isUnreleased)
                            .toList());
        }
        RangeSet<Long> releasedTime = NamedPart.getUndeliveredTime(state, named, nowS);
        List<Reservation> coveredParts = state.listBooked(named.getLegId()).stream()
                .filter(other -> isCovered(other, released, releasedTime))
                .toList();
        FeedIntent intent = new FeedEditor(state)
                .releaseNamedTime(named, coveredParts, nowS)
                .getState()
                .getIntent();
        List<Reservation> remainders = new ArrayList<>();
        List<Reservation> releases = new ArrayList<>();
        for (Reservation booked : state.listBooked(named.getLegId())) {
            if (coveredParts.contains(booked)
                    || (!releasedTime.intersects(Reservations.getInterval(booked))
                            && !booked.getRequestId().equals(named.getRequestId()))) {
                continue;
            }
            // The customer's replacement of another part may have taken over time of the extension's own reservation.
            RangeSet<Long> keptTime = Reservations.getOriginalId(booked).equals(Reservations.getOriginalId(named))
                    ? NamedPart.getNeededTime(state, booked, nowS)
                    : TreeRangeSet.create(
                            List.of(LegSegments.createRange(Math.max(nowS, booked.getStartS()), booked.getEndS())));
            keptTime.removeAll(releasedTime);
            if (keptTime.isEmpty()) {
                releases.add(booked);
            }
            int index = 0;
            for (Range<Long> kept : keptTime.asRanges()) {
                remainders.add(createRemainder(
                        new Part(booked, kept.lowerEndpoint(), kept.upperEndpoint()),
                        index++,
                        keptTime.asRanges().size() > 1,
                        named,
                        intent));
            }
        }
        return new Plan(intent.toBuilder().clearSegments().build(), remainders, releases);
    }

    /** Returns whether {@code other} is further extra time that {@code released} only overlaps, rather than a reservation that carries it. */
    private boolean isCovered(Reservation other, NamedPart released, RangeSet<Long> releasedTime) {
        RangeSet<Long> overlap = releasedTime.subRangeSet(Reservations.getInterval(other));
        return !overlap.isEmpty()
                && !other.equals(released.present())
                && Reservations.isUnreleased(released.present())
                && Reservations.getInterval(released.present()).encloses(overlap.span())
                && NamedPart.getOwnTime(state.getIntent(), other, nowS).encloses(overlap.span());
    }

    /** {@code index} counts the remainders of one reservation. Only the first replaces it. */
    private Reservation createRemainder(Part part, int index, boolean isSplit, Reservation named, FeedIntent intent) {
        Reservation old = Objects.requireNonNull(part.old);
        Reservation.Builder remainder = createReservation(part, old.getLegId(), Reservations.getLeg(old), intent)
                .setIntent(ReducedIntents.reduceIntent(intent, old.getLegId()))
                .setRemainder(true)
                .setMayShareLinks(old.getMayShareLinks());
        String half = isSplit ? Integer.toString(index) : "";
        remainder.setBranch(old.getBranch() + half);
        if (index > 0) {
            remainder.getRequestBuilder().clearReplaces();
            remainder.getEffectiveRequestBuilder().clearReplaces();
        }
        if (old.getRequestId().equals(named.getRequestId())) {
            findChainToJoin(part, old.getLegId(), intent)
                    .ifPresent(other -> remainder
                            .setOriginalRequestId(Reservations.getOriginalId(other))
                            .setBranch(other.getBranch() + createBranchName(named) + half));
        }
        ReservationRequest.Builder terms = remainder.getEffectiveRequestBuilder();
        FeedTerms.applyToPlanned(terms, state.feed(), old.getLegId(), old);
        RouteTerms.applyToPlanned(terms, state.feed().getRouteOptions());
        if (terms.hasMaxPriceMicros() && terms.getMaxPriceMicros() < old.getTotalMicros()) {
            // The customer has already agreed to the total of the reservation that this one shortens.
            terms.setMaxPriceMicros(old.getTotalMicros()).setImplicitPriceLimit(true);
        }
        return remainder.build();
    }

    /** Several remainders can join one chain, and the ID of each must resolve to it alone. */
    private static String createBranchName(Reservation released) {
        return 'j'
                + BaseEncoding.base64Url()
                        .encode(Longs.toByteArray(LegSegments.computeHash(released.getRequestId())), 0, 3);
    }

    /**
     * The remainder {@code part} joins another chain, so that releasing each reservation that the feed has listed leaves nothing. It prefers
     * one that carries the same segment, and needs none if the IDs of booked extra time stand for all of it.
     */
    private Optional<Reservation> findChainToJoin(Part part, String legId, FeedIntent intent) {
        List<Reservation> booked = state.listBooked(legId);
        Set<String> extraIds = booked.stream()
                .filter(Reservations::isExtraTime)
                .map(Reservations::getSegmentId)
                .collect(Collectors.toSet());
        RangeSet<Long> unnamedTime = TreeRangeSet.create();
        LegSegments.listSegments(intent, legId).stream()
                .filter(segment -> segment.getStartS() < part.endS
                        && part.startS < segment.getEndS()
                        && !extraIds.contains(segment.getRequestId()))
                .forEach(segment -> unnamedTime.add(LegSegments.getTime(segment)));
        return booked.stream()
                .filter(other -> !unnamedTime.isEmpty() && other.getEndS() > nowS && !Reservations.isExtraTime(other))
                .min(Comparator.comparing(other -> !unnamedTime.intersects(Reservations.getInterval(other))));
    }

    /** Clips the leg's reservations to the remaining interval, and then closes the gaps between them, without spanning one of {@code splitTimesS}. */
    private List<Part> divideLeg(
            FeedIntent intent,
            String legId,
            List<Reservation> leg,
            FeedRevision revision,
            NavigableSet<Long> splitTimesS) {
        List<Part> parts = new ArrayList<>();
        List<Reservation> unused = new ArrayList<>();
        long coveredUntilS = getPlanStartS(intent);
        for (Reservation reservation : leg) {
            long startS = Math.max(coveredUntilS, reservation.getStartS());
            long endS = Math.min(intent.getEndS(), reservation.getEndS());
            if (reservation.getEndS() > nowS && startS < endS) {
                parts.add(new Part(reservation, Math.max(nowS, startS), endS));
                coveredUntilS = endS;
            } else if (reservation.getEndS() > nowS) {
                unused.add(reservation);
            }
        }
        // The time of extend_s gets a reservation of its own, whose ID can release it alone.
        long extraStartS = Math.max(coveredUntilS, intent.getEndS() - revision.getExtendS());
        boolean separatesExtraTime = extraStartS < intent.getEndS() && !isNewBackup(legId);
        long lastEndS = separatesExtraTime ? extraStartS : intent.getEndS();
        // From the last gap to the first, so that an insertion moves no index that is still to come.
        for (int index = parts.size(); index >= 0; index--) {
            Part before = index == 0 ? null : parts.get(index - 1);
            Part after = index == parts.size() ? null : parts.get(index);
            long startS = before == null ? getPlanStartS(intent) : before.endS;
            long endS = after == null ? lastEndS : after.startS;
            while (startS < endS && endS > nowS) {
                Long splitS = splitTimesS.lower(endS);
                long gapStartS = splitS == null || splitS <= Math.max(nowS, startS) ? startS : splitS;
                if (before != null && !splitTimesS.contains(gapStartS) && canStretch(before, intent, revision)) {
                    parts.set(index - 1, new Part(before.old, before.startS, endS));
                } else if (after != null && !splitTimesS.contains(endS) && canStretch(after, intent, revision)) {
                    parts.set(index, new Part(after.old, gapStartS, after.endS));
                } else {
                    parts.add(index, new Part(unused.isEmpty() ? null : unused.removeFirst(), gapStartS, endS));
                }
                endS = gapStartS;
            }
        }
        if (separatesExtraTime) {
            parts.add(new Part(null, extraStartS, intent.getEndS()));
        }
        return parts;
    }

    private boolean isNewBackup(String legId) {
        return !legId.isEmpty() && !state.getIntent().containsBackups(legId);
    }

    /** Returns the time from which {@code intent} needs reservations. Extra time follows a feed that has ended without a gap. */
    public long getPlanStartS(FeedIntent intent) {
        FeedIntent old = state.getIntent();
        return Math.max(
                intent.getStartS(), intent.getStartS() == old.getStartS() ? Math.min(nowS, old.getEndS()) : nowS);
    }

    /** Stretching saves the setup fees. Extra time leaves the booked time alone, as does time beside an impaired reservation. */
    private boolean canStretch(Part part, FeedIntent intent, FeedRevision revision) {
        return part.old == null
                || !isUnchanged(part, intent, revision)
                || !(revision.hasExtendS() || Reservations.isImpaired(part.old, nowS));
    }

    private boolean isUnchanged(Part part, FeedIntent intent, FeedRevision revision) {
        Reservation old = part.old;
        List<String> path = Objects.requireNonNullElse(
                variant.primaryPath, revision.getPath().getLinksList());
        return old != null
                && hasSameValues(old, part, intent)
                && (Reservations.isPrimary(old)
                        ? (path.isEmpty() && variant.primaryPath == null) || path.equals(old.getPathList())
                        : acceptsSharing(intent)
                                || (!sharingBackupIds.get().contains(old.getRequestId())
                                        && pathExclusions.allowsRoute(Reservations.getRoute(old))));
    }

    /** A backup that follows another one may share the primary's links. */
    private boolean keepsOtherDiversity(Part part, FeedIntent intent) {
        Reservation old = part.old;
        return old != null
                && !Reservations.isPrimary(old)
                && hasSameValues(old, part, intent)
                && followsOtherBackup.test(old);
    }

    private boolean hasSameValues(Reservation old, Part part, FeedIntent intent) {
        return !routeChanges.mustMove(old)
                && part.startS == Math.max(nowS, old.getStartS())
                && part.endS == old.getEndS()
                && Reservations.getLeg(old).equals(FeedState.getLeg(intent, old.getLegId()));
    }

    private Reservation createMember(Part part, FeedIntent intent, String legId, FeedRevision revision) {
        Reservation.Builder member = createReservation(part, legId, FeedState.getLeg(intent, legId), intent);
        if (part.old == null && part.startS >= intent.getEndS() - revision.getExtendS()) {
            Reservations.markExtraTime(member, intent);
        } else if (part.old != null
                && intent.getStartS() != state.getIntent().getStartS()
                && part.startS == getPlanStartS(intent)) {
            member.setStartMoveCount(member.getStartMoveCount() + 1);
        }
        Reservation template = findTemplate(part, legId);
        if (template != null && routeChanges.isReselected(template)) {
            member.clearPath();
        }
        if (legId.isEmpty() && variant.primaryPath != null) {
            member.clearPath()
                    .addAllPath(variant.primaryPath)
                    .getEffectiveRequestBuilder()
                    .setProtectable(true);
        }
        FeedTerms.applyToPlanned(member.getEffectiveRequestBuilder(), state.feed(), legId, template);
        member.setEffectiveRequest(FeedTerms.applyRevision(member.getEffectiveRequest(), legId, revision));
        RouteTerms.applyToPlanned(
                member.getEffectiveRequestBuilder(),
                RouteTerms.reviseOptions(state.feed().getRouteOptions(), revision));
        return member.setIntent(ReducedIntents.reduceIntent(intent, legId))
                .setMayShareLinks(acceptsSharing(intent) && !isNewBackup(legId))
                .build();
    }

    private Reservation.Builder createReservation(Part part, String legId, FeedLeg leg, FeedIntent intent) {
        Feed feed = state.feed();
        Reservation.Builder reservation = Reservation.newBuilder()
                .setCustomer(feed.getCustomer())
                .setFeedId(feed.getFeedId())
                .setLegId(legId)
                .setSource(leg.getSource())
                .setDestination(leg.getDestination())
                .setMbps(leg.getMbps())
                .setStartS(part.startS)
                .setEndS(part.endS)
                .setIsExtraTime(false);
        ReservationRequest.Builder request = ReservationRequest.newBuilder()
                .setSource(leg.getSource())
                .setDestination(leg.getDestination())
                .setMbps(leg.getMbps())
                .setStartS(part.startS)
                .setDurationS(part.endS - part.startS);
        if (part.old != null) {
            request.setReplaces(part.old.getRequestId());
            reservation
                    .setOriginalRequestId(Reservations.getOriginalId(part.old))
                    .setBranch(part.old.getBranch())
                    .setStartMoveCount(part.old.getStartMoveCount());
            String originalId = Reservations.getOriginalId(part.old);
            LegSegments.listSegments(intent, legId).stream()
                    .filter(segment -> segment.getRequestId().equals(originalId)
                            && Math.max(nowS, segment.getStartS()) == part.startS
                            && segment.getEndS() == part.endS)
                    .forEach(segment -> reservation
                            .setIsExtraTime(true)
                            .setSegment(LegSegments.createSegment(
                                    segment.getStartS() - intent.getShiftS(), segment.getEndS() - intent.getShiftS())));
        }
        reservation.setRequest(request);
        Reservation template = findTemplate(part, legId);
        if (template == null) {
            request.putAllLabels(FeedLabels.getLabels(feed));
            if (legId.isEmpty()) {
                request.mergeFrom(feed.getPrimaryConstraints());
            }
        } else {
            boolean keepsPath = Reservations.passesOnFixedPath(template)
                    && template.getDisruptionsList().stream()
                            .noneMatch(outage -> template.getPathList().contains(outage.getLink())
                                    && Disruptions.overlaps(outage, Math.max(nowS, part.startS), part.endS));
            request =
                    Requests.inheritConstraints(request.build(), Requests.getEffective(template), keepsPath)
                            .toBuilder();
            reservation.addAllPath(template.getPathList());
            if (part.old == null && legId.isEmpty()) {
                // The customer's replacement of an earlier part may have changed them.
                request.clearLabels().putAllLabels(FeedLabels.getLabels(feed));
            }
        }
        if (!legId.isEmpty() && !request.hasDiverseFrom()) {
            request.setDiverseFrom(feed.getFeedId());
        }
        return reservation.setEffectiveRequest(request);
    }

    /** Returns the reservation whose terms and path {@code part} inherits. */
    private @Nullable Reservation findTemplate(Part part, String legId) {
        return part.old != null ? part.old : state.findLast(legId);
    }

    /** A risk group that the legs already share does not prevent a change of the feed's time, sites or bandwidth. */
    private boolean acceptsSharing(FeedIntent intent) {
        FeedIntent old = state.getIntent();
        return degraded.get()
                || (sharesOnlyRisk.get()
                        && (intent.getStartS() != old.getStartS()
                                || intent.getEndS() != old.getEndS()
                                || !intent.getPrimary().equals(old.getPrimary())
                                || !intent.getBackupsMap().equals(old.getBackupsMap())));
    }

    /**
     * Returns whether an outage already costs the feed a path, so that being on air comes before diversity. What was bought under a shared
     * risk group has {@code may_share_links} too, so for such legs that flag does not prove an outage.
     */
    private boolean isDegraded() {
        List<Reservation> live = state.listLive(nowS);
        return live.stream().anyMatch(reservation -> Reservations.isImpaired(reservation, nowS))
                || (hasGivenUpDiversity() && !sharingBackupIds.get().isEmpty() && !sharesOnlyRisk.get());
    }

    /** Legs that share links by the customer's own choice of paths stay as they are. */
    private boolean hasGivenUpDiversity() {
        return state.listLive(nowS).stream().anyMatch(Reservation::getMayShareLinks);
    }

    /** Returns whether other legs deliver all that remains of {@code old}, to its site and with its bandwidth. */
    private boolean isCarriedByOtherLegs(Reservation old) {
        RangeSet<Long> carriedTime = TreeRangeSet.create();
        state.listLive(nowS).stream()
                .filter(other -> !other.getLegId().equals(old.getLegId())
                        && Reservations.canCarry(other, Reservations.getLeg(old)))
                .forEach(other -> carriedTime.addAll(FeedState.getWorkingTime(other)));
        return carriedTime.encloses(Range.closedOpen(Math.max(nowS, old.getStartS()), old.getEndS()));
    }
}
