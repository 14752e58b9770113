package io.bwbroker.core.origin.feeds;

import static io.bwbroker.core.api.InvalidInputException.checkRange;

import com.google.common.primitives.Booleans;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.RouteOptions;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The checks of a request that depend on neither time nor state. They throw {@link InvalidInputException}. */
public final class RequestSyntax {
    private static final int MAX_REROUTE_PERCENT = 10_000;
    private static final List<String> CLEARABLE_FIELDS = List.of(
            "path",
            "backup_source",
            "backup_destination",
            "backup_mbps",
            "max_price_micros",
            "reroute_percent",
            "optimize",
            "max_delay_us",
            "max_delay_difference_us",
            "exclude_domains");
    private static final int MAX_LABEL_COUNT = 16;
    private static final int MAX_LABEL_VALUE_BYTES = 256;

    private static final Map<String, String> JSON_NAMES =
            Map.of("start_s", "start", "end_s", "end", "extended_request_id", "extends", "cleared_fields", "clear");

    private RequestSyntax() {}

    /** Returns the form in which retries are compared. */
    public static ReservationRequest normalize(ReservationRequest received) {
        ReservationRequest request = RouteOptionSyntax.normalizeRequest(removeEmptyPaths(received));
        checkLabels(request.getLabelsMap());
        checkRange("reroute_percent", request.getReroutePercent(), 0, MAX_REROUTE_PERCENT);
        if (request.hasExtendedRequestId()) {
            checkExtension(request);
        } else if (request.hasReplaces()) {
            Identifiers.checkRequestId("replaces", request.getReplaces());
            checkPositive("mbps", request.hasMbps(), request.getMbps(), Limits.MAX_MBPS);
        } else {
            checkPresent("source", request.hasSource());
            checkPresent("destination", request.hasDestination());
            checkPresent("mbps", request.hasMbps());
            Identifiers.checkName("source", request.getSource());
            Identifiers.checkName("destination", request.getDestination());
            checkRange("mbps", request.getMbps(), 1, Limits.MAX_MBPS);
        }
        if (request.hasDiverseFrom()) {
            Identifiers.checkRequestId("diverse_from", request.getDiverseFrom());
        }
        checkRange("max_price_micros", request.getMaxPriceMicros(), 0, Long.MAX_VALUE);
        if (request.hasDurationS() ? request.hasEndS() : !request.hasEndS() && !request.hasReplaces()) {
            throw new InvalidInputException("duration_s", "exactly one of duration_s and end is required");
        }
        if (request.hasDurationS()) {
            checkRange("duration_s", request.getDurationS(), 1, Limits.MAX_DURATION_S);
        } else if (request.hasStartS() && request.hasEndS()) {
            return request.toBuilder()
                    .clearEndS()
                    .setDurationS(computeDurationS(request.getStartS(), request.getEndS()))
                    .build();
        }
        return request;
    }

    /** As {@link #normalize}, for a request that is no quote. */
    public static ReservationRequest normalizeBooking(ReservationRequest request) {
        if (request.getAlternatives()) {
            throw new InvalidInputException("alternatives", "is only for POST /v1/quotes");
        }
        return normalize(request);
    }

    /** As {@link #normalize}, for a revision. */
    public static FeedRevision normalizeRevision(FeedRevision received) {
        FeedRevision revision = received.hasRouteOptions()
                ? received.toBuilder()
                        .setRouteOptions(RouteOptionSyntax.normalizeOptions(received.getRouteOptions()))
                        .build()
                : received;
        checkLabels(revision.getLabels().getValuesMap());
        checkSite("source", revision.hasSource(), revision.getSource());
        checkSite("destination", revision.hasDestination(), revision.getDestination());
        checkSite("backup_source", revision.hasBackupSource(), revision.getBackupSource());
        checkSite("backup_destination", revision.hasBackupDestination(), revision.getBackupDestination());
        checkPositive("duration_s", revision.hasDurationS(), revision.getDurationS(), Limits.MAX_DURATION_S);
        checkPositive("extend_s", revision.hasExtendS(), revision.getExtendS(), Limits.MAX_DURATION_S);
        checkPositive("mbps", revision.hasMbps(), revision.getMbps(), Limits.MAX_MBPS);
        checkPositive("backup_mbps", revision.hasBackupMbps(), revision.getBackupMbps(), Limits.MAX_MBPS);
        checkRange("max_price_micros", revision.getMaxPriceMicros(), 0, Long.MAX_VALUE);
        checkRange("max_total_micros", revision.getMaxTotalMicros(), 0, Long.MAX_VALUE);
        checkRange("reroute_percent", revision.getReroutePercent(), 0, MAX_REROUTE_PERCENT);
        if (revision.hasRevisionId()) {
            Identifiers.checkRequestId("revision_id", revision.getRevisionId());
        }
        if (revision.getRelease() || revision.getClearedFieldsCount() > 0) {
            revision.getRouteOptions()
                    .getAllFields()
                    .keySet()
                    .forEach(field -> checkCombination(revision, field.getName()));
            revision.getAllFields().keySet().forEach(field -> checkCombination(revision, field.getName()));
        }
        if (!CLEARABLE_FIELDS.containsAll(revision.getClearedFieldsList())) {
            throw new InvalidInputException("clear", "may name only " + String.join(", ", CLEARABLE_FIELDS));
        }
        if (revision.getExpectedTermsDigestsCount() > 0
                && revision.getExpectedTermsDigestsCount() != revision.getExpectedPathsCount()) {
            throw new InvalidInputException("expected_terms_digests", "needs one element for each of expected_paths");
        }
        if (Booleans.countTrue(revision.hasEndS(), revision.hasDurationS(), revision.hasExtendS()) > 1) {
            throw new InvalidInputException("duration_s", "at most one of duration_s, end and extend_s is allowed");
        }
        return revision.hasStartS() && revision.hasEndS()
                ? revision.toBuilder()
                        .clearEndS()
                        .setDurationS(computeDurationS(revision.getStartS(), revision.getEndS()))
                        .build()
                : revision;
    }

    private static void checkSite(String field, boolean present, String site) {
        if (present) {
            Identifiers.checkName(field, site);
        }
    }

    private static void checkPositive(String field, boolean present, long value, long maxValue) {
        checkRange(field, present ? value : 1, 1, maxValue);
    }

    /** {@code revision} has a value of the field {@code name}. */
    private static void checkCombination(FeedRevision revision, String name) {
        if (revision.getClearedFieldsList().contains(name)
                || (revision.getRelease()
                        && !name.equals("release")
                        && !name.equals("revision_id")
                        && !name.startsWith("expected_"))) {
            throw new InvalidInputException(
                    revision.getRelease() ? "release" : "clear",
                    "cannot be combined with a value of " + JSON_NAMES.getOrDefault(name, name));
        }
    }

    /** Generated clients send an empty list for a list that was not set. */
    static ReservationRequest removeEmptyPaths(ReservationRequest request) {
        if (request.hasPath() && request.getPath().getLinksCount() == 0) {
            return removeEmptyPaths(request.toBuilder().clearPath().build());
        }
        return request.hasDiverseFromPath() && request.getDiverseFromPath().getLinksCount() == 0
                ? request.toBuilder().clearDiverseFromPath().build()
                : request;
    }

    /** Returns the ID of the reservation that {@code request} refers to, or null. */
    public static @Nullable String findReferencedId(ReservationRequest request) {
        return Requests.findReferencedId(request);
    }

    public static long computeDurationS(long startS, long endS) {
        long durationS = endS - startS;
        if (endS <= startS || durationS < 1 || durationS > Limits.MAX_DURATION_S) {
            throw new InvalidInputException(
                    "end", "must be after the start, by at most " + Limits.MAX_DURATION_S + " s");
        }
        return durationS;
    }

    private static void checkLabels(Map<String, String> labels) {
        checkRange("number of labels", labels.size(), 0, MAX_LABEL_COUNT);
        for (Map.Entry<String, String> label : labels.entrySet()) {
            String name = label.getKey();
            Identifiers.checkName("labels", name);
            if (name.contains(":")) {
                throw new InvalidInputException(
                        "labels", "the name " + name + " has a colon, which ends the name in a filter");
            }
            if (label.getValue()
                    .codePoints()
                    .anyMatch(code -> Character.isISOControl(code) || Character.getType(code) == Character.SURROGATE)) {
                throw new InvalidInputException("labels." + name, "has a control character or an unpaired surrogate");
            }
            checkRange(
                    "bytes of labels." + name,
                    label.getValue().getBytes(StandardCharsets.UTF_8).length,
                    1,
                    MAX_LABEL_VALUE_BYTES);
        }
    }

    private static void checkExtension(ReservationRequest request) {
        Identifiers.checkRequestId("extends", request.getExtendedRequestId());
        checkNotInExtension("replaces", request.hasReplaces());
        checkNotInExtension("source", request.hasSource());
        checkNotInExtension("destination", request.hasDestination());
        checkNotInExtension("mbps", request.hasMbps());
        checkNotInExtension("start", request.hasStartS());
        checkNotInExtension("path", request.hasPath());
        checkNotInExtension("diverse_from", request.hasDiverseFrom());
        checkNotInExtension("diverse_from_path", request.hasDiverseFromPath());
        checkNotInExtension("protectable", request.getProtectable());
    }

    private static void checkNotInExtension(String field, boolean present) {
        if (present) {
            throw new InvalidInputException(
                    field, "cannot be combined with extends, which takes it from the other reservation");
        }
    }

    private static void checkPresent(String field, boolean present) {
        if (!present) {
            throw new InvalidInputException(field, "is required");
        }
    }

    /** @throws InvalidInputException naming the JSON fields in which the normalized {@code request} differs from that of {@code existing} */
    public static void checkRepetition(Reservation existing, ReservationRequest request) {
        ReservationRequest original = removeEmptyPaths(
                // As in a replacement, omitted labels mean the existing ones.
                request.getLabelsCount() == 0
                        ? Requests.getSent(existing).toBuilder().clearLabels().build()
                        : Requests.getSent(existing));
        if (!original.equals(request)) {
            String names = Stream.concat(
                            ReservationRequest.getDescriptor().getFields().stream()
                                    .filter(field ->
                                            field.getNumber() != ReservationRequest.ROUTE_OPTIONS_FIELD_NUMBER),
                            RouteOptions.getDescriptor().getFields().stream())
                    .filter(field -> !Objects.equals(getValue(original, field), getValue(request, field)))
                    .map(field -> JSON_NAMES.getOrDefault(field.getName(), field.getName()))
                    .collect(Collectors.joining(", "));
            throw new InvalidInputException(
                    Reply.Kind.PARAMETER_MISMATCH,
                    "request_id",
                    existing.getRequestId() + " was used with different parameters: " + names);
        }
    }

    private static @Nullable Object getValue(ReservationRequest request, FieldDescriptor field) {
        if (field.getContainingType().equals(RouteOptions.getDescriptor())) {
            return request.getRouteOptions().getAllFields().get(field);
        }
        return field.isMapField()
                ? request.getLabelsMap()
                : request.getAllFields().get(field);
    }
}
