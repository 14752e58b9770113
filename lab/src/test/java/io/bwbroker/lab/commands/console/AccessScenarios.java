package io.bwbroker.lab.commands.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.console.ConsoleOptions;
import io.bwbroker.cli.console.ConsoleOptions.View;
import io.bwbroker.cli.console.ConsoleServer;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.client.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** What each view and each browser may see and do. */
abstract class AccessScenarios extends ConsoleFixture {
    private static final String CALENDAR_PERIOD = "'from': '2027-01-01T00:00:00Z', 'to': '2027-01-02T00:00:00Z'";

    @Test
    void showsACustomerNoLoad() throws Exception {
        browser.openUrl(startConsole(View.CUSTOMER).getSignInUrl());
        browser.awaitText("#health", "7 of 7");
        browser.awaitCount("#map .load-unknown", 8);
        browser.awaitCount("#rate", 0);
        browser.clickShape("[data-link=ab]");
        browser.awaitText("#details", "Only the owner");
    }

    /** The quotes follow each other across the boundaries of three seconds. */
    @Test
    void quotesABackupWithTheStartOfItsPrimary() throws Exception {
        ConsoleServer server = startConsole(View.CUSTOMER);
        String token = signIn(server);
        String body =
                "{'feeds': [{'feed_id': 'now', 'source': 'stadium', 'destination': 'newsroom', 'mbps': 1, 'duration_s': 60, 'backup': true}]}";
        Instant end = Instant.now().plusSeconds(3);
        do {
            String response = call(server, token, "quote", body);
            JsonNode members = Json.MAPPER.readTree(response.substring(response.indexOf("\r\n\r\n")));
            assertThat(members.at("/1/quote/start").asText())
                    .isNotEmpty()
                    .isEqualTo(members.at("/0/quote/start").asText());
        } while (Instant.now().isBefore(end));
    }

    @Test
    void refusesAUsedLink() throws Exception {
        ConsoleServer server = startConsole(View.CUSTOMER);
        String url = server.getSignInUrl();
        signIn(server);
        browser.openUrl(url);
        browser.awaitText("#alert", "link has already been used.*not signed in.*Open the last one");
    }

    @Test
    void limitsEachViewOnTheServer() throws Exception {
        String ownCalendar = "{'owner': 'a', 'link': 'ab', " + CALENDAR_PERIOD + "}";
        ConsoleServer customer = startConsole(View.CUSTOMER);
        assertThat(call(customer, signIn(customer), "calendar", ownCalendar)).startsWith("HTTP/1.1 403");

        ConsoleServer operator = startConsole(View.OPERATOR, "a");
        String token = signIn(operator);
        assertThat(call(operator, token, "calendar", ownCalendar)).contains("committed_mbps");
        assertThat(call(operator, token, "calendar", "{'owner': 'b', 'link': 'bt', " + CALENDAR_PERIOD + "}"))
                .startsWith("HTTP/1.1 403");
        assertThat(call(operator, token, "search", "{'text': '', 'status': '', 'page': 0}"))
                .startsWith("HTTP/1.1 403");

        ConsoleOptions options = new ConsoleOptions();
        options.readOnly = true;
        try (ConsoleServer server = new ConsoleServer(cluster.createConnection(), options, _ -> {})) {
            assertThat(call(server, signIn(server), "release", "{'feeds': [{'origin': 's', 'feed_id': 'r'}]}"))
                    .contains("403", "read-only");
            assertThat(call(server, signIn(server), "book", "{'origin': 's'}")).contains("403", "read-only");
        }
    }

    @Test
    void requiresASessionAndItsOwnOriginAndRevealsNoBrokerToken() throws Exception {
        ConsoleServer server = startConsole(View.ALL);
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
        assertThat(send(server, "GET / HTTP/1.1\r\nHost: rebound.invalid", "")).startsWith("HTTP/1.1 403");
        assertThat(send(server, "GET / HTTP/1.1\r\nHost: localhost\r\nOrigin: http://other.invalid", ""))
                .startsWith("HTTP/1.1 403");
        assertThat(send(server, "GET /../console/main.js HTTP/1.1\r\nHost: localhost", ""))
                .startsWith("HTTP/1.1 404");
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
