package io.bwbroker.lab.bench;

import io.bwbroker.node.backup.Backup;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** Prints the times of the decisions and charges in backup files, for {@code scripts/bench-phases}. The API rounds them to seconds. */
public final class LedgerTimes {
    private LedgerTimes() {}

    /** Each line has the kind of record, the domain, the reservation's ID and the time in milliseconds. */
    public static void main(String[] backupFiles) throws IOException {
        PrintWriter output = new PrintWriter(System.out, false, StandardCharsets.UTF_8);
        for (String file : backupFiles) {
            try (Backup backup = Backup.open(Path.of(file))) {
                String format = "%s " + backup.getHeader().domain() + " %s %d%n";
                backup.readHistory(history -> {
                    history.scanDecisions(0, decision -> {
                        output.printf(format, "decision", decision.getReservationId(), decision.getTimeMs());
                        return true;
                    });
                    history.scanCharges(0, charge -> {
                        output.printf(format, "charge", charge.getReservationId(), charge.getTimeMs());
                        return true;
                    });
                });
            }
        }
        output.flush();
    }
}
