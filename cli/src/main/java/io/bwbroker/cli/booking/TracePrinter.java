package io.bwbroker.cli.booking;

import io.bwbroker.cli.support.text.TextTable;
import io.bwbroker.client.SetupTrace;
import java.io.PrintWriter;
import java.util.stream.Collectors;

/** Prints the trace of a setup as a timeline without gaps. */
final class TracePrinter {
    private TracePrinter() {}

    static void printTrace(SetupTrace trace, PrintWriter output) {
        output.println("The setup " + (trace.finished() ? "took " : "has so far taken ") + trace.totalMs() + " ms.");
        int omittedCount = trace.attemptCount() - trace.attempts().size();
        TextTable table = new TextTable("START MS", "MS", "STEP", "MS BY HOP");
        table.addRow(0, trace.queueMs(), "queue", null);
        long endMs = trace.queueMs();
        for (int index = 0; index < trace.attempts().size(); index++) {
            SetupTrace.Attempt attempt = trace.attempts().get(index);
            if (omittedCount > 0 && index == trace.attempts().size() / 2) {
                table.addRow(endMs, Math.max(0, attempt.startMs() - endMs), omittedCount + " more attempts", null);
            } else if (attempt.startMs() > endMs) {
                table.addRow(endMs, attempt.startMs() - endMs, "routing or backoff", null);
            }
            table.addRow(
                    attempt.startMs(),
                    attempt.durationMs(),
                    attempt.type() + ": " + attempt.result(),
                    formatHops(attempt));
            endMs = Math.max(endMs, attempt.startMs() + attempt.durationMs());
        }
        if (trace.totalMs() > endMs) {
            table.addRow(endMs, trace.totalMs() - endMs, trace.finished() ? "outcome" : "waiting", null);
        }
        table.print(output, "  ");
    }

    private static String formatHops(SetupTrace.Attempt attempt) {
        return attempt.hops().stream()
                        .map(hop -> hop.domain() + " " + (hop.durationMs() == null ? "unknown" : hop.durationMs()))
                        .collect(Collectors.joining(", "))
                + (attempt.unknownMs() > 0 ? " (" + attempt.unknownMs() + " in the unknown hops)" : "");
    }
}
