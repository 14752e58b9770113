package io.bwbroker.cli.console;

import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Directory;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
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
            Directory directory) {}

    /** {@code error} is null if the release is complete. */
    private record ReleaseResult(
            long creditMicros, @Nullable String error) {}

    private final Viewer viewer;
    private final Context context;
    private final List<DomainMonitor> monitors;
    private final FeedIndex index;
    private final Purchases purchases;

    ConsoleApi(Viewer viewer) {
        this.viewer = viewer;
        FederationClient federation = viewer.federation();
        Map<String, BrokerClient> origins = federation == null ? Map.of() : federation.getClientsByOrigin();
        this.context = new Context(
                viewer.customer(),
                origins.keySet(),
                viewer.excludedOrigins(),
                viewer.operators().keySet(),
                viewer.readOnly(),
                viewer.fetchDirectory());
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
    }

    Object handleCall(String operation, Parameters parameters) {
        return switch (operation) {
            case "context" -> context;
            case "overview" -> Overview.collectOverview(monitors);
            case "calendar" -> readWithTimeout(() -> fetchCalendar(parameters));
            case "search" -> searchFeeds(parameters);
            case "label" -> index.summarizeLabel(parameters.getText("label"));
            case "get" -> readWithTimeout(() -> fetchDetails(FeedKey.parse(parameters)));
            case "quote" -> purchases.quoteFeeds(parameters);
            case "book" -> purchases.bookGroup(parameters);
            case "outcome" -> readWithTimeout(() -> purchases.fetchOutcome(parameters));
            case "refund" ->
                BrokerCalls.callEach(
                        parseKeys(parameters),
                        key -> viewer.requireOrigin(key.origin()).getFeedRefund(key.feedId()));
            case "release" -> releaseFeeds(parseKeys(parameters));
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

    /** One failure does not stop the others. */
    private List<ReleaseResult> releaseFeeds(List<FeedKey> keys) {
        keys.forEach(key -> viewer.requireWritableOrigin(key.origin()));
        return BrokerCalls.callEach(keys, this::releaseFeed);
    }

    private ReleaseResult releaseFeed(FeedKey key) {
        BrokerClient client = viewer.requireOrigin(key.origin());
        try {
            long bookedMicros =
                    client.getFeed(key.feedId()).map(Feed::netMicros).orElse(0L);
            long creditMicros = bookedMicros - client.releaseFeed(key.feedId()).netMicros();
            fetchDetails(key);
            return new ReleaseResult(creditMicros, null);
        } catch (BrokerException failure) {
            return new ReleaseResult(0, key.feedId() + ": " + failure.getMessage());
        }
    }

    private static List<FeedKey> parseKeys(Parameters parameters) {
        return parameters.getObjects("feeds").stream().map(FeedKey::parse).toList();
    }
}
