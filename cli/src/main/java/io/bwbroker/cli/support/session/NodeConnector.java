package io.bwbroker.cli.support.session;

import io.bwbroker.client.BrokerException;
import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.client.HttpsProxy;
import io.bwbroker.node.network.Transports;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Opens TLS connections to the nodes of one domain, directly or through an HTTP proxy. Confined to its event loop. */
public final class NodeConnector {
    public static final ApplicationProtocolConfig HTTP2_ONLY = new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
            ApplicationProtocolNames.HTTP_2);

    private static final int CONNECT_TIMEOUT_MS = 2_000;
    private static final int HTTPS_PORT = 443;

    private final DomainEndpoint domain;
    private final Bootstrap bootstrap;
    private final Map<URI, HttpsProxy> proxiesByUrl = new HashMap<>();
    private @Nullable SslContext sslContext;
    private long caFileModifiedMs;

    NodeConnector(DomainEndpoint domain, EventLoop eventLoop, Map<String, String> environment) {
        this.domain = domain;
        bootstrap = Transports.createClientBootstrap(eventLoop)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
        domain.nodeUrls().forEach(url -> proxiesByUrl.compute(url, (_, _) -> HttpsProxy.find(url, environment)));
    }

    /** Reads the CA file again once a rotation has changed it. Throws {@link BrokerException} if it is invalid. */
    SslContext loadSslContext() {
        long modifiedMs = domain.caFile().toFile().lastModified();
        if (sslContext == null || modifiedMs != caFileModifiedMs) {
            try {
                sslContext = SslContextBuilder.forClient()
                        .trustManager(domain.caFile().toFile())
                        .endpointIdentificationAlgorithm("HTTPS")
                        .applicationProtocolConfig(HTTP2_ONLY)
                        .build();
            } catch (SSLException | IllegalArgumentException failure) {
                throw new BrokerException(
                        "cannot load ca_file " + domain.caFile() + " of domain " + domain.id() + ": " + failure,
                        failure);
            }
            caFileModifiedMs = modifiedMs;
        }
        return sslContext;
    }

    /** {@code handlers} follow TLS in the pipeline. */
    ChannelFuture openChannel(URI url, ChannelHandler... handlers) {
        SslContext tls = loadSslContext();
        HttpsProxy proxy = proxiesByUrl.get(url);
        InetSocketAddress node = InetSocketAddress.createUnresolved(
                url.getHost().replaceAll("[\\[\\]]", ""), url.getPort() < 0 ? HTTPS_PORT : url.getPort());
        return bootstrap
                .clone()
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (proxy != null) {
                            channel.pipeline().addLast(new TunnelOpener(proxy, node));
                        }
                        channel.pipeline()
                                .addLast(tls.newHandler(channel.alloc(), node.getHostString(), node.getPort()))
                                .addLast(handlers);
                    }
                })
                .connect(proxy == null ? node : proxy.address());
    }

    /** {@link HttpProxyHandler} needs the proxy's resolved address, so it is added once the bootstrap has looked that up. */
    private static final class TunnelOpener extends ChannelOutboundHandlerAdapter {
        private final HttpHeaders headers = new DefaultHttpHeaders();
        private final InetSocketAddress node;

        TunnelOpener(HttpsProxy proxy, InetSocketAddress node) {
            this.node = node;
            if (proxy.authorization() != null) {
                headers.add(HttpHeaderNames.PROXY_AUTHORIZATION, proxy.authorization());
            }
        }

        @Override
        public void connect(
                ChannelHandlerContext context,
                SocketAddress proxyAddress,
                @Nullable SocketAddress localAddress,
                ChannelPromise promise) {
            context.pipeline().addBefore(context.name(), null, new HttpProxyHandler(proxyAddress, headers));
            context.connect(node, localAddress, promise);
        }
    }
}
