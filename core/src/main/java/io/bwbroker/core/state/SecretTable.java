package io.bwbroker.core.state;

import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Deposit;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Secret;
import io.bwbroker.proto.SecretChange;
import io.bwbroker.proto.Secrets;
import io.bwbroker.proto.StateHeader;
import java.util.List;

/** The domain's secrets. A rotation adds one, and activates it in a later entry. See docs/internals/recovery.md. */
public final class SecretTable {
    public static final long FIRST_ID = 1;

    private final StateHeader.Builder header;
    private volatile Secrets secrets;

    SecretTable(StateHeader.Builder header) {
        this.header = header;
        secrets = createFirstSecrets();
    }

    /** Any thread may call it. */
    public Secrets getSecrets() {
        return secrets;
    }

    /** Returns the index of the secret with {@code secretId}, or without one of the secret that was active at {@code decisionSeq}. */
    public static int findHoldIndex(Secrets secrets, long decisionSeq, long secretId) {
        for (int index = secrets.getSecretsCount() - 1; index > 0; index--) {
            Secret secret = secrets.getSecrets(index);
            if (secretId != 0
                    ? secret.getId() == secretId
                    : index <= secrets.getActiveIndex() && secret.getFirstDecisionSeq() <= decisionSeq) {
                return index;
            }
        }
        return 0;
    }

    /** Returns the index of the oldest secret that can prove something that this domain does not know. */
    public int getMinAcceptedIndex() {
        return mayLackRecords() ? header.getLostSecretIndex() : secrets.getActiveIndex();
    }

    /** Returns {@code deposit} with the secret of each hold that a recovery imports from it, since their seqs then mean nothing. */
    Deposit addSecretIds(Deposit deposit) {
        if (secrets.getSecretsCount() == 1 || deposit.getIsolatedReleasesCount() == 0) {
            return deposit;
        }
        Deposit.Builder result = deposit.toBuilder();
        for (int i = 0; i < result.getIsolatedReleasesCount(); i++) {
            Hold.Builder hold = result.getIsolatedReleasesBuilder(i).getHoldBuilder();
            hold.setSecretId(
                    secrets.getSecrets(findHoldIndex(secrets, hold.getDecision().getSeq(), hold.getSecretId()))
                            .getId());
        }
        return result.build();
    }

    /** Follows the header. */
    void load(KeyValueStore store) {
        Secrets stored = store.get(Table.SECRETS.getFirstKey(), Secrets.parser());
        secrets = stored == null ? createFirstSecrets() : stored;
    }

    /** Follows the header. */
    void applyBootstrap(Transaction transaction) {
        setSecrets(createFirstSecrets(), transaction);
    }

    void applyAddition(SecretChange change, List<Secret> added, Transaction transaction) {
        putSecrets(
                secrets.toBuilder().addAllSecrets(added).addAllAbandonedIds(change.getAbandonedIdsList()), transaction);
        if (header.hasRecovery()) {
            List<Long> missingIds = header.getRecovery().getMissingSecretIdsList().stream()
                    .filter(id -> !change.getIdsList().contains(id)
                            && !change.getAbandonedIdsList().contains(id))
                    .toList();
            header.setRecovery(
                    header.getRecovery().toBuilder().clearMissingSecretIds().addAllMissingSecretIds(missingIds));
        }
    }

    void applyActivation(Transaction transaction) {
        Secrets.Builder changed = secrets.toBuilder().setActiveIndex(secrets.getSecretsCount() - 1);
        for (int index = secrets.getActiveIndex() + 1; index < secrets.getSecretsCount(); index++) {
            changed.getSecretsBuilder(index).setFirstDecisionSeq(header.getDecisionCount() + 1);
        }
        putSecrets(changed, transaction);
        Secret active = secrets.getSecretsList().getLast();
        header.setMacKeyHigh(active.getHigh()).setMacKeyLow(active.getLow());
    }

    /**
     * Precedes a record that starts a recovery or the wait after a restart. A recovery drops the holds that this domain has originated, and
     * still needs their receipts.
     */
    void markLossStart(HoldTable holds) {
        if (!mayLackRecords()) {
            header.setLostSecretIndex(holds.getLoggedHolds().stream()
                    .filter(hold -> hold.getUpstreamDomain().isEmpty())
                    .mapToLong(LoggedHold::getSeq)
                    .mapToInt(seq -> findHoldIndex(secrets, seq, /* secretId= */ 0))
                    .reduce(secrets.getActiveIndex(), Math::min));
        }
    }

    private boolean mayLackRecords() {
        return header.hasRecovery() || header.hasUnverifiedStart();
    }

    private Secrets createFirstSecrets() {
        return Secrets.newBuilder()
                .addSecrets(Secret.newBuilder()
                        .setHigh(header.getMacKeyHigh())
                        .setLow(header.getMacKeyLow())
                        .setId(FIRST_ID))
                .build();
    }

    private void putSecrets(Secrets.Builder changed, Transaction transaction) {
        setSecrets(changed.build(), transaction);
        transaction.put(Table.SECRETS.getFirstKey(), secrets);
    }

    private void setSecrets(Secrets changed, Transaction transaction) {
        Secrets previous = secrets;
        secrets = changed;
        transaction.onRollback(() -> secrets = previous);
    }
}
