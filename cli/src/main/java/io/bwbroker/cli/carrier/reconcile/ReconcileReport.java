package io.bwbroker.cli.carrier.reconcile;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.TextTable;
import java.io.PrintWriter;
import java.util.List;

/** Prints the results of {@code bwbroker reconcile} for people. */
final class ReconcileReport {
    private ReconcileReport() {}

    static void printResults(List<PairResult> results, PrintWriter output) {
        int differentCount = 0;
        int failedCount = 0;
        long chargeCount = 0;
        long creditCount = 0;
        long inFlightCount = 0;
        for (PairResult result : results) {
            JsonNode statement = result.statement();
            String pair =
                    result.initiator() + " and " + (result.responder() == null ? "its neighbours" : result.responder());
            if (statement == null) {
                failedCount++;
                output.println(Formats.escapeControlCharacters(pair + " were not compared: " + result.error()));
                continue;
            }
            if (result.isDifferent()) {
                differentCount++;
                output.println(Formats.escapeControlCharacters(pair) + " differ:");
                printDifferences(statement, output);
            }
            statement
                    .path("findings")
                    .forEach(finding ->
                            printFinding(finding, statement.path("currency").asText(), output));
            chargeCount += countEntries(statement, "charge");
            creditCount += countEntries(statement, "credit");
            inFlightCount += statement.path("in_flight_count").asLong();
        }
        output.println("Pairs of neighbours: " + (results.size() - differentCount - failedCount) + " agree, "
                + differentCount + " differ, " + failedCount + " not compared.");
        output.println("Shared entries: " + chargeCount + " charges, " + creditCount + " credits, " + inFlightCount
                + " in flight.");
    }

    private static long countEntries(JsonNode statement, String kind) {
        return statement
                .path("accounts")
                .valueStream()
                .filter(account -> account.path("kind").asText().equals(kind))
                .mapToLong(account -> account.at("/upstream/count").asLong())
                .sum();
    }

    private static void printDifferences(JsonNode statement, PrintWriter output) {
        String currency = statement.path("currency").asText();
        TextTable table = new TextTable("RESERVATION", "DIFFERENCE", "UPSTREAM", "DOWNSTREAM");
        for (JsonNode difference : statement.path("differences")) {
            table.addRow(
                    difference.path("reservation_id").asText(),
                    difference.path("type").asText() + " "
                            + difference.path("kind").asText(),
                    formatParty(difference.path("upstream"), currency),
                    formatParty(difference.path("downstream"), currency));
        }
        if (!statement.path("differences").isEmpty()) {
            table.print(output, "  ");
        }
        long unlistedCount = statement.path("difference_count").asLong()
                - statement.path("differences").size()
                + statement.path("unexamined_bucket_count").asLong();
        if (unlistedCount > 0) {
            output.println("  At least " + unlistedCount + " more differ; reconcile a shorter period to name them.");
        }
    }

    private static void printFinding(JsonNode finding, String currency, PrintWriter output) {
        String type = finding.path("type").asText();
        String description = switch (type) {
            case "stalled_hold" -> "holds that it has left unresolved";
            case "pending_credit" -> "releases that it has not acknowledged";
            case "late_charge" -> "commits long after their billing time, as after an outage or a restore";
            case "late_release" -> "releases that it has dated later than it was asked to, as after an outage";
            case "claimed_disruption" ->
                "credits beyond the refund tiers, for disruptions, replacements or presumed credits that it has reported or relayed";
            default -> type;
        };
        output.println(Formats.escapeControlCharacters(finding.path("reporter").asText() + " reports of "
                + finding.path("neighbour").asText() + ": " + description + " ("
                + finding.path("count").asLong() + "):"));
        boolean hasClaims = type.equals("claimed_disruption");
        TextTable table = new TextTable("RESERVATION", hasClaims ? "CLAIM" : "DELAY", "VALUE");
        for (JsonNode reservation : finding.path("reservations")) {
            table.addRow(
                    reservation.path("reservation_id").asText(),
                    hasClaims
                            ? formatClaim(reservation)
                            : reservation.path("delay_s").asLong() + " s",
                    reservation.has("mbps")
                            ? reservation.path("mbps").asLong() + " Mbps"
                            : Formats.formatMoney(reservation.path("micros").asLong(), currency));
        }
        table.print(output, "  ");
    }

    private static String formatClaim(JsonNode reservation) {
        JsonNode disruption = reservation.get("disruption");
        if (disruption == null) {
            long delayS = reservation.path("delay_s").asLong();
            return delayS == 0 ? "presumed credit" : "replacement from " + delayS + " s before the release";
        }
        return disruption.path("domain").asText() + ": "
                + (disruption.has("link")
                        ? "outage of " + disruption.path("link").asText()
                        : "termination")
                + " from " + disruption.path("start").asText()
                + (disruption.has("end") ? " to " + disruption.path("end").asText() : "");
    }

    private static String formatParty(JsonNode party, String currency) {
        long entryCount = party.path("count").asLong();
        String amount = Formats.formatMoney(party.path("micros").bigIntegerValue(), currency);
        return party.path("domain").asText() + ": "
                + (entryCount == 0 ? "none" : entryCount == 1 ? amount : amount + " in " + entryCount + " entries");
    }
}
