package io.bwbroker.cli.carrier;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.InvalidValueException;
import io.bwbroker.cli.support.text.Quantities;
import io.bwbroker.cli.support.text.ValueParser;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.core.model.names.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Creates, rotates and revokes the tokens of customers and operators.")
final class TokenCommand {
    private static final String ID_DESCRIPTION = "Names the new token in listings and in the record of changes.";

    static final class Owner {
        @Option(
                names = "--customer",
                paramLabel = "ID",
                description = "Writes the token to DIR/customers/ID, and to cluster.json.")
        @Nullable
        String customer;

        @Option(names = "--operator", description = "Prints a new operator token, which is not stored.")
        boolean operator;
    }

    /** A picocli mixin with the limits of a new token. */
    static final class Limits {
        private static final Pattern DAYS = Pattern.compile("(\\d{1,5}) ?d(ays?)?", Pattern.CASE_INSENSITIVE);

        @Option(
                names = "--role",
                paramLabel = "ROLE",
                description = "full (the default); viewer, which only reads; or backup, which only takes backups.")
        @Nullable
        String role;

        @Option(names = "--expires", paramLabel = "DURATION", description = "Such as 90d or 12h. Default: never.")
        @Nullable
        String lifetime;

        TokenRequest createRequest(String id, @Nullable String customer) {
            Instant expiry = lifetime == null
                    ? null
                    : Instant.now()
                            .truncatedTo(ChronoUnit.SECONDS)
                            .plusSeconds(1)
                            .plus(ValueParser.parseOption("--expires", lifetime, Limits::parseLifetime));
            return new TokenRequest(id, customer, role == null ? null : role.toLowerCase(Locale.ROOT), expiry);
        }

        private static Duration parseLifetime(String text) throws InvalidValueException {
            Matcher days = DAYS.matcher(text);
            return Quantities.parseDuration(days.matches() ? 24 * Integer.parseInt(days.group(1)) + "h" : text);
        }
    }

    record TokenRequest(
            String id,
            @Nullable String customer,
            @Nullable String role,
            @Nullable Instant expiresAt) {
        TokenRequest(String id) {
            this(id, null, null, null);
        }

        boolean hasFullRole() {
            return role == null || role.equals("full");
        }
    }

    @Command(
            name = "create",
            description = "Creates a token. The owner's earlier tokens stay valid until they are revoked.")
    void createToken(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id,
            @ArgGroup @Nullable Owner owner,
            @Mixin Limits limits,
            @Option(
                            names = "--output-dir",
                            paramLabel = "DIR",
                            description = "Writes only this token to a new directory, which works as --dir.")
                    @Nullable
                    Path outputDirectory)
            throws IOException {
        String customer = owner == null ? null : owner.customer;
        if (owner == null && limits.role == null) {
            throw new CommandException("give --customer, --operator or --role");
        }
        TokenRequest request = limits.createRequest(id, customer);
        if (outputDirectory != null) {
            if (Files.exists(outputDirectory.resolve(ClusterManifest.FILE_NAME))) {
                throw new CommandException(
                        "--output-dir " + outputDirectory + " already has a " + ClusterManifest.FILE_NAME);
            }
            Files.createDirectories(outputDirectory);
            CustomerDirectories.writeOne(
                    outputDirectory,
                    carrier.getDirectory(),
                    carrier.readDomain(),
                    customer,
                    requestToken(carrier, request));
            System.out.println("Give its holder " + outputDirectory + ", which works as their --dir.");
            return;
        }
        // A customer's directory keeps the token with which it books.
        if (customer == null || !request.hasFullRole()) {
            System.out.println(requestToken(carrier, request));
            return;
        }
        try (var _ = carrier.acquireLock()) {
            Domain domain = carrier.readDomain();
            Map<String, String> customerTokens = new LinkedHashMap<>(domain.customerTokens());
            customerTokens.put(customer, requestToken(carrier, request));
            writeTokens(carrier, domain.operatorToken(), customerTokens);
        }
        System.out.println("Give the customer " + CustomerDirectories.getDirectory(carrier.getDirectory(), customer)
                + ", which works as its --dir.");
    }

    @Command(name = "rotate", description = "Replaces the operator token in cluster.json, and revokes the old one.")
    void rotateOperatorToken(
            @Mixin Carrier carrier, @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id)
            throws IOException {
        try (var _ = carrier.acquireLock()) {
            if (revokeReplacedToken(carrier) && id.equals(findCurrentTokenId(carrier))) {
                return;
            }
            replaceOperatorToken(carrier, requestToken(carrier, new TokenRequest(id)));
        }
    }

    @Command(
            name = "reset",
            description = "As rotate, but with the key of the domain's CA, if no operator token works any more.")
    void resetOperatorToken(
            @Mixin Carrier carrier, @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id)
            throws IOException {
        try (var _ = carrier.acquireLock();
                OperatorClient client = carrier.openClient(new Authorities(carrier.getFiles())
                        .createOperatorToken(carrier.readDomain().id()))) {
            replaceOperatorToken(
                    carrier,
                    client.call("POST", "/v1/domain/tokens", new TokenRequest(id))
                            .path("token")
                            .asText());
        }
        System.out.println("Find the lost token with `carrier token list`, and revoke it.");
    }

    private static void replaceOperatorToken(Carrier carrier, String token) throws IOException {
        String oldToken = carrier.readDomain().operatorToken();
        Files.writeString(
                carrier.getFiles().getReplacedTokensFile(),
                Tokens.hashToken(oldToken) + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND,
                StandardOpenOption.SYNC);
        ClusterManifest.writePrivateFile(carrier.getFiles().getUnrevokedTokenFile(), oldToken);
        writeTokens(carrier, token, carrier.readDomain().customerTokens());
        revokeReplacedToken(carrier);
    }

    /** Finishes a rotation that has written cluster.json, and returns whether there was one. */
    private static boolean revokeReplacedToken(Carrier carrier) throws IOException {
        Path file = carrier.getFiles().getUnrevokedTokenFile();
        String oldToken = Files.exists(file) ? Files.readString(file) : null;
        if (oldToken == null || oldToken.equals(carrier.readDomain().operatorToken())) {
            return false;
        }
        String message = "cluster.json has the operator token " + findCurrentTokenId(carrier) + ".";
        if (!carrier.isTokenRevoked(oldToken)) {
            try (OperatorClient client = carrier.openClient(oldToken)) {
                String oldId = findCurrentTokenId(client.list("/v1/domain/tokens", JsonNode.class));
                carrier.call("DELETE", "tokens", oldId, null);
                message += " Revoked " + oldId + ".";
            }
        }
        Files.delete(file);
        System.out.println(message);
        return true;
    }

    @Command(name = "revoke", description = "Revokes a token at once. Reservations that were made with it stay.")
    void revokeToken(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "ID", description = "The token's ID, from `token list`.") String id)
            throws IOException {
        if (id.equals(findCurrentTokenId(carrier))) {
            throw new CommandException(
                    id + " is the operator token in cluster.json; replace it with `carrier token rotate`");
        }
        carrier.removeElement("tokens", id, () -> removeRevokedTokens(carrier));
        System.out.println("Revoked " + id + ".");
    }

    private static void removeRevokedTokens(Carrier carrier) throws IOException {
        carrier.editDomain(domain -> {
            Map<String, String> customerTokens = new LinkedHashMap<>(domain.customerTokens());
            customerTokens.values().removeIf(carrier::isTokenRevoked);
            return new Domain(
                    domain.id(),
                    domain.caFile(),
                    domain.operatorToken(),
                    customerTokens,
                    domain.sites(),
                    domain.nodes());
        });
    }

    @Command(
            name = "list",
            description = "Lists the tokens that are not revoked. One without a customer is an operator's.")
    void listTokens(@Mixin Carrier carrier) {
        carrier.printListing("tokens", "id", "customer", "current", "role", "expires_at");
    }

    private static String requestToken(Carrier carrier, TokenRequest request) {
        return carrier.call("POST", "tokens", request).path("token").asText();
    }

    private static String findCurrentTokenId(Carrier carrier) {
        return findCurrentTokenId(carrier.list("tokens"));
    }

    private static String findCurrentTokenId(List<JsonNode> tokens) {
        return tokens.stream()
                .filter(token -> token.path("current").asBoolean())
                .findFirst()
                .orElseThrow(() -> new CommandException("the operator token in cluster.json has just been revoked"))
                .path("id")
                .asText();
    }

    static void writeTokens(Carrier carrier, String operatorToken, Map<String, String> customerTokens)
            throws IOException {
        Domain domain = carrier.readDomain();
        carrier.writeDomain(new Domain(
                domain.id(), domain.caFile(), operatorToken, customerTokens, domain.sites(), domain.nodes()));
    }
}
