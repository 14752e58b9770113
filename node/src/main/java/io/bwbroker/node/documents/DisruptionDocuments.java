package io.bwbroker.node.documents;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.node.json.Field;
import io.bwbroker.node.json.Json;
import io.bwbroker.node.json.JsonBody;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.OutageStatus;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** The JSON of outages, terminations, write-offs and events. */
public final class DisruptionDocuments {
    /** {@code subject} is the reservation ID of a termination, or the neighbour of a write-off. */
    public record Order(String subject, String reason) {}

    private static final Field<String> LINK = Field.ofString("link");
    private static final Field<Long> START = Field.ofTime("start");
    private static final Field<Long> END = Field.ofTime("end");
    private static final Field<String> REASON = Field.ofString("reason");

    private DisruptionDocuments() {}

    public static Outage parseOutage(String id, byte[] bytes) {
        JsonBody body = JsonBody.parse(bytes, LINK, START, END);
        return Outage.newBuilder()
                .setId(id)
                .setLink(body.getRequired(LINK))
                .setStartS(body.getRequired(START))
                .setEndS(body.getRequired(END))
                .build();
    }

    public static Order parseOrder(String subjectName, byte[] bytes) {
        Field<String> subject = Field.ofString(subjectName);
        JsonBody body = JsonBody.parse(bytes, subject, REASON);
        return new Order(body.getRequired(subject), body.getRequired(REASON));
    }

    public static void writeOutage(JsonGenerator json, Outage outage) throws IOException {
        json.writeStringField("id", outage.getId());
        json.writeStringField("link", outage.getLink());
        Json.writeTime(json, "start", outage.getStartS());
        Json.writeTime(json, "end", outage.getEndS());
    }

    public static void writeOutageStatus(JsonGenerator json, OutageStatus status) throws IOException {
        writeOutage(json, status.getOutage());
        Json.writeObjects(json, "affected", status.getAffectedList(), RecordDocuments::writeAllocation);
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

    static void writeDisruption(JsonGenerator json, Disruption disruption) throws IOException {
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
        }
    }
}
