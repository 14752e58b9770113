package io.bwbroker.cli.carrier;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "witnesses", description = "Shows or chooses the neighbours that store the domain's deposits.")
final class WitnessesCommand implements Runnable {
    static final class Choice {
        @Option(
                names = "--pin",
                split = ",",
                paramLabel = "NEIGHBOUR",
                description = "Uses only these neighbours, up to three.")
        List<String> pinnedIds = new ArrayList<>();

        @Option(names = "--unpin", description = "Lets the domain choose among all neighbours.")
        boolean unpins;
    }

    @Mixin
    private Carrier carrier = new Carrier();

    @ArgGroup
    private @Nullable Choice choice;

    @Override
    public void run() {
        JsonNode report = choice == null
                ? carrier.call("GET", "witnesses", null)
                : carrier.call("PUT", "witnesses", Map.of("pinned", choice.pinnedIds));
        System.out.println(report.toPrettyString());
    }
}
