package io.bwbroker.node.routes;

import static io.bwbroker.node.routes.TestDomain.BODY;
import static io.bwbroker.node.routes.TestDomain.CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Http1Test extends ThreadingFixture {
    private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1\\.1 (\\d{3}) ");
    private static final String CLOSE = "Connection: close";
    private static final String EXPECT_CONTINUE = "Expect: 100-continue";
    private static final String CHUNKED = "Transfer-Encoding: chunked";
    private static final String BODY_LENGTH = "Content-Length: " + BODY.length();
    private static final String PUT = "PUT /v1/reservations/r";
    private static final String LAST_REQUEST = formatHead("GET /v1/status", CLOSE);

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void answersPipelinedRequestsInOrder(int nodeIndex) throws Exception {
        startDomain(2);
        String get = formatHead("GET /v1/reservations/r");
        List<Integer> statuses = exchangeText(
                nodeIndex,
                get
                        + formatHead(PUT, BODY_LENGTH)
                        + BODY
                        + formatHead("HEAD /v1/status")
                        + get.repeat(300)
                        + LAST_REQUEST);
        assertThat(statuses).hasSize(304).startsWith(404, 201, 405);
        assertThat(statuses.subList(3, 304)).containsOnly(200);
    }

    @Test
    void readsChunkedBodyAfterContinue() throws Exception {
        startDomain(1);
        try (SSLSocket socket = domain.openSocket(0, "http/1.1")) {
            writeText(socket, formatHead(PUT, EXPECT_CONTINUE, CHUNKED));
            String expectedInterim = "HTTP/1.1 100 Continue\r\n\r\n";
            assertThat(socket.getInputStream().readNBytes(expectedInterim.length()))
                    .asString()
                    .isEqualTo(expectedInterim);
            writeText(
                    socket,
                    formatChunk(BODY.substring(0, 9))
                            + formatChunk(BODY.substring(9))
                            + formatChunk("")
                            + LAST_REQUEST);
            assertThat(readStatuses(socket)).containsExactly(201, 200);
        }
    }

    @Test
    void keepsConnectionAfterOversizedBody() throws Exception {
        startDomain(1);
        String chunks = formatChunk(" ".repeat(40_000)).repeat(5) + formatChunk("");
        assertThat(exchangeText(0, formatHead(PUT, CHUNKED) + chunks + LAST_REQUEST))
                .containsExactly(413, 200);
    }

    @Test
    void rejectsOversizedBodyBeforeContinue() throws Exception {
        requestTimeoutMs = 400;
        startDomain(1);
        assertThat(exchangeText(0, formatHead(PUT, EXPECT_CONTINUE, "Content-Length: 65537")))
                .containsExactly(413);
    }

    @Test
    void closesAfterMalformedRequest() throws Exception {
        startDomain(1);
        assertThat(exchangeText(0, "nonsense\r\n\r\n" + LAST_REQUEST)).containsExactly(400);
        assertThat(exchangeText(0, formatHead(PUT, "Content-Length: x") + LAST_REQUEST))
                .containsExactly(400);
        assertThat(exchangeText(0, formatHead(PUT, CHUNKED) + "zz\r\n" + LAST_REQUEST))
                .containsExactly(400);
        assertThat(exchangeText(0, formatHead(PUT, "Padding: " + "x".repeat(9_000))))
                .containsExactly(431);
        assertThat(exchangeText(0, formatHead(PUT + "x".repeat(9_000)))).containsExactly(414);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void rejectsInvalidTargets(int nodeIndex) throws Exception {
        startDomain(2);
        String requests = formatHead("GET /v1/reservations/%zz")
                + formatHead("GET /v1/reservations?after=%")
                + formatHead("GET /v1/reservations/\u00e9")
                + formatHead("GET /v1/reservations/a/b")
                + formatHead("GET /v1/reservations/" + "a".repeat(8_000));
        assertThat(exchangeText(nodeIndex, requests + LAST_REQUEST)).containsExactly(400, 400, 400, 404, 414, 200);
    }

    @Test
    void timesOutSlowAndIdleClients() throws Exception {
        requestTimeoutMs = 400;
        idleTimeoutMs = 3_000;
        startDomain(1);
        assertThat(exchangeText(0, formatHead(PUT, BODY_LENGTH) + "{")).containsExactly(408);
        assertThat(exchangeText(0, formatHead("GET /v1/status"))).containsExactly(200);
    }

    @Test
    void timesOutIncompleteHeaders() throws Exception {
        requestTimeoutMs = 400;
        startDomain(1);
        assertThat(exchangeText(0, "GET /v1/status HTTP/1.1\r\nHost:")).isEmpty();
    }

    @Test
    void replacesIdleConnectionAtLimit() throws Exception {
        maxConnectionCount = 1;
        startDomain(1);
        domain.logStalled = true;
        try (SSLSocket idle = openIdleSocket();
                SSLSocket busy = domain.openSocket(0, "http/1.1")) {
            assertThat(readStatuses(idle)).isEmpty();
            writeText(busy, formatHead(PUT, BODY_LENGTH, CLOSE) + BODY);
            waitUntil(() -> domain.getOpenReservationCount(0) == 1);
            assertThatThrownBy(() -> domain.openSocket(0, "http/1.1")).isInstanceOf(IOException.class);
            domain.logStalled = false;
            assertThat(readStatuses(busy)).containsExactly(201);
        }
    }

    /** Returns once the node has read the end of the handshake, which it would otherwise answer with a reset when it closes. */
    private SSLSocket openIdleSocket() throws IOException {
        SSLSocket socket = domain.openSocket(0, "http/1.1");
        writeText(socket, "GET /v1/status HTTP/1.1\r\nHost: node\r\n\r\n");
        assertThat(new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8))
                .isEqualTo("HTTP/1.1 200");
        return socket;
    }

    private List<Integer> exchangeText(int nodeIndex, String requests) throws IOException {
        try (SSLSocket socket = domain.openSocket(nodeIndex, "http/1.1")) {
            writeText(socket, requests);
            return readStatuses(socket);
        }
    }

    private static String formatHead(String methodAndTarget, String... headers) {
        StringBuilder head = new StringBuilder(
                methodAndTarget + " HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer " + CUSTOMER_TOKEN + "\r\n");
        for (String header : headers) {
            head.append(header).append("\r\n");
        }
        return head + "\r\n";
    }

    private static String formatChunk(String data) {
        return Integer.toHexString(data.length()) + "\r\n" + data + "\r\n";
    }

    private static void writeText(SSLSocket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Reads until the server closes the connection. */
    private static List<Integer> readStatuses(SSLSocket socket) throws IOException {
        String responses = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return STATUS_LINE
                .matcher(responses)
                .results()
                .map(match -> Integer.parseInt(match.group(1)))
                .toList();
    }
}
