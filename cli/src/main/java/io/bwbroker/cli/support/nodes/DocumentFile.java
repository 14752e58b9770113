package io.bwbroker.cli.support.nodes;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.dataformat.yaml.YAMLAnchorReplayingFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.node.json.ConfigException;
import io.bwbroker.node.json.JsonReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.Function;
import org.yaml.snakeyaml.LoaderOptions;

/** Reads a JSON or YAML file that a user wrote. */
public final class DocumentFile {
    public static final int MAX_FILE_BYTES = 16 << 20;
    private static final int MAX_NESTING_DEPTH = 16;

    private DocumentFile() {}

    /**
     * @throws ConfigException if {@code file} is unreadable
     * @throws CommandException that names the file, the entry and the cause, if the content is invalid
     */
    public static <T> T read(Path file, Function<JsonReader, T> converter) {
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
                            .toString(),
                    converter);
        } catch (CharacterCodingException failure) {
            throw new CommandException(file + ": the file is not valid UTF-8", failure);
        } catch (IOException failure) {
            throw new ConfigException(file, failure);
        }
    }

    /** The extension of {@code fileName} selects the syntax; without a known one, text that starts with a brace is JSON. */
    static <T> T parse(String fileName, String text, Function<JsonReader, T> converter) {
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
            return converter.apply(JsonReader.parse(factory, text));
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
}
