package io.bwbroker.client;

import static io.bwbroker.client.MockNode.createResponse;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client pings a quiet node, and so tells a slow one from a paused one. */
class SilenceTest {
    private static final HttpHandler CONFIRM = createResponse(201, "{\"outcome\": \"confirmed\"}");
    private static final ReservationRequest REQUEST = ReservationRequest.between("a", "b", 1)
            .duration(Duration.ofHours(1))
            .build();

    @Test
    void waitsForSlowNodeThatAnswersPings(@TempDir Path directory) throws Exception {
        HttpHandler slow = exchange -> CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS)
                .execute(() -> {
                    try {
                        CONFIRM.handle(exchange);
                    } catch (IOException failure) {
                        throw new UncheckedIOException(failure);
                    }
                });

        assertThat(countCallsToSecondNode(directory, slow)).isZero();
    }

    @Test
    void leavesPausedNode(@TempDir Path directory) throws Exception {
        // The handler blocks the server's only thread, for less time than the response timeout.
        HttpHandler paused = exchange -> {
            CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS))
                    .join();
            CONFIRM.handle(exchange);
        };

        assertThat(countCallsToSecondNode(directory, paused)).isOne();
    }

    private static int countCallsToSecondNode(Path directory, HttpHandler firstHandler) throws Exception {
        TestIdentity identity = TestIdentity.generate(directory, "d1");
        try (MockNode first = new MockNode(identity, CONFIRM, firstHandler);
                MockNode second = new MockNode(identity, CONFIRM);
                BrokerClient client = new BrokerClient(
                        new DomainEndpoint("d1", List.of(first.getUrl(), second.getUrl()), identity.caFile()),
                        "token")) {
            client.reserve("warm-up", REQUEST);
            assertThat(client.reserve("r1", REQUEST).isConfirmed()).isTrue();
            return second.getCalls().size();
        }
    }
}
