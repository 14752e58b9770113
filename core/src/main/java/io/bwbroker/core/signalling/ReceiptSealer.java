package io.bwbroker.core.signalling;

import com.google.common.hash.HashFunction;
import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.ReceiptList;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.ReleaseReceipt;
import io.bwbroker.proto.StateHeader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.engines.AsconAEAD128;
import org.bouncycastle.crypto.modes.AEADCipher;
import org.bouncycastle.crypto.params.AEADParameters;
import org.bouncycastle.crypto.params.KeyParameter;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and authenticates the receipts that other domains keep for this one, with Ascon-AEAD128 (NIST SP 800-232).
 * A rollback would repeat a counter, so the nonce consists of two MACs: that of the subject, which the reader must know, and
 * that of the content. A receipt is the version byte, the second MAC, and the ciphertext with its tag.
 */
@Immutable
public final class ReceiptSealer {
    static final int MAX_LIST_BYTES = 16 << 10;
    /** Each domain of the longest path seals two release receipts. */
    private static final int MAX_LIST_COUNT = 128;

    private static final byte VERSION = 1;
    private static final int HEADER_BYTES = 1 + Long.BYTES;
    private static final int TAG_BYTES = 16;
    private static final byte COMMIT_KIND = 0;
    private static final byte HOLD_KIND = 1;
    private static final byte RELEASE_KIND = 2;
    private static final OfferList UNPRICED_OFFER = OfferList.copyOf(List.of(Offer.getDefaultInstance()));

    private final OfferSigner signer;
    private final ByteString key;
    private final HashFunction subjectMac;
    private final HashFunction nonceMac;
    private final LegacyReceipts legacyCommits;
    private final LegacyReceipts legacyHolds;
    private final LegacyReceipts legacyReleases;

    public ReceiptSealer(StateHeader header) {
        signer = new OfferSigner(header);
        key = DerivedKey.RECEIPT_CIPHER.deriveBytes(header);
        subjectMac = DerivedKey.RECEIPT_SUBJECT.createMac(header);
        nonceMac = DerivedKey.RECEIPT_NONCE.createMac(header);
        legacyCommits = new LegacyReceipts(DerivedKey.LEGACY_COMMIT_TAG, header);
        legacyHolds = new LegacyReceipts(DerivedKey.LEGACY_HOLD_TAG, header);
        legacyReleases = new LegacyReceipts(DerivedKey.LEGACY_RELEASE_TAG, header);
    }

    /** Returns {@code receipts}, which come from a neighbour, or none of them if they exceed what honest domains send. */
    public static ReceiptList limitSize(List<ByteString> receipts) {
        ReceiptList list = ReceiptList.copyOf(receipts);
        return list.getContentBytes() <= MAX_LIST_BYTES && list.size() <= MAX_LIST_COUNT ? list : ReceiptList.EMPTY;
    }

    public ByteString sealCommit(ByteString attempt, List<Offer> downstreamOffers, CommitReceipt receipt) {
        return sealReceipt(COMMIT_KIND, computeSubject(attempt, downstreamOffers), receipt);
    }

    /** Returns null unless this domain has sealed it for a commit of {@code attempt} with {@code downstreamOffers}. */
    public @Nullable CommitReceipt openCommit(ByteString attempt, List<Offer> downstreamOffers, ByteString sealed) {
        CommitReceipt receipt =
                openReceipt(COMMIT_KIND, computeSubject(attempt, downstreamOffers), sealed, CommitReceipt.parser());
        return receipt != null
                ? receipt
                : legacyCommits.openReceipt(
                        sealed,
                        CommitReceipt.parser(),
                        legacy -> signer.computeMac(attempt, legacy.getOffer(), downstreamOffers));
    }

    /** The result proves no commit. */
    ByteString sealHold(ByteString attempt, CommitReceipt receipt) {
        return sealReceipt(HOLD_KIND, computeSubject(attempt), receipt);
    }

    /** Returns null unless this domain has sealed it for a hold of {@code attempt}. */
    public @Nullable CommitReceipt openHold(ByteString attempt, ByteString sealed) {
        CommitReceipt receipt = openReceipt(HOLD_KIND, computeSubject(attempt), sealed, CommitReceipt.parser());
        return receipt != null ? receipt : legacyHolds.openReceipt(sealed, CommitReceipt.parser(), attempt);
    }

    public ByteString sealRelease(ByteString attempt, ReleaseReceipt receipt) {
        return sealReceipt(RELEASE_KIND, computeSubject(attempt), receipt);
    }

    /** Returns an empty receipt unless this domain has sealed it for {@code attempt}. */
    public ReleaseReceipt openRelease(ByteString attempt, ByteString sealed) {
        ReleaseReceipt receipt = openReceipt(RELEASE_KIND, computeSubject(attempt), sealed, ReleaseReceipt.parser());
        return receipt != null
                ? receipt
                : Objects.requireNonNullElse(
                        legacyReleases.openReceipt(sealed, ReleaseReceipt.parser(), attempt),
                        ReleaseReceipt.getDefaultInstance());
    }

    private long computeSubject(ByteString attempt) {
        return subjectMac.hashBytes(attempt.toByteArray()).asLong();
    }

    /** The result must stay secret, because it is also the MAC of an offer without a price. */
    private long computeSubject(ByteString attempt, List<Offer> downstreamOffers) {
        return signer.computeMac(attempt, UNPRICED_OFFER, OfferList.copyOf(downstreamOffers));
    }

    private ByteString sealReceipt(byte kind, long subject, MessageLite receipt) {
        byte[] plaintext = receipt.toByteArray();
        long contentMac = nonceMac.newHasher()
                .putLong(subject)
                .putBytes(plaintext)
                .putByte(kind)
                .hash()
                .asLong();
        byte[] sealed = ByteBuffer.allocate(HEADER_BYTES + plaintext.length + TAG_BYTES)
                .put(VERSION)
                .putLong(contentMac)
                .array();
        AEADCipher cipher = createCipher(true, kind, subject, contentMac);
        try {
            cipher.doFinal(
                    sealed, HEADER_BYTES + cipher.processBytes(plaintext, 0, plaintext.length, sealed, HEADER_BYTES));
        } catch (InvalidCipherTextException e) {
            throw new IllegalStateException("cannot encrypt a receipt of kind=" + kind, e);
        }
        return UnsafeByteOperations.unsafeWrap(sealed);
    }

    private <T extends MessageLite> @Nullable T openReceipt(
            byte kind, long subject, ByteString sealed, Parser<T> parser) {
        if (sealed.size() < HEADER_BYTES + TAG_BYTES || sealed.byteAt(0) != VERSION) {
            return null;
        }
        byte[] content = sealed.toByteArray();
        byte[] plaintext = new byte[content.length - HEADER_BYTES - TAG_BYTES];
        AEADCipher cipher =
                createCipher(false, kind, subject, ByteBuffer.wrap(content).getLong(1));
        try {
            cipher.doFinal(
                    plaintext, cipher.processBytes(content, HEADER_BYTES, content.length - HEADER_BYTES, plaintext, 0));
            return parser.parseFrom(plaintext);
        } catch (InvalidCipherTextException _) {
            // A list holds the receipts of other domains too.
            return null;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("an authentic receipt of kind=" + kind + " is malformed", e);
        }
    }

    private AEADCipher createCipher(boolean encrypts, byte kind, long subject, long contentMac) {
        byte[] nonce = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(subject)
                .putLong(contentMac)
                .array();
        AEADCipher cipher = new AsconAEAD128();
        cipher.init(
                encrypts,
                new AEADParameters(
                        new KeyParameter(key.toByteArray()), TAG_BYTES * Byte.SIZE, nonce, new byte[] {VERSION, kind}));
        return cipher;
    }
}
