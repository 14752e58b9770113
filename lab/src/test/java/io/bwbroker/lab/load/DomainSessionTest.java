package io.bwbroker.lab.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.bwbroker.cli.support.session.ConnectionPolicy;
import io.bwbroker.cli.support.session.DomainSession;
import io.bwbroker.cli.support.session.NodeResponse;
import io.bwbroker.cli.support.session.OpenCall;
import io.bwbroker.cli.support.session.RetryPolicy;
import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.node.network.Transports;
import io.bwbroker.node.security.CertificateAuthority;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a long-lived session needs beyond {@link LoadClientTest}. Only the mock proxy can reach {@link #NODE_HOST}. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DomainSessionTest {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final String NODE_HOST = "broker.north.test";

    private final EventLoop eventLoop = Transports.createEventLoop("session-test");
    private final List<String> tunnelRequests = new CopyOnWriteArrayList<>();
    private LoopbackServer node;
    private ServerSocket proxy;
    private volatile int droppedTunnelCount;
    private volatile int stalledTunnelCount;
    private volatile String responseBody = "{}";

    @BeforeEach
    void startServers() throws IOException {
        node = new LoopbackServer(1, NODE_HOST, (_, _) -> new LoopbackServer.Response(200, responseBody, Map.of()));
        proxy = new ServerSocket(0, 0, LOOPBACK);
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    openTunnel(proxy.accept());
                }
            } catch (IOException _) {
                // The test has closed the proxy.
            }
        });
    }

    @AfterEach
    void stopServers() throws IOException {
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        proxy.close();
        node.close();
    }

    @Test
    void connectsThroughProxyWithItsCredentials() {
        assertThat(sendCall(startSession(NODE_HOST))).isEqualTo(200);
        assertThat(tunnelRequests.getFirst())
                .startsWith("CONNECT " + NODE_HOST + ":443 ")
                .contains("Basic dXNlcjpzZWNyZXQ=");
    }

    @Test
    void rejectsCertificateOfAnotherHost() throws InterruptedException {
        DomainSession session = startSession("broker.south.test");

        awaitError(session, "No subject alternative DNS name matching broker.south.test");

        assertThat(session.runQuery(DomainSession::countUsableNodes)).isZero();
    }

    @Test
    void readsChangedCaFile() throws Exception {
        Path caFile = node.getEndpoint().caFile();
        String validPem = Files.readString(caFile);
        Files.writeString(caFile, CertificateAuthority.create("former").getCertificatePem());
        Files.setLastModifiedTime(caFile, FileTime.fromMillis(1000));
        DomainSession session = startSession(NODE_HOST);
        awaitError(session, "certification path");

        Files.writeString(caFile, validPem);

        assertThat(sendCall(session)).isEqualTo(200);
    }

    @Test
    void replacesConnectionThatTheNetworkHasDropped() {
        DomainSession session = startSession(NODE_HOST);
        assertThat(sendCall(session)).isEqualTo(200);

        droppedTunnelCount = tunnelRequests.size();

        assertThat(sendCall(session)).isEqualTo(200);
    }

    @Test
    void replacesConnectionThatStallsAfterTlsHandshake() {
        stalledTunnelCount = 1;

        assertThat(sendCall(startSession(NODE_HOST))).isEqualTo(200);
    }

    @Test
    void allocatesLinearMemoryForLargeResponse() {
        DomainSession session = startSession(NODE_HOST);
        assertThat(sendCall(session)).isEqualTo(200);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long earlierByteCount = session.runQuery(_ -> threads.getCurrentThreadAllocatedBytes());
        responseBody = "0123456789".repeat(800_000);

        byte[] body = fetchResponse(session).body();

        assertThat(new String(body, US_ASCII).equals(responseBody)).isTrue();
        long byteCount = session.runQuery(_ -> threads.getCurrentThreadAllocatedBytes());
        // A copy of the body for each frame would allocate 244 times its length.
        assertThat(byteCount - earlierByteCount).isLessThan(50L * body.length);
    }

    private DomainSession startSession(String host) {
        DomainEndpoint domain = new DomainEndpoint(
                "north",
                List.of(URI.create("https://" + host)),
                node.getEndpoint().caFile());
        ConnectionPolicy policy = new ConnectionPolicy(
                Map.of("https_proxy", "http://user:secret@127.0.0.1:" + proxy.getLocalPort()),
                Duration.ofMillis(100),
                Duration.ofSeconds(20),
                Duration.ofSeconds(1));
        DomainSession session = new DomainSession(domain, "token", eventLoop, RetryPolicy.DEFAULT, policy);
        DomainSession.startTimers(List.of(session));
        return session;
    }

    private static void awaitError(DomainSession session, String expectedText) throws InterruptedException {
        while (!session.runQuery(DomainSession::describeNodes).contains(expectedText)) {
            Thread.sleep(10);
        }
    }

    /** Returns the final status. */
    private static int sendCall(DomainSession session) {
        return fetchResponse(session).status();
    }

    private static NodeResponse fetchResponse(DomainSession session) {
        CompletableFuture<NodeResponse> result = new CompletableFuture<>();
        session.submitCall(new OpenCall("GET", "/v1/directory", new byte[0]) {
            @Override
            protected void handleFinalResponse(NodeResponse response) {
                result.complete(response);
            }
        });
        return result.join();
    }

    private void openTunnel(Socket client) throws IOException {
        StringBuilder request = new StringBuilder();
        while (!request.toString().endsWith("\r\n\r\n")) {
            int nextByte = client.getInputStream().read();
            if (nextByte < 0) {
                client.close();
                return;
            }
            request.append((char) nextByte);
        }
        int tunnelIndex = tunnelRequests.size();
        tunnelRequests.add(request.toString());
        URI nodeUrl = node.getEndpoint().nodeUrls().getFirst();
        Socket server = new Socket(LOOPBACK, nodeUrl.getPort());
        client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
        if (tunnelIndex < stalledTunnelCount) {
            Thread.startVirtualThread(() -> relayOnlyHandshake(client, server));
            return;
        }
        Thread.startVirtualThread(() -> copyBytes(tunnelIndex, client, server));
        Thread.startVirtualThread(() -> copyBytes(tunnelIndex, server, client));
    }

    /** One round trip completes the client's TLS 1.3 handshake. The tunnel then stays open until the client closes it. */
    private static void relayOnlyHandshake(Socket client, Socket server) {
        try (client;
                server) {
            byte[] buffer = new byte[16 << 10];
            server.getOutputStream()
                    .write(buffer, 0, Math.max(0, client.getInputStream().read(buffer)));
            client.getOutputStream()
                    .write(buffer, 0, Math.max(0, server.getInputStream().read(buffer)));
            client.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // The client has reset the connection.
        }
    }

    private void copyBytes(int tunnelIndex, Socket source, Socket target) {
        try (source;
                target) {
            byte[] buffer = new byte[4096];
            InputStream input = source.getInputStream();
            for (int byteCount = input.read(buffer); byteCount >= 0; byteCount = input.read(buffer)) {
                if (tunnelIndex >= droppedTunnelCount) {
                    target.getOutputStream().write(buffer, 0, byteCount);
                }
            }
        } catch (IOException _) {
            // The other direction has closed the tunnel.
        }
    }
}
