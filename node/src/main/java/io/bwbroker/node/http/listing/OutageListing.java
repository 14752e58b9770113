package io.bwbroker.node.http.listing;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.LinkQuery;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.node.documents.DisruptionDocuments;
import io.bwbroker.node.documents.RecordDocuments;
import io.bwbroker.node.json.Json;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Outage;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/** Writes an outage with the allocations that it affects. */
public final class OutageListing implements ChunkSource {
    private static final int MAX_COUNT_PER_CHUNK = 1_000;

    private final History history;
    private final Outage outage;
    private ByteString cursor = ByteString.EMPTY;

    public OutageListing(History history, Outage outage) {
        this.history = history;
        this.outage = outage;
    }

    @Override
    public boolean writeChunk(JsonGenerator json, BooleanSupplier isChunkFull) throws IOException {
        if (cursor.isEmpty()) {
            json.writeStartObject();
            DisruptionDocuments.writeOutage(json, outage);
            json.writeArrayFieldStart("affected");
        }
        Page<Hold> page = history.listLinkHolds(cursor, LinkQuery.fromOutage(outage), MAX_COUNT_PER_CHUNK);
        for (Hold hold : page.rows()) {
            Json.writeObject(json, hold.getAllocation(), RecordDocuments::writeAllocation);
        }
        ByteString nextCursor = page.nextCursor();
        if (nextCursor == null) {
            json.writeEndArray();
            json.writeEndObject();
            return false;
        }
        cursor = nextCursor;
        return true;
    }
}
