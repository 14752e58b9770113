package io.bwbroker.core.signalling;

import com.google.common.hash.HashFunction;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.state.SecretTable;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Secret;
import io.bwbroker.proto.Secrets;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Selects among the keys of the domain's secrets. The active secret seals. A hold keeps the secret of its placement, because the MACs and receipts of
 * other domains cover its vote. The methods that use the accepted secrets need the state thread, and the others are thread-safe.
 */
public final class Keyring {
    /** The keys of one secret. */
    public record Keys(
            long id, OfferSigner signer, ReceiptSealer sealer, HashFunction positionMac, HashFunction secretListMac) {
        Keys(Secret secret) {
            this(
                    secret.getId(),
                    new OfferSigner(secret),
                    new ReceiptSealer(secret),
                    DerivedKey.LOG_POSITION.createMac(secret),
                    DerivedKey.SECRET_LIST.createMac(secret));
        }

        /** Returns {@code opened}, which this secret has sealed, with its {@code hold_secret_id}. */
        public @Nullable CommitReceipt addHoldSecretId(@Nullable CommitReceipt opened) {
            return opened == null || opened.getHoldSecretId() != 0
                    ? opened
                    : opened.toBuilder().setHoldSecretId(id).build();
        }

        private CommitReceipt buildReceipt(CommitReceipt.Builder receipt) {
            return (receipt.getHoldSecretId() == id ? receipt.clearHoldSecretId() : receipt).build();
        }
    }

    private record Snapshot(Secrets secrets, List<Keys> keys) {
        Snapshot(Secrets secrets) {
            this(secrets, secrets.getSecretsList().stream().map(Keys::new).toList());
        }
    }

    private final SecretTable table;
    private volatile Snapshot cached;

    public Keyring(SecretTable table) {
        this.table = table;
        cached = new Snapshot(table.getSecrets());
    }

    /** Returns {@code value} with its ID, which is neither 0 nor that of the first secret. */
    public static Secret addId(Secret value) {
        return value.toBuilder()
                .setId(DerivedKey.SECRET_ID.createMac(value).hashInt(0).asLong() | 2)
                .build();
    }

    public Keys getActiveKeys() {
        Snapshot snapshot = getSnapshot();
        return snapshot.keys.get(snapshot.secrets.getActiveIndex());
    }

    public ReceiptSealer getSealer() {
        return getActiveKeys().sealer;
    }

    public Keys getKeys(LoggedHold hold) {
        return getKeys(hold.getSeq(), hold.getExtension().getSecretId());
    }

    public Keys getKeys(Hold hold) {
        return getKeys(hold.getDecision().getSeq(), hold.getSecretId());
    }

    /** Returns the imported {@code hold} with the secret that {@code receipt} names. */
    public Hold assignSecret(Hold hold, CommitReceipt receipt) {
        return receipt.getHoldSecretId() == getKeys(hold).id
                ? hold
                : hold.toBuilder().setSecretId(receipt.getHoldSecretId()).build();
    }

    public ByteString sealCommit(ByteString attempt, List<Offer> downstreamOffers, CommitReceipt.Builder receipt) {
        Keys keys = getActiveKeys();
        return keys.sealer.sealCommit(attempt, downstreamOffers, keys.buildReceipt(receipt));
    }

    ByteString sealHold(ByteString attempt, CommitReceipt.Builder receipt) {
        Keys keys = getActiveKeys();
        return keys.sealer.sealHold(attempt, keys.buildReceipt(receipt));
    }

    /** Returns the keys of all secrets, newest first. */
    public List<Keys> listKeys() {
        return getSnapshot().keys.reversed();
    }

    /** Returns the keys that can prove something that this domain does not know, newest first. */
    public List<Keys> listAcceptedKeys() {
        return listKeysFrom(table.getMinAcceptedIndex());
    }

    /** As {@link #listAcceptedKeys()}, for a vote or a commit of {@code hold}, which this domain knows. */
    public List<Keys> listAcceptedKeys(Hold hold) {
        return listKeysFrom(Math.min(
                table.getMinAcceptedIndex(),
                SecretTable.findHoldIndex(table.getSecrets(), hold.getDecision().getSeq(), hold.getSecretId())));
    }

    /** Returns the first result of {@code opener} for the accepted keys that is not null. */
    public <T> @Nullable T openWithAcceptedKeys(Function<Keys, @Nullable T> opener) {
        for (Keys keys : listAcceptedKeys()) {
            T opened = opener.apply(keys);
            if (opened != null) {
                return opened;
            }
        }
        return null;
    }

    /** As {@link ReceiptSealer#openDeposit}, with the accepted keys. */
    public @Nullable DepositChunk openDeposit(DepositChunk sealed) {
        return openWithAcceptedKeys(keys -> keys.sealer.openDeposit(sealed));
    }

    /** As {@link ReceiptSealer#hasSignedDeposit}, with the accepted keys. */
    public boolean hasSignedDeposit(DepositChunk sealed) {
        return listAcceptedKeys().stream().anyMatch(keys -> keys.sealer.hasSignedDeposit(sealed));
    }

    private List<Keys> listKeysFrom(int minIndex) {
        List<Keys> keys = getSnapshot().keys;
        return keys.subList(minIndex, keys.size()).reversed();
    }

    private Keys getKeys(long decisionSeq, long secretId) {
        Snapshot snapshot = getSnapshot();
        return snapshot.keys.get(SecretTable.findHoldIndex(snapshot.secrets, decisionSeq, secretId));
    }

    @SuppressWarnings("ReferenceEquality") // Each change replaces the message, and every vote makes this comparison.
    private Snapshot getSnapshot() {
        Secrets secrets = table.getSecrets();
        Snapshot snapshot = cached;
        if (snapshot.secrets != secrets) {
            snapshot = new Snapshot(secrets);
            cached = snapshot;
        }
        return snapshot;
    }
}
