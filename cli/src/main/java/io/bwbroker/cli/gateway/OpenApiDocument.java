package io.bwbroker.cli.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/** The brokers' OpenAPI document with the gateway's differences, which {@code gateway-openapi.yaml} has as a JSON merge patch. */
final class OpenApiDocument {
    private static final YAMLMapper MAPPER = new YAMLMapper();

    private OpenApiDocument() {}

    static Answer createAnswer() {
        try {
            ObjectNode document = readResource("/openapi.yaml");
            document.withObjectProperty("paths")
                    .properties()
                    .removeIf(path -> path.getKey().startsWith("/v1/domain/"));
            applyPatch(document, readResource("/gateway-openapi.yaml"));
            return new Answer(200, Map.of("Content-Type", "application/yaml"), MAPPER.writeValueAsBytes(document));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static ObjectNode readResource(String name) throws IOException {
        return (ObjectNode) MAPPER.readTree(Resources.toByteArray(Resources.getResource(OpenApiDocument.class, name)));
    }

    private static void applyPatch(ObjectNode target, JsonNode patch) {
        patch.forEachEntry((name, value) -> {
            if (value.isNull()) {
                target.remove(name);
            } else if (value.isObject() && target.get(name) instanceof ObjectNode child) {
                applyPatch(child, value);
            } else {
                target.set(name, value);
            }
        });
    }
}
