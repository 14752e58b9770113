package io.bwbroker.node.routes;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.node.backup.RecoveryRoutes;
import io.bwbroker.node.backup.SecretRoutes;
import io.bwbroker.node.backup.WitnessRoutes;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.documents.DocumentContext;
import io.bwbroker.node.http.ApiCounters;
import io.bwbroker.node.http.ApiThreads;
import io.bwbroker.node.http.ClientLoopHandler;
import io.bwbroker.node.http.Dispatcher;
import io.bwbroker.node.http.EdgeHandler;
import io.bwbroker.node.http.Forwarder;
import io.bwbroker.node.http.LeaderLocator;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.node.http.listing.Listings;
import io.bwbroker.node.http.transport.ApiLimits;
import io.bwbroker.node.http.transport.ConnectionAcceptor;
import io.bwbroker.node.http.transport.ConnectionSet;
import io.bwbroker.node.network.LocalAddresses;
import io.bwbroker.node.network.Transports;
import io.bwbroker.node.peer.Neighbours;
import io.bwbroker.node.reconcile.LocalDomain;
import io.bwbroker.node.reconcile.ReconciliationRoutes;
import io.bwbroker.node.routes.metrics.MetricsRoutes;
import io.bwbroker.node.routes.metrics.Scrape;
import io.bwbroker.node.security.NodeIdentity;
import io.bwbroker.raft.replica.Replica;
import io.bwbroker.raft.storage.DiskUsage;
import io.bwbroker.raft.storage.ReplicaStore;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The HTTPS API of a node. Create and use it on the state thread, or before that thread runs its loop. */
public final class ApiServer implements AutoCloseable {
    private final NodeConfig config;
    private final NodeIdentity identity;
    private final ApiThreads threads;
    private final Replica replica;
    private final RouteTable routes = new RouteTable();
    private final Dispatcher dispatcher;
    private final ConnectionSet connections;
    private final ConnectionSet edgeConnections;
    private @Nullable Channel listener;

    public ApiServer(
            NodeConfig config,
            NodeIdentity identity,
            ApiThreads threads,
            BrokerService broker,
            ReplicaStore store,
            Replica replica,
            Neighbours neighbours,
            Supplier<DiskUsage> diskUsage,
            ApiLimits limits) {
        this.config = config;
        this.identity = identity;
        this.threads = threads;
        this.replica = replica;
        String domain = config.domain();
        EventLoop stateLoop = threads.stateLoop();
        Executor worker = threads.worker();
        ApiCounters counters = new ApiCounters();
        Listings listings = new Listings(store, stateLoop, worker, limits);
        Supplier<Scrape> scraper = () -> new Scrape(
                identity,
                broker.getLocalView(),
                broker.findLocalWitnessReport(),
                replica,
                neighbours,
                diskUsage.get(),
                counters);
        LocalDomain localDomain =
                new LocalDomain(domain, stateLoop, broker, store, neighbours, identity, threads.fatalErrorHandler());
        DocumentContext.Factory contexts = new DocumentContext.Factory(domain);
        new ReservationRoutes(contexts, broker, counters, listings).addTo(routes);
        new FeedRoutes(contexts, broker).addTo(routes);
        new NodeRoutes(config, replica, stateLoop, worker).addTo(routes);
        new MetricsRoutes(scraper, broker, store, contexts, worker).addTo(routes);
        new ListingRoutes(domain, broker, neighbours, listings).addTo(routes);
        new ConfigRoutes(domain, broker, replica, worker).addTo(routes);
        new ReconciliationRoutes(localDomain, worker, listings).addTo(routes);
        new RecoveryRoutes(broker).addTo(routes);
        new WitnessRoutes(broker).addTo(routes);
        new SecretRoutes(broker).addTo(routes);
        new DisruptionRoutes(broker, listings).addTo(routes);
        new EventRoutes(broker, stateLoop).addTo(routes);
        dispatcher = new Dispatcher(
                threads,
                broker,
                new LeaderLocator(config, replica, broker),
                new Forwarder(config, identity, stateLoop, limits),
                limits,
                routes,
                counters);
        EventLoop clientLoop = threads.loops().clientLoop();
        connections = new ConnectionSet(
                clientLoop,
                limits,
                limits.maxBufferedBytes(),
                clientLoop == stateLoop ? dispatcher : new ClientLoopHandler(threads.loops(), routes, dispatcher));
        edgeConnections = new ConnectionSet(
                threads.loops().edgeLoop(),
                limits,
                limits.maxBufferedBytes() / 8,
                new EdgeHandler(threads.loops(), routes, dispatcher, connections));
    }

    /** Returns the table to which other packages add their routes. */
    public RouteTable getRoutes() {
        return routes;
    }

    /** Listens on the node's API port. The result fails if the port is in use. */
    public ChannelFuture bind() {
        replica.addStatusListener(_ -> {
            // The failures of a deposed leader's calls are queued already, and must not name it as the leader.
            dispatcher.publishView();
            threads.stateLoop().execute(dispatcher::onStatusChanged);
        });
        onConfigChanged();
        ServerBootstrap bootstrap = Transports.createServerBootstrap(
                        threads.loops().edgeLoop())
                .childHandler(new ConnectionAcceptor(edgeConnections, connections, identity::getApiServerContext));
        ChannelFuture result = LocalAddresses.resolve(config)
                .bindAll(bootstrap, config.getLocalMember().apiPort());
        listener = result.channel();
        return result;
    }

    /** Must follow each change of the domain's configuration. It may be called from a callback of the broker. */
    public void onConfigChanged() {
        threads.stateLoop().execute(dispatcher::publishView);
    }

    /** Closes the port and all connections. Setups that have begun continue in the broker. */
    @Override
    public void close() {
        if (listener != null) {
            listener.close().awaitUninterruptibly();
        }
        dispatcher.close();
        // The responses of the dispatcher reach the connections first.
        threads.stateLoop().execute(() -> threads.loops().clientLoop().execute(connections::close));
        threads.loops().edgeLoop().execute(edgeConnections::close);
    }
}
