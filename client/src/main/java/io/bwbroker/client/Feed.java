package io.bwbroker.client;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a customer has asked to be carried, and the reservations that carry it now.
 *
 * @param startShiftS the sum of the seconds by which revisions have changed {@code start}; null if the origin does not report it
 * @param movedS the part of {@code startShiftS} by which they have also changed {@code end}
 * @param backupSource null unless the backup has its own, as are {@code backupDestination} and {@code backupMbps}
 * @param segments by leg and then by start; empty if the origin does not report them
 * @param path the links that the customer has fixed for the primary; empty if the origin routes
 * @param maxPriceMicros limits the price of each reservation of the feed
 * @param retainedLabels the {@code book.} labels that a replacement of all labels has removed, or null
 * @param removedLabels when each label was last removed from the feed, by its name; {@code *} stands for all names
 * @param state {@code scheduled}, {@code active}, {@code ended} or {@code released}
 * @param health {@code ok}, {@code unprotected} or {@code impaired}
 * @param netMicros all charges less all credits, those of released reservations included
 * @param changedBy the ID of the customer's last request, revision or group that changed the feed; a reroute keeps it
 * @param bookedCount the number of reservations whose release has not begun; null if the origin does not report it
 * @param leftBehind the request IDs of those {@code reservations} that do not match the feed's sites, bandwidth, interval or route options
 * @param reservations those that are not released, by role and then by start
 * @param uncertain in a listing: a commit that continues the feed, or that a recovery repeats, is in progress
 */
public record Feed(
        String feedId,
        String origin,
        String source,
        String destination,
        long mbps,
        Instant start,
        Instant end,
        @Nullable Long startShiftS,
        @Nullable Long movedS,
        boolean backup,
        @Nullable String backupSource,
        @Nullable String backupDestination,
        @Nullable Long backupMbps,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<FeedSegment> segments,
        List<String> path,
        @Nullable Long maxPriceMicros,
        @Nullable Integer reroutePercent,
        RouteOptions.@Nullable Objective optimize,
        @Nullable Long maxDelayUs,
        @Nullable Long maxDelayDifferenceUs,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> excludeDomains,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> labels,
        @Nullable Map<String, String> retainedLabels,
        @Nullable Map<String, Instant> removedLabels,
        String state,
        String health,
        long netMicros,
        String changedBy,
        @Nullable Long bookedCount,
        Instant createdAt,
        List<String> leftBehind,
        List<Reservation> reservations,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean uncertain) {

    /** Returns {@code labels} and {@code retainedLabels}, which together determine the feed's schedule and row. */
    public Map<String, String> mergeLabels() {
        if (retainedLabels == null) {
            return labels;
        }
        Map<String, String> merged = new HashMap<>(retainedLabels);
        merged.putAll(labels);
        return merged;
    }

    @JsonIgnore
    public RouteOptions getRouteOptions() {
        return new RouteOptions(optimize, maxDelayUs, maxDelayDifferenceUs, excludeDomains);
    }

    @JsonIgnore
    public boolean isReleased() {
        return state.equals("released");
    }
}
