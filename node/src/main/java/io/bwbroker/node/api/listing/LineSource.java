package io.bwbroker.node.api.listing;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bwbroker.node.api.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BooleanSupplier;

/** Writes at most {@code maxRowCount} rows as newline-delimited JSON. */
public final class LineSource<T> implements ChunkSource {
    private final RowCursor<T> cursor;
    private final Json.FieldWriter<T> writer;
    private final long maxRowCount;
    private long rowCount;
    private boolean suspended;

    /** {@code maxRowCount} must be positive. */
    public LineSource(RowCursor<T> cursor, Json.FieldWriter<T> writer, long maxRowCount) {
        this.cursor = cursor;
        this.writer = writer;
        this.maxRowCount = maxRowCount;
    }

    @Override
    public boolean writeChunk(JsonGenerator json, BooleanSupplier isChunkFull) {
        long minRowCount = rowCount + cursor.getMinBatchRowCount();
        suspended = false;
        cursor.resumeScan(row -> {
            try {
                Json.writeObject(json, row, writer);
                json.writeRaw('\n');
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            rowCount++;
            suspended = rowCount < maxRowCount && rowCount >= minRowCount && isChunkFull.getAsBoolean();
            return !suspended && rowCount < maxRowCount;
        });
        return suspended;
    }
}
