package io.bwbroker.node.routes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Calls one node with the JDK's client, and checks every response against the OpenAPI document. */
record ApiClient(HttpClient http, String url, String authorization) {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    record Result(HttpResponse<String> response) {
        int getStatus() {
            return response.statusCode();
        }

        String getHeader(String name) {
            return response.headers().firstValue(name).orElse(null);
        }

        @CanIgnoreReturnValue
        JsonNode expectJson(int expectedStatus) {
            return parseJson(expectText(expectedStatus));
        }

        List<JsonNode> expectLines() {
            return expectText(200).lines().map(ApiClient::parseJson).toList();
        }

        String expectText(int expectedStatus) {
            assertThat(getStatus()).as(response::body).isEqualTo(expectedStatus);
            return response.body();
        }

        void expectInvalid(String expectedField) {
            JsonNode problem = expectJson(400);
            assertThat(problem.path("field").asText()).isEqualTo(expectedField);
            assertThat(problem.get("detail").asText()).contains(expectedField);
        }
    }

    static JsonNode parseJson(String json) {
        try {
            return MAPPER.readTree(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** An empty {@code header} sends no Authorization header. */
    ApiClient withAuthorization(String header) {
        return new ApiClient(http, url, header);
    }

    ApiClient withToken(String token) {
        return withAuthorization("Bearer " + token);
    }

    Result get(String path) {
        return send("GET", path, "");
    }

    Result reserve(String requestId, String body) {
        return reserveAsync(requestId, body).join();
    }

    CompletableFuture<Result> reserveAsync(String requestId, String body) {
        return sendAsync("PUT", "/v1/reservations/" + requestId, body);
    }

    Result send(String method, String path, String body) {
        return sendAsync(method, path, body).join();
    }

    CompletableFuture<Result> sendAsync(String method, String path, String body) {
        return http.sendAsync(createRequest(method, path, body).build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> {
                    assertThat(response.version()).isEqualTo(http.version());
                    OpenApiContract.checkResponse(response, body);
                    return new Result(response);
                });
    }

    HttpRequest.Builder createRequest(String method, String path, String body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path))
                .timeout(Duration.ofMinutes(1))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        return authorization.isEmpty() ? request : request.header("Authorization", authorization);
    }
}
