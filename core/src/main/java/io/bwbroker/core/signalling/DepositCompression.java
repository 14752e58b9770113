package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.Deposits;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * Compresses the content of one deposit chunk with raw DEFLATE. The output can differ between versions of zlib, so only the sender
 * compresses, and the replicas store the chunk as it is.
 */
final class DepositCompression {
    /** Exceeds the 5 bytes that DEFLATE adds to each block of incompressible input. */
    private static final int MAX_OVERHEAD_BYTES = 64;

    private DepositCompression() {}

    static ByteString compressContent(ByteString content) {
        try (Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, /* nowrap= */ true)) {
            deflater.setInput(content.toByteArray());
            deflater.finish();
            byte[] output = new byte[content.size() + MAX_OVERHEAD_BYTES];
            int byteCount = deflater.deflate(output);
            if (!deflater.finished()) {
                throw new IllegalStateException("DEFLATE has expanded size=" + content.size() + " beyond its bound");
            }
            return ByteString.copyFrom(output, 0, byteCount);
        }
    }

    /** {@code compressed} is an authenticated result of {@link #compressContent}. */
    static ByteString decompressContent(ByteString compressed) {
        try (Inflater inflater = new Inflater(/* nowrap= */ true)) {
            inflater.setInput(compressed.toByteArray());
            byte[] output = new byte[Deposits.MAX_CHUNK_BYTES];
            return ByteString.copyFrom(output, 0, inflater.inflate(output));
        } catch (DataFormatException e) {
            throw new IllegalStateException("an authentic chunk of size=" + compressed.size() + " is malformed", e);
        }
    }
}
