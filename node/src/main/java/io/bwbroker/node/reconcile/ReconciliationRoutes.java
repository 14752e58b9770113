package io.bwbroker.node.reconcile;

import static io.bwbroker.node.http.Route.Access.OPERATOR;

import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.Query;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.node.http.listing.LineSource;
import io.bwbroker.node.http.listing.Listings;
import io.bwbroker.node.http.listing.RowCursor;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.node.json.JsonReader;
import io.bwbroker.proto.Document;
import io.bwbroker.proto.reconcile.Proposal;
import io.bwbroker.proto.reconcile.SignedStatement;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The operator calls that start a reconciliation and list the signed statements. */
public final class ReconciliationRoutes {
    private static final String PATH = "/v1/domain/reconciliations";
    /** As for a reservation, a longer run is answered with 202, so that no connection waits in silence. */
    private static final long PENDING_TIMEOUT_S = 5;

    private final LocalDomain domain;
    private final Executor worker;
    private final Listings listings;
    private final Reconciler reconciler;

    public ReconciliationRoutes(LocalDomain domain, Executor worker, Listings listings) {
        this.domain = domain;
        this.worker = worker;
        this.listings = listings;
        reconciler = new Reconciler(domain, worker);
    }

    /** Also makes this node answer the reconciliations that its neighbours start. */
    public void addTo(RouteTable routes) {
        domain.neighbours().setRequestHandler(reconciler);
        routes.add(new Route("POST", PATH, OPERATOR, this::startReconciliation));
        routes.add(new Route("GET", PATH, OPERATOR, this::listStatements).withQueryParameters("neighbour", "limit"));
    }

    private void startReconciliation(ApiCall call) {
        Proposal.Builder proposal = parseProposal(call.getBody());
        call.read(view -> view.getConfig().getDirectory(), directory -> {
            if (!new Topology(directory).getNeighbours(proposal.getInitiator()).contains(proposal.getResponder())) {
                throw new InvalidInputException(
                        "neighbour", proposal.getResponder() + " shares no link with " + proposal.getInitiator());
            }
            proposal.setCreatedAtS(domain.broker().getLocalView().getTimeMs() / 1_000);
            Response pending = Response.createJson(202, json -> json.writeStringField("id", proposal.getId()));
            call.await(
                    CompletableFuture.completedFuture(proposal.build())
                            .thenCompose(reconciler::reconcile)
                            .thenApplyAsync(ReconciliationRoutes::createResponse, worker)
                            .exceptionally(ReconciliationRoutes::createProblem)
                            .completeOnTimeout(pending, PENDING_TIMEOUT_S, TimeUnit.SECONDS),
                    call::respond);
        });
    }

    private Proposal.Builder parseProposal(byte[] content) {
        JsonReader body = JsonReader.parseBody(content, List.of("neighbour", "from", "to", "id"));
        Proposal.Builder proposal = Proposal.newBuilder()
                .setId(body.getField("id").getStringOrDefault(UUID.randomUUID().toString()))
                .setInitiator(domain.id())
                .setResponder(body.getField("neighbour").getString());
        if (body.getField("from").isPresent()) {
            proposal.setFromS(body.getField("from").getTimeS());
        }
        if (body.getField("to").isPresent()) {
            proposal.setToS(body.getField("to").getTimeS());
        }
        Identifiers.checkName("id", proposal.getId());
        Identifiers.checkName("neighbour", proposal.getResponder());
        if (proposal.hasFromS() && proposal.hasToS() && proposal.getToS() <= proposal.getFromS()) {
            throw new InvalidInputException("to", "must be after from");
        }
        return proposal;
    }

    private static Response createResponse(SignedStatement statement) {
        return Response.createJson(201, json -> StatementDocuments.writeStatement(json, statement));
    }

    private static Response createProblem(Throwable failure) {
        if (failure.getCause() instanceof ReconciliationException cause) {
            return Response.createProblem(503, String.valueOf(cause.getMessage()));
        }
        throw new CompletionException(failure);
    }

    private void listStatements(ApiCall call) {
        Query query = call.parseQuery();
        String neighbourId = query.getString("neighbour");
        if (!neighbourId.isEmpty()) {
            Identifiers.checkName("neighbour", neighbourId);
        }
        String namePrefix = neighbourId.isEmpty() ? Statements.NAME_PREFIX : Statements.getNamePrefix(neighbourId);
        long limit = query.getInteger("limit", 1, Long.MAX_VALUE, Long.MAX_VALUE);
        call.<Long>callBrokerInline(
                callback -> domain.broker().read(DomainView::getTimeMs, callback),
                _ -> listings.streamSnapshot(
                        call,
                        Listings.NDJSON,
                        history -> new LineSource<>(
                                new DocumentCursor(history, namePrefix),
                                (json, document) -> StatementDocuments.writeStatement(
                                        json, SignedStatement.parseFrom(document.getContent())),
                                limit)));
    }

    private static final class DocumentCursor implements RowCursor<Document> {
        private final History history;
        private final String namePrefix;
        private String lastName = "";

        DocumentCursor(History history, String namePrefix) {
            this.history = history;
            this.namePrefix = namePrefix;
        }

        @Override
        public void resumeScan(Predicate<Document> visitor) {
            history.scanDocuments(namePrefix, lastName, document -> {
                lastName = document.getName();
                return visitor.test(document);
            });
        }
    }
}
