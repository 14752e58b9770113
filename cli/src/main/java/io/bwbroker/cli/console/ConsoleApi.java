package io.bwbroker.cli.console;

import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Directory;
import io.bwbroker.client.FederationClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The calls that the page makes. {@code types.d.ts} describes their results. */
final class ConsoleApi {
    /** After this time the page shows a polled value as unknown. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);

    private record Context(
            @Nullable String customer,
            Set<String> origins,
            Set<String> excludedOrigins,
            Set<String> operatorDomains,
            boolean readOnly,
            Directory directory,
            boolean directoryKnown,
            String command) {}

    private final Viewer viewer;
    private final String command;
    private final List<DomainMonitor> monitors;
    private final FeedIndex index;
    private final Purchases purchases;
    private final FeedReleases releases;
    private volatile @Nullable Directory directory;

    /** {@code command} starts this console again, apart from its port. */
    ConsoleApi(Viewer viewer, String command) {
        this.viewer = viewer;
        FederationClient federation = viewer.federation();
        Map<String, BrokerClient> origins = federation == null ? Map.of() : federation.getClientsByOrigin();
        this.command = command;
        this.directory = viewer.fetchDirectory().orElse(null);
        this.monitors = viewer.statusClients().entrySet().stream()
                .map(entry ->
                        new DomainMonitor(entry.getValue(), viewer.operators().containsKey(entry.getKey())))
                .toList();
        SortedMap<String, OriginMonitor> monitorsByOrigin = new TreeMap<>();
        for (DomainMonitor domain : monitors) {
            BrokerClient client = origins.get(domain.getDomainId());
            if (client != null) {
                monitorsByOrigin.put(domain.getDomainId(), new OriginMonitor(client, domain::isDown));
            }
        }
        this.index = new FeedIndex(monitorsByOrigin);
        this.purchases = new Purchases(viewer, index);
        this.releases = new FeedReleases(viewer, index, this::listDownDomains);
    }

    Object handleCall(String operation, Parameters parameters) {
        return switch (operation) {
            case "context" -> createContext();
            case "overview" -> Overview.collectOverview(monitors);
            case "calendar" -> readWithTimeout(() -> fetchCalendar(parameters));
            case "search" -> searchFeeds(parameters);
            case "label" -> index.summarizeLabel(parameters.getText("label"));
            case "get" -> readWithTimeout(() -> fetchDetails(FeedKey.parse(parameters)));
            case "quote" -> purchases.quoteFeeds(parameters);
            case "book" -> purchases.bookGroup(parameters);
            case "outcome" -> readWithTimeout(() -> purchases.fetchOutcome(parameters));
            case "history" ->
                readWithTimeout(() ->
                        index.getMonitor(parameters.getText("origin")).fetchHistory(parameters.getText("feed_id")));
            case "reroute" -> quoteReroute(parameters);
            case "refund" -> releases.quoteRefunds(parameters);
            case "release" -> releases.releaseFeeds(parameters);
            case "statement" -> StatementTable.fetchStatement(viewer, index, parameters);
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

    private FeedIndex.Page searchFeeds(Parameters parameters) {
        viewer.requireCustomer();
        return index.searchFeeds(
                new FeedIndex.Search(
                        parameters.getText("text"),
                        parameters.getText("status"),
                        parameters.hasField("from") ? parameters.getTime("from") : Instant.MIN,
                        parameters.hasField("to") ? parameters.getTime("to") : Instant.MAX,
                        parameters.getFlag("sort_by_start")),
                parameters.getCount("page"));
    }

    private OriginMonitor.Details fetchDetails(FeedKey key) {
        return index.getMonitor(key.origin())
                .fetchDetails(key.feedId())
                .orElseThrow(() -> new HttpException(404, "there is no feed " + key.feedId()));
    }

    private PriceSearch.RerouteOffer quoteReroute(Parameters parameters) {
        BrokerClient client = viewer.requireOrigin(parameters.getText("origin"));
        String requestId = parameters.getText("request_id");
        return PriceSearch.quoteReroute(
                client,
                client.get(requestId).orElseThrow(() -> new HttpException(404, "there is no request " + requestId)));
    }

    private Set<String> listDownDomains() {
        return monitors.stream()
                .filter(DomainMonitor::isDown)
                .map(DomainMonitor::getDomainId)
                .collect(Collectors.toSet());
    }

    /** Each call asks for the directory again, and falls back on the last one. */
    private Context createContext() {
        Directory earlier = directory;
        Directory known = (earlier == null ? viewer.fetchDirectory() : viewer.refreshDirectory()).orElse(earlier);
        directory = known;
        FederationClient federation = viewer.federation();
        return new Context(
                viewer.customer(),
                federation == null ? Set.of() : federation.getClientsByOrigin().keySet(),
                viewer.excludedOrigins(),
                viewer.operators().keySet(),
                viewer.readOnly(),
                known == null ? viewer.createDomainDirectory() : known,
                known != null,
                command);
    }
}
