package io.bwbroker.cli.gateway;

import com.google.common.base.Throwables;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.node.security.CertifiedKey;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.Objects;
import org.eclipse.jetty.alpn.server.ALPNServerConnectionFactory;
import org.eclipse.jetty.http2.server.HTTP2ServerConnectionFactory;
import org.eclipse.jetty.io.WindowRateControl;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** HTTP/1.1 and HTTP/2 over TLS. */
final class HttpsServer implements AutoCloseable {
    /** It exceeds the longest wait for an event. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(90);
    /** The cursor of the events has about 12 bytes for each origin. */
    private static final int MAX_HEADER_BYTES = 32 << 10;

    private static final int MAX_CONNECTION_COUNT = 4096;

    private final Server server = new Server(createThreadPool());
    private final ServerConnector connector;

    HttpsServer(String host, int port, CertifiedKey identity) throws IOException, GeneralSecurityException {
        KeyStore keys = KeyStore.getInstance(KeyStore.getDefaultType());
        keys.load(null, null);
        keys.setKeyEntry("gateway", identity.key(), new char[0], new Certificate[] {identity.certificate()});
        SslContextFactory.Server tls = new SslContextFactory.Server();
        tls.setKeyStore(keys);
        tls.setKeyStorePassword("");

        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        http.setRequestHeaderSize(MAX_HEADER_BYTES);
        http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
        HTTP2ServerConnectionFactory http2 = new HTTP2ServerConnectionFactory(http);
        http2.setMaxConcurrentStreams(GatewayHandler.MAX_OPEN_CALL_COUNT);
        // A client that times out cancels all its streams at once.
        http2.setRateControlFactory(new WindowRateControl.Factory(GatewayHandler.MAX_OPEN_CALL_COUNT));
        ALPNServerConnectionFactory alpn = new ALPNServerConnectionFactory();
        alpn.setDefaultProtocol("http/1.1");
        connector = new ServerConnector(
                server,
                new SslConnectionFactory(tls, alpn.getProtocol()),
                alpn,
                http2,
                new HttpConnectionFactory(http));
        connector.setHost(host);
        connector.setPort(port);
        connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
        connector.setAcceptQueueSize(MAX_CONNECTION_COUNT);
        server.addConnector(connector);
        server.addBean(new NetworkConnectionLimit(MAX_CONNECTION_COUNT, server));
        server.setErrorHandler((request, response, callback) -> {
            int status = response.getStatus();
            Object message = status < 500 ? request.getAttribute(ErrorHandler.ERROR_MESSAGE) : null;
            GatewayHandler.sendAnswer(
                    Answer.createProblem(status, Objects.toString(message, "see the gateway's log")),
                    response,
                    callback);
            return true;
        });
        try {
            connector.open();
        } catch (IOException | IllegalArgumentException failure) {
            throw new CommandException(
                    "cannot listen on " + host + ", --port " + port + ": " + Throwables.getRootCause(failure), failure);
        }
    }

    int getPort() {
        return connector.getLocalPort();
    }

    void start(Handler handler) throws Exception {
        // Otherwise Jetty assumes that a handler blocks, and passes each request to another thread.
        server.setDynamic(false);
        server.setHandler(handler);
        server.start();
    }

    void awaitStop() throws InterruptedException {
        server.join();
    }

    @Override
    public void close() {
        LifeCycle.stop(server);
    }

    /** Without reserved threads, a selector handles the requests that it has read, and wakes no thread to replace it. */
    private static QueuedThreadPool createThreadPool() {
        QueuedThreadPool threadPool = new QueuedThreadPool();
        threadPool.setReservedThreads(0);
        return threadPool;
    }
}
