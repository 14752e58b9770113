package io.bwbroker.node.backup;

import static io.bwbroker.node.http.Route.Access.OPERATOR;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.WitnessReport;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.node.json.Json;
import io.bwbroker.node.json.JsonReader;
import java.util.List;
import java.util.function.Consumer;

/** The operator calls that show and choose the witnesses, and record a backup. */
public record WitnessRoutes(BrokerService broker) {

    public void addTo(RouteTable routes) {
        routes.add(new Route("GET", "/v1/domain/witnesses", OPERATOR, call -> respond(call, broker::getWitnesses)));
        routes.add(new Route("PUT", "/v1/domain/witnesses", OPERATOR, this::pinWitnesses));
        routes.add(new Route("PUT", "/v1/domain/last-backup", OPERATOR, this::recordBackup)
                .withEffect(Route.Effect.BACKUP));
    }

    private void pinWitnesses(ApiCall call) {
        JsonReader pinned =
                JsonReader.parseBody(call.getBody(), List.of("pinned")).getField("pinned");
        if (!pinned.isPresent()) {
            throw pinned.createError("is required");
        }
        List<String> neighbourIds = pinned.getStrings();
        respond(call, callback -> broker.pinWitnesses(neighbourIds, callback));
    }

    private void recordBackup(ApiCall call) {
        long timeS = JsonReader.parseBody(call.getBody(), List.of("time"))
                .getField("time")
                .getTimeS();
        respond(call, callback -> broker.recordBackup(timeS * 1000, callback));
    }

    private static void respond(ApiCall call, Consumer<Consumer<Reply<WitnessReport>>> invocation) {
        call.<WitnessReport>callBroker(invocation::accept, report -> call.respond(createResponse(report)));
    }

    private static Response createResponse(WitnessReport report) {
        return Response.createJson(200, json -> {
            json.writeBooleanField("has_quorum", report.hasQuorum());
            Json.writeObjects(json, "witnesses", report.witnesses(), (_, witness) -> {
                json.writeStringField("domain", witness.domainId());
                json.writeStringField("role", RecoveryRoutes.formatName(witness.role()));
                json.writeStringField("state", RecoveryRoutes.formatName(witness.state()));
                if (witness.maxWindowBytes() > 0) {
                    json.writeNumberField("window_bytes", witness.windowBytes());
                    json.writeNumberField("max_window_bytes", witness.maxWindowBytes());
                }
                if (witness.windowStartMs() > 0) {
                    Json.writeTimeMs(json, "window_start", witness.windowStartMs());
                }
            });
            Json.writeStrings(json, "pinned", report.pinnedIds());
            Json.writeStrings(json, "absent_neighbours", report.absentIds());
            if (report.backupTimeMs() > 0) {
                Json.writeTimeMs(json, "last_backup", report.backupTimeMs());
            }
        });
    }
}
