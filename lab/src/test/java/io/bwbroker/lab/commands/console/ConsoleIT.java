package io.bwbroker.lab.commands.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.console.ConsoleOptions;
import io.bwbroker.cli.console.ConsoleOptions.View;
import io.bwbroker.cli.console.ConsoleServer;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Json;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.lab.cluster.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ConsoleIT {
    private static final String CALENDAR_PERIOD = "'from': '2027-01-01T00:00:00Z', 'to': '2027-01-02T00:00:00Z'";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(MatchDayTopology.TEXT);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void booksExtendsAndReleasesInTheBrowser() throws Exception {
        try (ConsoleServer server = startConsole(View.ALL);
                Browser browser = new Browser(server.getSignInUrl())) {
            browser.awaitCount("#map .domain", 8);
            browser.click("#open-booking");
            browser.typeText("#source", "<img src=x>");
            browser.typeText("#destination", "studio");
            browser.click("#quote");
            browser.awaitText("#booking-result", "site '<img src=x>' is not in the directory");

            browser.typeText("#source", "arena");
            browser.typeText("#request-id", "final");
            browser.click("#quote");
            browser.awaitText("#booking-result", "available.*a → b → t.*57.00 EUR");
            browser.click("#book");
            browser.awaitText("#details", "final.*active.*57.00 EUR.*a admit.*19.00 EUR.*b admit.*t admit");
            browser.awaitCount("#map .route", 2);

            browser.click("#extend");
            browser.awaitText("#details", "final:x1.*scheduled.*Extends");
            browser.click("#release");
            browser.acceptDialog();
            browser.awaitText("#details", "released.*credit 3.00 EUR");

            browser.click("#open-booking");
            browser.click("#book");
            browser.awaitText("#booking-result", "refused capacity in a on arena");
            browser.click("#close-booking");
            browser.awaitText("#details", "a refuse.*capacity");

            browser.reloadPage();
            browser.awaitText("#details", "arena access.60%");
            browser.clickButton("#details", "arena");
            browser.awaitText("#details", "Peak committed.6 Gbps");
            browser.awaitCount(".calendar .capacity", 1);
            browser.typeText("#search", "FINAL arena");
            browser.awaitCount("#list tr", 2);
            assertThat(browser.listErrors()).isEmpty();
        }
    }

    @Test
    void showsSetupsPagesAndAFailedNode() throws Exception {
        ReservationRequest request = ReservationRequest.between("stadium", "studio", 1)
                .duration(Duration.ofHours(1))
                .build();
        AtomicBoolean running = new AtomicBoolean(true);
        try (FederationClient federation = cluster.createConnection().openFederation();
                ConsoleServer server = startConsole(View.ALL);
                Browser browser = new Browser(server.getSignInUrl())) {
            Thread load = Thread.startVirtualThread(() -> {
                for (int number = 0; running.get() || number < 120; number++) {
                    federation.reserve("load" + number, request);
                }
            });
            browser.awaitText("#rate strong", "^[1-9]");
            browser.awaitText("#latency strong", "\\d ms");
            running.set(false);
            load.join();
            browser.awaitText("#list-summary", "^1–50 of [\\d,]{3}");
            browser.click("#next-page");
            browser.awaitText("#list-summary", "^51–100 of");

            Node leader = cluster.awaitLeader("s");
            cluster.pauseNode(leader);
            try {
                browser.awaitCount("[data-domain=s] [data-role=down]", 1);
                browser.awaitText("#health", "8 of 8.9 of 10 nodes ready");
            } finally {
                cluster.resumeNode(leader);
            }
        } finally {
            running.set(false);
        }
    }

    @Test
    void showsACustomerNoLoadAndRefusesAUsedLink() throws Exception {
        try (ConsoleServer server = startConsole(View.CUSTOMER)) {
            String url = server.getSignInUrl();
            try (Browser browser = new Browser(url)) {
                browser.awaitText("#health", "8 of 8");
                browser.awaitCount("#map .load-unknown", 9);
                browser.awaitCount("#rate", 0);
                browser.clickShape("[data-link=sa]");
                browser.awaitText("#details", "Only the owner");
            }
            try (Browser browser = new Browser(url)) {
                browser.awaitText("#alert", "not signed in");
            }
        }
    }

    @Test
    void limitsEachViewOnTheServer() throws Exception {
        String ownCalendar = "{'owner': 's', 'link': 'sa', " + CALENDAR_PERIOD + "}";
        try (ConsoleServer server = startConsole(View.CUSTOMER)) {
            assertThat(call(server, signIn(server), "calendar", ownCalendar)).startsWith("HTTP/1.1 403");
        }
        try (ConsoleServer server = startConsole(View.OPERATOR, "s")) {
            String token = signIn(server);
            assertThat(call(server, token, "calendar", ownCalendar)).contains("committed_mbps");
            assertThat(call(server, token, "calendar", "{'owner': 'a', 'link': 'ab', " + CALENDAR_PERIOD + "}"))
                    .startsWith("HTTP/1.1 403");
            assertThat(call(server, token, "search", "{'text': '', 'status': '', 'page': 0}"))
                    .startsWith("HTTP/1.1 403");
        }
        ConsoleOptions options = new ConsoleOptions();
        options.readOnly = true;
        try (ConsoleServer server = new ConsoleServer(cluster.createConnection(), options, _ -> {})) {
            assertThat(call(server, signIn(server), "release", "{'origin': 's', 'request_id': 'r'}"))
                    .contains("403", "read-only");
        }
    }

    @Test
    void requiresASessionAndItsOwnOriginAndRevealsNoBrokerToken() throws Exception {
        try (ConsoleServer server = startConsole(View.ALL)) {
            String token = signIn(server);
            String context = call(server, token, "context", "{}");

            assertThat(context).startsWith("HTTP/1.1 200").contains("default-src 'none'");
            for (Domain domain : cluster.getManifest().domains()) {
                assertThat(context)
                        .doesNotContain(
                                domain.operatorToken(), domain.customerTokens().get("jelvane"));
            }
            assertThat(call(server, "wrong", "context", "{}")).startsWith("HTTP/1.1 401");
            assertThat(call(server, token, "search", "{")).startsWith("HTTP/1.1 400");
            assertThat(call(server, token, "search", "{'text': '', 'status': '', 'page': -1}"))
                    .contains("400", "page must be");
            assertThat(call(server, token, "search", " ".repeat(300_000))).startsWith("HTTP/1.1 413");
            assertThat(send(server, "GET / HTTP/1.1\r\nHost: rebound.invalid", ""))
                    .startsWith("HTTP/1.1 403");
            assertThat(send(server, "GET / HTTP/1.1\r\nHost: localhost\r\nOrigin: http://other.invalid", ""))
                    .startsWith("HTTP/1.1 403");
            assertThat(send(server, "GET /../console/main.js HTTP/1.1\r\nHost: localhost", ""))
                    .startsWith("HTTP/1.1 404");
        }
    }

    private static ConsoleServer startConsole(View view, String... domainIds) {
        ConsoleOptions options = new ConsoleOptions();
        options.view = view;
        options.domainIds = List.of(domainIds);
        return new ConsoleServer(cluster.createConnection(), options, _ -> {});
    }

    private static String signIn(ConsoleServer server) throws IOException {
        String key = URI.create(server.getSignInUrl()).getFragment().substring("key=".length());
        String response = call(server, key, "session", "");
        return Json.MAPPER
                .readTree(response.substring(response.indexOf("\r\n\r\n")))
                .get("token")
                .asText();
    }

    /** {@code body} is JSON with single quotes. */
    private static String call(ConsoleServer server, String secret, String operation, String body) throws IOException {
        return send(
                server,
                "POST /api/" + operation + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + secret,
                body.replace('\'', '"'));
    }

    /** Uses a socket, because {@code HttpClient} does not let a caller set Host. */
    private static String send(ConsoleServer server, String head, String body) throws IOException {
        URI url = URI.create(server.getSignInUrl());
        try (Socket socket = new Socket(InetAddress.ofLiteral(url.getHost()), url.getPort())) {
            String request = head + "\r\nConnection: close\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
