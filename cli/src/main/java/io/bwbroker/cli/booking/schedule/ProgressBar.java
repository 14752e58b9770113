package io.bwbroker.cli.booking.schedule;

import java.io.PrintWriter;
import picocli.CommandLine.Help.Ansi;

/** Redraws one line on a terminal, and elsewhere prints a line for each tenth of a large job. Thread-safe. */
final class ProgressBar {
    private static final int WIDTH = 40;
    private static final int MIN_LOGGED_TOTAL_COUNT = 1000;

    private final PrintWriter output;
    private final int totalCount;
    private final boolean terminal = Ansi.AUTO.enabled();
    private int completedCount;

    ProgressBar(PrintWriter output, int totalCount) {
        this.output = output;
        this.totalCount = totalCount;
    }

    synchronized void advance() {
        long stepCount = terminal ? 200 : 10;
        boolean stepReached = completedCount * stepCount / totalCount != (completedCount + 1) * stepCount / totalCount;
        completedCount++;
        if (stepReached && (terminal || totalCount >= MIN_LOGGED_TOTAL_COUNT)) {
            int filled = WIDTH * completedCount / totalCount;
            output.print("[" + "#".repeat(filled) + " ".repeat(WIDTH - filled) + "] " + completedCount + "/"
                    + totalCount + (terminal ? "\r" : System.lineSeparator()));
            output.flush();
        }
    }

    synchronized void finish() {
        if (terminal) {
            output.println();
        }
    }
}
