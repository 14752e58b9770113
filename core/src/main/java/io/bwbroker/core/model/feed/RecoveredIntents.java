package io.bwbroker.core.model.feed;

import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedLeg;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.Reservation;
import java.util.List;

/**
 * Rebuilds an intent from receipts, for the changes that no deposit covers. They return in any order, and their intents have no segments.
 * The segments that the feed has so far follow such an intent as they follow a revision.
 */
public record RecoveredIntents(FeedEditor editor) {
    /** A recovery has returned {@code first}, which starts the feed, after the feed's row. {@code isDerived} means that the row has the values of another reservation. */
    public void addFirst(Reservation first, boolean isDerived) {
        Feed.Builder feed = editor.getBuilder();
        List<Reservation> others = editor.getState().listBooked();
        editor.putReservation(first);
        feed.setReleased(false);
        if (!isDerived) {
            return;
        }
        Feed before = feed.build();
        restoreRow(FeedState.deriveFrom(first).feed());
        feed.setChangedBy(before.getChangedBy())
                .setChangedMs(before.getChangedMs())
                .setDeleted(before.getDeleted());
        if (before.getRecoveredIntentMs() > 0
                || before.getReducedIntentMs() > 0
                || others.stream()
                        .anyMatch(other -> Reservations.isPrimary(other)
                                && !other.getRequest().hasExtendedRequestId())) {
            feed.setIntent(before.getIntent());
        } else {
            others.forEach(editor.editIntent()::addTime);
        }
    }

    /** Undoes the effect on the row of a change that {@code deposited} already includes. */
    public void restoreRow(Feed deposited) {
        Feed.Builder feed = editor.getBuilder();
        Feed row = DepositedRows.restoreFeed(deposited, feed.build()).build();
        feed.clear().mergeFrom(row);
        editor.getState().reservations().forEach(editor::putReservation);
    }

    /** Applies the intent of {@code member}, which a revision has bought. It precedes {@link FeedEditor#addMember}. */
    public void applyMemberIntent(Reservation member) {
        Feed.Builder feed = editor.getBuilder();
        String legId = member.getLegId();
        FeedIntent.Builder intent = feed.getIntent().toBuilder();
        if (member.getArrivalMs() > feed.getChangedMs()) {
            ReducedIntents.applyIntent(member.getIntent(), legId, intent);
            recordRecoveredIntent(member.getIntent(), member.getArrivalMs());
        } else if (editor.getState().listBooked(legId).stream()
                .allMatch(other -> other.getArrivalMs() <= member.getArrivalMs())) {
            // A later change of another leg leaves what the revision has set for this one.
            if (legId.isEmpty()) {
                ReducedIntents.copyPrimary(member.getIntent(), intent);
            } else {
                intent.putBackups(legId, member.getIntent().getBackupsOrDefault(legId, FeedLeg.getDefaultInstance()));
            }
        }
        feed.setIntent(rebaseSegments(feed.getIntent(), intent.build()));
    }

    /**
     * Corrects the intent after a recovered record was added to {@code before}.
     *
     * @param receipt {@code ReleaseReceipt.feed}, which is empty for a commit
     * @param member the record's reservation
     */
    public void selectLatestIntent(Feed before, Feed receipt, Reservation member) {
        Feed.Builder feed = editor.getBuilder();
        FeedIntent.Builder intent = feed.getIntent().toBuilder();
        String legId = member.getLegId();
        long changeMs = Math.max(receipt.getChangedMs(), member.getArrivalMs());
        feed.setDeleted(before.getDeleted() || receipt.getDeleted());
        if (receipt.hasIntent() && receipt.getChangedMs() >= feed.getChangedMs()) {
            ReducedIntents.applyIntent(receipt.getIntent(), legId, intent);
            feed.setChangedMs(receipt.getChangedMs());
            recordRecoveredIntent(receipt.getIntent(), receipt.getChangedMs());
        } else if (changeMs <= before.getRecoveredIntentMs()) {
            intent = feed.setIntent(before.getIntent()).getIntent().toBuilder();
        } else if (changeMs <= before.getReducedIntentMs()) {
            ReducedIntents.copyPrimary(before.getIntent(), intent);
            if (intent.containsBackups(legId) && !before.getIntent().containsBackups(legId)) {
                ReducedIntents.applyCommonValues(before.getRecoveredCommonBackup(), legId, intent);
            }
        }
        feed.setIntent(rebaseSegments(feed.getIntent(), intent.build()));
        FeedSegment extraTime = Reservations.findExtraTime(member);
        if (extraTime != null
                && (Reservations.isUnreleased(member)
                        || member.hasGroupRelease()
                        || !member.getReplacedBy().isEmpty())) {
            editor.editIntent().addLostExtraTime(legId, extraTime);
        }
    }

    /** Returns {@code later}, which receipts have built, with the extra time that only the {@code deposited} intent knows. */
    public static FeedIntent mergeSegments(FeedIntent deposited, FeedIntent later) {
        FeedIntent.Builder merged = later.toBuilder();
        if (LegSegments.hasSegments(later)) {
            deposited
                    .getSegmentsMap()
                    .forEach((legId, segments) -> segments.getEntriesList().stream()
                            .filter(LegSegments::isExtraTime)
                            .forEach(extraTime -> new IntentEditor(merged)
                                    .addLostExtraTime(
                                            legId, LegSegments.shiftSegment(extraTime, -deposited.getShiftS()))));
        }
        return merged.build();
    }

    /** Returns {@code later} with the segments that follow from those of {@code earlier}. */
    private static FeedIntent rebaseSegments(FeedIntent earlier, FeedIntent later) {
        if (earlier.toBuilder()
                .clearSegments()
                .build()
                .equals(later.toBuilder().clearSegments().build())) {
            return earlier;
        }
        FeedIntent.Builder intent = earlier.toBuilder();
        new IntentEditor(intent).applyRevision(later);
        return intent.build();
    }

    private void recordRecoveredIntent(FeedIntent recovered, long changeMs) {
        if (recovered.hasCommonBackup()) {
            editor.getBuilder().setReducedIntentMs(changeMs).setRecoveredCommonBackup(recovered.getCommonBackup());
        } else {
            editor.getBuilder().setRecoveredIntentMs(changeMs);
        }
    }
}
