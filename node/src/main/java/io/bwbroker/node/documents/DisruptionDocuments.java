package io.bwbroker.node.documents;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.node.json.Json;
import io.bwbroker.node.json.JsonReader;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** The JSON of outages, terminations, write-offs and events. */
public final class DisruptionDocuments {
    /** {@code subject} is the reservation ID of a termination, or the neighbour of a write-off. */
    public record Order(String subject, String reason) {}

    private DisruptionDocuments() {}

    public static Outage parseOutage(String id, byte[] bytes) {
        JsonReader body = JsonReader.parseBody(bytes, List.of("link", "risk_group", "start", "end"));
        JsonReader riskGroup = body.getField("risk_group");
        if (riskGroup.isPresent() && body.getField("link").isPresent()) {
            throw riskGroup.createError("must not be given together with link");
        }
        if (riskGroup.isPresent() && riskGroup.getString().isEmpty()) {
            throw riskGroup.createError("must not be empty");
        }
        return Outage.newBuilder()
                .setId(id)
                .setLink(riskGroup.isPresent() ? "" : body.getField("link").getString())
                .setRiskGroup(riskGroup.getStringOrDefault(""))
                .setStartS(body.getField("start").getTimeS())
                .setEndS(body.getField("end").getTimeS())
                .build();
    }

    public static Order parseOrder(String subjectName, byte[] bytes) {
        JsonReader body = JsonReader.parseBody(bytes, List.of(subjectName, "reason"));
        return new Order(
                body.getField(subjectName).getString(), body.getField("reason").getString());
    }

    public static void writeOutage(JsonGenerator json, Outage outage) throws IOException {
        json.writeStringField("id", outage.getId());
        Json.writeUnlessEmpty(json, "link", outage.getLink());
        Json.writeUnlessEmpty(json, "risk_group", outage.getRiskGroup());
        if (outage.getLinksCount() > 0) {
            Json.writeStrings(json, "links", outage.getLinksList());
        }
        Json.writeTime(json, "start", outage.getStartS());
        Json.writeTime(json, "end", outage.getEndS());
    }

    public static void writeTermination(JsonGenerator json, Termination termination) throws IOException {
        json.writeStringField("reservation_id", termination.getReservationId());
        json.writeStringField("reason", termination.getDisruption().getReason());
        json.writeStringField("actor", termination.getActor());
        Json.writeTime(json, "time", termination.getDisruption().getStartS());
        json.writeBooleanField("complete", termination.getComplete());
    }

    public static void writeWriteOff(JsonGenerator json, String neighbour, WriteOffResult result) throws IOException {
        json.writeStringField("neighbour", neighbour);
        json.writeNumberField("hold_count", result.getHoldCount());
        json.writeNumberField("allocation_count", result.getAllocationCount());
    }

    public static void writeEvents(JsonGenerator json, List<Event> events, long afterSeq) throws IOException {
        Json.writeObjects(json, "events", events, DisruptionDocuments::writeEvent);
        json.writeNumberField(
                "next", events.isEmpty() ? afterSeq : events.getLast().getSeq());
    }

    public static void writeDisruption(JsonGenerator json, Disruption disruption) throws IOException {
        boolean termination = Disruptions.isTermination(disruption);
        json.writeStringField("type", termination ? "termination" : "outage");
        json.writeStringField("domain", disruption.getDomain());
        Json.writeUnlessEmpty(json, "link", disruption.getLink());
        Json.writeUnlessEmpty(json, "reason", disruption.getReason());
        Json.writeTime(json, "start", disruption.getStartS());
        if (!termination) {
            Json.writeTime(json, "end", disruption.getEndS());
        }
    }

    private static void writeEvent(JsonGenerator json, Event event) throws IOException {
        json.writeNumberField("seq", event.getSeq());
        json.writeStringField("type", event.getType().name().toLowerCase(Locale.ROOT));
        Json.writeTimeMs(json, "time", event.getTimeMs());
        if (event.hasAllocation()) {
            RecordDocuments.writeAllocation(json, event.getAllocation());
        } else {
            json.writeStringField("request_id", event.getRequestId());
            json.writeStringField("feed_id", event.getFeedId().isEmpty() ? event.getRequestId() : event.getFeedId());
            Json.writeUnlessEmpty(json, "cause", event.getCause());
            Json.writeUnlessEmpty(json, "domain", event.getDomain());
            Json.writeUnlessEmpty(json, "link", event.getLink());
        }
    }
}
