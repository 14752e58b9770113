package io.bwbroker.node.routes;

import static io.bwbroker.node.http.Route.Access.OPERATOR;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.config.Directories;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.node.backup.BackupWriter;
import io.bwbroker.node.documents.ConfigDocuments;
import io.bwbroker.node.documents.RecordDocuments;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.Query;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.node.http.listing.LineSource;
import io.bwbroker.node.http.listing.Listings;
import io.bwbroker.node.http.listing.RowCursor;
import io.bwbroker.node.json.Json.FieldWriter;
import io.bwbroker.node.peer.Neighbours;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.LedgerEntry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The operator calls that return newline-delimited JSON. */
public final class ListingRoutes {
    private static final long DEFAULT_CALENDAR_SPAN_S = Duration.ofDays(1).toSeconds();
    private static final int DEFAULT_STEP_COUNT = 96;
    private static final int MAX_STEP_COUNT = 2_000;

    private final String domain;
    private final BrokerService broker;
    private final Neighbours neighbours;
    private final Listings listings;

    public ListingRoutes(String domain, BrokerService broker, Neighbours neighbours, Listings listings) {
        this.domain = domain;
        this.broker = broker;
        this.neighbours = neighbours;
        this.listings = listings;
    }

    public void addTo(RouteTable routes) {
        addRoute(
                routes,
                "links",
                call -> listView(call, DomainView::listLinks, RecordDocuments::writeLinkLoad),
                "limit");
        addRoute(routes, "holds", this::listHolds, "link", "limit");
        addRoute(routes, "allocations", this::listAllocations, "link", "limit");
        addRoute(
                routes,
                "decisions",
                call -> listSequence(call, History::scanDecisions, Decision::getSeq, RecordDocuments::writeDecision),
                "after",
                "limit");
        addRoute(
                routes,
                "charges",
                call -> listSequence(call, History::scanCharges, LedgerEntry::getSeq, RecordDocuments::writeCharge),
                "after",
                "limit");
        addRoute(
                routes,
                "credits",
                call -> listSequence(call, History::scanCredits, LedgerEntry::getSeq, RecordDocuments::writeCredit),
                "after",
                "limit");
        addRoute(
                routes,
                "adjustments",
                call -> listSequence(call, History::scanAdjustments, LedgerEntry::getSeq, RecordDocuments::writeCredit),
                "after",
                "limit");
        addRoute(
                routes,
                "changes",
                call -> listSequence(
                        call, History::scanConfigChanges, ConfigChangeEntry::getSeq, ConfigDocuments::writeChange),
                "after",
                "limit");
        addRoute(
                routes,
                "maintenance",
                call -> listView(
                        call, view -> view.getConfig().getMaintenanceWindowsList(), ConfigDocuments::writeWindow),
                "limit");
        addRoute(routes, "tokens", this::listTokens, "limit");
        addRoute(routes, "links/{id}/calendar", this::listCalendar, "from", "to", "steps");
        addRoute(routes, "neighbours", this::listNeighbours, "billed_since", "limit");
        addRoute(
                routes,
                "descriptors",
                call -> listView(call, DomainView::listDescriptors, ConfigDocuments::writeDescriptorRow),
                "limit");
        addRoute(
                routes,
                "site-customers",
                call -> listView(
                        call, view -> view.getConfig().getSiteCustomersList(), ConfigDocuments::writeSiteCustomers));
        routes.add(new Route("GET", "/v1/domain/backup", OPERATOR, this::streamBackup).withEffect(Route.Effect.BACKUP));
    }

    private static void addRoute(RouteTable routes, String name, Consumer<ApiCall> handler, String... queryParameters) {
        routes.add(new Route("GET", "/v1/domain/" + name, OPERATOR, handler).withQueryParameters(queryParameters));
    }

    private void listHolds(ApiCall call) {
        long limit = parseLimit(call);
        runWithLinkFilter(
                call,
                filter -> call.read(
                        DomainView::listHolds,
                        holds -> listings.streamSource(
                                call,
                                Listings.NDJSON,
                                new LineSource<>(
                                        RowCursor.ofList(holds),
                                        hold -> filter.test(hold.allocation()),
                                        RecordDocuments::writeHold,
                                        limit))));
    }

    private void listAllocations(ApiCall call) {
        runWithLinkFilter(
                call, filter -> listHistory(call, RowCursor::ofAllocations, filter, RecordDocuments::writeAllocation));
    }

    /** A link that the domain does not own is an error, since an empty listing would report it as unused. */
    private static void runWithLinkFilter(ApiCall call, Consumer<Predicate<Allocation>> listing) {
        String linkId = call.parseQuery().getString("link");
        if (linkId.isEmpty()) {
            listing.accept(_ -> true);
            return;
        }
        call.read(DomainView::getConfig, config -> {
            if (config.getCapacitiesList().stream()
                    .noneMatch(link -> link.getId().equals(linkId))) {
                throw new InvalidInputException("link", "this domain owns no link " + linkId);
            }
            listing.accept(allocation -> allocation.getLinksList().contains(linkId));
        });
    }

    private void listCalendar(ApiCall call) {
        String linkId = call.getParameter();
        Query query = call.parseQuery();
        long fromS = query.getTimeS("from", broker.getLocalView().getTimeMs() / 1_000);
        long toS = query.getTimeS("to", fromS + DEFAULT_CALENDAR_SPAN_S);
        int stepCount = (int) query.getInteger("steps", 1, MAX_STEP_COUNT, DEFAULT_STEP_COUNT);
        if (toS <= fromS) {
            throw new InvalidInputException("to", "must be after from");
        }
        call.read(
                view -> Optional.ofNullable(view.listCalendarSteps(linkId, fromS, toS, stepCount)),
                steps -> streamList(
                        call,
                        steps.orElseThrow(() -> new InvalidInputException(
                                Reply.Kind.NOT_FOUND, "id", "this domain owns no link " + linkId)),
                        RecordDocuments::writeCalendarStep,
                        stepCount));
    }

    private void listTokens(ApiCall call) {
        String callerId = call.getCredential().getId();
        listView(call, view -> view.getConfig().getCredentialsList(), (json, credential) -> {
            ConfigDocuments.writeCredential(json, credential);
            json.writeBooleanField("current", credential.getId().equals(callerId));
        });
    }

    private void streamBackup(ApiCall call) {
        call.<Long>callBrokerInline(
                callback -> broker.read(DomainView::getTimeMs, callback),
                nowMs -> listings.streamStore(
                        call, Listings.NDJSON, snapshot -> new BackupWriter(snapshot, domain, nowMs / 1_000)));
    }

    private void listNeighbours(ApiCall call) {
        long billedSinceS = call.parseQuery().getTimeS("billed_since", Long.MAX_VALUE);
        this.<Map.Entry<String, Boolean>>listView(
                call,
                view -> {
                    Map<String, Boolean> states = new TreeMap<>();
                    // The peer network learns of a neighbour only once its link is durable, which this read precedes.
                    Map<String, Boolean> sessions = neighbours.getConnectionStates();
                    Directories.listNeighbours(domain, view.getConfig().getDirectory())
                            .forEach(id -> states.put(id, sessions.getOrDefault(id, false)));
                    view.listNeighboursBilledSince(billedSinceS)
                            .forEach(neighbourId -> states.putIfAbsent(neighbourId, false));
                    return List.copyOf(states.entrySet());
                },
                (json, state) -> {
                    json.writeStringField("domain", state.getKey());
                    json.writeBooleanField("connected", state.getValue());
                });
    }

    private <T> void listView(ApiCall call, Function<DomainView, List<T>> query, FieldWriter<T> writer) {
        long limit = parseLimit(call);
        call.read(query, rows -> streamList(call, rows, writer, limit));
    }

    private <T> void streamList(ApiCall call, List<T> rows, FieldWriter<T> writer, long limit) {
        listings.streamSource(call, Listings.NDJSON, new LineSource<>(RowCursor.ofList(rows), writer, limit));
    }

    private <T> void listSequence(
            ApiCall call, RowCursor.SeqScan<T> scan, ToLongFunction<T> getSeq, FieldWriter<T> writer) {
        long afterSeq = call.parseQuery().getInteger("after", Long.MIN_VALUE, Long.MAX_VALUE, 0);
        listHistory(call, (history, _) -> RowCursor.ofSequence(history, scan, getSeq, afterSeq), _ -> true, writer);
    }

    /** {@code createCursor} receives the domain's time in seconds. */
    private <T> void listHistory(
            ApiCall call,
            BiFunction<History, Long, RowCursor<T>> createCursor,
            Predicate<T> filter,
            FieldWriter<T> writer) {
        long limit = parseLimit(call);
        call.<Long>callBrokerInline(
                callback -> broker.read(DomainView::getListingTimeS, callback),
                nowS -> listings.streamSnapshot(
                        call,
                        Listings.NDJSON,
                        history -> new LineSource<>(createCursor.apply(history, nowS), filter, writer, limit)));
    }

    private static long parseLimit(ApiCall call) {
        return call.parseQuery().getInteger("limit", 1, Long.MAX_VALUE, Long.MAX_VALUE);
    }
}
