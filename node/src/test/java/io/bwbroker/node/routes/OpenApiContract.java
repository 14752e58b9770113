package io.bwbroker.node.routes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Checks responses, and the request bodies that the server accepted, against openapi.yaml. */
final class OpenApiContract {
    private static final JsonNode DOCUMENT = readDocument();
    private static final String LOCATION = "urn:bwbroker:openapi";

    /** The document admits the fields of later releases, but this release must declare every field that it sends. */
    private static final String CLOSED_DOCUMENT =
            DOCUMENT.toString().replace("\"additionalProperties\":true", "\"additionalProperties\":false");

    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDialect(
            Dialects.getOpenApi31(), builder -> builder.schemas(Map.of(LOCATION, CLOSED_DOCUMENT)));

    private OpenApiContract() {}

    /** Returns entries such as {@code GET /v1/status}. */
    static List<String> listOperations() {
        return DOCUMENT.get("paths")
                .propertyStream()
                .flatMap(path -> path.getValue()
                        .propertyStream()
                        .filter(entry -> entry.getValue().has("operationId"))
                        .map(entry -> entry.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey()))
                .toList();
    }

    static void checkResponse(HttpResponse<String> response, String requestBody) {
        String path = response.uri().getRawPath();
        JsonNode operation = DOCUMENT.get("paths")
                .propertyStream()
                .filter(entry -> path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(DOCUMENT.path("missing"))
                .path(response.request().method().toLowerCase(Locale.ROOT));
        JsonNode declared = operation.path("responses").path(Integer.toString(response.statusCode()));
        if (declared.isMissingNode()) {
            assertThat(response.statusCode())
                    .as("an undeclared status: %s", response.body())
                    .isIn(400, 401, 403, 404, 405, 408, 413, 414, 431, 500);
            declared = DOCUMENT.at("/components/responses/Problem");
        } else if (declared.has("$ref")) {
            declared = DOCUMENT.at(declared.get("$ref").asText().substring(1));
        }
        declared.path("headers")
                .fieldNames()
                .forEachRemaining(name ->
                        assertThat(response.headers().firstValue(name)).as(name).isPresent());
        String mediaType =
                response.headers().firstValue("Content-Type").orElseThrow().replaceAll(";.*", "");
        assertThat(declared.get("content").fieldNames()).toIterable().contains(mediaType);
        JsonNode schema = declared.get("content").get(mediaType).get("schema");
        if (mediaType.endsWith("ndjson")) {
            response.body().lines().forEach(line -> checkJson(schema, line));
        } else if (mediaType.endsWith("json")) {
            checkJson(schema, response.body());
        }
        if (response.statusCode() < 300 && operation.has("requestBody") && !requestBody.isEmpty()) {
            checkJson(operation.at("/requestBody/content/application~1json/schema"), requestBody);
        }
    }

    private static void checkJson(JsonNode schema, String json) {
        SchemaLocation location =
                SchemaLocation.of(LOCATION + schema.get("$ref").asText());
        assertThat(SCHEMAS.getSchema(location).validate(json, InputFormat.JSON))
                .as(json)
                .isEmpty();
    }

    private static JsonNode readDocument() {
        try (InputStream input = ApiServer.class.getResourceAsStream("/openapi.yaml")) {
            return new YAMLMapper().readTree(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
