package io.bwbroker.node.routes;

import io.bwbroker.node.backup.RecoveryRoutes;
import io.bwbroker.node.http.ApiContext;
import io.bwbroker.node.http.ApiCounters;
import io.bwbroker.node.http.Dispatcher;
import io.bwbroker.node.http.EdgeHandler;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.node.http.listing.Listings;
import io.bwbroker.node.http.transport.ApiLimits;
import io.bwbroker.node.http.transport.ConnectionAcceptor;
import io.bwbroker.node.http.transport.ConnectionSet;
import io.bwbroker.node.network.Transports;
import io.bwbroker.node.reconcile.ReconciliationRoutes;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import org.jspecify.annotations.Nullable;

/** The HTTPS API of a node. Create and use it on the state thread, or before that thread runs its loop. */
public final class ApiServer implements AutoCloseable {
    private final ApiContext context;
    private final RouteTable routes = new RouteTable();
    private final Dispatcher dispatcher;
    private final ConnectionSet connections;
    private final ConnectionSet edgeConnections;
    private @Nullable Channel listener;

    public ApiServer(ApiContext context) {
        this(context, ApiLimits.DEFAULT);
    }

    public ApiServer(ApiContext context, ApiLimits limits) {
        this.context = context;
        ApiCounters counters = new ApiCounters();
        Listings listings = new Listings(context, limits);
        new ReservationRoutes(context, counters, listings).addTo(routes);
        new NodeRoutes(context, counters).addTo(routes);
        new ListingRoutes(context, listings).addTo(routes);
        new ConfigRoutes(context).addTo(routes);
        new ReconciliationRoutes(context, listings).addTo(routes);
        new RecoveryRoutes(context).addTo(routes);
        dispatcher = new Dispatcher(context, limits, routes, counters);
        connections = new ConnectionSet(context.eventLoop(), limits, limits.maxBufferedBytes(), dispatcher);
        edgeConnections = new ConnectionSet(
                context.edgeLoop(),
                limits,
                limits.maxBufferedBytes() / 8,
                new EdgeHandler(context, routes, counters, dispatcher, connections));
    }

    /** Returns the table to which other packages add their routes. */
    public RouteTable getRoutes() {
        return routes;
    }

    /** Listens on the node's API port. The result fails if the port is in use. */
    public ChannelFuture bind() {
        context.replica().addStatusListener(_ -> context.eventLoop().execute(dispatcher::onStatusChanged));
        onConfigChanged();
        ChannelFuture result = Transports.createServerBootstrap(context.edgeLoop())
                .childHandler(
                        new ConnectionAcceptor(edgeConnections, connections, context.identity()::getApiServerContext))
                .bind(
                        context.config().getListenHost(),
                        context.config().getLocalMember().apiPort());
        listener = result.channel();
        return result;
    }

    /** Must follow each change of the domain's configuration. It may be called from a callback of the broker. */
    public void onConfigChanged() {
        context.eventLoop().execute(dispatcher::publishView);
    }

    /** Closes the port and all connections. Setups that have begun continue in the broker. */
    @Override
    public void close() {
        if (listener != null) {
            listener.close().awaitUninterruptibly();
        }
        dispatcher.close();
        connections.close();
        context.edgeLoop().execute(edgeConnections::close);
    }
}
