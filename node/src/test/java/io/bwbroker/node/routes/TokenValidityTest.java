package io.bwbroker.node.routes;

import static io.bwbroker.node.routes.TestDomain.BODY;
import static io.bwbroker.node.routes.TestDomain.CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OPERATOR_TOKEN;
import static java.net.http.HttpClient.Version.HTTP_2;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.raft.replica.Replica.Role;
import java.net.http.HttpClient;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A token is valid from its creation to its revocation, whatever the called node knows. */
class TokenValidityTest extends ThreadingFixture {
    @ParameterizedTest
    @ValueSource(strings = {"HTTP_1_1", "HTTP_2"})
    void forwardsLargeBodyWithTokenThatFollowerLacks(HttpClient.Version version) throws Exception {
        startDomain(3);
        domain.electLeader(2, 0);
        String token = createToken(2, "{\"customer\": \"new\"}");
        domain.setStatus(0, Role.FOLLOWER, 2);
        String body = "{\"reservations\": [" + addFields("\"request_id\": \"r\"") + "]}" + " ".repeat(100_000);

        domain.createClient(0, version, token).send("PUT", "/v1/groups/g", body).expectJson(201);
    }

    @Test
    void deposedLeaderRejectsNoneOfManyCallsWithNewToken() throws Exception {
        int callCount = 200;
        startDomain(3);
        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/directory", OPERATOR_TOKEN, "")))
                    .isEqualTo(200);
            domain.electLeader(2, 0);
            String token = createToken(2, "{\"customer\": \"new\"}");
            for (int index = 0; index < callCount; index++) {
                socket.writeRequest("GET", "/v1/directory", token, "");
            }
            socket.writeRequest("GET", "/v1/status", "", "");
            assertThat(socket.readStatus(Http2Socket.ANY_STREAM)).isEqualTo(200);
            domain.setStatus(0, Role.FOLLOWER, 2);

            for (int index = 0; index < callCount; index++) {
                assertThat(socket.readStatus(Http2Socket.ANY_STREAM)).isEqualTo(200);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void openPollDeliversNoEventAfterRevocation(int nodeIndex) throws Exception {
        startDomain(2);
        ApiClient operator = domain.createClient(nodeIndex, HTTP_2, OPERATOR_TOKEN);
        String token = createToken(0, "{\"id\": \"old\", \"customer\": \"jelvane\"}");
        try (Http2Socket socket = new Http2Socket(domain, nodeIndex)) {
            int streamId = socket.writeRequest("GET", "/v1/events?wait_s=60", token, "");
            assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/events", token, "")))
                    .isEqualTo(200);

            operator.send("DELETE", "/v1/domain/tokens/old", "").expectJson(200);
            operator.withToken(CUSTOMER_TOKEN).reserve("r", BODY).expectJson(201);

            assertThat(socket.readStatus(streamId)).isEqualTo(401);
        }
    }

    @Test
    void queuedChangeHasNoEffectAfterRevocation() throws Exception {
        startDomain(1);
        String token = createToken(0, "{\"id\": \"old\"}");
        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            socket.writeRequest("DELETE", "/v1/domain/tokens/old", OPERATOR_TOKEN, "");
            int streamId = socket.writeRequest("POST", "/v1/domain/tokens", token, "{\"id\": \"late\"}");

            assertThat(socket.readStatus(streamId)).isEqualTo(401);
        }
        ApiClient operator = domain.createClient(0, HTTP_2, OPERATOR_TOKEN);
        assertThat(listValues(operator.get("/v1/domain/tokens").expectLines(), "id"))
                .doesNotContain("old", "late");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void connectionClosesOnceItCarriesNoValidToken(int nodeIndex) throws Exception {
        requestTimeoutMs = 2_000;
        startDomain(2);
        String token = createToken(0, "{\"id\": \"old\"}");
        try (Http2Socket revoked = new Http2Socket(domain, nodeIndex);
                Http2Socket shared = new Http2Socket(domain, nodeIndex)) {
            for (Http2Socket socket : List.of(revoked, shared)) {
                assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/directory", token, "")))
                        .isEqualTo(200);
            }
            int pollStreamId = shared.writeRequest("GET", "/v1/events?wait_s=4", CUSTOMER_TOKEN, "");

            assertThat(shared.readStatus(shared.writeRequest("DELETE", "/v1/domain/tokens/old", OPERATOR_TOKEN, "")))
                    .isEqualTo(200);

            assertThat(shared.readStatus(pollStreamId)).isEqualTo(200);
            assertThatThrownBy(() -> revoked.readStatus(Http2Socket.ANY_STREAM)).hasMessageStartingWith("GOAWAY");
        }
    }

    private String createToken(int nodeIndex, String body) {
        return domain.createClient(nodeIndex, HTTP_2, OPERATOR_TOKEN)
                .send("POST", "/v1/domain/tokens", body)
                .expectJson(201)
                .get("token")
                .asText();
    }
}
