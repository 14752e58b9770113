package io.bwbroker.cli.topology;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLAnchorReplayingFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import io.bwbroker.cli.CommandException;
import io.bwbroker.core.InvalidInputException;
import io.bwbroker.node.config.ConfigException;
import io.bwbroker.node.config.JsonReader;
import io.bwbroker.node.config.ProtoJson;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.yaml.snakeyaml.LoaderOptions;

/** Reads topology files in JSON or YAML, and writes them in JSON. */
public final class TopologyFile {
    static final int FORMAT_VERSION = 1;
    static final int MAX_FILE_BYTES = 16 << 20;
    private static final int MAX_NESTING_DEPTH = 16;

    private TopologyFile() {}

    /**
     * @throws ConfigException if {@code file} is unreadable
     * @throws CommandException that names the file, the entry and the cause, if the content is invalid
     */
    public static Federation read(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
            if (content.length > MAX_FILE_BYTES) {
                throw new CommandException(file + ": the file exceeds the limit of " + (MAX_FILE_BYTES >> 20) + " MiB");
            }
            return parse(
                    file.toString(),
                    StandardCharsets.UTF_8
                            .newDecoder()
                            .decode(ByteBuffer.wrap(content))
                            .toString());
        } catch (CharacterCodingException failure) {
            throw new CommandException(file + ": the file is not valid UTF-8", failure);
        } catch (IOException failure) {
            throw new ConfigException(file, failure);
        }
    }

    /** The extension of {@code fileName} selects the syntax; without a known one, text that starts with a brace is JSON. */
    public static Federation parse(String fileName, String text) {
        String lowerCaseName = fileName.toLowerCase(Locale.ROOT);
        boolean isYaml = lowerCaseName.endsWith(".yaml")
                || lowerCaseName.endsWith(".yml")
                || !(lowerCaseName.endsWith(".json")
                        || text.replace("\uFEFF", "").stripLeading().startsWith("{"));
        JsonFactory factory = isYaml ? createYamlFactory() : new JsonFactory();
        factory.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
                .setStreamReadConstraints(StreamReadConstraints.builder()
                        .maxNestingDepth(MAX_NESTING_DEPTH)
                        .build());
        try {
            return FederationParser.parseFederation(JsonReader.parse(factory, text));
        } catch (InvalidInputException failure) {
            throw new CommandException(fileName + ": " + failure.getMessage(), failure);
        }
    }

    /** The default factory would read an alias as the name of its anchor; this one substitutes the value. */
    private static JsonFactory createYamlFactory() {
        LoaderOptions options = new LoaderOptions();
        options.setCodePointLimit(MAX_FILE_BYTES);
        return new YAMLAnchorReplayingFactory(
                YAMLFactory.builder().loaderOptions(options).build(), null);
    }

    /** Returns JSON that {@link #parse} converts back to an equal federation. */
    public static String format(Federation federation) throws IOException {
        ObjectNode root = JsonNodeFactory.instance.objectNode();
        root.put("currency", federation.currency());
        ArrayNode customers = root.putArray("customers");
        federation.customers().forEach(id -> customers.addObject().put("id", id));
        ArrayNode domains = root.putArray("domains");
        ObjectMapper mapper = new ObjectMapper();
        for (Federation.Domain domain : federation.domains()) {
            ObjectNode terms = (ObjectNode) mapper.readTree(ProtoJson.print(domain.terms()));
            domains.addObject()
                    .put("id", domain.id())
                    .put("nodes", domain.nodeCount())
                    .setAll(terms);
        }
        ArrayNode links = root.putArray("links");
        federation
                .links()
                .forEach(link -> links.addObject()
                        .put("id", link.id())
                        .put("a", link.a())
                        .put("b", link.b())
                        .put("owner", link.owner())
                        .put("capacity_mbps", link.capacityMbps())
                        .put("one_way", link.oneWay()));
        ArrayNode sites = root.putArray("sites");
        federation
                .sites()
                .forEach(site -> sites.addObject()
                        .put("id", site.id())
                        .put("domain", site.domain())
                        .put("capacity_mbps", site.capacityMbps()));
        return root.toPrettyString() + "\n";
    }
}
