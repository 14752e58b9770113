package io.bwbroker.cli.console;

import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Directory;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Reservation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** The calls that the page makes. {@code types.d.ts} describes their results. */
final class ConsoleApi {
    /** After this time the page shows a polled value as unknown. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);

    private record Context(
            @Nullable String customer,
            Set<String> origins,
            Set<String> operatorDomains,
            boolean readOnly,
            Directory directory) {}

    private final Viewer viewer;
    private final Context context;
    private final List<DomainMonitor> monitors;
    private final ReservationIndex index;
    private final Purchases purchases;
    private final LabelCalls labelCalls;

    ConsoleApi(Viewer viewer) {
        this.viewer = viewer;
        FederationClient federation = viewer.federation();
        Map<String, BrokerClient> origins = federation == null ? Map.of() : federation.getClientsByOrigin();
        this.context = new Context(
                viewer.customer(),
                origins.keySet(),
                viewer.operators().keySet(),
                viewer.readOnly(),
                viewer.fetchDirectory());
        this.monitors = viewer.statusClients().entrySet().stream()
                .map(entry ->
                        new DomainMonitor(entry.getValue(), viewer.operators().containsKey(entry.getKey())))
                .toList();
        this.index = new ReservationIndex(origins);
        this.purchases = new Purchases(viewer, index);
        this.labelCalls = new LabelCalls(viewer, index);
    }

    Object handleCall(String operation, Parameters parameters) {
        return switch (operation) {
            case "context" -> context;
            case "overview" -> Overview.collectOverview(monitors);
            case "calendar" -> readWithTimeout(() -> fetchCalendar(parameters));
            case "search" -> searchReservations(parameters);
            case "get" -> readWithTimeout(() -> getReservation(parameters));
            case "extension_id" -> purchases.findExtensionId(parameters);
            case "refund" ->
                readWithTimeout(() ->
                        viewer.requireOrigin(parameters.getText("origin")).getRefund(parameters.getText("request_id")));
            case "extension_quote" -> purchases.quoteExtension(parameters);
            case "quote" -> purchases.quoteFeed(parameters);
            case "book" -> purchases.bookFeed(parameters);
            case "extend" -> purchases.extendReservation(parameters);
            case "release" -> releaseReservation(parameters);
            case "label" -> labelCalls.summarizeLabel(parameters);
            case "feeds_plan" -> labelCalls.planFeeds(parameters);
            case "extensions_plan" -> labelCalls.planExtensions(parameters);
            case "book_group" -> labelCalls.bookGroup(parameters);
            case "release_quote" -> labelCalls.quoteRelease(parameters);
            case "release_all" -> labelCalls.releaseAll(parameters);
            case "statement" -> labelCalls.createStatement(parameters);
            default -> throw new HttpException(404, "there is no call " + operation);
        };
    }

    private static Object readWithTimeout(Callable<Object> read) {
        return BrokerCalls.callAny(List.of(read), READ_TIMEOUT);
    }

    private LinkMonitor.Calendar fetchCalendar(Parameters parameters) {
        return LinkMonitor.fetchCalendar(
                viewer.requireOperator(parameters.getText("owner")),
                parameters.getText("link"),
                parameters.getTime("from"),
                parameters.getTime("to"));
    }

    private ReservationIndex.Page searchReservations(Parameters parameters) {
        viewer.requireCustomer();
        return index.searchReservations(
                new ReservationIndex.Search(
                        parameters.getText("text"),
                        parameters.getText("status"),
                        parameters.hasField("from") ? parameters.getTime("from") : Instant.MIN,
                        parameters.hasField("to") ? parameters.getTime("to") : Instant.MAX,
                        parameters.getFlag("sort_by_start")),
                parameters.getCount("page"));
    }

    private Reservation getReservation(Parameters parameters) {
        String requestId = parameters.getText("request_id");
        return index.updateReservation(viewer.requireOrigin(parameters.getText("origin"))
                .get(requestId)
                .orElseThrow(() -> new HttpException(404, "there is no reservation " + requestId)));
    }

    private Reservation releaseReservation(Parameters parameters) {
        return index.updateReservation(
                viewer.requireWritableOrigin(parameters.getText("origin")).release(parameters.getText("request_id")));
    }
}
