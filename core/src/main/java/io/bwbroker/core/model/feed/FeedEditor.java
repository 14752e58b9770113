package io.bwbroker.core.model.feed;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Extension;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedLeg;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.PendingRelease;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies confirmations, releases and revisions to a feed. It reads and writes no store. */
public final class FeedEditor {
    /** Starts the names of the labels in which {@code bwbroker book} stores a feed's schedule and row. */
    public static final String RESERVED_LABEL_PREFIX = "book.";

    private final FeedState initialState;
    private final Feed.Builder feed;
    private final FeedIntent.Builder intent;
    private final Map<String, Reservation> reservationsById = new LinkedHashMap<>();
    /** What the customer's own replacements have replaced, by their request IDs. */
    private final Map<String, Reservation> replacedById = new HashMap<>();

    public FeedEditor(FeedState state) {
        initialState = state;
        feed = state.feed().toBuilder();
        intent = state.getIntent().toBuilder();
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
        return new FeedState(feed.setIntent(intent).build(), List.copyOf(reservationsById.values()));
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

    /** Undoes the effect on the row of a change that {@code deposited} already includes. */
    public void restoreSettings(Feed deposited) {
        Feed row = DepositedRows.restoreFeed(deposited, feed.build()).build();
        feed.clear().mergeFrom(row);
        intent.clear().mergeFrom(deposited.getIntent());
        List.copyOf(reservationsById.values()).forEach(this::putReservation);
    }

    /** A recovery has returned {@code first}, which starts the feed, after the feed's row. {@code isDerived} means that the row has the values of another reservation. */
    public void addFirst(Reservation first, boolean isDerived) {
        List<Reservation> others = getState().listBooked();
        putReservation(first);
        feed.setReleased(false);
        if (!isDerived) {
            return;
        }
        Feed before = getState().feed();
        restoreSettings(FeedState.deriveFrom(first).feed());
        feed.setChangedBy(before.getChangedBy())
                .setChangedMs(before.getChangedMs())
                .setDeleted(before.getDeleted());
        if (before.getRecoveredIntentMs() > 0
                || before.getReducedIntentMs() > 0
                || others.stream().anyMatch(Reservations::isPrimary)) {
            intent.clear().mergeFrom(before.getIntent());
        } else {
            others.forEach(backup -> addBackup(backup, backup));
        }
    }

    /** Adds the confirmed {@code member}, which replaces {@code old}. A customer's own extension, replacement or backup also says what the feed is to be. */
    public FeedEditor addMember(Reservation member, @Nullable Reservation old) {
        ReservationRequest request = member.getRequest();
        putReservation(member);
        feed.setReleased(false);
        if (Reservations.isPrimary(member)) {
            feed.clearPrimaryConstraints();
        }
        if (request.getReroute()) {
            return this;
        }
        feed.setChangedBy(member.hasIntent() ? Revisions.getChangeId(member.getGroupId()) : member.getRequestId());
        if (request.hasReroutePercent()) {
            feed.setReroutePercent(request.getReroutePercent());
        }
        if (member.hasIntent()) {
            if (member.getArrivalMs() > feed.getChangedMs()) {
                ReducedIntents.applyIntent(member.getIntent(), member.getLegId(), intent);
                if (Reservations.isCommitting(member)) {
                    recordRecoveredIntent(member.getIntent(), member.getArrivalMs());
                }
            } else if (Reservations.isCommitting(member)) {
                applyLegIntent(member);
            }
        } else {
            applyRequest(member, old);
        }
        feed.setChangedMs(Math.max(feed.getChangedMs(), member.getArrivalMs()));
        if (old != null && !member.hasIntent()) {
            replacedById.put(member.getRequestId(), old);
        }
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
            if (initialState.feed().getReleased() && state.listBooked().isEmpty()) {
                feed.setReleased(true);
            }
            return this;
        }
        if (Reservations.isPrimary(released)
                && Reservations.isTerminated(released)
                && !state.listBooked().isEmpty()
                && state.findLast("") == null) {
            keepConstraints(released);
        }
        if (state.listBooked().isEmpty()) {
            feed.setReleased(true);
        } else if (!Reservations.isTerminated(released)) {
            List<Reservation> remaining = state.listBooked(released.getLegId());
            if (Reservations.isPrimary(released)) {
                shrinkInterval(
                        released,
                        remaining.stream().filter(state::overlapsInterval).toList());
                if (state.listBooked().stream().noneMatch(state::overlapsInterval)) {
                    adoptLeftBehindTime(released, remaining);
                }
            } else if (remaining.stream()
                    .allMatch(other -> other.getEndS() <= released.getReleasedAtS()
                            && released.getReleasedAtS() < released.getEndS())) {
                intent.removeBackups(released.getLegId());
            }
        }
        return this;
    }

    /**
     * Corrects the intent after a recovered record was added to {@code before}, because records return in any order.
     *
     * @param receipt {@code ReleaseReceipt.feed}, which is empty for a commit
     * @param member the record's reservation
     */
    public void selectLatestIntent(Feed before, Feed receipt, Reservation member) {
        String legId = member.getLegId();
        long changeMs = Math.max(receipt.getChangedMs(), member.getArrivalMs());
        feed.setDeleted(before.getDeleted() || receipt.getDeleted());
        if (receipt.hasIntent() && receipt.getChangedMs() >= feed.getChangedMs()) {
            ReducedIntents.applyIntent(receipt.getIntent(), legId, intent);
            feed.setChangedMs(receipt.getChangedMs());
            recordRecoveredIntent(receipt.getIntent(), receipt.getChangedMs());
        } else if (changeMs <= before.getRecoveredIntentMs()) {
            intent.clear().mergeFrom(before.getIntent());
        } else if (changeMs <= before.getReducedIntentMs()) {
            ReducedIntents.copyPrimary(before.getIntent(), intent);
            if (intent.containsBackups(legId) && !before.getIntent().containsBackups(legId)) {
                ReducedIntents.applyCommonValues(before.getRecoveredCommonBackup(), legId, intent);
            }
        }
    }

    private void recordRecoveredIntent(FeedIntent recovered, long changeMs) {
        if (recovered.hasCommonBackup()) {
            feed.setReducedIntentMs(changeMs).setRecoveredCommonBackup(recovered.getCommonBackup());
        } else {
            feed.setRecoveredIntentMs(changeMs);
        }
    }

    /** Advances {@code changed_ms} to at least {@code nowMs} if the intent differs from that of {@code before}. */
    public void updateChangeTime(Feed before, long nowMs) {
        if (!intent.build().equals(before.getIntent())) {
            feed.setChangedMs(Math.max(feed.getChangedMs() + 1, nowMs));
        }
    }

    /** Applies {@code change}, which arrived at {@code arrivalMs}, after the members and releases of its transaction. */
    public FeedEditor applyChange(FeedChange change, String groupId, long arrivalMs) {
        FeedRevision revision = change.getRevision();
        intent.clear().mergeFrom(change.getIntent());
        if (initialState.feed().getChangedMs() >= arrivalMs
                && !initialState.getIntent().equals(change.getIntent())) {
            keepConcurrentReleases(arrivalMs);
        }
        feed.setChangedMs(Math.max(feed.getChangedMs(), arrivalMs));
        feed.setReleased(revision.getRelease()
                || (feed.getReleased() && getState().listBooked().isEmpty()));
        feed.setDeleted(feed.getDeleted() || revision.getRelease());
        if (!groupId.isEmpty()) {
            feed.setChangedBy(Revisions.getRevisionId(revision, groupId));
        }
        if (revision.hasLabels()) {
            FeedLabels.replaceLabels(feed, revision.getLabels().getValuesMap(), arrivalMs);
        }
        if (revision.hasMaxPriceMicros()) {
            feed.setMaxPriceMicros(revision.getMaxPriceMicros());
        } else if (Revisions.isCleared(revision, "max_price_micros")) {
            feed.clearMaxPriceMicros();
        }
        if (revision.hasReroutePercent()) {
            feed.setReroutePercent(revision.getReroutePercent());
        } else if (Revisions.isCleared(revision, "reroute_percent")) {
            feed.clearReroutePercent();
        }
        getState().listBooked().forEach(booked -> putReservation(Revisions.applyTerms(revision, booked)));
        return this;
    }

    /** Returns whether {@code member} is extra time with which the booked primary starts, although the interval starts earlier. */
    public boolean lacksTimeBefore(Reservation member) {
        return Reservations.isPrimary(member)
                && intent.getStartS() < member.getStartS()
                && NamedPart.isExtraTime(member)
                && getLegState("").listBooked().stream().allMatch(other -> other.getStartS() >= member.getStartS());
    }

    /** Applies the release of the feed's {@code first} part again, if the customer has released it during the commit of {@code extension}. */
    public void keepConcurrentRelease(Reservation first, Reservation extension) {
        if (!Reservations.isUnreleased(first)
                && !Reservations.isTerminated(first)
                && !Reservations.isSettled(first)
                && first.getReleasedAtS() >= extension.getArrivalMs() / 1000) {
            shrinkInterval(first, getLegState("").listBooked());
        }
    }

    /** Moves the extra time that the ended reservations have listed to those that carry it. It follows all other changes. */
    public FeedEditor keepExtraTimes(long nowS) {
        if (!feed.getReleased() && !feed.getDeleted()) {
            ExtraTimes.listAdopters(initialState, getState(), nowS).forEach(this::putReservation);
        }
        return this;
    }

    /** Returns the feed to store: released reservations are settled, and the customer's replacements list what they leave behind. */
    public FeedState buildState() {
        FeedState state = getState();
        List<Reservation> booked = state.listBooked();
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
                kept.add(Reservations.isUnreleased(reservation) ? addLeftBehind(reservation, booked) : reservation);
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

    /** A recovery has returned a later change before {@code revised}. A change of another leg leaves what the revision has set for this one. */
    private void applyLegIntent(Reservation revised) {
        String legId = revised.getLegId();
        FeedIntent earlier = revised.getIntent();
        if (getState().listBooked(legId).stream().anyMatch(other -> other.getArrivalMs() > revised.getArrivalMs())) {
            return;
        }
        if (Reservations.isPrimary(revised)) {
            ReducedIntents.copyPrimary(earlier, intent);
        } else {
            intent.putBackups(legId, earlier.getBackupsOrDefault(legId, FeedLeg.getDefaultInstance()));
        }
    }

    /** Derives the intent from the customer's own extension, replacement or backup {@code member}. */
    private void applyRequest(Reservation member, @Nullable Reservation old) {
        long startS = intent.getStartS();
        long endS = intent.getEndS();
        long arrivalS = member.getArrivalMs() / 1000;
        List<Reservation> others = getLegState(member.getLegId()).listBooked().stream()
                .filter(other -> !other.equals(member))
                .toList();
        Reservation earlier = old == null
                ? null
                : Iterables.find(
                        others,
                        other -> other.getStartS() < Math.min(old.getStartS(), endS)
                                && other.getEndS() > Math.max(arrivalS, startS),
                        null);
        if (!Reservations.isPrimary(member)) {
            addBackup(member, old == null ? member : old);
        } else if (old != null && earlier == null) {
            replacePrimary(old, member);
        } else {
            // A change of the extra time must not move or resize what precedes it.
            fitInterval(
                    earlier == null || old == null
                            ? member
                            : earlier.toBuilder()
                                    .setStartS(startS)
                                    .setEndS(Math.min(old.getStartS(), endS))
                                    .build());
        }
        if (startS <= arrivalS && intent.getStartS() < startS && startS < intent.getEndS()) {
            // A revision that moves the start of a running feed keeps the reservation that began earlier.
            intent.setStartS(startS);
        }
        if (member.getStartS() <= endS && member.getEndS() > startS) {
            // Time that the leg lacked before, as after a termination, is not time that this request gives up.
            Range<Long> oldRun = old == null ? null : findRun(old, others);
            if (oldRun == null || oldRun.lowerEndpoint() > Math.max(arrivalS, startS)) {
                intent.setStartS(Math.min(intent.getStartS(), startS));
            }
            if (oldRun == null || oldRun.upperEndpoint() < endS) {
                intent.setEndS(Math.max(intent.getEndS(), endS));
            }
        }
    }

    /** A release does not wait for a decided revision, which has planned its intent before. */
    private void keepConcurrentReleases(long arrivalMs) {
        FeedIntent present = initialState.getIntent();
        List<Reservation> live = getState().listLive(initialState.feed().getChangedMs() / 1000);
        Set<String> liveLegIds = live.stream().map(Reservation::getLegId).collect(Collectors.toSet());
        for (String legId : List.copyOf(intent.getBackupsMap().keySet())) {
            if (!present.containsBackups(legId) && !liveLegIds.contains(legId)) {
                intent.removeBackups(legId);
            }
        }
        List<Reservation> primaries =
                live.stream().filter(Reservations::isPrimary).toList();
        long startS = primaries.stream().mapToLong(Reservation::getStartS).reduce(present.getStartS(), Math::min);
        long endS = primaries.stream().mapToLong(Reservation::getEndS).reduce(present.getEndS(), Math::max);
        if (startS < intent.getEndS() && endS > intent.getStartS()) {
            intent.setEndS(Math.min(intent.getEndS(), endS));
            if (startS > arrivalMs / 1000) {
                intent.setStartS(Math.max(intent.getStartS(), startS));
            }
        }
    }

    /** A backup keeps each value that the customer has set differently from the primary. {@code old} is {@code backup} if it replaces none. */
    private void addBackup(Reservation backup, Reservation old) {
        boolean isNew = !intent.containsBackups(backup.getLegId());
        FeedLeg.Builder own = intent.getBackupsOrDefault(backup.getLegId(), FeedLeg.getDefaultInstance()).toBuilder();
        FeedLeg primary = intent.getPrimary();
        if (isNew || !backup.getSource().equals(old.getSource())) {
            own = backup.getSource().equals(primary.getSource())
                    ? own.clearSource()
                    : own.setSource(backup.getSource());
        }
        if (isNew || !backup.getDestination().equals(old.getDestination())) {
            own = backup.getDestination().equals(primary.getDestination())
                    ? own.clearDestination()
                    : own.setDestination(backup.getDestination());
        }
        if (isNew || backup.getMbps() != old.getMbps()) {
            own = backup.getMbps() == primary.getMbps() ? own.clearMbps() : own.setMbps(backup.getMbps());
        }
        intent.putBackups(backup.getLegId(), own.build());
        if (getLegState("").findLast("") == null) {
            fitInterval(backup);
        }
    }

    private void replacePrimary(Reservation old, Reservation replacement) {
        ReservationRequest request = replacement.getRequest();
        if (!Reservations.hasSites(replacement, Reservations.getLeg(old))) {
            intent.getPrimaryBuilder().setSource(replacement.getSource()).setDestination(replacement.getDestination());
        }
        if (replacement.getMbps() != old.getMbps()) {
            intent.getPrimaryBuilder().setMbps(replacement.getMbps());
        }
        if (request.getLabelsCount() > 0) {
            FeedLabels.replaceLabels(feed, request.getLabelsMap(), replacement.getArrivalMs());
        }
        if (request.hasMaxPriceMicros()) {
            feed.setMaxPriceMicros(request.getMaxPriceMicros());
        }
        fitInterval(replacement);
    }

    /** Returns the gapless run of time that {@code member} forms with {@code leg}, which is ordered by start. */
    private static Range<Long> findRun(Reservation member, List<Reservation> leg) {
        long startS = member.getStartS();
        long endS = member.getEndS();
        for (Reservation other : leg) {
            endS = other.getStartS() <= endS ? Math.max(endS, other.getEndS()) : endS;
        }
        for (Reservation other : leg.reversed()) {
            startS = other.getEndS() >= startS ? Math.min(startS, other.getStartS()) : startS;
        }
        return Range.closedOpen(startS, endS);
    }

    /** Sets the interval to the gapless run of reservations that contains {@code member}. A feed that is on air keeps its start. */
    private void fitInterval(Reservation member) {
        Range<Long> run = findRun(member, getLegState(member.getLegId()).listBooked());
        long startS = run.lowerEndpoint();
        long endS = run.upperEndpoint();
        boolean continues = startS >= intent.getStartS()
                && (startS <= intent.getEndS() || followsConcurrentRelease(member, startS))
                && (member.getRequest().hasExtendedRequestId() || startS <= member.getArrivalMs() / 1000);
        intent.setStartS(continues ? intent.getStartS() : startS).setEndS(endS);
    }

    /** Returns whether the customer has released the end of the feed, which {@code member} extends, during the commit of {@code member}. */
    private boolean followsConcurrentRelease(Reservation member, long runStartS) {
        return member.getRequest().hasExtendedRequestId()
                && !Reservations.isCommitting(member)
                && runStartS == member.getStartS()
                && initialState.feed().getChangedMs() >= member.getArrivalMs()
                && getLegState(member.getLegId()).listBooked().stream()
                        .anyMatch(
                                other -> other.getStartS() < intent.getEndS() && other.getEndS() > intent.getStartS());
    }

    /** If {@code released} has carried the whole interval, the feed continues with the next run of its {@code leftBehind} primaries. */
    private void adoptLeftBehindTime(Reservation released, List<Reservation> leftBehind) {
        if (released.getStartS() <= Math.max(intent.getStartS(), released.getReleasedAtS())
                && released.getEndS() >= intent.getEndS()) {
            leftBehind.stream()
                    .filter(other -> other.getEndS() > released.getReleasedAtS())
                    .findFirst()
                    .map(next -> findRun(next, leftBehind))
                    .ifPresent(run -> intent.setStartS(run.lowerEndpoint()).setEndS(run.upperEndpoint()));
        }
    }

    /** Removes only the side of the interval that {@code released} has carried, and keeps the time that it has delivered. */
    private void shrinkInterval(Reservation released, List<Reservation> remaining) {
        long endS;
        if (remaining.isEmpty()) {
            // A carrier has terminated the other parts. One that began at its arrival has only taken over from another.
            if (released.getEndS() < intent.getEndS()
                    || released.getStartS() <= Math.max(intent.getStartS(), released.getArrivalMs() / 1000)) {
                return;
            }
            endS = released.getStartS();
        } else {
            // Undelivered time before released, which no reservation has, was terminated and stays in the feed.
            if (released.getStartS() < remaining.getFirst().getStartS()
                    && released.getStartS() <= Math.max(intent.getStartS(), released.getReleasedAtS())) {
                intent.setStartS(
                        Math.max(intent.getStartS(), remaining.getFirst().getStartS()));
            }
            endS = remaining.stream().mapToLong(Reservation::getEndS).max().orElseThrow();
        }
        if (released.getEndS() > endS
                && released.getStartS() < intent.getEndS()
                && released.getEndS() >= intent.getEndS()) {
            long deliveredEndS = released.getStartS() < released.getReleasedAtS()
                    ? Math.min(released.getReleasedAtS(), released.getEndS())
                    : endS;
            intent.setEndS(Math.min(intent.getEndS(), Math.max(endS, deliveredEndS)));
        }
    }

    /** Returns one leg with the feed's interval. Unlike {@link #getState}, it neither sorts nor copies the other legs. */
    private FeedState getLegState(String legId) {
        return new FeedState(
                Feed.newBuilder()
                        .setIntent(FeedIntent.newBuilder()
                                .setStartS(intent.getStartS())
                                .setEndS(intent.getEndS()))
                        .build(),
                reservationsById.values().stream()
                        .filter(reservation -> reservation.getLegId().equals(legId))
                        .toList());
    }

    /** Lists the backups and extensions of the replaced reservation that do not fit {@code replacement}. */
    private Reservation addLeftBehind(Reservation replacement, List<Reservation> booked) {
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
        for (Reservation other : booked) {
            if (backupIds.contains(other.getRequestId())
                    ? !keepsBackups || !Reservations.isDiverse(other, replacement)
                    : !keepsExtensions && extensionIds.contains(other.getRequestId())) {
                result.addLeftBehind(other.getRequestId());
            }
        }
        return result.build();
    }
}
