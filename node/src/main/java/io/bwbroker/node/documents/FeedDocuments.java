package io.bwbroker.node.documents;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bwbroker.core.model.feed.FeedLabels;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.LegSegments;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.node.json.Json;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedLeg;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Writes feeds, and the outcomes and quotes of their revisions. */
public final class FeedDocuments {
    private FeedDocuments() {}

    public static void writeFeed(JsonGenerator json, DocumentContext context, FeedState state) throws IOException {
        long nowS = context.nowS();
        Feed feed = state.feed();
        FeedIntent intent = feed.getIntent();
        json.writeStringField("feed_id", feed.getFeedId());
        json.writeStringField("origin", context.origin());
        writeLeg(json, "", intent.getPrimary());
        Json.writeTime(json, "start", intent.getStartS());
        Json.writeTime(json, "end", intent.getEndS());
        json.writeNumberField("start_shift_s", intent.getStartShiftS());
        json.writeNumberField("moved_s", intent.getMovedS());
        json.writeBooleanField("backup", intent.getBackupsCount() > 0);
        if (intent.getBackupsCount() > 0) {
            writeLeg(
                    json,
                    "backup_",
                    new TreeMap<>(intent.getBackupsMap()).firstEntry().getValue());
        }
        writeSegments(json, state);
        Reservation primary = state.findLast("");
        if (primary != null && Reservations.isOnFixedPath(primary)) {
            Json.writeStrings(
                    json, "path", Requests.getEffective(primary).getPath().getLinksList());
        } else if (primary == null && feed.getPrimaryConstraints().hasPath()) {
            Json.writeStrings(
                    json, "path", feed.getPrimaryConstraints().getPath().getLinksList());
        }
        if (feed.hasMaxPriceMicros()) {
            json.writeNumberField("max_price_micros", feed.getMaxPriceMicros());
        }
        if (feed.hasReroutePercent()) {
            json.writeNumberField("reroute_percent", feed.getReroutePercent());
        }
        RouteOptionFields.writeOptions(json, feed.getRouteOptions());
        ReservationDocuments.writeLabels(json, "labels", FeedLabels.getLabels(feed));
        if (!FeedLabels.getRetainedLabels(feed).isEmpty()) {
            ReservationDocuments.writeLabels(json, "retained_labels", FeedLabels.getRetainedLabels(feed));
        }
        if (feed.getLabelRemovalTimesSCount() > 0) {
            json.writeObjectFieldStart("removed_labels");
            for (Map.Entry<String, Long> removal : new TreeMap<>(feed.getLabelRemovalTimesSMap()).entrySet()) {
                Json.writeTime(json, removal.getKey(), removal.getValue());
            }
            json.writeEndObject();
        }
        json.writeStringField("state", state.getState(nowS));
        json.writeStringField(
                "health", state.getHealth(context.topology(), nowS).name().toLowerCase(Locale.ROOT));
        json.writeNumberField("net_micros", state.getNetMicros());
        json.writeStringField("changed_by", feed.getChangedBy());
        json.writeNumberField("booked_count", state.listBooked().size());
        Json.writeTimeMs(json, "created_at", feed.getCreatedMs());
        Json.writeStrings(
                json,
                "left_behind",
                state.listLeftBehind(context.topology(), nowS).stream()
                        .map(Reservation::getRequestId)
                        .toList());
        Json.writeObjects(
                json,
                "reservations",
                state.reservations().stream()
                        .filter(member -> member.getPhase() != Reservation.Phase.RELEASED)
                        .toList(),
                (_, member) -> ReservationDocuments.writeReservation(json, context, state.addLists(member)));
    }

    public static void writeRevision(JsonGenerator json, DocumentContext context, GroupStatus revision)
            throws IOException {
        ReservationDocuments.writeOutcome(json, context.origin(), revision);
        if (revision.getFeedsCount() > 0) {
            json.writeFieldName("feed");
            Json.writeObject(json, revision.getFeeds(0), (_, feed) -> writeFeed(json, context, new FeedState(feed)));
        }
    }

    /** {@code quote} has the revised intent, and the quotes of the new reservations up to the first that is refused. */
    public static void writeQuote(JsonGenerator json, DocumentContext context, FeedStatus quote) throws IOException {
        List<Reservation> members = quote.getReservationsList();
        FeedIntent intent = quote.getFeed().getIntent();
        Reservation.Builder sum = Reservation.newBuilder().setPhase(Reservation.Phase.CONFIRMED);
        if (!members.isEmpty() && members.getLast().hasRefusal()) {
            sum = members.getLast().toBuilder();
        } else if (!members.isEmpty()) {
            sum = members.getFirst().toBuilder()
                    .setTotalMicros(members.stream()
                            .mapToLong(Reservation::getTotalMicros)
                            .sum())
                    .setReplacedCreditMicros(members.stream()
                            .mapToLong(Reservation::getReplacedCreditMicros)
                            .sum());
        }
        if (!sum.hasRefusal()) {
            sum.setReplacedCreditMicros(sum.getReplacedCreditMicros() + quote.getReleaseCreditMicros());
        }
        ReservationDocuments.writeQuote(
                json,
                context,
                sum.setSource(intent.getPrimary().getSource())
                        .setDestination(intent.getPrimary().getDestination())
                        .setMbps(intent.getPrimary().getMbps())
                        .setStartS(intent.getStartS())
                        .setEndS(intent.getEndS())
                        .build());
        Json.writeObjects(json, "reservations", members, (_, member) -> {
            ReservationDocuments.writeQuote(json, context, member);
            ReservationDocuments.writeRole(json, member);
        });
    }

    private static void writeSegments(JsonGenerator json, FeedState state) throws IOException {
        FeedIntent intent = state.getIntent();
        json.writeArrayFieldStart("segments");
        for (String legId : state.feed().getReleased() ? List.<String>of() : LegSegments.listLegIds(intent)) {
            for (FeedSegment segment : LegSegments.listSegments(intent, legId)) {
                json.writeStartObject();
                json.writeStringField("role", legId.isEmpty() ? "primary" : "backup");
                json.writeStringField("kind", LegSegments.isExtraTime(segment) ? "extra" : "main");
                Json.writeUnlessEmpty(json, "request_id", segment.getRequestId());
                Json.writeTime(json, "start", segment.getStartS());
                Json.writeTime(json, "end", segment.getEndS());
                json.writeEndObject();
            }
        }
        json.writeEndArray();
    }

    private static void writeLeg(JsonGenerator json, String prefix, FeedLeg leg) throws IOException {
        Json.writeUnlessEmpty(json, prefix + "source", leg.getSource());
        Json.writeUnlessEmpty(json, prefix + "destination", leg.getDestination());
        if (leg.hasMbps()) {
            json.writeNumberField(prefix + "mbps", leg.getMbps());
        }
    }
}
