package io.bwbroker.core.model.feed;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Extension;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.FeedSegmentList;
import io.bwbroker.proto.PendingRelease;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.TimeRelease;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the row of a feed in step with its confirmations and releases, and passes those of its customer to {@link IntentEditor}. It reads and writes no store. */
public final class FeedEditor {
    /** Starts the names of the labels in which {@code bwbroker book} stores a feed's schedule and row. */
    public static final String RESERVED_LABEL_PREFIX = "book.";

    private final FeedState initialState;
    private final Feed.Builder feed;

    private final Map<String, Reservation> reservationsById = new LinkedHashMap<>();
    /** What the customer's own replacements have replaced, by their request IDs. */
    private final Map<String, Reservation> replacedById = new HashMap<>();
    /** The members whose extra time follows the edit of their revision. */
    private final List<Reservation> revisedMembers = new ArrayList<>();

    public FeedEditor(FeedState state) {
        initialState = state;
        feed = state.feed().toBuilder();

        state.reservations().forEach(this::putReservation);
    }

    public String getCustomer() {
        return feed.getCustomer();
    }

    /** Returns {@code releasing} with the extensions and backups that it had before this change. */
    public Reservation addFinalLists(Reservation releasing) {
        return initialState.deriveLists(releasing);
    }

    public void addPendingRelease(PendingRelease release) {
        feed.addPendingReleases(release);
    }

    public FeedEditor clearPendingReleases() {
        feed.clearPendingReleases();
        return this;
    }

    public FeedState getState() {
        return new FeedState(feed.build(), List.copyOf(reservationsById.values()));
    }

    /** Adds or updates {@code reservation} without an effect on the intent. */
    public FeedEditor putReservation(Reservation reservation) {
        reservationsById.put(reservation.getRequestId(), reservation);
        if (reservation.getRequestId().equals(feed.getFeedId())) {
            feed.clearLacksFirst().clearSubstituteRequestId();
        } else if (feed.getLacksFirst() && feed.getSubstituteRequestId().isEmpty()) {
            feed.setSubstituteRequestId(reservation.getRequestId());
        }
        if (reservation.getRequestId().equals(feed.getLabelledRequestId())) {
            // A recovery has returned the settings before this reservation.
            feed.clearLabelledRequestId()
                    .putAllLabels(Requests.getEffective(reservation).getLabelsMap());
        }
        return this;
    }

    /** Adds the confirmed {@code member}, which replaces {@code old}. A customer's own extension, replacement or backup also edits the intent. */
    public FeedEditor addMember(Reservation member, @Nullable Reservation old) {
        putReservation(member);
        feed.setReleased(false);
        if (Reservations.isPrimary(member)) {
            feed.clearPrimaryConstraints();
        }
        if (member.getRequest().getReroute()) {
            return this;
        }
        if (member.getArrivalMs() >= feed.getChangedMs() || !member.hasIntent()) {
            RouteTerms.adoptOptions(feed, member);
        }
        feed.setChangedBy(member.hasIntent() ? Revisions.getChangeId(member.getGroupId()) : member.getRequestId())
                .setChangedMs(Math.max(feed.getChangedMs(), member.getArrivalMs()));
        if (member.hasIntent()) {
            revisedMembers.add(member);
            return this;
        }
        feed.clearRecentReleases();
        if (old == null) {
            editIntent().addTime(member);
            return this;
        }
        if (Reservations.isPrimary(member) && !editIntent().hasEarlierTime(old, member)) {
            FeedTerms.applyReplacement(feed, member);
        }
        uncoverOtherParts(old, Reservations.getInterval(member), member.getArrivalMs() / 1000);
        editIntent().replaceTime(old, getLegState(old.getLegId()).getExclusiveTime(old), member);
        replacedById.put(member.getRequestId(), old);
        return this;
    }

    /** Records that an {@code IMPAIRED} event reports {@code outage}. The next refused reroute of each updated reservation is stored again. */
    public FeedEditor addOutage(Disruption outage) {
        feed.setReportedOutage(outage);
        initialState.reservations().stream()
                .filter(before -> !before.equals(reservationsById.get(before.getRequestId())))
                .forEach(impaired -> feed.removeRefusedReroutes(impaired.getRequestId()));
        return this;
    }

    /** Records the release of {@code released}. What the customer releases is no longer part of the intent. */
    public FeedEditor addRelease(Reservation released) {
        putReservation(released);
        FeedState state = getState();
        if (Reservations.isSettled(released) || !released.getReplacedBy().isEmpty()) {
            // A recovery may have added it, which clears the flag, after the release of the feed's last reservation.
            // It may also lack the replacement, if all domains of that have lost it.
            if ((initialState.feed().getReleased() || feed.getDeleted())
                    && state.listBooked().isEmpty()) {
                feed.setReleased(true);
            }
            return this;
        }
        if (state.listBooked().isEmpty()) {
            feed.setReleased(true);
        } else if (Reservations.isPrimary(released)
                && Reservations.isTerminated(released)
                && state.findLast("") == null) {
            keepConstraints(released);
        }
        if (!Reservations.isTerminated(released)) {
            releaseReservationTime(released, released.getReleasedAtS());
        }
        return this;
    }

    /** Advances {@code changed_ms} to at least {@code nowMs} if the intent differs from that of {@code before}. */
    public void updateChangeTime(Feed before, long nowMs) {
        if (!feed.getIntent().equals(before.getIntent())) {
            feed.setChangedMs(Math.max(feed.getChangedMs() + 1, nowMs));
        }
    }

    /**
     * Applies {@code change}, which arrived at {@code arrivalMs}, after the members and releases of its transaction.
     *
     * @param deleted the reservation that its {@code deleted_request_id} names
     */
    public FeedEditor applyChange(FeedChange change, @Nullable Reservation deleted, String groupId, long arrivalMs) {
        FeedRevision revision = change.getRevision();
        if (deleted != null) {
            releaseNamedTime(deleted, arrivalMs / 1000);
        } else if (revision.getRelease()) {
            feed.getIntentBuilder().clearSegments().putSegments("", FeedSegmentList.getDefaultInstance());
        } else if (change.hasIntent() && !Revisions.hasOnlyTerms(revision)) {
            editIntent().applyRevision(change.getIntent());
            revisedMembers.stream()
                    .filter(member -> !member.getRequest().hasReplaces())
                    .forEach(editIntent()::addExtraTime);
            // They were accepted after the revision, which was planned without them.
            feed.getRecentReleasesList().stream()
                    .skip(change.getKnownReleaseCount())
                    .forEach(this::applyRelease);
        }
        // A feed that a revision has ended on air counts as delivered.
        boolean mayBeReleased = feed.getReleased()
                || (!initialState.listBooked().isEmpty()
                        && (deleted != null || feed.getIntent().getEndS() > arrivalMs / 1000));
        feed.clearRecentReleases()
                .setChangedMs(Math.max(feed.getChangedMs(), arrivalMs))
                .setReleased(revision.getRelease()
                        || (mayBeReleased && getState().listBooked().isEmpty()))
                .setDeleted(feed.getDeleted() || revision.getRelease());
        if (!groupId.isEmpty()) {
            feed.setChangedBy(Revisions.getRevisionId(revision, groupId));
        }
        FeedTerms.applyRevision(feed, revision, arrivalMs);
        getState().listBooked().forEach(booked -> putReservation(FeedTerms.applyRevision(booked, revision)));
        return this;
    }

    /** Removes from the intent what the request ID of {@code named} stands for, once no reservation carries it. */
    public FeedEditor releaseNamedTime(Reservation named, long nowS) {
        return releaseNamedTime(named, getLegState(named.getLegId()).listBooked(), nowS);
    }

    /** {@code keptParts} stay booked, so their extra time gets back what that of {@code named} has covered. */
    FeedEditor releaseNamedTime(Reservation named, List<Reservation> keptParts, long nowS) {
        if (!Reservations.isExtraTime(named)) {
            releaseReservationTime(named, nowS);
            return this;
        }
        keptParts.stream()
                .filter(other -> !Reservations.getSegmentId(other).equals(Reservations.getSegmentId(named)))
                .forEach(other -> editIntent()
                        .uncoverTime(
                                Set.of(Reservations.getSegmentId(named)),
                                other,
                                NamedPart.getOwnTime(feed.getIntent(), other, nowS)));
        for (FeedSegment segment : LegSegments.listExtraTime(feed.getIntent(), named)) {
            editIntent().releaseTime(named.getLegId(), LegSegments.getTime(segment), nowS);
            removeBackupIfEmpty(createRelease(named, LegSegments.getTime(segment), nowS));
        }
        return this;
    }

    Feed.Builder getBuilder() {
        return feed;
    }

    IntentEditor editIntent() {
        return new IntentEditor(feed.getIntentBuilder());
    }

    /** Returns the feed to store: released reservations are settled, and the customer's replacements list what they leave behind. */
    public FeedState buildState(Topology topology) {
        FeedState state = getState();
        List<Reservation> kept = new ArrayList<>();
        Feed.Builder result = state.feed().toBuilder().clearRequestIds();
        for (Reservation reservation : state.reservations()) {
            // An extension takes its path from the last reservation, also from one that was released at its end.
            if (reservation.getPhase() == Reservation.Phase.RELEASED
                    && !(Reservations.isSettled(reservation)
                            && reservation.equals(state.findLast(reservation.getLegId())))) {
                result.setSettledMicros(result.getSettledMicros() + Reservations.getNetMicros(reservation));
            } else {
                result.addRequestIds(reservation.getRequestId());
                kept.add(
                        Reservations.isUnreleased(reservation)
                                ? addLeftBehind(reservation, state, topology)
                                : reservation);
            }
        }
        return new FeedState(result.build(), kept);
    }

    private void keepConstraints(Reservation lastPrimary) {
        ReservationRequest terms = Requests.getEffective(lastPrimary);
        feed.clearPrimaryConstraints();
        if (Reservations.passesOnFixedPath(lastPrimary)) {
            feed.getPrimaryConstraintsBuilder().setPath(terms.getPath());
        }
        if (terms.hasDiverseFromPath()) {
            feed.getPrimaryConstraintsBuilder().setDiverseFromPath(terms.getDiverseFromPath());
        }
    }

    private void releaseReservationTime(Reservation released, long releasedAtS) {
        long startS = released.getStartS();
        FeedState leg = getLegState(released.getLegId());
        if (startS <= released.getArrivalMs() / 1000) {
            // It has taken over a running segment, and stands for all of it, unless an earlier reservation shares that.
            boolean isFirst = leg.listBooked().stream()
                    .noneMatch(other -> other.getStartS() < released.getStartS() && leg.overlapsInterval(other));
            startS = (isFirst
                            ? LegSegments.listSegments(feed.getIntent(), released.getLegId())
                            : LegSegments.listExtraTime(feed.getIntent(), released))
                    .stream()
                            .filter(segment -> LegSegments.getTime(segment).contains(released.getStartS()))
                            .mapToLong(FeedSegment::getStartS)
                            .reduce(startS, Math::min);
        }
        TimeRelease release = createRelease(released, Range.closedOpen(startS, released.getEndS()), releasedAtS);
        uncoverOtherParts(released, LegSegments.createRange(0, 0), releasedAtS);
        FeedIntent before = feed.getIntent();
        applyRelease(release);
        if (!feed.getIntent().equals(before)) {
            feed.addRecentReleases(release);
        }
    }

    /** The undelivered time that {@code old} gives up, which is all but {@code keptTime}, returns to the latest other reservation that has it. */
    private void uncoverOtherParts(Reservation old, Range<Long> keptTime, long nowS) {
        RangeSet<Long> givenUp =
                TreeRangeSet.create(List.of(LegSegments.createRange(Math.max(nowS, old.getStartS()), old.getEndS())));
        givenUp.remove(keptTime);
        List<Reservation> others = getLegState(old.getLegId()).listBooked().stream()
                .filter(other -> !other.getRequestId().equals(old.getRequestId())
                        && givenUp.intersects(Reservations.getInterval(other)))
                .sorted(Comparator.comparingLong(Reservation::getArrivalMs).reversed())
                .toList();
        for (Reservation other : others) {
            Set<String> ownerIds = new HashSet<>(Set.of(Reservations.getSegmentId(old)));
            // It may also carry extra time that has moved.
            LegSegments.listSegments(feed.getIntent(), old.getLegId()).stream()
                    .filter(segment -> LegSegments.isExtraTime(segment)
                            && Reservations.getInterval(old).encloses(LegSegments.getTime(segment))
                            && !Reservations.getInterval(other).encloses(LegSegments.getTime(segment)))
                    .forEach(segment -> ownerIds.add(segment.getRequestId()));
            givenUp.subRangeSet(Reservations.getInterval(other))
                    .asRanges()
                    .forEach(time -> editIntent().uncoverTime(ownerIds, other, time));
            givenUp.remove(Reservations.getInterval(other));
        }
    }

    private static TimeRelease createRelease(Reservation named, Range<Long> time, long releasedAtS) {
        return TimeRelease.newBuilder()
                .setLegId(named.getLegId())
                .setStartS(time.lowerEndpoint())
                .setEndS(time.upperEndpoint())
                .setReleasedAtS(releasedAtS)
                .setIsExtraTime(Reservations.isExtraTime(named))
                .build();
    }

    /** Time that the customer has also booked in another reservation of the leg stays. */
    private void applyRelease(TimeRelease release) {
        getLegState(release.getLegId())
                .getUncarriedTime(release.getLegId(), Range.closedOpen(release.getStartS(), release.getEndS()), "")
                .asRanges()
                .forEach(time -> editIntent().releaseTime(release.getLegId(), time, release.getReleasedAtS()));
        removeBackupIfEmpty(release);
    }

    private void removeBackupIfEmpty(TimeRelease release) {
        long nowS = release.getReleasedAtS();
        if (!release.getLegId().isEmpty()
                && getLegState(release.getLegId()).listBooked().stream()
                        .allMatch(other -> other.getEndS() <= nowS && nowS < release.getEndS())) {
            editIntent().removeBackup(release.getLegId(), release.getIsExtraTime(), nowS);
        }
    }

    /** Returns one leg with the feed's interval. Unlike {@link #getState}, it neither sorts nor copies the other legs. */
    private FeedState getLegState(String legId) {
        return new FeedState(
                Feed.newBuilder()
                        .setIntent(FeedIntent.newBuilder()
                                .setStartS(feed.getIntentOrBuilder().getStartS())
                                .setEndS(feed.getIntentOrBuilder().getEndS()))
                        .build(),
                reservationsById.values().stream()
                        .filter(reservation -> reservation.getLegId().equals(legId))
                        .toList());
    }

    /** Lists the backups and extensions of the replaced reservation that do not fit {@code replacement}. */
    private Reservation addLeftBehind(Reservation replacement, FeedState state, Topology topology) {
        Reservation replaced = replacedById.get(replacement.getRequestId());
        if (replaced == null) {
            return replacement;
        }
        Reservation old = initialState.addLists(replaced);
        Set<String> backupIds = new HashSet<>(old.getBackupsList());
        Set<String> extensionIds =
                old.getExtensionsList().stream().map(Extension::getRequestId).collect(Collectors.toSet());
        boolean sameSites = Reservations.hasSites(replacement, Reservations.getLeg(old));
        boolean keepsBackups = sameSites
                && replacement.getStartS() >= old.getStartS()
                && replacement.getEndS() <= old.getEndS()
                && replacement.getMbps() <= old.getMbps();
        boolean keepsExtensions = sameSites
                && replacement.getEndS() == old.getEndS()
                && replacement.getMbps() == old.getMbps()
                && replacement.getPathList().equals(old.getPathList());
        Reservation.Builder result = replacement.toBuilder().clearLeftBehind();
        Set<String> violatingIds = state.listViolatingIds(topology, replacement.getArrivalMs() / 1000);
        for (Reservation other : state.listBooked()) {
            if (backupIds.contains(other.getRequestId())
                    ? !keepsBackups
                            || !Reservations.isDiverse(other, replacement, topology)
                            || violatingIds.contains(other.getRequestId())
                    : !keepsExtensions && extensionIds.contains(other.getRequestId())) {
                result.addLeftBehind(other.getRequestId());
            }
        }
        return result.build();
    }
}
