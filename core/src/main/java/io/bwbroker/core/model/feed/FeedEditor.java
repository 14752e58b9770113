package io.bwbroker.core.model.feed;

import com.google.common.collect.Maps;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Extension;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedLeg;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies confirmations, releases and revisions to a feed. It reads and writes no store. */
public final class FeedEditor {
    /** Starts the names of the labels in which {@code bwbroker book} stores a feed's schedule and row. */
    public static final String RESERVED_LABEL_PREFIX = "book.";

    private final Feed.Builder feed;
    private final FeedIntent.Builder intent;
    private final Map<String, Reservation> reservationsById = new LinkedHashMap<>();
    /** What the customer's own replacements have replaced, by their request IDs. */
    private final Map<String, Reservation> replacedById = new HashMap<>();

    public FeedEditor(FeedState state) {
        feed = state.feed().toBuilder();
        intent = state.getIntent().toBuilder();
        state.reservations().forEach(this::putReservation);
    }

    /** Returns the leg of the new backup {@code backup}: one with the same sites and bandwidth that lacks its time, or a new one. */
    public static String selectLegId(FeedState state, Reservation backup) {
        return state.getIntent().getBackupsMap().keySet().stream()
                .filter(legId -> FeedState.getLeg(state.getIntent(), legId).equals(Reservations.getLeg(backup))
                        && state.listBooked(legId).stream().noneMatch(other -> Reservations.overlap(other, backup)))
                .sorted()
                .findFirst()
                .orElse(backup.getRequestId());
    }

    public FeedState getState() {
        return new FeedState(feed.setIntent(intent).build(), List.copyOf(reservationsById.values()));
    }

    /** Adds or updates {@code reservation} without an effect on the intent. */
    public FeedEditor putReservation(Reservation reservation) {
        reservationsById.put(reservation.getRequestId(), reservation);
        return this;
    }

    /** Adds the confirmed {@code member}, which replaces {@code old}. A customer's own extension, replacement or backup also says what the feed is to be. */
    public FeedEditor addMember(Reservation member, @Nullable Reservation old) {
        ReservationRequest request = member.getRequest();
        putReservation(member);
        feed.setReleased(false);
        if (request.getReroute()) {
            return this;
        }
        feed.setChangedBy(member.hasIntent() ? Revisions.getChangeId(member.getGroupId()) : member.getRequestId());
        if (request.hasReroutePercent()) {
            feed.setReroutePercent(request.getReroutePercent());
        }
        if (member.hasIntent()) {
            if (member.getArrivalMs() > feed.getChangedMs()) {
                intent.clear().mergeFrom(member.getIntent());
                if (Reservations.isCommitting(member)) {
                    feed.setRecoveredIntentMs(member.getArrivalMs());
                }
            } else if (Reservations.isCommitting(member)) {
                applyLegIntent(member);
            }
        } else if (!Reservations.isPrimary(member)) {
            addBackup(member, old == null ? member : old);
        } else if (old != null) {
            replacePrimary(old, member);
        } else {
            fitInterval(member);
        }
        feed.setChangedMs(Math.max(feed.getChangedMs(), member.getArrivalMs()));
        if (old != null && !member.hasIntent()) {
            replacedById.put(member.getRequestId(), old);
        }
        return this;
    }

    /**
     * Adds a reservation that an earlier release has stored, after the one that it refers to. Their order is otherwise unknown, so
     * the intent is derived anew from the first reservation's chain of replacements, and from all that is booked.
     */
    public FeedEditor addStored(Reservation stored) {
        putReservation(stored);
        if (Reservations.isPrimary(stored)
                && stored.getRequest().hasReplaces()
                && stored.getRootRequestId().isEmpty()) {
            intent.setPrimary(Reservations.getLeg(stored));
            replacePrimary(stored, stored);
        }
        List<Reservation> booked = getState().listBooked();
        booked.stream()
                .filter(other -> Reservations.isPrimary(other)
                        && other.getStartS() <= intent.getEndS()
                        && other.getEndS() > intent.getStartS())
                .findFirst()
                .ifPresent(this::fitInterval);
        intent.clearBackups();
        booked.stream().filter(other -> !Reservations.isPrimary(other)).forEach(backup -> addBackup(backup, backup));
        feed.setReleased(booked.isEmpty() && !Reservations.isSettled(stored));
        if (Reservations.isBooked(stored) && stored.getDisruptionsCount() > 0) {
            addOutage(stored.getDisruptionsList().getLast());
        }
        return this;
    }

    /** Records that an {@code IMPAIRED} event reports {@code outage}. */
    public FeedEditor addOutage(Disruption outage) {
        feed.setReportedOutage(outage).clearRefusedReroutes();
        return this;
    }

    /** Records the release of {@code released}. What the customer releases is no longer part of the intent. */
    public FeedEditor addRelease(Reservation released) {
        putReservation(released);
        FeedState state = getState();
        if (Reservations.isSettled(released) || !released.getReplacedBy().isEmpty()) {
            return this;
        }
        if (state.listBooked().isEmpty()) {
            feed.setReleased(true);
        } else if (!Reservations.isTerminated(released)) {
            List<Reservation> remaining = state.listBooked(released.getLegId());
            if (remaining.isEmpty()) {
                intent.removeBackups(released.getLegId());
            } else if (Reservations.isPrimary(released)) {
                shrinkInterval(
                        released,
                        remaining.stream().filter(state::overlapsInterval).toList());
            }
        }
        return this;
    }

    /**
     * Corrects the intent after a recovered record was added to {@code before}, because records return in any order.
     *
     * @param receipt {@code ReleaseReceipt.feed}, which is empty for a commit
     * @param arrivalMs the arrival time of the record's reservation
     */
    public void selectLatestIntent(Feed before, Feed receipt, long arrivalMs) {
        feed.setDeleted(before.getDeleted() || receipt.getDeleted());
        if (receipt.hasIntent() && receipt.getChangedMs() >= feed.getChangedMs()) {
            intent.clear().mergeFrom(receipt.getIntent());
            feed.setChangedMs(receipt.getChangedMs()).setRecoveredIntentMs(receipt.getChangedMs());
        } else if (Math.max(receipt.getChangedMs(), arrivalMs) <= before.getRecoveredIntentMs()) {
            intent.clear().mergeFrom(before.getIntent());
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
        feed.setChangedMs(Math.max(feed.getChangedMs(), arrivalMs));
        feed.setReleased(revision.getRelease()
                || (feed.getReleased() && getState().listBooked().isEmpty()));
        feed.setDeleted(feed.getDeleted() || revision.getRelease());
        if (!groupId.isEmpty()) {
            feed.setChangedBy(Revisions.getRevisionId(revision, groupId));
        }
        if (revision.hasLabels()) {
            replaceLabels(revision.getLabels().getValuesMap());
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
        for (Reservation booked : getState().listBooked()) {
            ReservationRequest request =
                    Revisions.applyTerms(revision, Requests.getEffective(booked), booked.getLegId());
            if (!request.equals(Requests.getEffective(booked))) {
                putReservation(booked.toBuilder().setEffectiveRequest(request).build());
            }
        }
        return this;
    }

    /** Returns the feed to store: released reservations are settled, and the booked ones list their extensions and backups. */
    public FeedState buildState() {
        FeedState state = getState();
        List<Reservation> booked = state.listBooked();
        List<Reservation> kept = new ArrayList<>();
        Feed.Builder result = state.feed().toBuilder().clearRequestIds();
        for (Reservation reservation : state.reservations()) {
            // An extension takes its path from the last reservation, also from one that was released at its end.
            if (reservation.getPhase() == Reservation.Phase.RELEASED
                    && !reservation.equals(state.findLast(reservation.getLegId()))) {
                result.setSettledMicros(result.getSettledMicros() + Reservations.getNetMicros(reservation));
            } else {
                result.addRequestIds(reservation.getRequestId());
                kept.add(Reservations.isUnreleased(reservation) ? addLists(reservation, booked) : reservation);
            }
        }
        return new FeedState(result.build(), kept);
    }

    /** A recovery has returned a later change before {@code revised}. A change of another leg leaves what the revision has set for this one. */
    private void applyLegIntent(Reservation revised) {
        String legId = revised.getLegId();
        FeedIntent earlier = revised.getIntent();
        if (getState().listBooked(legId).stream().anyMatch(other -> other.getArrivalMs() > revised.getArrivalMs())) {
            return;
        }
        if (Reservations.isPrimary(revised)) {
            intent.setPrimary(earlier.getPrimary())
                    .setStartS(earlier.getStartS())
                    .setEndS(earlier.getEndS());
        } else {
            intent.putBackups(legId, earlier.getBackupsOrDefault(legId, FeedLeg.getDefaultInstance()));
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
        if (getState().findLast("") == null) {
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
            replaceLabels(request.getLabelsMap());
        }
        if (request.hasMaxPriceMicros()) {
            feed.setMaxPriceMicros(request.getMaxPriceMicros());
        }
        fitInterval(replacement);
    }

    /** A client that knows nothing of schedules must not remove the feed from its own, so the reserved labels stay unless {@code labels} has one. */
    private void replaceLabels(Map<String, String> labels) {
        Map<String, String> kept =
                selectReserved(labels).isEmpty() ? new TreeMap<>(selectReserved(feed.getLabelsMap())) : Map.of();
        feed.clearLabels().putAllLabels(labels).putAllLabels(kept);
    }

    private static Map<String, String> selectReserved(Map<String, String> labels) {
        return Maps.filterKeys(labels, name -> name.startsWith(RESERVED_LABEL_PREFIX));
    }

    /** Sets the interval to the gapless run of reservations that contains {@code member}. A feed that is on air keeps its start. */
    private void fitInterval(Reservation member) {
        long startS = member.getStartS();
        long endS = member.getEndS();
        List<Reservation> leg = getState().listBooked(member.getLegId());
        for (Reservation other : leg) {
            endS = other.getStartS() <= endS ? Math.max(endS, other.getEndS()) : endS;
        }
        for (Reservation other : leg.reversed()) {
            startS = other.getEndS() >= startS ? Math.min(startS, other.getStartS()) : startS;
        }
        boolean continues = startS >= intent.getStartS()
                && startS <= intent.getEndS()
                && (member.getRequest().hasExtendedRequestId() || startS <= member.getArrivalMs() / 1000);
        intent.setStartS(continues ? intent.getStartS() : startS).setEndS(endS);
    }

    private void shrinkInterval(Reservation released, List<Reservation> remaining) {
        if (!remaining.isEmpty()) {
            if (released.getStartS() < remaining.getFirst().getStartS()) {
                intent.setStartS(
                        Math.max(intent.getStartS(), remaining.getFirst().getStartS()));
            }
            intent.setEndS(Math.min(
                    intent.getEndS(),
                    remaining.stream().mapToLong(Reservation::getEndS).max().orElseThrow()));
        }
    }

    /** The first reservation of a leg lists all later ones as its extensions, and any other those that name it. */
    private Reservation addLists(Reservation reservation, List<Reservation> booked) {
        String requestId = reservation.getRequestId();
        Reservation.Builder result = reservation.toBuilder().clearExtensions().clearBackups();
        boolean first = booked.stream()
                .noneMatch(other ->
                        other.getLegId().equals(reservation.getLegId()) && other.getStartS() < reservation.getStartS());
        for (Reservation other : booked) {
            if (other.getLegId().equals(reservation.getLegId())) {
                if (other.getRequest().getExtendedRequestId().equals(requestId)
                        || (first
                                && other.getStartS() >= reservation.getEndS()
                                && other.getStartS() <= intent.getEndS())) {
                    result.addExtensions(Extension.newBuilder()
                            .setRequestId(other.getRequestId())
                            .setEndS(other.getEndS()));
                }
            } else if (Requests.getEffective(other).getDiverseFrom().equals(requestId)
                    || (Reservations.isPrimary(reservation) && Reservations.overlap(reservation, other))) {
                result.addBackups(other.getRequestId());
            }
        }
        Reservation old = replacedById.get(requestId);
        if (old != null) {
            result.clearLeftBehind();
            booked.stream()
                    .filter(other -> isLeftBehind(other, old, reservation))
                    .forEach(other -> result.addLeftBehind(other.getRequestId()));
        }
        return result.build();
    }

    /** Returns whether {@code other} was a backup or an extension of {@code old}, and does not fit {@code replacement}. */
    private static boolean isLeftBehind(Reservation other, Reservation old, Reservation replacement) {
        boolean sameSites = Reservations.hasSites(replacement, Reservations.getLeg(old));
        if (old.getBackupsList().contains(other.getRequestId())) {
            return !sameSites
                    || replacement.getStartS() < old.getStartS()
                    || replacement.getEndS() > old.getEndS()
                    || replacement.getMbps() > old.getMbps()
                    || !Reservations.isDiverse(other, replacement);
        }
        return old.getExtensionsList().stream()
                        .anyMatch(extension -> extension.getRequestId().equals(other.getRequestId()))
                && (!sameSites
                        || replacement.getEndS() != old.getEndS()
                        || replacement.getMbps() != old.getMbps()
                        || !replacement.getPathList().equals(old.getPathList()));
    }
}
