package io.bwbroker.cli.carrier;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Poller;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.core.recovery.SecretRotation;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.proto.Terms;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "resume",
        description =
                "Admits new reservations again after a restore or a rollback, once the domain has recovered from every"
                        + " neighbour, or after a restart during which a neighbour is unreachable.")
final class ResumeCommand implements Callable<Integer> {
    private static final long POLL_INTERVAL_MS = 200;

    @Mixin
    private Carrier carrier = new Carrier();

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description =
                    "How long to wait for the recovery, or for a neighbour after a restart (default: ${DEFAULT-VALUE}).")
    private int timeoutS = 20;

    @Option(
            names = "--force",
            description =
                    "Admits without the neighbours that are not recovered, whose capacity may be sold twice. It still needs a quorum of the witnesses.")
    private boolean force;

    @Option(
            names = "--abandon-deposits",
            description =
                    "Gives up the deposits that the witnesses have not returned or have dropped. Their refusals, revisions, outages and reservations within the domain are lost for good.")
    private boolean abandonsDeposits;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (timeoutS < 0) {
            throw new CommandException("--wait must not be negative, but is " + timeoutS);
        }
        try (OperatorClient operator = carrier.openOperator()) {
            Poller.Source<JsonNode> reports = () -> operator.call("GET", "/v1/domain/recovery", null);
            JsonNode initial = reports.readValue();
            Poller poller = new Poller(Duration.ofSeconds(timeoutS), POLL_INTERVAL_MS);
            JsonNode before = poller.pollValue(reports, report -> lacksSecrets(report) || endsWait(report));
            if (lacksSecrets(before)) {
                addMissingSecrets(operator, before);
                before = poller.pollValue(reports, this::endsWait);
            }
            checkConfigurationLoss(initial, before);
            if (isRecovering(before) && !force) {
                throw new CommandException("the domain has not recovered: " + String.join("; ", listProblems(before))
                        + ". Repeat the command, or add --force to risk selling that capacity twice");
            }
            checkNoWitnessIsScanning(before);
            String missingDeposits = describeMissingDeposits(before);
            if (!missingDeposits.isEmpty() && !abandonsDeposits) {
                throw new CommandException(
                        missingDeposits
                                + ". Without them the domain forgets refusals, revisions, outages, credits of write-offs and reservations"
                                + " within itself, and their retries can get other answers. Add --abandon-deposits to accept that for good");
            }
            // A node of the previous release rejects the second field.
            JsonNode after = operator.call(
                    "POST",
                    "/v1/domain/resume",
                    missingDeposits.isEmpty()
                            ? Map.of("force", force)
                            : Map.of("force", force, "abandon_deposits", true));
            if (!missingDeposits.isEmpty()) {
                System.out.println("Abandoned: " + missingDeposits + ". Take a new backup.");
            }
            listProblems(awaitsNeighbour(before) ? before : after)
                    .forEach(problem -> System.out.println("Not recovered: " + problem + "."));
            if (before.path("configuration_lost").asBoolean()) {
                System.out.println(
                        "Changes of the configuration were lost. Repeat any revocation, outage or other change that you have not repeated yet.");
            }
            after.path("blocked_links")
                    .forEach(link ->
                            System.out.println("Not sold during the time of a conflict: " + link.asText() + "."));
            if (awaitsNeighbour(before)) {
                System.out.println("Not every neighbour has confirmed that the domain's data is current.");
            } else if (!before.path("state").asText().equals("serving")) {
                System.out.println("Commits and releases recovered from neighbours: "
                        + after.path("recovered_count").asLong()
                        + ".");
            }
        }
        Terms terms = TermsCommand.readTerms(carrier);
        if (AdmissionSuspension.isSuspended(terms)) {
            carrier.call("PUT", "terms", Carrier.toJson(AdmissionSuspension.removeFrom(terms)));
        }
        System.out.println("The domain admits new reservations.");
        return 0;
    }

    private static boolean lacksSecrets(JsonNode report) {
        return !report.path("missing_secret_ids").isEmpty();
    }

    private void addMissingSecrets(OperatorClient operator, JsonNode report) throws IOException {
        SecretsFile file = new SecretsFile(carrier);
        List<String> storedIds = SecretRotation.formatIds(file.readSecrets().stream()
                .map(secret -> Keyring.addId(secret).getId())
                .toList());
        List<String> missingIds = report.path("missing_secret_ids")
                .valueStream()
                .map(JsonNode::asText)
                .filter(id -> !storedIds.contains(id))
                .toList();
        if (!missingIds.isEmpty()) {
            throw new CommandException(
                    "the domain has lost the secrets " + missingIds + ", and " + file.path()
                            + " lacks them. Put the file of the last `carrier rotate-secret` there. If it is lost, `carrier rotate-secret --abandon-missing` gives up all that they have signed or sealed");
        }
        operator.call("POST", "/v1/domain/secrets", Map.of("secrets", file.readTexts()));
        System.out.println("Added the later secrets from " + file.path() + ".");
    }

    private boolean endsWait(JsonNode report) {
        if (!force) {
            return !isRecovering(report) && !awaitsNeighbour(report);
        }
        return !isRecovering(report)
                || (abandonsDeposits && listScanningNeighbours(report).isEmpty())
                || report.path("awaited_witnesses").isEmpty();
    }

    private static List<String> listScanningNeighbours(JsonNode report) {
        return report.path("neighbours")
                .valueStream()
                .filter(neighbour -> neighbour.path("state").asText().equals("scanning"))
                .map(neighbour -> neighbour.path("domain").asText())
                .toList();
    }

    /** Throws if a witness is still sending deposits that the resume would give up for good. */
    static void checkNoWitnessIsScanning(JsonNode report) {
        List<String> scanningIds = listScanningNeighbours(report);
        for (JsonNode id : report.path("awaited_witnesses")) {
            if (scanningIds.contains(id.asText())) {
                throw new CommandException("the witness " + id.asText()
                        + " is still sending its deposits. Repeat the command, or raise --wait");
            }
        }
    }

    /** Returns the empty string if the suspended domain lacks no deposit. */
    static String describeMissingDeposits(JsonNode report) {
        List<String> causes = new ArrayList<>();
        if (isRecovering(report)) {
            report.path("awaited_witnesses")
                    .forEach(id -> causes.add("the witness " + id.asText() + " has not returned its deposits"));
        }
        if (report.has("deposits_missing_until")) {
            causes.add("the witnesses have dropped deposits from after the backup until "
                    + report.path("deposits_missing_until").asText());
        }
        return String.join("; ", causes);
    }

    /**
     * Throws if {@code latest} shows a lost configuration that {@code initial} does not, because the operator cannot have repeated it. After a
     * restore the operator knows that the changes since the backup are lost.
     */
    static void checkConfigurationLoss(JsonNode initial, JsonNode latest) {
        if (latest.path("configuration_lost").asBoolean()
                && !initial.path("configuration_lost").asBoolean()
                && !latest.path("follows_restore").asBoolean()) {
            throw new CommandException(
                    "the domain stays suspended, because a neighbour has shown that changes of the configuration were lost."
                            + " Repeat any revocation or other change, and then this command");
        }
    }

    private static boolean awaitsNeighbour(JsonNode report) {
        return report.path("state").asText().equals("awaiting_neighbour");
    }

    private static boolean isRecovering(JsonNode report) {
        return report.path("state").asText().equals("recovering");
    }

    private static List<String> listProblems(JsonNode report) {
        List<String> problems = new ArrayList<>();
        for (JsonNode neighbour : report.path("neighbours")) {
            String state = neighbour.path("state").asText();
            if (!state.equals("recovered")) {
                problems.add("neighbour " + neighbour.path("domain").asText() + " " + describeState(state));
            }
        }
        for (JsonNode conflict : report.path("conflicts")) {
            problems.add(conflict.path("reservation_id").asText() + ": "
                    + conflict.path("detail").asText());
        }
        return problems;
    }

    private static String describeState(String state) {
        return switch (state) {
            case "scanning" -> "is still sending its records";
            case "awaiting_holds" -> "has holds that may still commit";
            case "awaiting_neighbour" -> "is recovering too";
            case "applying" -> "has sent records that wait for others";
            case "unverified" -> "has sent records that cannot be verified";
            case "conflict" -> "has reservations that cannot be applied";
            default -> "is " + state;
        };
    }
}
