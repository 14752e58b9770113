package io.bwbroker.node.routes.metrics;

import static io.bwbroker.node.http.Route.Access.LOCAL_OPERATOR;
import static io.bwbroker.node.http.Route.Access.PUBLIC;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.node.documents.DocumentContext;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.raft.storage.ReplicaStore;
import io.bwbroker.raft.storage.StoreSnapshot;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The called node's metrics. Concurrent calls share one scrape, which bounds their work. */
public final class MetricsRoutes {
    /** Well below the 10 s after which Prometheus abandons a scrape by default. */
    private static final long FEED_SCAN_TIMEOUT_MS = 2000;

    private static final Logger LOG = LoggerFactory.getLogger(MetricsRoutes.class);

    private final Supplier<Scrape> scraper;
    private final BrokerService broker;
    private final ReplicaStore store;
    private final DocumentContext.Factory contexts;
    private final Executor worker;
    private final ThrottledScan<FeedCounts> feedScan = new ThrottledScan<>(System::nanoTime, FEED_SCAN_TIMEOUT_MS);
    private @Nullable CompletableFuture<Response> publicMetrics;
    private @Nullable CompletableFuture<Response> domainMetrics;

    public MetricsRoutes(
            Supplier<Scrape> scraper,
            BrokerService broker,
            ReplicaStore store,
            DocumentContext.Factory contexts,
            Executor worker) {
        this.scraper = scraper;
        this.broker = broker;
        this.store = store;
        this.contexts = contexts;
        this.worker = worker;
    }

    public void addTo(RouteTable routes) {
        routes.add(new Route("GET", "/metrics", PUBLIC, this::getPublicMetrics));
        routes.add(new Route("GET", "/v1/domain/metrics", LOCAL_OPERATOR, this::getDomainMetrics));
    }

    private void getPublicMetrics(ApiCall call) {
        if (publicMetrics == null || publicMetrics.isDone()) {
            Scrape scrape = scraper.get();
            publicMetrics = CompletableFuture.supplyAsync(() -> scrape.format(new Exposition()), worker);
        }
        call.await(publicMetrics, call::respond);
    }

    private void getDomainMetrics(ApiCall call) {
        if (domainMetrics == null || domainMetrics.isDone()) {
            DomainView view = broker.getLocalView();
            Scrape scrape = scraper.get();
            LinkScrape links = new LinkScrape(view);
            CompletableFuture<Optional<FeedCounts>> feedCounts = scrape.isLeader()
                    ? feedScan.getValue(() -> startFeedScan(view))
                    : CompletableFuture.completedFuture(Optional.empty());
            domainMetrics = feedCounts.thenApplyAsync(
                    optionalCounts -> {
                        Exposition exposition = new Exposition();
                        links.addTo(exposition);
                        optionalCounts.ifPresent(counts -> counts.addTo(exposition));
                        return scrape.format(exposition);
                    },
                    worker);
        }
        call.await(domainMetrics, call::respond);
    }

    private CompletableFuture<FeedCounts> startFeedScan(DomainView view) {
        DocumentContext context = contexts.createContext(view);
        StoreSnapshot snapshot = store.openSnapshot();
        return CompletableFuture.supplyAsync(
                () -> {
                    try (snapshot) {
                        return FeedCounts.scanFeeds(new History(snapshot), context);
                    } catch (RuntimeException error) {
                        LOG.warn("event=feed_scan_failed", error);
                        throw error;
                    }
                },
                worker);
    }
}
