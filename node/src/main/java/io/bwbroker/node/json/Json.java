package io.bwbroker.node.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;

/** Writes JSON with Jackson's streaming API, which loads a small part of the classes that data binding does. */
public final class Json {
    public interface Content {
        void writeTo(JsonGenerator json) throws IOException;
    }

    /** Writes the fields of the object that represents a value. */
    public interface FieldWriter<T> {
        void writeFields(JsonGenerator json, T value) throws IOException;
    }

    static final JsonFactory FACTORY = new JsonFactoryBuilder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(32)
                    .maxNumberLength(64)
                    .maxNameLength(256)
                    .build())
            .rootValueSeparator("")
            .build();

    private static final int TYPICAL_DOCUMENT_BYTES = 1_024;

    private Json() {}

    public static JsonGenerator createGenerator(OutputStream output) {
        try {
            return FACTORY.createGenerator(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static byte[] encodeObject(Content fields) {
        ByteArrayOutputStream output = new ByteArrayOutputStream(TYPICAL_DOCUMENT_BYTES);
        try (JsonGenerator json = createGenerator(output)) {
            json.writeStartObject();
            fields.writeTo(json);
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    /** Returns the document on one line, or else indented and with a final newline. */
    public static String print(boolean indented, Content document) {
        StringWriter output = new StringWriter();
        try (JsonGenerator generator = FACTORY.createGenerator(output)) {
            if (indented) {
                generator.setPrettyPrinter(new DefaultPrettyPrinter(Separators.createDefaultInstance()
                                .withObjectFieldValueSpacing(Separators.Spacing.AFTER)
                                .withObjectEmptySeparator("")
                                .withArrayEmptySeparator(""))
                        .withArrayIndenter(DefaultIndenter.SYSTEM_LINEFEED_INSTANCE));
            }
            document.writeTo(generator);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return indented ? output + "\n" : output.toString();
    }

    public static <T> void writeObject(JsonGenerator json, T value, FieldWriter<T> writer) throws IOException {
        json.writeStartObject();
        writer.writeFields(json, value);
        json.writeEndObject();
    }

    public static <T> void writeObjects(JsonGenerator json, String name, Iterable<T> values, FieldWriter<T> writer)
            throws IOException {
        json.writeArrayFieldStart(name);
        for (T value : values) {
            writeObject(json, value, writer);
        }
        json.writeEndArray();
    }

    public static void writeStrings(JsonGenerator json, String name, List<String> values) throws IOException {
        json.writeArrayFieldStart(name);
        for (String value : values) {
            json.writeString(value);
        }
        json.writeEndArray();
    }

    public static void writeUnlessEmpty(JsonGenerator json, String name, String value) throws IOException {
        if (!value.isEmpty()) {
            json.writeStringField(name, value);
        }
    }

    /** Writes null for an empty {@code value}. */
    public static void writeNullable(JsonGenerator json, String name, String value) throws IOException {
        json.writeStringField(name, value.isEmpty() ? null : value);
    }

    public static void writeTime(JsonGenerator json, String name, long timeS) throws IOException {
        json.writeStringField(name, Timestamps.formatTime(timeS));
    }

    /** Writes the whole second that contains {@code timeMs}. */
    public static void writeTimeMs(JsonGenerator json, String name, long timeMs) throws IOException {
        writeTime(json, name, Math.floorDiv(timeMs, 1_000));
    }
}
