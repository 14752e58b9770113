package io.bwbroker.core.model.feed;

import com.google.common.collect.Range;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedLeg;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.Group;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the fields of a revision mean. */
public final class Revisions {
    /** The leg of a backup that a revision adds. Every other leg has a request ID as its ID, and none has a slash. */
    private static final String BACKUP_LEG_ID = "/backup";

    private Revisions() {}

    /** Returns the ID of the group that stores a revision of one feed. */
    public static String createGroupId(String feedId, String revisionId) {
        return feedId + '/' + revisionId;
    }

    /** Returns the ID of the group that lists what the release of {@code requestId} has bought and ended. */
    public static String createReleaseGroupId(String requestId) {
        return '/' + requestId;
    }

    public static boolean isRevisionId(String groupId) {
        return groupId.contains("/");
    }

    /** Returns the ID that the customer gave to the group or revision with {@code groupId}. */
    static String getChangeId(String groupId) {
        return groupId.substring(groupId.indexOf('/') + 1);
    }

    /** Returns the ID of {@code revision} in the group {@code groupId}. */
    public static String getRevisionId(FeedRevision revision, String groupId) {
        return revision.hasRevisionId() ? revision.getRevisionId() : getChangeId(groupId);
    }

    /** Returns {@code Group.digest}. It is stored, and independent of the order of the elements and of their labels. */
    public static ByteString computeDigest(Collection<String> requestIds, Map<String, FeedRevision> revisionsByFeedId) {
        if (revisionsByFeedId.isEmpty()) {
            return ByteString.EMPTY;
        }
        Group.Builder canonical = Group.newBuilder().addAllRequestIds(new TreeSet<>(requestIds));
        new TreeMap<>(revisionsByFeedId).forEach((feedId, revision) -> {
            FeedRevision.Builder sorted = revision.toBuilder();
            if (revision.hasLabels()) {
                sorted.setLabels(FeedRevision.Labels.newBuilder()
                        .putAllValues(new TreeMap<>(revision.getLabels().getValuesMap())));
            }
            canonical.addChanges(FeedChange.newBuilder().setFeedId(feedId).setRevision(sorted));
        });
        return ByteString.copyFrom(
                Hashing.sha256().hashBytes(canonical.build().toByteArray()).asBytes(), 0, Long.BYTES);
    }

    /** Returns whether {@code revision} only sets labels or limits of the price, or clears limits, so that it buys and releases nothing. */
    public static boolean hasOnlyTerms(FeedRevision revision) {
        FeedRevision fields = revision.toBuilder()
                .clearMaxTotalMicros()
                .clearMaxCostMicros()
                .clearRevisionId()
                .clearExpectedChangedBy()
                .clearExpectedStartS()
                .clearExpectedEndS()
                .clearExpectedBookedCount()
                .clearExpectedPaths()
                .clearExpectedTermsDigests()
                .build();
        return !fields.equals(FeedRevision.getDefaultInstance())
                && fields.getClearedFieldsList().stream()
                        .allMatch(name -> name.equals("max_price_micros")
                                || name.equals("reroute_percent")
                                || RouteTerms.LIMIT_NAMES.contains(name))
                && fields.toBuilder()
                        .clearLabels()
                        .clearMaxPriceMicros()
                        .clearReroutePercent()
                        .clearClearedFields()
                        .build()
                        .equals(FeedRevision.getDefaultInstance());
    }

    /** Returns true if {@code revision} asks for time or values that {@code old} lacks. Otherwise only its plan shows whether it buys anything. */
    public static boolean needsPurchase(FeedIntent old, FeedRevision revision) {
        FeedLeg primary = old.getPrimary();
        return !revision.getRelease()
                && (computeStartS(old, revision) < old.getStartS()
                        || computeEndS(old, revision) > old.getEndS()
                        || (revision.getBackup() && old.getBackupsCount() == 0)
                        || (revision.hasMbps() && revision.getMbps() != primary.getMbps())
                        || (revision.hasSource() && !revision.getSource().equals(primary.getSource()))
                        || (revision.hasDestination()
                                && !revision.getDestination().equals(primary.getDestination())));
    }

    private static long computeStartS(FeedIntent old, FeedRevision revision) {
        return revision.hasStartS() ? revision.getStartS() : old.getStartS();
    }

    private static long computeEndS(FeedIntent old, FeedRevision revision) {
        long durationS = revision.hasDurationS()
                ? revision.getDurationS()
                : old.getEndS() - old.getStartS() + revision.getExtendS();
        return revision.hasEndS() ? revision.getEndS() : computeStartS(old, revision) + durationS;
    }

    /** Throws unless the feed of {@code state} has the values that {@code revision} expects. */
    public static void checkPreconditions(FeedState state, FeedRevision revision) {
        Feed feed = state.feed();
        if (revision.hasExpectedChangedBy()) {
            checkExpected("changed_by", revision.getExpectedChangedBy(), feed.getChangedBy());
        }
        if (revision.hasExpectedStartS()) {
            checkExpected(
                    "start",
                    Instant.ofEpochSecond(revision.getExpectedStartS()),
                    Instant.ofEpochSecond(feed.getIntent().getStartS()));
        }
        if (revision.hasExpectedEndS()) {
            checkExpected(
                    "end",
                    Instant.ofEpochSecond(revision.getExpectedEndS()),
                    Instant.ofEpochSecond(feed.getIntent().getEndS()));
        }
        if (revision.hasExpectedBookedCount()) {
            checkExpected("booked_count", revision.getExpectedBookedCount(), (long)
                    state.listBooked().size());
        }
    }

    private static void checkExpected(String field, Object expected, Object actual) {
        if (!expected.equals(actual)) {
            throw new InvalidInputException(
                    "expected_" + field, "the feed has changed; its " + field + " is now " + actual);
        }
    }

    /** Returns the interval and the values that {@code revision} asks for, without segments. */
    public static FeedIntent reviseIntent(FeedIntent old, FeedRevision revision) {
        long startS = computeStartS(old, revision);
        FeedIntent.Builder intent =
                old.toBuilder().clearSegments().setStartS(startS).setEndS(computeEndS(old, revision));
        long startChangeS = startS - old.getStartS();
        long endChangeS = intent.getEndS() - old.getEndS() - revision.getExtendS();
        intent.setShiftS(old.getShiftS() + computeShiftS(startChangeS, endChangeS))
                .setStartShiftS(old.getStartShiftS() + startChangeS)
                .setMovedS(old.getMovedS() + Moves.computeMoveS(startChangeS, endChangeS));
        if (revision.hasSource()) {
            intent.getPrimaryBuilder().setSource(revision.getSource());
        }
        if (revision.hasDestination()) {
            intent.getPrimaryBuilder().setDestination(revision.getDestination());
        }
        if (revision.hasMbps()) {
            intent.getPrimaryBuilder().setMbps(revision.getMbps());
        }
        if (revision.hasBackup() && !revision.getBackup()) {
            intent.clearBackups();
        } else if (revision.getBackup() && old.getBackupsCount() == 0) {
            intent.putBackups(BACKUP_LEG_ID, reviseBackup(FeedLeg.getDefaultInstance(), revision));
        } else {
            old.getBackupsMap().forEach((legId, leg) -> intent.putBackups(legId, reviseBackup(leg, revision)));
        }
        if (intent.getBackupsCount() == 0
                && (revision.hasBackupSource() || revision.hasBackupDestination() || revision.hasBackupMbps())) {
            throw new InvalidInputException(
                    "backup", "must be true to set backup_source, backup_destination or backup_mbps");
        }
        return intent.build();
    }

    /** Returns whether {@code revised} ends the running feed {@code old} in the past, and gives up only extra time. It then ends at {@code nowS}. */
    public static boolean cutsRunningExtraTime(FeedIntent old, FeedIntent revised, long nowS) {
        if (revised.getStartS() != old.getStartS()
                || revised.getEndS() <= old.getStartS()
                || revised.getEndS() > nowS
                || old.getEndS() <= nowS) {
            return false;
        }
        List<FeedSegment> cut = new LegSegments(old, "").listWithin(Range.closedOpen(revised.getEndS(), old.getEndS()));
        return !cut.isEmpty() && cut.stream().allMatch(LegSegments::isExtraTime);
    }

    /** Extra time follows a later end, and an earlier one as far as the start moves too. Any further shortening cuts it. */
    public static long computeShiftS(long startChangeS, long endChangeS) {
        return Math.max(endChangeS, Math.min(0, startChangeS));
    }

    public static boolean isCleared(FeedRevision revision, String field) {
        return revision.getClearedFieldsList().contains(field);
    }

    private static FeedLeg reviseBackup(FeedLeg old, FeedRevision revision) {
        FeedLeg.Builder leg = old.toBuilder();
        if (revision.hasBackupSource()) {
            leg.setSource(revision.getBackupSource());
        } else if (isCleared(revision, "backup_source")) {
            leg.clearSource();
        }
        if (revision.hasBackupDestination()) {
            leg.setDestination(revision.getBackupDestination());
        } else if (isCleared(revision, "backup_destination")) {
            leg.clearDestination();
        }
        if (revision.hasBackupMbps()) {
            leg.setMbps(revision.getBackupMbps());
        } else if (isCleared(revision, "backup_mbps")) {
            leg.clearMbps();
        }
        return leg.build();
    }
}
