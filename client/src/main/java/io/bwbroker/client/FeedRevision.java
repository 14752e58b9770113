package io.bwbroker.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The fields of a feed to change; all others stay. Immutable: begin with {@link #EMPTY}. */
public final class FeedRevision {
    /** Changes no field. It still replaces reservations that do not match the feed, and books time that is missing. */
    public static final FeedRevision EMPTY = new FeedRevision(Json.MAPPER.createObjectNode());

    /** Releases the feed. In a group, it does so only if the rest of the group is confirmed. */
    public static final FeedRevision RELEASE = EMPTY.withField("release", true);

    private final ObjectNode fields;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    private FeedRevision(ObjectNode fields) {
        this.fields = fields;
    }

    /** Without {@link #withEnd} or {@link #withDuration}, the feed keeps its duration. */
    public FeedRevision withStart(Instant start) {
        return withField("start", start);
    }

    public FeedRevision withEnd(Instant end) {
        return withField("end", end);
    }

    public FeedRevision withDuration(Duration duration) {
        return withField("duration_s", duration.toSeconds());
    }

    /** Moves the end by {@code extraTime}, so that the request does not depend on the present end. */
    public FeedRevision withExtraTime(Duration extraTime) {
        return withField("extend_s", extraTime.toSeconds());
    }

    public FeedRevision withMbps(long mbps) {
        return withField("mbps", mbps);
    }

    /** {@code source} must be a site of the feed's origin. */
    public FeedRevision withSource(String source) {
        return withField("source", source);
    }

    public FeedRevision withDestination(String destination) {
        return withField("destination", destination);
    }

    /** Fixes the inter-domain links of the primary. With null, the origin routes. */
    public FeedRevision withPath(@Nullable List<String> path) {
        return withField("path", path);
    }

    public FeedRevision withBackup(boolean backup) {
        return withField("backup", backup);
    }

    /** With null, the backup has the feed's source. */
    public FeedRevision withBackupSource(@Nullable String source) {
        return withField("backup_source", source);
    }

    /** With null, the backup has the feed's destination. */
    public FeedRevision withBackupDestination(@Nullable String destination) {
        return withField("backup_destination", destination);
    }

    /** With null, the backup has the feed's bandwidth. */
    public FeedRevision withBackupMbps(@Nullable Long mbps) {
        return withField("backup_mbps", mbps);
    }

    /** Replaces all labels. */
    public FeedRevision withLabels(Map<String, String> labels) {
        return withField("labels", new TreeMap<>(labels));
    }

    /** Null removes the limit. */
    public FeedRevision withMaxPriceMicros(@Nullable Long maxPriceMicros) {
        return withField("max_price_micros", maxPriceMicros);
    }

    /** With null, a reroute may cost the feed's price limit, or else the booked price. */
    public FeedRevision withReroutePercent(@Nullable Integer reroutePercent) {
        return withField("reroute_percent", reroutePercent);
    }

    /** A change routes the feed again. With null, it has the default. */
    public FeedRevision withOptimize(RouteOptions.@Nullable Objective objective) {
        return withField("optimize", objective);
    }

    /** Moves the legs that exceed the limit, or else is refused. Null removes it. */
    public FeedRevision withMaxDelayUs(@Nullable Long delayUs) {
        return withField("max_delay_us", delayUs);
    }

    /** As {@link #withMaxDelayUs}, for the difference between the legs. */
    public FeedRevision withMaxDelayDifferenceUs(@Nullable Long differenceUs) {
        return withField("max_delay_difference_us", differenceUs);
    }

    /** As {@link #withMaxDelayUs}. It replaces the list, and an empty one removes it. */
    public FeedRevision withExcludeDomains(List<String> domainIds) {
        return withField("exclude_domains", domainIds.isEmpty() ? null : domainIds);
    }

    /** Limits this revision alone: the sum of the prices of its new reservations, which is {@link Quote#totalMicros}. */
    public FeedRevision withMaxTotalMicros(long maxTotalMicros) {
        return withField("max_total_micros", maxTotalMicros);
    }

    /** Makes the origin reject this revision with 400 if a customer's call or a termination has changed the feed since {@code feed} was read. */
    public FeedRevision withExpectedFeed(Feed feed) {
        FeedRevision revision = withField("expected_changed_by", feed.changedBy())
                .withField("expected_start", feed.start())
                .withField("expected_end", feed.end());
        return feed.bookedCount() == null ? revision : revision.withField("expected_booked_count", feed.bookedCount());
    }

    /** In a group, records the revision under {@code revisionId} instead of the group's ID. */
    public FeedRevision withRevisionId(String revisionId) {
        return withField("revision_id", revisionId);
    }

    public boolean isEmpty() {
        return fields.isEmpty();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FeedRevision revision && fields.equals(revision.fields);
    }

    @Override
    public int hashCode() {
        return fields.hashCode();
    }

    /** Returns the request body. */
    @Override
    public String toString() {
        return toJson().toString();
    }

    /** The API ignores a null field, and takes the names of the fields to remove in {@code clear}. */
    @JsonValue
    ObjectNode toJson() {
        ObjectNode body = fields.deepCopy();
        fields.forEachEntry((name, value) -> {
            if (value.isNull()) {
                body.remove(name);
                body.withArrayProperty("clear").add(name);
            }
        });
        return body;
    }

    private FeedRevision withField(String name, @Nullable Object value) {
        return new FeedRevision(fields.deepCopy().set(name, Json.MAPPER.valueToTree(value)));
    }
}
