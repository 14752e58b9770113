package io.bwbroker.node.backup;

import static io.bwbroker.node.http.Route.Access.OPERATOR;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.ResumeOptions;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.node.json.Json;
import io.bwbroker.node.json.JsonReader;
import java.util.List;
import java.util.Locale;

/** The operator calls that show the recovery from a restore or a rollback, and end the suspension. */
public record RecoveryRoutes(BrokerService broker) {

    public void addTo(RouteTable routes) {
        routes.add(new Route("GET", "/v1/domain/recovery", OPERATOR, this::getRecovery));
        routes.add(new Route("POST", "/v1/domain/resume", OPERATOR, this::resumeAdmission));
    }

    private void getRecovery(ApiCall call) {
        call.<RecoveryReport>callBroker(broker::getRecovery, report -> call.respond(createResponse(report)));
    }

    private void resumeAdmission(ApiCall call) {
        JsonReader body = JsonReader.parseBody(call.getBody(), List.of("force", "abandon_deposits"));
        ResumeOptions options = new ResumeOptions(
                body.getField("force").getBooleanOrFalse(),
                body.getField("abandon_deposits").getBooleanOrFalse());
        call.<RecoveryReport>callBroker(
                callback -> broker.resumeAdmission(call.getCredential().getId(), options, callback),
                report -> call.respond(createResponse(report)));
    }

    private static Response createResponse(RecoveryReport report) {
        return Response.createJson(200, json -> {
            json.writeStringField("state", formatName(report.state()));
            json.writeNumberField("recovered_count", report.recoveredCount());
            json.writeNumberField("incarnation", report.incarnation());
            json.writeBooleanField("configuration_lost", report.configLost());
            json.writeBooleanField("follows_restore", report.followsRestore());
            Json.writeStrings(json, "awaited_witnesses", report.awaitedWitnesses());
            if (report.missingDepositsUntilMs() > 0) {
                Json.writeTimeMs(json, "deposits_missing_until", report.missingDepositsUntilMs());
            }
            Json.writeStrings(json, "missing_secret_ids", report.missingSecretIds());
            Json.writeStrings(json, "blocked_links", report.blockedLinks());
            if (report.resumedAtMs() > 0) {
                Json.writeTimeMs(json, "resumed_at", report.resumedAtMs());
            }
            Json.writeObjects(
                    json, "neighbours", List.copyOf(report.neighbours().entrySet()), (_, neighbour) -> {
                        json.writeStringField("domain", neighbour.getKey());
                        json.writeStringField("state", formatName(neighbour.getValue()));
                    });
            Json.writeObjects(json, "conflicts", report.conflicts(), (_, conflict) -> {
                json.writeStringField("reservation_id", conflict.reservationId());
                json.writeStringField("neighbour", conflict.neighbour());
                json.writeStringField("detail", conflict.detail());
            });
        });
    }

    static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
