package io.bwbroker.node.reconcile;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bwbroker.node.documents.DisruptionDocuments;
import io.bwbroker.node.json.Json;
import io.bwbroker.proto.reconcile.Account;
import io.bwbroker.proto.reconcile.Finding;
import io.bwbroker.proto.reconcile.FindingList;
import io.bwbroker.proto.reconcile.Mismatch;
import io.bwbroker.proto.reconcile.PartySignature;
import io.bwbroker.proto.reconcile.Proposal;
import io.bwbroker.proto.reconcile.SignedStatement;
import io.bwbroker.proto.reconcile.Statement;
import io.bwbroker.proto.reconcile.Total;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Writes a signed statement as JSON. */
final class StatementDocuments {
    private StatementDocuments() {}

    static void writeStatement(JsonGenerator json, SignedStatement signedStatement) throws IOException {
        Statement statement = Statement.parseFrom(signedStatement.getStatement());
        Proposal proposal = statement.getProposal();
        json.writeStringField("id", proposal.getId());
        json.writeStringField("initiator", proposal.getInitiator());
        json.writeStringField("responder", proposal.getResponder());
        if (proposal.hasFromS()) {
            Json.writeTime(json, "from", proposal.getFromS());
        }
        if (proposal.hasToS()) {
            Json.writeTime(json, "to", proposal.getToS());
        }
        Json.writeTime(json, "created_at", proposal.getCreatedAtS());
        json.writeStringField("currency", statement.getCurrency());
        json.writeBooleanField("agreed", Statements.isAgreed(statement));
        Json.writeObjects(
                json,
                "accounts",
                statement.getAccountsList(),
                (_, totals) ->
                        writeTotals(json, proposal, totals.getAccount(), totals.getInitiator(), totals.getResponder()));
        json.writeNumberField("difference_count", statement.getDifferenceCount());
        writeMismatches(json, "differences", proposal, statement.getDifferencesList());
        json.writeNumberField("in_flight_count", statement.getInFlightCount());
        writeMismatches(json, "in_flight", proposal, statement.getInFlightEntriesList());
        json.writeNumberField("unexamined_bucket_count", statement.getUnexaminedBucketCount());
        writeFindings(json, statement);
        json.writeBinaryField("signed_content", signedStatement.getStatement().toByteArray());
        Json.writeObjects(
                json,
                "signatures",
                List.of(
                        Map.entry(proposal.getInitiator(), signedStatement.getInitiator()),
                        Map.entry(proposal.getResponder(), signedStatement.getResponder())),
                StatementDocuments::writeSignature);
    }

    private static void writeFindings(JsonGenerator json, Statement statement) throws IOException {
        Proposal proposal = statement.getProposal();
        json.writeArrayFieldStart("findings");
        writeFindings(json, proposal.getInitiator(), proposal.getResponder(), statement.getInitiatorFindings());
        writeFindings(json, proposal.getResponder(), proposal.getInitiator(), statement.getResponderFindings());
        json.writeEndArray();
    }

    private static void writeFindings(JsonGenerator json, String reporterId, String neighbourId, FindingList list)
            throws IOException {
        for (int typeValue = 0; typeValue < list.getCountsCount(); typeValue++) {
            Finding.Type type = Finding.Type.forNumber(typeValue);
            if (list.getCounts(typeValue) > 0) {
                json.writeStartObject();
                json.writeStringField("type", type.name().toLowerCase(Locale.ROOT));
                json.writeStringField("reporter", reporterId);
                json.writeStringField("neighbour", neighbourId);
                json.writeNumberField("count", list.getCounts(typeValue));
                Json.writeObjects(
                        json,
                        "reservations",
                        list.getFindingsList().stream()
                                .filter(finding -> finding.getType() == type)
                                .toList(),
                        StatementDocuments::writeFinding);
                json.writeEndObject();
            }
        }
    }

    private static void writeFinding(JsonGenerator json, Finding finding) throws IOException {
        json.writeStringField("reservation_id", finding.getReservationId());
        json.writeNumberField("delay_s", finding.getDelayS());
        if (finding.getMbps() > 0) {
            json.writeNumberField("mbps", finding.getMbps());
        } else {
            json.writeNumberField("micros", finding.getMicros());
        }
        if (finding.hasDisruption()) {
            json.writeObjectFieldStart("disruption");
            DisruptionDocuments.writeDisruption(json, finding.getDisruption());
            json.writeEndObject();
        }
    }

    private static void writeMismatches(JsonGenerator json, String name, Proposal proposal, List<Mismatch> mismatches)
            throws IOException {
        Json.writeObjects(json, name, mismatches, (_, mismatch) -> {
            json.writeStringField("reservation_id", mismatch.getReservationId());
            json.writeStringField("type", mismatch.getType().name().toLowerCase(Locale.ROOT));
            writeTotals(json, proposal, mismatch.getAccount(), mismatch.getInitiator(), mismatch.getResponder());
        });
    }

    private static void writeTotals(
            JsonGenerator json, Proposal proposal, Account account, Total initiator, Total responder)
            throws IOException {
        boolean initiatorIsUpstream = Border.isInitiatorUpstream(account);
        json.writeStringField("kind", Border.isCredit(account) ? "credit" : "charge");
        writeParty(json, initiatorIsUpstream ? "upstream" : "downstream", proposal.getInitiator(), initiator);
        writeParty(json, initiatorIsUpstream ? "downstream" : "upstream", proposal.getResponder(), responder);
    }

    private static void writeParty(JsonGenerator json, String name, String domainId, Total total) throws IOException {
        json.writeObjectFieldStart(name);
        json.writeStringField("domain", domainId);
        json.writeNumberField("count", total.getCount());
        json.writeNumberField("micros", Totals.getMicros(total));
        json.writeEndObject();
    }

    private static void writeSignature(JsonGenerator json, Map.Entry<String, PartySignature> party) throws IOException {
        json.writeStringField("domain", party.getKey());
        json.writeStringField("certificate", party.getValue().getCertificatePem());
        json.writeBinaryField("signature", party.getValue().getSignature().toByteArray());
    }
}
