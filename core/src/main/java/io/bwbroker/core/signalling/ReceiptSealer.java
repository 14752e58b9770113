package io.bwbroker.core.signalling;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.ReleaseReceipt;
import io.bwbroker.proto.StateHeader;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and authenticates the receipts that other domains keep for this one. It uses the SIV construction over
 * SipHash-2-4: the tag of the plaintext is also the nonce of the key stream. So it needs no counter, which a rollback
 * would repeat, and costs about as much as the MAC of an offer.
 */
public final class ReceiptSealer {
    private static final int MAX_LIST_BYTES = 16 << 10;
    /** Each domain of the longest path seals two release receipts. */
    private static final int MAX_LIST_COUNT = 128;

    private final HashFunction commitTag;
    private final HashFunction releaseTag;
    private final HashFunction keyStream;

    public ReceiptSealer(StateHeader header) {
        HashFunction master = Hashing.sipHash24(header.getMacKeyHigh(), header.getMacKeyLow());
        commitTag = deriveKey(master, 0);
        releaseTag = deriveKey(master, 2);
        keyStream = deriveKey(master, 4);
    }

    /** Returns {@code receipts}, which come from a neighbour, or none of them if they exceed what honest domains send. */
    public static List<ByteString> limitSize(List<ByteString> receipts) {
        int byteCount = 0;
        for (int i = 0; i < receipts.size(); i++) {
            byteCount += receipts.get(i).size();
        }
        return byteCount <= MAX_LIST_BYTES && receipts.size() <= MAX_LIST_COUNT ? receipts : List.of();
    }

    /** {@code offerMac} is that of this domain's offer, and so binds the attempt and the downstream offers. */
    public ByteString sealCommit(long offerMac, CommitReceipt receipt) {
        return seal(commitTag, offerMac, receipt);
    }

    /** The result is authentic only if {@link #isCommitReceipt} confirms it, for the MAC that follows from its offer. */
    public @Nullable CommitReceipt decryptCommit(ByteString sealed) {
        return decrypt(sealed, CommitReceipt.parser());
    }

    public boolean isCommitReceipt(ByteString sealed, long offerMac, CommitReceipt receipt) {
        return sealCommit(offerMac, receipt).equals(sealed);
    }

    public ByteString sealRelease(ByteString attempt, List<Long> releaseTimesS, List<Long> extraCreditsMicros) {
        return seal(
                releaseTag,
                releaseTag.hashBytes(attempt.asReadOnlyByteBuffer()).asLong(),
                ReleaseReceipt.newBuilder()
                        .addAllReleaseTimesS(releaseTimesS)
                        .addAllExtraCreditsMicros(extraCreditsMicros)
                        .build());
    }

    /** Returns an empty receipt unless this domain has sealed it for {@code attempt}. */
    public ReleaseReceipt openRelease(ByteString attempt, ByteString sealed) {
        ReleaseReceipt receipt = decrypt(sealed, ReleaseReceipt.parser());
        return receipt != null
                        && sealRelease(attempt, receipt.getReleaseTimesSList(), receipt.getExtraCreditsMicrosList())
                                .equals(sealed)
                ? receipt
                : ReleaseReceipt.getDefaultInstance();
    }

    private ByteString seal(HashFunction tagFunction, long associatedData, MessageLite receipt) {
        byte[] plaintext = receipt.toByteArray();
        long tag = tagFunction
                .newHasher()
                .putLong(associatedData)
                .putBytes(plaintext)
                .hash()
                .asLong();
        byte[] sealed = ByteBuffer.allocate(Long.BYTES + plaintext.length)
                .putLong(tag)
                .put(plaintext)
                .array();
        applyKeyStream(tag, sealed);
        return UnsafeByteOperations.unsafeWrap(sealed);
    }

    private <T extends MessageLite> @Nullable T decrypt(ByteString sealed, Parser<T> parser) {
        if (sealed.size() < Long.BYTES) {
            return null;
        }
        byte[] content = sealed.toByteArray();
        applyKeyStream(ByteBuffer.wrap(content).getLong(), content);
        try {
            return parser.parseFrom(content, Long.BYTES, content.length - Long.BYTES);
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }

    /** Leaves the tag, which is the first 8 bytes of {@code content}. */
    private void applyKeyStream(long tag, byte[] content) {
        for (int offset = Long.BYTES; offset < content.length; offset += Long.BYTES) {
            long block =
                    keyStream.newHasher().putLong(tag).putInt(offset).hash().asLong();
            for (int i = offset; i < Math.min(offset + Long.BYTES, content.length); i++, block >>>= 8) {
                content[i] ^= (byte) block;
            }
        }
    }

    /** The input of an offer's MAC is longer than 4 bytes, so no MAC reveals a derived key. */
    private static HashFunction deriveKey(HashFunction master, int index) {
        return Hashing.sipHash24(
                master.hashInt(index).asLong(), master.hashInt(index + 1).asLong());
    }
}
