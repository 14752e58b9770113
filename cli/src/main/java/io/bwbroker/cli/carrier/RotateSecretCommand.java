package io.bwbroker.cli.carrier;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "rotate-secret",
        description = "Replaces the secret behind offers and receipts, which every backup contains.")
final class RotateSecretCommand implements Callable<Integer> {
    @Mixin
    private Carrier carrier = new Carrier();

    @Option(
            names = "--abandon-missing",
            description =
                    "Gives up the secrets that a recovery lacks. The reservations and deposits that they have signed or sealed are lost for good.")
    private boolean abandonsMissing;

    @Override
    public Integer call() throws IOException {
        try (var _ = carrier.acquireLock()) {
            // A domain that does not answer, or rejects the token, must not use up a rotation.
            carrier.call("GET", "recovery", null);
            SecretsFile file = new SecretsFile(carrier);
            file.appendSecret();
            JsonNode report = carrier.call(
                    "POST", "secrets", Map.of("secrets", file.readTexts(), "abandon_missing", abandonsMissing));
            System.out.println("The secret " + report.path("active_id").asText()
                    + " is active. Take a new backup, and update your copy of " + file.path()
                    + ", which a restore from an earlier backup needs.");
            if (report.path("accepts_retired_secret").asBoolean()) {
                System.out.println(
                        "The domain also accepts an earlier secret until it has recovered from every neighbour.");
            }
        }
        return 0;
    }
}
