package io.bwbroker.cli.carrier;

import io.bwbroker.core.state.DomainState;
import io.bwbroker.node.backup.Backup;
import io.bwbroker.proto.StateHeader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "verify-backup", description = "Checks a backup's checksums and records, and loads its state.")
final class VerifyBackupCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The output of `carrier backup`.")
    private Path file = Path.of("");

    @Override
    public Integer call() throws IOException {
        try (Backup backup = Backup.open(file)) {
            System.out.println(file + " is valid. " + describeBackup(backup));
        }
        return 0;
    }

    static String describeBackup(Backup backup) {
        DomainState state = backup.getState();
        StateHeader counts = state.getHeader();
        return "Domain %s at %s: decisions %d, charges %d, credits %d, holds %d, open reservations %d."
                .formatted(
                        backup.getHeader().domain(),
                        Instant.ofEpochSecond(backup.getHeader().timeS()),
                        counts.getDecisionCount(),
                        counts.getChargeCount(),
                        counts.getCreditCount(),
                        state.getHolds().getHolds().size(),
                        state.getOpenReservations().size());
    }
}
