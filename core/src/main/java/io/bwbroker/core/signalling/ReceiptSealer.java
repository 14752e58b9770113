package io.bwbroker.core.signalling;

import com.google.common.hash.HashFunction;
import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.migration.LegacyReceipts;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.ReceiptList;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.OperatorTokens;
import io.bwbroker.proto.ReleaseReceipt;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Secret;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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
    /** A {@code COMMIT} with one such list, and a scan page with a record of two, fit a frame. */
    public static final int MAX_LIST_BYTES = 64 << 10;

    /** Earlier releases reject a {@code HOLD} with a larger receipt. */
    static final int MAX_HOLD_RECEIPT_BYTES = 16 << 10;
    /** Each domain of the longest path seals two release receipts. */
    private static final int MAX_LIST_COUNT = 128;

    /** An offer with all refund tiers, the credit, and the header and tag. */
    private static final int MAX_FIXED_RECEIPT_BYTES = 288;

    private static final int MAX_GROUP_RECEIPT_BYTES = 4 << 10;

    private static final byte VERSION = 1;
    private static final int HEADER_BYTES = 1 + Long.BYTES;
    private static final int TAG_BYTES = 16;
    private static final byte COMMIT_KIND = 0;
    private static final byte HOLD_KIND = 1;
    private static final byte RELEASE_KIND = 2;
    private static final byte DEPOSIT_KIND = 3;
    private static final byte TOKENS_KIND = 4;
    private static final OfferList UNPRICED_OFFER = OfferList.copyOf(List.of(Offer.getDefaultInstance()));

    private final OfferSigner signer;
    private final ByteString key;
    private final HashFunction subjectMac;
    private final HashFunction nonceMac;
    private final HashFunction depositMac;
    private final LegacyReceipts legacyCommits;
    private final LegacyReceipts legacyHolds;
    private final LegacyReceipts legacyReleases;

    public ReceiptSealer(Secret secret) {
        signer = new OfferSigner(secret);
        key = DerivedKey.RECEIPT_CIPHER.deriveBytes(secret);
        subjectMac = DerivedKey.RECEIPT_SUBJECT.createMac(secret);
        nonceMac = DerivedKey.RECEIPT_NONCE.createMac(secret);
        depositMac = DerivedKey.DEPOSIT_ID.createMac(secret);
        HashFunction legacyKeyStream = DerivedKey.LEGACY_KEY_STREAM.createMac(secret);
        legacyCommits = new LegacyReceipts(DerivedKey.LEGACY_COMMIT_TAG.createMac(secret), legacyKeyStream);
        legacyHolds = new LegacyReceipts(DerivedKey.LEGACY_HOLD_TAG.createMac(secret), legacyKeyStream);
        legacyReleases = new LegacyReceipts(DerivedKey.LEGACY_RELEASE_TAG.createMac(secret), legacyKeyStream);
    }

    /** Returns those of {@code receipts} that fit the limits, in order. Only an earlier release or a dishonest domain seals one that does not. */
    public static List<ByteString> limitSize(List<ByteString> receipts) {
        if (receipts.size() <= MAX_LIST_COUNT && ReceiptList.sumContentBytes(receipts) <= MAX_LIST_BYTES) {
            return receipts;
        }
        List<ByteString> kept = new ArrayList<>();
        int freeBytes = MAX_LIST_BYTES;
        for (ByteString receipt : receipts.subList(0, Math.min(receipts.size(), MAX_LIST_COUNT))) {
            if (receipt.size() <= freeBytes) {
                kept.add(receipt);
                freeBytes -= receipt.size();
            }
        }
        return kept;
    }

    /** Returns a bound for the commit receipts of the whole path of {@code local}. Each domain's receipt repeats the replaced attempt. */
    public static long estimateListBytes(LocalAttempt local, Reservation undecided) {
        long domainBytes = MAX_FIXED_RECEIPT_BYTES
                + local.context().getReplacedAttempt().size()
                + local.context().getDisruptionsList().stream()
                        .mapToLong(disruption -> disruption.getSerializedSize() + 3L)
                        .sum();
        return (local.getDomainCount() - 1) * domainBytes
                + ReservationReceipts.reduce(undecided).getSerializedSize()
                + MAX_GROUP_RECEIPT_BYTES;
    }

    /** Returns false for the release receipt that a transit domain has sealed in format version 2, which is shorter than any later one. */
    private static boolean hasVersion(ByteString sealed) {
        return sealed.size() >= HEADER_BYTES + TAG_BYTES && sealed.byteAt(0) == VERSION;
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

    public DepositChunk sealDeposit(DepositChunk chunk) {
        long mac = computeMac(chunk);
        DepositChunk plaintext = DepositChunk.newBuilder()
                .setCompressedContent(DepositCompression.compressContent(chunk.getContent()))
                .build();
        return chunk.toBuilder()
                .setMac(mac)
                .setContent(sealReceipt(DEPOSIT_KIND, mac, plaintext))
                .build();
    }

    /** Returns null unless {@code sealed} is a result of {@link #sealDeposit} in this domain. */
    public @Nullable DepositChunk openDeposit(DepositChunk sealed) {
        DepositChunk plaintext =
                openReceipt(DEPOSIT_KIND, computeMac(sealed), sealed.getContent(), DepositChunk.parser());
        // Format version 4 has sealed the chunk itself.
        return plaintext == null || plaintext.getId() != 0
                ? plaintext
                : DepositChunk.newBuilder()
                        .setId(sealed.getId())
                        .setFirstId(sealed.getFirstId())
                        .setChunkCount(sealed.getChunkCount())
                        .setContent(DepositCompression.decompressContent(plaintext.getCompressedContent()))
                        .build();
    }

    /** Returns whether this domain has sealed a chunk with the ID of {@code sealed}, whose content may be absent. */
    public boolean hasSignedDeposit(DepositChunk sealed) {
        return sealed.getMac() == computeMac(sealed);
    }

    public ByteString sealTokens(OperatorTokens tokens) {
        return sealReceipt(TOKENS_KIND, /* subject= */ 0, tokens);
    }

    /** Returns null unless {@code sealed} is a result of {@link #sealTokens} in this domain. */
    public @Nullable OperatorTokens openTokens(ByteString sealed) {
        return openReceipt(TOKENS_KIND, /* subject= */ 0, sealed, OperatorTokens.parser());
    }

    private long computeMac(DepositChunk chunk) {
        return depositMac
                .newHasher()
                .putLong(chunk.getId())
                .putLong(chunk.getFirstId())
                .putInt(chunk.getChunkCount())
                .hash()
                .asLong();
    }

    private long computeSubject(ByteString attempt) {
        return subjectMac.hashBytes(attempt.toByteArray()).asLong();
    }

    /** The result must stay secret, because it is also the MAC of an offer without a price. */
    private long computeSubject(ByteString attempt, List<Offer> downstreamOffers) {
        OfferList offers = OfferList.copyOf(downstreamOffers);
        long mac = signer.computeMac(attempt, UNPRICED_OFFER, offers);
        return mac ^ signer.computePartsMac(mac, UNPRICED_OFFER, offers);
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
        if (!hasVersion(sealed)) {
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
