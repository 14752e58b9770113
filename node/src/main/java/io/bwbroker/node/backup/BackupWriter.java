package io.bwbroker.node.backup;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import io.bwbroker.node.http.listing.ChunkSource;
import io.bwbroker.node.json.Json;
import io.bwbroker.raft.storage.StoreSnapshot;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Encodes a snapshot in the format that {@link BackupHeader} describes. */
public final class BackupWriter implements ChunkSource {
    private static final int CHUNK_BYTES = 64 << 10;

    private final StoreSnapshot snapshot;
    private final String domainId;
    private final long timeS;
    private @Nullable Hasher checksum;
    private ByteString nextKey = ByteString.EMPTY;

    public BackupWriter(StoreSnapshot snapshot, String domainId, long timeS) {
        this.snapshot = snapshot;
        this.domainId = domainId;
        this.timeS = timeS;
    }

    @Override
    public boolean writeChunk(JsonGenerator json, BooleanSupplier isChunkFull) throws IOException {
        if (checksum == null) {
            BackupHeader header =
                    new BackupHeader(domainId, timeS, snapshot.getPosition().term());
            checksum = header.beginChecksum();
            writeLine(json, header::writeFields);
        }
        do {
            StoreSnapshot.Chunk chunk = snapshot.readChunk(nextKey, CHUNK_BYTES);
            byte[] rows = chunk.data().toByteArray();
            checksum.putBytes(rows);
            writeLine(json, _ -> json.writeBinaryField(BackupHeader.ROWS_FIELD, rows));
            ByteString followingKey = chunk.nextKey();
            if (followingKey == null) {
                String digest = checksum.hash().toString();
                writeLine(json, _ -> json.writeStringField(BackupHeader.CHECKSUM_FIELD, digest));
                return false;
            }
            nextKey = followingKey;
        } while (!isChunkFull.getAsBoolean());
        return true;
    }

    /** Unlike a listing, a backup cannot continue from another snapshot. */
    @Override
    public boolean hasTotalTimeout() {
        return false;
    }

    private static void writeLine(JsonGenerator json, Json.Content fields) throws IOException {
        json.writeStartObject();
        fields.writeTo(json);
        json.writeEndObject();
        json.writeRaw('\n');
    }
}
