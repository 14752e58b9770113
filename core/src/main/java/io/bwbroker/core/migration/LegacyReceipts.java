package io.bwbroker.core.migration;

import com.google.common.hash.HashFunction;
import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Opens the unversioned receipts that format version 2 has sealed: an 8-byte SipHash tag, which is also the nonce of a SipHash key stream. */
@Immutable
public record LegacyReceipts(HashFunction tagFunction, HashFunction keyStream) {
    /** Returns null unless this domain has sealed it for {@code attempt}. */
    public <T extends MessageLite> @Nullable T openReceipt(ByteString sealed, Parser<T> parser, ByteString attempt) {
        return openReceipt(
                sealed,
                parser,
                _ -> tagFunction.hashBytes(attempt.toByteArray()).asLong());
    }

    /** Returns null unless the tag covers the plaintext and the value that {@code associatedData} computes from it. */
    public <T extends MessageLite> @Nullable T openReceipt(
            ByteString sealed, Parser<T> parser, ToLongFunction<T> associatedData) {
        if (sealed.size() < Long.BYTES) {
            return null;
        }
        long tag = sealed.asReadOnlyByteBuffer().getLong();
        byte[] plaintext = sealed.substring(Long.BYTES).toByteArray();
        for (int offset = 0; offset < plaintext.length; offset += Long.BYTES) {
            long block = keyStream
                    .newHasher()
                    .putLong(tag)
                    .putInt(Long.BYTES + offset)
                    .hash()
                    .asLong();
            for (int i = offset; i < Math.min(offset + Long.BYTES, plaintext.length); i++, block >>>= 8) {
                plaintext[i] ^= (byte) block;
            }
        }
        try {
            T receipt = parser.parseFrom(plaintext);
            long expectedTag = tagFunction
                    .newHasher()
                    .putLong(associatedData.applyAsLong(receipt))
                    .putBytes(plaintext)
                    .hash()
                    .asLong();
            return tag == expectedTag ? receipt : null;
        } catch (InvalidProtocolBufferException _) {
            // Another domain's receipt decrypts to random bytes.
            return null;
        }
    }
}
