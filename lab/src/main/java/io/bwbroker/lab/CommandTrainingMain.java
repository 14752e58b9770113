package io.bwbroker.lab;

import io.bwbroker.lab.cluster.AotTraining;
import io.bwbroker.lab.cluster.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;

/** Runs the commands whose classes the commands' AOT cache holds, on a tiny federation of its own. */
public final class CommandTrainingMain {
    /** The cluster directory replaces {@code {}}. */
    private static final List<String> COMMANDS = List.of(
            "cluster up --dir {}",
            "cluster status --dir {}",
            "directory --dir {}",
            "quote --source a --destination c --gbps 1 --duration 1h --dir {}",
            "reserve first --source a --destination c --gbps 1 --duration 1h --dir {}",
            "get first --dir {}",
            "list --dir {}",
            "book {}/schedule.csv --dir {}",
            "release first --dir {}",
            "statement --dir {}",
            "reconcile --dir {}",
            "audit --dir {}",
            "carrier links --domain centre --dir {}",
            "carrier backup {}/backup --domain centre --dir {}",
            "carrier verify-backup {}/backup",
            "cluster down --dir {}");

    private CommandTrainingMain() {}

    public static void main(String[] arguments) throws IOException {
        try (TemporaryCluster temporary = new TemporaryCluster(AotTraining.parseTopology())) {
            String directory = temporary.getDirectory().toString();
            Files.writeString(
                    Path.of(directory, "schedule.csv"),
                    "request_id,source,destination,gbps,start,duration\nsecond,a,c,1,"
                            + Instant.now().plus(1, ChronoUnit.DAYS).truncatedTo(ChronoUnit.MINUTES) + ",1h\n");
            for (String command : COMMANDS) {
                String[] words = Arrays.stream(command.split(" "))
                        .map(word -> word.replace("{}", directory))
                        .toArray(String[]::new);
                // A command that fails, as on an overloaded machine, only leaves some classes out of the cache.
                LabMain.executeCommand(words);
            }
        }
        System.exit(0);
    }
}
