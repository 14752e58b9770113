package io.bwbroker.core.signalling;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.ReleaseReceipt;
import io.bwbroker.proto.StateHeader;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and authenticates the receipts that other domains keep for this one. It uses the SIV construction over
 * SipHash-2-4: the tag of the plaintext is also the nonce of the key stream. So it needs no counter, which a rollback
 * would repeat, and costs about as much as the MAC of an offer.
 */
public final class ReceiptSealer {
    static final int MAX_LIST_BYTES = 16 << 10;
    /** Each domain of the longest path seals two release receipts. */
    private static final int MAX_LIST_COUNT = 128;

    private final SipHasher commitTag;
    private final SipHasher releaseTag;
    private final SipHasher keyStream;
    private final SipHasher holdTag;

    public ReceiptSealer(StateHeader header) {
        SipHasher master = new SipHasher(header.getMacKeyHigh(), header.getMacKeyLow());
        commitTag = deriveKey(master, 0);
        releaseTag = deriveKey(master, 2);
        keyStream = deriveKey(master, 4);
        holdTag = deriveKey(master, 6);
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

    /** The result proves no commit. */
    ByteString sealHold(ByteString attempt, CommitReceipt receipt) {
        return seal(holdTag, holdTag.reset().putBytes(attempt).computeHash(), receipt);
    }

    /** Returns null unless this domain has sealed it for a hold of {@code attempt}. */
    public @Nullable CommitReceipt openHold(ByteString attempt, ByteString sealed) {
        CommitReceipt receipt = decrypt(sealed, CommitReceipt.parser());
        return receipt != null && sealHold(attempt, receipt).equals(sealed) ? receipt : null;
    }

    public ByteString sealRelease(ByteString attempt, ReleaseReceipt receipt) {
        return seal(releaseTag, releaseTag.reset().putBytes(attempt).computeHash(), receipt);
    }

    /** Returns an empty receipt unless this domain has sealed it for {@code attempt}. */
    public ReleaseReceipt openRelease(ByteString attempt, ByteString sealed) {
        ReleaseReceipt receipt = decrypt(sealed, ReleaseReceipt.parser());
        return receipt != null && sealRelease(attempt, receipt).equals(sealed)
                ? receipt
                : ReleaseReceipt.getDefaultInstance();
    }

    private ByteString seal(SipHasher tagFunction, long associatedData, MessageLite receipt) {
        byte[] plaintext = receipt.toByteArray();
        long tag =
                tagFunction.reset().putLong(associatedData).putBytes(plaintext).computeHash();
        byte[] sealed = Arrays.copyOf(Longs.toByteArray(tag), Long.BYTES + plaintext.length);
        System.arraycopy(plaintext, 0, sealed, Long.BYTES, plaintext.length);
        applyKeyStream(tag, sealed);
        return UnsafeByteOperations.unsafeWrap(sealed);
    }

    private <T extends MessageLite> @Nullable T decrypt(ByteString sealed, Parser<T> parser) {
        if (sealed.size() < Long.BYTES) {
            return null;
        }
        byte[] content = sealed.toByteArray();
        applyKeyStream(Longs.fromByteArray(content), content);
        try {
            return parser.parseFrom(content, Long.BYTES, content.length - Long.BYTES);
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }

    /** Leaves the tag, which is the first 8 bytes of {@code content}. */
    private void applyKeyStream(long tag, byte[] content) {
        for (int offset = Long.BYTES; offset < content.length; offset += Long.BYTES) {
            long block = keyStream.reset().putLong(tag).putInt(offset).computeHash();
            for (int i = offset; i < Math.min(offset + Long.BYTES, content.length); i++, block >>>= 8) {
                content[i] ^= (byte) block;
            }
        }
    }

    /** The input of an offer's MAC is longer than 4 bytes, so no MAC reveals a derived key. */
    private static SipHasher deriveKey(SipHasher master, int index) {
        return new SipHasher(
                master.reset().putInt(index).computeHash(),
                master.reset().putInt(index + 1).computeHash());
    }
}
