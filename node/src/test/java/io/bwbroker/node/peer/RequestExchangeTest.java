package io.bwbroker.node.peer;

import static io.bwbroker.node.peer.TestPeer.createSignal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestExchangeTest extends PeerTestBase {
    private TestPeer caller;
    private TestPeer callee;

    @BeforeEach
    void establishSession() throws IOException {
        caller = startPeer(domainA, 0).becomeLeader(1);
        callee = startPeer(domainB, 0).becomeLeader(1);
        caller.waitForSession(callee);
    }

    @Test
    void answersMoreCallsThanMayBeActive() throws Exception {
        setHandler((_, request) -> CompletableFuture.supplyAsync(() -> request));
        List<ByteString> requests = IntStream.rangeClosed(0, 16)
                .mapToObj(index -> createContent(index * (Neighbours.MAX_REQUEST_BYTES / 16)))
                .toList();

        List<CompletableFuture<ByteString>> responses =
                requests.stream().map(this::sendRequest).toList();

        assertThat(responses.stream().map(CompletableFuture::join).toList()).isEqualTo(requests);
    }

    @Test
    void signalOvertakesLargeRequest() throws Exception {
        setHandler((domainId, _) -> CompletableFuture.completedFuture(
                ByteString.copyFromUtf8(domainId + " " + callee.signals.contains(createSignal(1)))));

        CompletableFuture<ByteString> response = caller.callOnLoop(() -> {
            Neighbours neighbours = caller.network.getNeighbours();
            CompletableFuture<ByteString> result =
                    neighbours.sendRequest("b", createContent(Neighbours.MAX_REQUEST_BYTES));
            neighbours.sendSignal("b", createSignal(1));
            neighbours.flush();
            return result;
        });

        assertThat(response.get().toStringUtf8()).isEqualTo("a true");
    }

    @Test
    void failsCallButKeepsSessionWhenHandlerFailsOrSizeIsExceeded() {
        ByteString oversized = createContent(Neighbours.MAX_REQUEST_BYTES + 1);
        setHandler((_, _) -> {
            throw new IllegalArgumentException("invalid\nperiod");
        });
        assertThatThrownBy(sendRequest(ByteString.EMPTY)::get)
                .hasRootCauseMessage("b rejected the request: invalid period");

        setHandler((_, _) -> CompletableFuture.completedFuture(oversized));
        assertThatThrownBy(sendRequest(ByteString.EMPTY)::get).hasMessageContaining("response of 4194305 bytes");
        assertThatThrownBy(sendRequest(oversized)::get).hasMessageContaining("request of 4194305 bytes");
        assertThat(caller.events).containsExactly("+b");
    }

    @Test
    void failsCallsWhenSessionEnds() {
        setHandler((_, _) -> new CompletableFuture<>());
        List<CompletableFuture<ByteString>> responses = IntStream.rangeClosed(0, RequestExchange.MAX_ACTIVE_REQUESTS)
                .mapToObj(_ -> sendRequest(ByteString.EMPTY))
                .toList();

        callee.close();

        responses.forEach(
                response -> assertThatThrownBy(response::get).hasRootCauseMessage("the session with b ended"));
        assertThatThrownBy(sendRequest(ByteString.EMPTY)::get).hasRootCauseMessage("there is no session with b");
    }

    private void setHandler(Neighbours.RequestHandler handler) {
        callee.runOnLoop(() -> callee.network.getNeighbours().setRequestHandler(handler));
    }

    private CompletableFuture<ByteString> sendRequest(ByteString request) {
        return caller.callOnLoop(() -> caller.network.getNeighbours().sendRequest("b", request));
    }

    private static ByteString createContent(int size) {
        byte[] content = new byte[size];
        new Random(size).nextBytes(content);
        return ByteString.copyFrom(content);
    }
}
