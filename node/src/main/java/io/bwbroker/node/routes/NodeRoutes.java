package io.bwbroker.node.routes;

import static io.bwbroker.node.http.Route.Access.ANY_TOKEN;
import static io.bwbroker.node.http.Route.Access.OPERATOR;
import static io.bwbroker.node.http.Route.Access.PUBLIC;

import com.google.common.io.Resources;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.ProductVersion;
import io.bwbroker.node.documents.ConfigDocuments;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.node.json.JsonReader;
import io.bwbroker.proto.Directory;
import io.bwbroker.raft.replica.Replica;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The calls that describe the node, its API and the federation, and the transfer of leadership. */
public final class NodeRoutes {
    private record EncodedDirectory(Directory directory, CompletableFuture<Response> response) {}

    private final NodeConfig config;
    private final Replica replica;
    private final EventLoop stateLoop;
    private final Executor worker;
    private @Nullable CompletableFuture<Response> openApiDocument;
    private @Nullable EncodedDirectory encodedDirectory;

    public NodeRoutes(NodeConfig config, Replica replica, EventLoop stateLoop, Executor worker) {
        this.config = config;
        this.replica = replica;
        this.stateLoop = stateLoop;
        this.worker = worker;
    }

    public void addTo(RouteTable routes) {
        routes.add(new Route("GET", "/v1/status", PUBLIC, this::getStatus));
        routes.add(new Route("GET", "/v1/openapi.yaml", PUBLIC, this::getOpenApiDocument));
        routes.add(new Route("GET", "/v1/directory", ANY_TOKEN, this::getDirectory));
        routes.add(new Route("POST", "/v1/domain/leader-transfer", OPERATOR, this::transferLeadership)
                .withoutRepetition());
    }

    private void getStatus(ApiCall call) {
        call.respond(describeStatus(200));
    }

    private void getOpenApiDocument(ApiCall call) {
        if (openApiDocument == null) {
            openApiDocument = CompletableFuture.supplyAsync(NodeRoutes::readOpenApiDocument, worker);
        }
        call.await(openApiDocument, call::respond);
    }

    private void getDirectory(ApiCall call) {
        call.read(
                view -> view.getConfig().getDirectory(),
                directory -> call.await(encodeDirectory(directory), call::respond));
    }

    private CompletableFuture<Response> encodeDirectory(Directory directory) {
        if (encodedDirectory == null || encodedDirectory.directory() != directory) {
            encodedDirectory = new EncodedDirectory(
                    directory,
                    CompletableFuture.supplyAsync(
                            () -> Response.createJson(200, json -> ConfigDocuments.writeDirectory(json, directory)),
                            worker));
        }
        return encodedDirectory.response();
    }

    private void transferLeadership(ApiCall call) {
        String target = call.getBody().length == 0
                ? ""
                : JsonReader.parseBody(call.getBody(), List.of("target"))
                        .getField("target")
                        .getStringOrDefault("");
        List<String> nodeIds = replica.getMembership().listVoterIds();
        int targetIndex =
                nodeIds.contains(target) ? replica.getMembership().nodeIds().indexOf(target) : -1;
        if (targetIndex < 0 && !target.isEmpty()) {
            throw new InvalidInputException("target", "must be one of " + String.join(", ", nodeIds));
        }
        if (nodeIds.size() == 1) {
            call.respond(Response.createProblem(409, "the domain has no other node"));
        } else if (targetIndex >= 0 && !replica.canLead(targetIndex)) {
            call.respond(
                    Response.createProblem(409, "target", "node " + target + " is not connected or is recovering"));
        } else {
            call.respond(describeStatus(202));
            // The response is flushed first: a follower abandons its forwarded calls when the leader changes.
            Runnable transfer =
                    targetIndex < 0 ? replica::transferLeadership : () -> replica.transferLeadership(targetIndex);
            call.getExchange().setCloseListener(() -> stateLoop.execute(transfer));
        }
    }

    private Response describeStatus(int httpStatus) {
        Replica.Status status = replica.getStatus();
        return Response.createJson(httpStatus, json -> {
            json.writeStringField("node", config.node());
            json.writeStringField("domain", config.domain());
            json.writeStringField("role", status.role().name().toLowerCase(Locale.ROOT));
            json.writeStringField(
                    "leader",
                    status.leaderIndex() < 0 ? null : replica.getMembership().getNodeId(status.leaderIndex()));
            json.writeBooleanField("ready", status.ready());
            json.writeNumberField("term", status.term());
            json.writeStringField("version", ProductVersion.NUMBER);
        });
    }

    private static Response readOpenApiDocument() {
        try {
            return new Response(
                    200,
                    "application/yaml",
                    Resources.toByteArray(Resources.getResource(NodeRoutes.class, "/openapi.yaml")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
