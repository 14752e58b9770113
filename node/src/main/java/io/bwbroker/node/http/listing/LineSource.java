package io.bwbroker.node.http.listing;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bwbroker.node.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Writes at most {@code maxRowCount} rows as newline-delimited JSON, or as one array if the client accepts that. */
public final class LineSource<T> implements ChunkSource {
    private static final String ARRAY_CONTENT_TYPE = "application/vnd.bwbroker.array+json";

    /** Bounds the time for which a filter that matches little occupies a worker. */
    private static final int MAX_SCANNED_COUNT_PER_CHUNK = 2_000;

    private final RowCursor<T> cursor;
    private final Predicate<T> filter;
    private final Json.FieldWriter<T> writer;
    private final long maxRowCount;
    private long rowCount;
    private long scannedCount;
    private boolean array;
    private boolean suspended;

    /** {@code maxRowCount} must be positive. */
    public LineSource(RowCursor<T> cursor, Json.FieldWriter<T> writer, long maxRowCount) {
        this(cursor, _ -> true, writer, maxRowCount);
    }

    public LineSource(RowCursor<T> cursor, Predicate<T> filter, Json.FieldWriter<T> writer, long maxRowCount) {
        this.cursor = cursor;
        this.filter = filter;
        this.writer = writer;
        this.maxRowCount = maxRowCount;
    }

    @Override
    public CharSequence selectContentType(String accept, CharSequence defaultType) {
        array = accept.contains(ARRAY_CONTENT_TYPE);
        return array ? ARRAY_CONTENT_TYPE : defaultType;
    }

    @Override
    public boolean writeChunk(JsonGenerator json, BooleanSupplier isChunkFull) throws IOException {
        if (array && scannedCount == 0) {
            json.writeStartArray();
        }

        long maxScannedCount = scannedCount + MAX_SCANNED_COUNT_PER_CHUNK;
        suspended = false;
        cursor.resumeScan(row -> {
            scannedCount++;
            if (filter.test(row)) {
                writeRow(json, row);
            }
            suspended = rowCount < maxRowCount && (scannedCount >= maxScannedCount || isChunkFull.getAsBoolean());

            return !suspended && rowCount < maxRowCount;
        });
        if (array && !suspended) {
            json.writeEndArray();
        }
        return suspended;
    }

    private void writeRow(JsonGenerator json, T row) {
        try {
            Json.writeObject(json, row, writer);
            if (!array) {
                json.writeRaw('\n');
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        rowCount++;
    }
}
