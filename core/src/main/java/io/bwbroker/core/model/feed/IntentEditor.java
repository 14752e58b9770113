package io.bwbroker.core.model.feed;

import static io.bwbroker.core.model.feed.LegSegments.createRange;
import static io.bwbroker.core.model.feed.LegSegments.createSegment;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedLeg;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.FeedSegmentList;
import io.bwbroker.proto.Reservation;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * The edits of a feed's intent, one for each kind of call. An edit depends on the call and on the intent, and not on which reservations
 * have survived. See docs/customer/feeds.md.
 *
 * <p>The interval follows the primary's segments. Those outside it were left behind by a replacement.
 */
public final class IntentEditor {
    private final FeedIntent.Builder intent;

    public IntentEditor(FeedIntent.Builder intent) {
        this.intent = intent;
    }

    static FeedIntent createIntent(Reservation first) {
        return FeedIntent.newBuilder()
                .setPrimary(Reservations.getLeg(first))
                .setStartS(first.getStartS())
                .setEndS(first.getEndS())
                .putSegments(
                        "",
                        FeedSegmentList.newBuilder()
                                .addEntries(createSegment(first.getStartS(), first.getEndS()))
                                .build())
                .build();
    }

    /** Applies a request with {@code extends} or {@code diverse_from}. */
    void addTime(Reservation member) {
        String legId = member.getLegId();
        boolean hasPrimaryTime = hasTimeInInterval("");
        setBackupValues(member, member);
        LegSegments leg = getLeg(legId);
        leg.putSegment(createSegment(member.getStartS(), member.getEndS()));
        putLeg(legId, leg);
        addExtraTime(member);
        Range<Long> run = leg.findRun(Reservations.getInterval(member));
        if (legId.isEmpty() && hasPrimaryTime) {
            intent.setEndS(Math.max(intent.getEndS(), run.upperEndpoint()));
        } else if (!hasPrimaryTime) {
            setInterval(!legId.isEmpty() && touchesInterval(member) ? run.span(getInterval()) : run);
        }
    }

    /** Stores the extra time that {@code member} stands for, if any. */
    void addExtraTime(Reservation member) {
        FeedSegment extraTime = Reservations.findExtraTime(member);
        if (extraTime != null) {
            LegSegments leg = getLeg(member.getLegId());
            leg.putSegment(
                    LegSegments.addValues(LegSegments.shiftSegment(extraTime, intent.getShiftS()), intent, member));
            putLeg(member.getLegId(), leg);
        }
    }

    /** Marks as {@code extraTime}, which lacks {@code shift_s}, what later changes have left of it as main time. */
    void addLostExtraTime(String legId, FeedSegment extraTime) {
        List<FeedSegment> segments = LegSegments.listSegments(intent, legId);
        if (segments.isEmpty()
                || (!extraTime.hasRequestIdHash()
                        && segments.stream()
                                .anyMatch(known -> known.getRequestId().equals(extraTime.getRequestId())))) {
            return;
        }
        LegSegments leg = getLeg(legId);
        leg.listWithin(LegSegments.getTime(LegSegments.shiftSegment(extraTime, intent.getShiftS()))).stream()
                .filter(segment -> !LegSegments.isExtraTime(segment))
                .forEach(main -> leg.putSegment(LegSegments.moveSegment(extraTime, LegSegments.getTime(main))));
        putLeg(legId, leg);
    }

    /** Returns whether the primary has time before {@code old} that had not ended when {@code replacement} arrived. */
    boolean hasEarlierTime(Reservation old, Reservation replacement) {
        return !getLeg(old.getLegId())
                .listWithin(createRange(
                        Math.max(replacement.getArrivalMs() / 1000, intent.getStartS()),
                        Math.min(old.getStartS(), intent.getEndS())))
                .isEmpty();
    }

    /** Applies a request with {@code replaces}. {@code oldTime} is the part of {@code old} that no other reservation has taken over. */
    void replaceTime(Reservation old, RangeSet<Long> oldTime, Reservation replacement) {
        String legId = replacement.getLegId();
        long arrivalS = replacement.getArrivalMs() / 1000;
        boolean setsInterval = legId.isEmpty() || !hasTimeInInterval("");
        boolean hasEarlierTime = legId.isEmpty() && hasEarlierTime(old, replacement);
        if (legId.isEmpty() && !hasEarlierTime) {
            setPrimaryValues(old, replacement);
        }
        setBackupValues(replacement, old);
        LegSegments leg = getLeg(legId);
        Range<Long> oldRun = leg.findRun(Reservations.getInterval(old));
        boolean keepsExtraTime = Reservations.isExtraTime(replacement) || replacement.getEndS() <= old.getEndS();
        // The replacement may have named other extra time, which old also carries. If it is extra time, it overwrites
        // the named one.
        List<FeedSegment> replacedExtraTime = Reservations.isExtraTime(replacement)
                        || !replacement.getOriginalRequestId().isEmpty()
                ? List.of()
                : LegSegments.listExtraTime(intent, old);
        List<FeedSegment> keptExtraTime = leg
                .listWithin(createRange(
                        Math.max(old.getStartS(), replacement.getStartS()),
                        Math.min(old.getEndS(), replacement.getEndS())))
                .stream()
                .filter(segment -> keepsExtraTime
                        && LegSegments.isExtraTime(segment)
                        && replacedExtraTime.stream()
                                .noneMatch(own -> LegSegments.getTime(own).encloses(LegSegments.getTime(segment))))
                .toList();
        oldTime.subRangeSet(Range.atLeast(arrivalS)).asRanges().forEach(leg::removeTime);
        leg.putSegment(LegSegments.addValues(
                createSegment(replacement.getStartS(), replacement.getEndS()), intent, replacement));
        keptExtraTime.forEach(segment -> leg.putSegment(LegSegments.addValues(segment, intent, replacement)));
        putLeg(legId, leg);
        addExtraTime(replacement);
        if (setsInterval) {
            // A change of the extra time must not move what precedes it.
            Range<Long> run = leg.findRun(
                    hasEarlierTime
                            ? createRange(intent.getStartS(), Math.min(old.getStartS(), intent.getEndS()))
                            : Reservations.getInterval(replacement));
            replaceRun(oldRun, run, touchesInterval(replacement), arrivalS);
            if (hasEarlierTime) {
                // The feed must not end in time that was released before old.
                intent.setEndS(leg.getTime().subRangeSet(getInterval()).span().upperEndpoint());
            }
        }
    }

    /** The segments with {@code ownerIds} have covered {@code time} of {@code other}, and give it up. It belongs to {@code other} again. */
    void uncoverTime(Set<String> ownerIds, Reservation other, Range<Long> time) {
        LegSegments leg = getLeg(other.getLegId());
        Range<Long> ownTime = NamedPart.getOwnTime(intent, other, time.lowerEndpoint());
        for (FeedSegment covered : leg.listWithin(time)) {
            if (!covered.hasRequestIdHash() && ownerIds.contains(covered.getRequestId())) {
                leg.putSegment(
                        LegSegments.addValues(createSegment(covered.getStartS(), covered.getEndS()), intent, other));
                FeedSegment extraTime = createSegment(
                                Math.max(covered.getStartS(), ownTime.lowerEndpoint()),
                                Math.min(covered.getEndS(), ownTime.upperEndpoint()))
                        .toBuilder()
                        .setRequestId(Reservations.getSegmentId(other))
                        .build();
                leg.putSegment(LegSegments.addValues(extraTime, intent, other));
                putLeg(other.getLegId(), leg);
            }
        }
    }

    /** Gives every leg the whole interval of {@code revised}, with its values. Extra time moves by the change of {@code shift_s}. */
    public void applyRevision(FeedIntent revised) {
        FeedIntent old = intent.build();
        intent.clear().mergeFrom(revised).clearSegments();
        for (String legId : LegSegments.listLegIds(revised)) {
            LegSegments leg = new LegSegments();
            leg.putSegment(createSegment(revised.getStartS(), revised.getEndS()));
            if (legId.isEmpty() || old.containsBackups(legId)) {
                new LegSegments(old, legId)
                        .listWithin(Range.atLeast(old.getStartS())).stream()
                                .filter(LegSegments::isExtraTime)
                                .map(extraTime ->
                                        extraTime.toBuilder().clearValues().build())
                                .forEach(extraTime -> leg.putSegment(
                                        LegSegments.shiftSegment(extraTime, revised.getShiftS() - old.getShiftS())));
            }
            leg.removeTime(Range.lessThan(revised.getStartS()));
            leg.removeTime(Range.atLeast(revised.getEndS()));
            putLeg(legId, leg);
        }
    }

    /** Applies a {@code DELETE} of {@code time}. What has been delivered stays, unless the leg starts with it. */
    void releaseTime(String legId, Range<Long> time, long releasedAtS) {
        if (!intent.containsSegments(legId)) {
            return;
        }
        LegSegments leg = getLeg(legId);
        boolean keepsDelivered = !leg.listWithin(createRange(intent.getStartS(), time.lowerEndpoint()))
                .isEmpty();
        List<FeedSegment> delivered =
                leg.listWithin(createRange(time.lowerEndpoint(), Math.min(releasedAtS, time.upperEndpoint())));
        leg.removeTime(time);
        if (keepsDelivered) {
            delivered.forEach(segment -> leg.putSegment(
                    segment.toBuilder().clearRequestId().clearRequestIdHash().build()));
        }
        intent.putSegments(
                legId,
                intent.getSegmentsOrThrow(legId).toBuilder()
                        .clearEntries()
                        .mergeFrom(leg.toList())
                        .build());
        List<FeedSegment> remaining = leg.listWithin(getInterval());
        if (legId.isEmpty() && !remaining.isEmpty()) {
            intent.setStartS(
                            time.lowerEndpoint() <= intent.getStartS()
                                    ? remaining.getFirst().getStartS()
                                    : intent.getStartS())
                    .setEndS(
                            time.upperEndpoint() >= intent.getEndS()
                                    ? remaining.getLast().getEndS()
                                    : intent.getEndS());
        }
        followRemainingTime(releasedAtS);
    }

    /** Removes a backup of which nothing remains booked. If only its extra time was released, it returns once the primary's is too. */
    void removeBackup(String legId, boolean byExtraTime, long releasedAtS) {
        if (byExtraTime && hasTimeInInterval(legId)) {
            if (intent.containsBackups(legId)) {
                intent.putSegments(
                        legId,
                        intent.getSegmentsOrThrow(legId).toBuilder()
                                .setReleasedBackup(intent.getBackupsOrThrow(legId))
                                .build());
            }
        } else {
            intent.removeSegments(legId);
        }
        intent.removeBackups(legId);
        followRemainingTime(releasedAtS);
    }

    /** Derives the interval, the primary's values and the backups from the segments that a release has left. */
    private void followRemainingTime(long nowS) {
        LegSegments primary = getLeg("");
        if (!hasTimeInInterval("") && intent.getBackupsMap().keySet().stream().noneMatch(this::hasTimeInInterval)) {
            primary.getTime().asRanges().stream()
                    .filter(run -> run.upperEndpoint() > nowS)
                    .findFirst()
                    .ifPresent(this::setInterval);
        }
        List<FeedSegment> undelivered =
                primary.listWithin(createRange(Math.max(nowS, intent.getStartS()), intent.getEndS()));
        if (!undelivered.isEmpty() && undelivered.stream().allMatch(FeedSegment::hasValues)) {
            setPrimary(undelivered.getFirst().getValues());
        }
        new TreeMap<>(Maps.filterValues(intent.getSegmentsMap(), FeedSegmentList::hasReleasedBackup))
                .forEach((legId, backup) -> {
                    if (backup.getEntriesCount() > 0
                            && intent.getEndS()
                                    <= Math.max(
                                            nowS,
                                            backup.getEntriesList().getLast().getEndS())) {
                        intent.putBackups(legId, backup.getReleasedBackup())
                                .putSegments(
                                        legId,
                                        backup.toBuilder().clearReleasedBackup().build());
                    }
                });
    }

    /** The time on the far side of a gap is not what a replacement in {@code oldRun} gives up, and a feed that is on air keeps its start. */
    private void replaceRun(Range<Long> oldRun, Range<Long> run, boolean staysInInterval, long arrivalS) {
        long startS = intent.getStartS();
        long endS = intent.getEndS();
        setInterval(run);
        if (startS <= arrivalS && run.lowerEndpoint() <= Math.min(arrivalS, endS) && startS < run.upperEndpoint()) {
            intent.setStartS(startS);
        } else if (staysInInterval && oldRun.lowerEndpoint() > Math.max(arrivalS, startS)) {
            intent.setStartS(Math.min(startS, run.lowerEndpoint()));
        }
        if (staysInInterval && oldRun.upperEndpoint() < endS) {
            intent.setEndS(Math.max(endS, run.upperEndpoint()));
        }
    }

    private void setPrimaryValues(Reservation old, Reservation replacement) {
        FeedLeg.Builder values = intent.getPrimary().toBuilder();
        if (!Reservations.hasSites(replacement, Reservations.getLeg(old))) {
            values.setSource(replacement.getSource()).setDestination(replacement.getDestination());
        }
        if (replacement.getMbps() != old.getMbps()) {
            values.setMbps(replacement.getMbps());
        }
        setPrimary(values.build());
    }

    /** Each segment keeps the values that were asked for it. */
    private void setPrimary(FeedLeg values) {
        LegSegments leg = new LegSegments();
        for (FeedSegment segment : LegSegments.listSegments(intent, "")) {
            FeedLeg own = segment.hasValues() ? segment.getValues() : intent.getPrimary();
            leg.putSegment((own.equals(values)
                            ? segment.toBuilder().clearValues()
                            : segment.toBuilder().setValues(own))
                    .build());
        }
        intent.setPrimary(values);
        putLeg("", leg);
    }

    /** A backup keeps each value that the customer has set differently from the primary. {@code old} is {@code member} if it replaces none. */
    private void setBackupValues(Reservation member, Reservation old) {
        if (Reservations.isPrimary(member)) {
            return;
        }
        boolean isNew = !intent.containsBackups(member.getLegId());
        FeedLeg.Builder own = intent.getBackupsOrDefault(member.getLegId(), FeedLeg.getDefaultInstance()).toBuilder();
        FeedLeg primary = intent.getPrimary();
        if (isNew || !member.getSource().equals(old.getSource())) {
            own = member.getSource().equals(primary.getSource())
                    ? own.clearSource()
                    : own.setSource(member.getSource());
        }
        if (isNew || !member.getDestination().equals(old.getDestination())) {
            own = member.getDestination().equals(primary.getDestination())
                    ? own.clearDestination()
                    : own.setDestination(member.getDestination());
        }
        if (isNew || member.getMbps() != old.getMbps()) {
            own = member.getMbps() == primary.getMbps() ? own.clearMbps() : own.setMbps(member.getMbps());
        }
        intent.putBackups(member.getLegId(), own.build());
    }

    private boolean hasTimeInInterval(String legId) {
        return LegSegments.listSegments(intent, legId).stream()
                .anyMatch(segment -> segment.getStartS() < intent.getEndS() && intent.getStartS() < segment.getEndS());
    }

    private boolean touchesInterval(Reservation member) {
        return member.getStartS() <= intent.getEndS() && member.getEndS() > intent.getStartS();
    }

    private Range<Long> getInterval() {
        return createRange(intent.getStartS(), intent.getEndS());
    }

    private void setInterval(Range<Long> interval) {
        intent.setStartS(interval.lowerEndpoint()).setEndS(interval.upperEndpoint());
    }

    private LegSegments getLeg(String legId) {
        return new LegSegments(intent, legId);
    }

    private void putLeg(String legId, LegSegments leg) {
        intent.putSegments(legId, leg.toList());
    }
}
