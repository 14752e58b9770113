package io.bwbroker.node.backup;

import static io.bwbroker.node.http.Route.Access.OPERATOR;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.SecretReport;
import io.bwbroker.core.recovery.SecretRotation;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.node.json.JsonReader;
import io.bwbroker.proto.Secret;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The operator call that rotates the secret behind offers and receipts. */
public record SecretRoutes(BrokerService broker) {
    private static final Pattern SECRET_PATTERN = Pattern.compile("[0-9a-fA-F]{32}");

    public void addTo(RouteTable routes) {
        routes.add(new Route("POST", "/v1/domain/secrets", OPERATOR, this::addSecrets));
    }

    /** Returns null unless {@code text} is 32 hexadecimal digits. */
    public static @Nullable Secret parseSecret(String text) {
        return SECRET_PATTERN.matcher(text).matches()
                ? Secret.newBuilder()
                        .setHigh(HexFormat.fromHexDigitsToLong(text, 0, 16))
                        .setLow(HexFormat.fromHexDigitsToLong(text, 16, 32))
                        .build()
                : null;
    }

    private void addSecrets(ApiCall call) {
        JsonReader body = JsonReader.parseBody(call.getBody(), List.of("secrets", "abandon_missing"));
        List<JsonReader> elements = body.getField("secrets").getElements();
        if (elements.isEmpty() || elements.size() > SecretRotation.MAX_ROTATION_COUNT) {
            throw body.getField("secrets")
                    .createError("must have 1 to " + SecretRotation.MAX_ROTATION_COUNT + " elements");
        }
        List<Secret> secrets = elements.stream().map(SecretRoutes::readSecret).toList();
        boolean abandonsMissing = body.getField("abandon_missing").getBooleanOrFalse();
        call.<SecretReport>callBroker(
                callback -> broker.addSecrets(call.getCredential().getId(), secrets, abandonsMissing, callback),
                report -> call.respond(Response.createJson(200, json -> {
                    json.writeStringField("active_id", HexFormat.of().toHexDigits(report.activeId()));
                    json.writeBooleanField("accepts_retired_secret", report.acceptsRetiredSecret());
                })));
    }

    private static Secret readSecret(JsonReader element) {
        Secret secret = parseSecret(element.getString());
        if (secret == null) {
            throw element.createError("must be 32 hexadecimal digits");
        }
        return secret;
    }
}
