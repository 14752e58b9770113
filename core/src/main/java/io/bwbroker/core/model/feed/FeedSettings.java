package io.bwbroker.core.model.feed;

import com.google.common.hash.Hashing;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRecord;
import java.util.TreeMap;

/** The fields of a feed that its customer's calls have set, and that do not follow from its reservations in any order. */
public final class FeedSettings {
    private FeedSettings() {}

    public static Feed extractSettings(Feed feed) {
        return copySettings(feed, Feed.newBuilder())
                .setReleased(feed.getReleased())
                .build();
    }

    /** Returns {@code target}. It keeps {@code released}, which depends on the reservations. */
    public static Feed.Builder copySettings(Feed source, Feed.Builder target) {
        target.clearLabels().clearLabelRemovalTimesS().clearMaxPriceMicros().clearReroutePercent();
        if (source.hasMaxPriceMicros()) {
            target.setMaxPriceMicros(source.getMaxPriceMicros());
        }
        if (source.hasReroutePercent()) {
            target.setReroutePercent(source.getReroutePercent());
        }
        return target.setCustomer(source.getCustomer())
                .setFeedId(source.getFeedId())
                .setIntent(source.getIntent())
                .putAllLabels(source.getLabelsMap())
                .putAllLabelRemovalTimesS(new TreeMap<>(source.getLabelRemovalTimesSMap()))
                .setLabelledRequestId(source.getLabelledRequestId())
                .setChangedBy(source.getChangedBy())
                .setDeleted(source.getDeleted())
                .setCreatedMs(source.getCreatedMs())
                .setChangedMs(source.getChangedMs());
    }

    /** Makes {@code record} deposit its settings if they differ from the last deposited ones. */
    public static void markIfChanged(FeedRecord.Builder record) {
        long digest = Hashing.farmHashFingerprint64()
                .hashBytes(extractSettings(record.getFeed()).toByteArray())
                .asLong();
        record.setChangesSettings(digest != record.getFeed().getSettingsDigest())
                .getFeedBuilder()
                .setSettingsDigest(digest);
    }

    /** Leaves the deposit to the feed's next record, because a recovery writes {@code record} from a part of the feed. */
    public static void clearMark(FeedRecord.Builder record) {
        record.clearChangesSettings().getFeedBuilder().clearSettingsDigest();
    }
}
