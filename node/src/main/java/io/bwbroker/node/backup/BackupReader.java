package io.bwbroker.node.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decodes the format that {@link BackupHeader} describes, with one line in memory at a time. */
final class BackupReader {
    private static final int MAX_FIELD_COUNT = 8;

    private BackupReader() {}

    /**
     * Passes each store chunk to {@code chunkConsumer}. The chunks are valid only if this method returns.
     *
     * @throws IOException that names {@code file} and the cause, if it is not a complete and unaltered backup
     */
    static BackupHeader readChunks(Path file, Consumer<ByteString> chunkConsumer) throws IOException {
        try (InputStream input = Files.newInputStream(file);
                JsonParser parser = new JsonFactory().createParser(input)) {
            BackupHeader header = BackupHeader.parseFields(readLine(parser));
            Hasher checksum = header.beginChecksum();
            Map<String, String> line = readLine(parser);
            while (line.containsKey(BackupHeader.ROWS_FIELD)) {
                byte[] rows = Base64.getDecoder().decode(line.get(BackupHeader.ROWS_FIELD));
                checksum.putBytes(rows);
                chunkConsumer.accept(ByteString.copyFrom(rows));
                line = readLine(parser);
            }
            checkArgument(line.containsKey(BackupHeader.CHECKSUM_FIELD), "it ends before its checksum");
            checkArgument(
                    checksum.hash().toString().equals(line.get(BackupHeader.CHECKSUM_FIELD)),
                    "its checksum does not match");
            checkArgument(parser.nextToken() == null, "data follows its checksum");
            return header;
        } catch (JsonEOFException failure) {
            throw createError(file, "it ends before its checksum", failure);
        } catch (JsonProcessingException | CharConversionException failure) {
            throw createError(file, "it is not newline-delimited JSON", failure);
        } catch (IllegalArgumentException failure) {
            throw createError(file, String.valueOf(failure.getMessage()), failure);
        }
    }

    static IOException createError(Path file, String problem, @Nullable Throwable cause) {
        return new IOException(file + " is not a valid backup: " + problem, cause);
    }

    /** Returns no fields at the end of the file, and only the leading scalar ones of an unexpected object. */
    private static Map<String, String> readLine(JsonParser parser) throws IOException {
        Map<String, String> fields = new HashMap<>();
        if (parser.nextToken() == JsonToken.START_OBJECT) {
            while (fields.size() < MAX_FIELD_COUNT
                    && parser.nextToken() == JsonToken.FIELD_NAME
                    && parser.nextToken().isScalarValue()) {
                fields.put(parser.currentName(), parser.getText());
            }
        }
        return fields;
    }
}
