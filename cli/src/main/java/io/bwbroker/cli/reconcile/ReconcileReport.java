package io.bwbroker.cli.reconcile;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.text.Formats;
import io.bwbroker.cli.text.TextTable;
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
        table.print(output, "  ");
        long unlistedCount = statement.path("difference_count").asLong()
                - statement.path("differences").size()
                + statement.path("unexamined_bucket_count").asLong();
        if (unlistedCount > 0) {
            output.println("  At least " + unlistedCount + " more differ; reconcile a shorter period to name them.");
        }
    }

    private static String formatParty(JsonNode party, String currency) {
        long entryCount = party.path("count").asLong();
        String amount = Formats.formatMoney(party.path("micros").asLong(), currency);
        return party.path("domain").asText() + ": "
                + (entryCount == 0 ? "none" : entryCount == 1 ? amount : amount + " in " + entryCount + " entries");
    }
}
