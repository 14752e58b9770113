package io.bwbroker.node.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;

/** Produces the content of one JSON document. */
public interface JsonWriter {
    void writeTo(JsonGenerator generator) throws IOException;

    /** Returns the document on one line, or else indented and with a final newline. */
    static String print(boolean indented, JsonWriter writer) {
        StringWriter output = new StringWriter();
        try (JsonGenerator generator = JsonReader.FACTORY.createGenerator(output)) {
            if (indented) {
                generator.setPrettyPrinter(new DefaultPrettyPrinter(Separators.createDefaultInstance()
                                .withObjectFieldValueSpacing(Separators.Spacing.AFTER)
                                .withObjectEmptySeparator("")
                                .withArrayEmptySeparator(""))
                        .withArrayIndenter(DefaultIndenter.SYSTEM_LINEFEED_INSTANCE));
            }
            writer.writeTo(generator);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return indented ? output + "\n" : output.toString();
    }
}
