package io.bwbroker.cli.carrier;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "prefer-leader", description = "Makes the first healthy one of the named nodes the domain's leader.")
final class PreferLeaderCommand implements Runnable {
    @Mixin
    private Carrier carrier = new Carrier();

    @Parameters(paramLabel = "NODE", arity = "0..*", description = "In order. Without any, it shows the preference.")
    private List<String> nodeIds = new ArrayList<>();

    @Option(names = "--clear", description = "Removes the preference. The current leader stays.")
    private boolean clearsPreference;

    @Override
    public void run() {
        if (clearsPreference && !nodeIds.isEmpty()) {
            throw new CommandException("--clear and NODE cannot be combined");
        }
        JsonNode preference = clearsPreference || !nodeIds.isEmpty()
                ? carrier.call("PUT", "preferred-leaders", Map.of("nodes", nodeIds))
                : carrier.call("GET", "preferred-leaders", null);
        List<String> storedIds = new ArrayList<>();
        preference.path("nodes").forEach(node -> storedIds.add(node.asText()));
        System.out.println(
                storedIds.isEmpty()
                        ? "The domain has no preferred leader."
                        : "The leader is the first healthy node of: " + String.join(", ", storedIds));
    }
}
