package io.bwbroker.node.http;

import io.bwbroker.node.http.transport.ConnectionSet;
import io.bwbroker.node.http.transport.Exchange;
import io.bwbroker.proto.Credential;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** Serves connections off the state thread, from the view that the dispatcher has published. */
abstract class PublishedViewHandler implements ConnectionSet.Handler {
    final RouteTable routes;
    final Dispatcher dispatcher;
    private final Authenticator authenticator;

    PublishedViewHandler(RouteTable routes, Dispatcher dispatcher) {
        this.routes = routes;
        this.dispatcher = dispatcher;
        this.authenticator = dispatcher.createAuthenticator();
    }

    @Override
    public boolean isAuthenticated(@Nullable AsciiString authorization) {
        return authenticator.findCredential(
                        authorization, dispatcher.getPublishedView().config())
                != null;
    }

    @Override
    public int getMaxBodyBytes(Exchange exchange) {
        return routes.getMaxBodyBytes(exchange, findCredential(exchange));
    }

    @Override
    public @Nullable AsciiString getLeaderUrl() {
        return dispatcher.getPublishedView().leaderUrl();
    }

    @Override
    public void countResponse(int status) {
        dispatcher.countResponse(status);
    }

    @Override
    public void reportFatalError(Throwable error) {
        dispatcher.reportFatalError(error);
    }

    @Nullable
    Credential findCredential(Exchange exchange) {
        return authenticator.findCredential(
                exchange, dispatcher.getPublishedView().config());
    }
}
