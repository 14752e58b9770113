package io.bwbroker.client;

import io.bwbroker.client.Transport.HttpCall;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;

/** Passes a customer's calls to one domain's leader unchanged, for a proxy. Thread-safe. */
public final class RelayClient implements AutoCloseable {
    private final Transport transport;

    public RelayClient(DomainEndpoint origin, String token, Duration timeout) {
        this.transport = new Transport(origin, token, timeout);
    }

    /**
     * Repeats the call only while no node leads or answers. The proxy's own client repeats it after a 202 or a 429.
     *
     * @param target the path and query, URL-encoded
     * @param body empty for none
     * @throws OutcomeUnknownException after the timeout
     */
    public HttpResponse<byte[]> relayCall(String method, String target, byte[] body) {
        return transport.send(
                new HttpCall(method, target, body.length == 0 ? null : body, true),
                BodyHandlers.ofByteArray(),
                status -> status == 202 || status == 429 || RetryRules.isFinal(status));
    }

    @Override
    public void close() {
        transport.close();
    }
}
