package io.bwbroker.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.bwbroker.cli.gateway.Answer.Rejection;
import io.bwbroker.client.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;

/** A receiver of events, signed as in Standard Webhooks 1.0. */
record Webhook(String url, String secret) {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final String SECRET_PREFIX = "whsec_";
    private static final int MIN_KEY_BYTES = 24;
    private static final int MAX_KEY_BYTES = 64;

    /** Rejects what could never be delivered, or would not be safe to. */
    void validate() {
        decodeKey();
        try {
            checkReceiver();
        } catch (UnknownHostException _) {
            // The name may resolve later, and each delivery checks it again.
        } catch (IOException failure) {
            throw new Rejection(400, String.valueOf(failure.getMessage()));
        }
    }

    /** @throws IOException unless the receiver answers with 2xx */
    void deliverEvent(HttpClient client, String customer, JsonNode event) throws IOException, InterruptedException {
        String eventKey = event.path("origin").asText() + "/" + customer + "/"
                + event.path("seq").asLong();
        // The ID must not contain the signed text's separator, which the ID of a domain may.
        String id =
                "evt_" + Hashing.sha256().hashString(eventKey, UTF_8).toString().substring(0, 32);
        String timestamp = String.valueOf(Instant.now().getEpochSecond());
        String body = Json.write(event);
        byte[] signature = Hashing.hmacSha256(decodeKey())
                .hashString(id + "." + timestamp + "." + body, UTF_8)
                .asBytes();
        HttpRequest request = HttpRequest.newBuilder(checkReceiver())
                .timeout(TIMEOUT)
                .header("Content-Type", "application/json")
                .header("webhook-id", id)
                .header("webhook-timestamp", timestamp)
                .header("webhook-signature", "v1," + Base64.getEncoder().encodeToString(signature))
                .POST(BodyPublishers.ofString(body))
                .build();
        HttpResponse<InputStream> response = sendRequest(client, request);
        response.body().close();
        if (response.statusCode() / 100 != 2) {
            throw new IOException("the receiver answered " + response.statusCode());
        }
    }

    /** The timeout does not cover a body, so the caller does not read it. */
    private static HttpResponse<InputStream> sendRequest(HttpClient client, HttpRequest request)
            throws IOException, InterruptedException {
        try {
            return client.send(request, BodyHandlers.ofInputStream());
        } catch (HttpTimeoutException | ConnectException failure) {
            throw failure;
        } catch (IOException _) {
            // A healthy receiver may have closed a pooled connection just as it was reused. HttpClient repeats no POST
            // itself.
            return client.send(request, BodyHandlers.ofInputStream());
        }
    }

    @Override
    public String toString() {
        return "Webhook";
    }

    private byte[] decodeKey() {
        try {
            byte[] key = Base64.getDecoder()
                    .decode(secret.startsWith(SECRET_PREFIX) ? secret.substring(SECRET_PREFIX.length()) : secret);
            if (key.length >= MIN_KEY_BYTES && key.length <= MAX_KEY_BYTES) {
                return key;
            }
        } catch (IllegalArgumentException _) {
            // Reported below.
        }
        throw new Rejection(
                400,
                "secret must be " + SECRET_PREFIX + " and " + MIN_KEY_BYTES + " to " + MAX_KEY_BYTES
                        + " random bytes in base64");
    }

    private URI checkReceiver() throws IOException {
        URI uri;
        try {
            uri = new URI(url);
        } catch (URISyntaxException failure) {
            throw new IOException("url is invalid: " + failure.getMessage(), failure);
        }
        boolean isPlain = "http".equalsIgnoreCase(uri.getScheme());
        if (!(isPlain || "https".equalsIgnoreCase(uri.getScheme()))
                || uri.getHost() == null
                || uri.getUserInfo() != null
                || uri.getPort() > 65_535) {
            throw new IOException("url must be http or https, with a host and without a user");
        }
        for (InetAddress address : InetAddress.getAllByName(uri.getHost())) {
            if (address.isLinkLocalAddress() || address.isAnyLocalAddress() || address.isMulticastAddress()) {
                throw new IOException(
                        "url must not name the link-local, wildcard or multicast address " + address.getHostAddress());
            }
            if (isPlain && !address.isLoopbackAddress() && !address.isSiteLocalAddress()) {
                throw new IOException("url must be https for the public address " + address.getHostAddress());
            }
        }
        return uri;
    }
}
