package io.bwbroker.node.documents;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bwbroker.core.api.DomainView.CalendarStep;
import io.bwbroker.core.api.DomainView.HoldStatus;
import io.bwbroker.core.api.DomainView.LinkLoad;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.node.json.Json;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.LedgerEntry;
import java.io.IOException;

/** Writes the fields of the lines of the operator listings. */
public final class RecordDocuments {
    private RecordDocuments() {}

    public static void writeLinkLoad(JsonGenerator json, LinkLoad link) throws IOException {
        json.writeStringField("id", link.id());
        json.writeNumberField("capacity_mbps", link.capacityMbps());
        json.writeNumberField("peak_committed_mbps", link.peakCommittedMbps());
        json.writeNumberField("peak_total_mbps", link.peakTotalMbps());
    }

    public static void writeCalendarStep(JsonGenerator json, CalendarStep step) throws IOException {
        Json.writeTime(json, "time", step.timeS());
        json.writeNumberField("committed_mbps", step.committedMbps());
        json.writeNumberField("total_mbps", step.totalMbps());
    }

    public static void writeHold(JsonGenerator json, HoldStatus hold) throws IOException {
        writeAllocation(json, hold.allocation());
        json.writeNumberField("age_ms", hold.ageMs());
    }

    public static void writeAllocation(JsonGenerator json, Allocation allocation) throws IOException {
        json.writeStringField("reservation_id", allocation.getReservationId());
        Json.writeStrings(json, "links", allocation.getLinksList());
        json.writeNumberField("mbps", allocation.getMbps());
        Json.writeTime(json, "start", allocation.getStartS());
        Json.writeTime(json, "end", allocation.getEndS());
        Json.writeUnlessEmpty(json, "ingress", allocation.getIngress());
        Json.writeUnlessEmpty(json, "egress", allocation.getEgress());
    }

    public static void writeDecision(JsonGenerator json, Decision decision) throws IOException {
        json.writeNumberField("seq", decision.getSeq());
        json.writeStringField("reservation_id", decision.getReservationId());
        json.writeStringField("attempt", decision.getAttempt());
        json.writeStringField("decision", getDecisionName(decision.getAdmitted()));
        Json.writeNullable(json, "reason", decision.getReason());
        Json.writeUnlessEmpty(json, "detail", decision.getDetail());
        Json.writeTimeMs(json, "time", decision.getTimeMs());
    }

    public static void writeCharge(JsonGenerator json, LedgerEntry charge) throws IOException {
        writeLedgerEntry(json, charge, "payer");
    }

    public static void writeCredit(JsonGenerator json, LedgerEntry credit) throws IOException {
        writeLedgerEntry(json, credit, "payee");
        if (Billing.getDownstreamBillingTimeS(credit) != credit.getBillingTimeS()) {
            Json.writeTime(json, "downstream_billing_time", Billing.getDownstreamBillingTimeS(credit));
        }
    }

    static String getDecisionName(boolean admitted) {
        return admitted ? "admit" : "refuse";
    }

    private static void writeLedgerEntry(JsonGenerator json, LedgerEntry entry, String upstreamFieldName)
            throws IOException {
        json.writeNumberField("seq", entry.getSeq());
        json.writeStringField("reservation_id", entry.getReservationId());
        json.writeNumberField("amount_micros", entry.getAmountMicros());
        json.writeStringField(upstreamFieldName, entry.getPayer());
        json.writeNumberField("downstream_micros", entry.getDownstreamMicros());
        Json.writeNullable(json, "downstream_domain", entry.getDownstreamDomain());
        Json.writeTimeMs(json, "time", entry.getTimeMs());
        Json.writeTime(json, "billing_time", entry.getBillingTimeS());
    }
}
