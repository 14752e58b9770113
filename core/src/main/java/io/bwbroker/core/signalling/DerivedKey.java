package io.bwbroker.core.signalling;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.bwbroker.proto.Secret;
import java.nio.ByteBuffer;

/** The 128-bit keys that follow from a secret of the domain. The input of an offer's MAC is longer than an index, so no MAC reveals one. */
public enum DerivedKey {
    LEGACY_COMMIT_TAG(0),
    LEGACY_RELEASE_TAG(2),
    LEGACY_KEY_STREAM(4),
    LEGACY_HOLD_TAG(6),
    RECEIPT_CIPHER(8),
    RECEIPT_SUBJECT(10),
    RECEIPT_NONCE(12),
    LOG_POSITION(14),
    DEPOSIT_ID(120),
    SECRET_ID(122),
    SECRET_LIST(124);

    private final int index;

    DerivedKey(int index) {
        this.index = index;
    }

    /** Returns SipHash-2-4 with this key. */
    public HashFunction createMac(Secret secret) {
        return Hashing.sipHash24(deriveWord(secret, index), deriveWord(secret, index + 1));
    }

    ByteString deriveBytes(Secret secret) {
        return ByteString.copyFrom(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(deriveWord(secret, index))
                .putLong(deriveWord(secret, index + 1))
                .array());
    }

    private static long deriveWord(Secret secret, int wordIndex) {
        return Hashing.sipHash24(secret.getHigh(), secret.getLow())
                .hashInt(wordIndex)
                .asLong();
    }
}
