package io.bwbroker.node.documents;

import io.bwbroker.node.json.JsonReader;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Parses the body of a revision. It checks types only; the broker validates the values. */
public final class FeedRequests {
    static final List<String> FIELDS = List.of(
            "start",
            "end",
            "duration_s",
            "extend_s",
            "source",
            "destination",
            "mbps",
            "path",
            "backup",
            "backup_source",
            "backup_destination",
            "backup_mbps",
            "labels",
            "max_price_micros",
            "reroute_percent",
            RouteOptionFields.OPTIMIZE,
            RouteOptionFields.MAX_DELAY,
            RouteOptionFields.MAX_DELAY_DIFFERENCE,
            RouteOptionFields.EXCLUDE_DOMAINS,
            "max_total_micros",
            "max_cost_micros",
            "expected_changed_by",
            "expected_start",
            "expected_end",
            "expected_booked_count",
            "expected_paths",
            "expected_terms_digests",
            "release",
            "clear");

    static final List<String> GROUP_FIELDS =
            Stream.concat(Stream.of("revision_id"), FIELDS.stream()).toList();

    private FeedRequests() {}

    public static FeedRevision parseRevision(byte[] bytes) {
        return createRevision(JsonReader.parseBody(bytes, FIELDS));
    }

    static FeedRevision createRevision(JsonReader body) {
        FeedRevision.Builder revision = FeedRevision.newBuilder();
        for (String name : GROUP_FIELDS) {
            JsonReader field = body.getField(name);
            if (field.isPresent()) {
                copyField(name, field, revision);
            }
        }
        // Generated clients send an empty list for a list that was not set.
        return (revision.getPath().getLinksCount() == 0 ? revision.clearPath() : revision).build();
    }

    private static void copyField(String name, JsonReader field, FeedRevision.Builder revision) {
        switch (name) {
            case "start" -> revision.setStartS(field.getTimeS());
            case "end" -> revision.setEndS(field.getTimeS());
            case "duration_s" -> revision.setDurationS(field.getLong());
            case "extend_s" -> revision.setExtendS(field.getLong());
            case "source" -> revision.setSource(field.getString());
            case "destination" -> revision.setDestination(field.getString());
            case "mbps" -> revision.setMbps(field.getLong());
            case "path" -> revision.setPath(Path.newBuilder().addAllLinks(field.getStrings()));
            case "backup" -> revision.setBackup(field.getBoolean());
            case "backup_source" -> revision.setBackupSource(field.getString());
            case "backup_destination" -> revision.setBackupDestination(field.getString());
            case "backup_mbps" -> revision.setBackupMbps(field.getLong());
            case "labels" -> {
                FeedRevision.Labels.Builder labels = revision.getLabelsBuilder();
                field.getFieldNames()
                        .forEach(
                                key -> labels.putValues(key, field.getField(key).getString()));
            }
            case "max_price_micros" -> revision.setMaxPriceMicros(field.getLong());
            case "reroute_percent" -> revision.setReroutePercent(ReservationRequests.getReroutePercent(field));
            case "max_total_micros" -> revision.setMaxTotalMicros(field.getLong());
            case "expected_changed_by" -> revision.setExpectedChangedBy(field.getString());
            case "expected_start" -> revision.setExpectedStartS(field.getTimeS());
            case "expected_booked_count" -> revision.setExpectedBookedCount(field.getLong());
            case "expected_paths" ->
                field.getElements()
                        .forEach(path -> revision.addExpectedPathsBuilder().addAllLinks(path.getStrings()));
            case "expected_terms_digests" ->
                field.getElements()
                        .forEach(
                                digest -> revision.addExpectedTermsDigests(ReservationRequests.getTermsDigest(digest)));
            case "expected_end" -> revision.setExpectedEndS(field.getTimeS());
            case "max_cost_micros" -> revision.setMaxCostMicros(field.getLong());
            case "revision_id" -> revision.setRevisionId(field.getString());
            case "release" -> revision.setRelease(field.getBoolean());
            case "clear" -> revision.addAllClearedFields(new TreeSet<>(field.getStrings()));
            case RouteOptionFields.OPTIMIZE,
                    RouteOptionFields.MAX_DELAY,
                    RouteOptionFields.MAX_DELAY_DIFFERENCE,
                    RouteOptionFields.EXCLUDE_DOMAINS ->
                RouteOptionFields.copyField(name, field, revision.getRouteOptionsBuilder());
            default -> throw new IllegalStateException("FIELDS has a name without a case: " + name);
        }
    }
}
