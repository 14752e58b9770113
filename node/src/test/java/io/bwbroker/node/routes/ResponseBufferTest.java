package io.bwbroker.node.routes;

import static io.bwbroker.node.routes.TestDomain.BODY;
import static io.bwbroker.node.routes.TestDomain.CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OTHER_CUSTOMER_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.transport.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponseBufferTest extends ThreadingFixture {
    @Test
    void unreadResponsesOfOneTokenDoNotCloseSharedConnection() throws Exception {
        int callCount = 40;
        maxBufferedBytes = 4 << 20;
        startDomain(1);
        Response large = new Response(200, "text/plain", new byte[300_000]);
        Route route = new Route("GET", "/large", Route.Access.CUSTOMER, call -> call.respond(large));
        domain.run(() -> domain.nodes.getFirst().server.getRoutes().add(route));

        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            List<Integer> statuses = new ArrayList<>();
            for (int index = 0; index < callCount; index++) {
                statuses.add(socket.readStatus(socket.writeRequest("GET", "/large", CUSTOMER_TOKEN, "")));
            }

            assertThat(statuses).startsWith(200).endsWith(429).containsOnly(200, 429);
            assertThat(socket.readStatus(socket.writeRequest("GET", "/large", OTHER_CUSTOMER_TOKEN, "")))
                    .isEqualTo(200);
            assertThat(socket.readStatus(socket.writeRequest("PUT", "/v1/reservations/r", OTHER_CUSTOMER_TOKEN, BODY)))
                    .isEqualTo(201);
        }
    }
}
