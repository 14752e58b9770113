package io.bwbroker.node.http.listing;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/** Writes a response in parts. It is called on a worker thread, one call at a time. */
public interface ChunkSource {
    /** Writes until {@code isChunkFull} or the end of the response, and returns whether a further call is needed. */
    boolean writeChunk(JsonGenerator json, BooleanSupplier isChunkFull) throws IOException;

    /** Returns whether the whole response has a timeout. Each chunk always has one, so a stalled reader is dropped anyway. */
    default boolean hasTotalTimeout() {
        return true;
    }

    /** Is called once, before the first chunk, with the request's {@code Accept} header or the empty string. */
    default CharSequence selectContentType(String accept, CharSequence defaultType) {
        return defaultType;
    }
}
