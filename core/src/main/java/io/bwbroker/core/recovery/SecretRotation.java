package io.bwbroker.core.recovery;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.SecretReport;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.core.signalling.SessionTable;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.witness.WitnessReplicator;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Secret;
import io.bwbroker.proto.SecretChange;
import io.bwbroker.proto.Secrets;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/**
 * Adds secrets, and activates the last one once it is durable and the witnesses know its ID. So neither a failover nor an unnoticed rollback
 * can lose a secret that has sealed something.
 */
public final class SecretRotation {
    /** Each takes 16 bytes of a position. */
    public static final int MAX_ROTATION_COUNT = 256;

    private final DomainState state;
    private final LeaderLog log;
    private final ConfigChanges changes;
    private final SessionTable sessions;
    private final WitnessReplicator replicator;
    /** The neighbours that are no witnesses, and have got the present list of secrets in their session. */
    private final Set<String> notifiedIds = new HashSet<>();

    SecretRotation(ConfigChanges changes, SessionTable sessions, WitnessReplicator replicator) {
        this.state = changes.state();
        this.log = changes.log();
        this.changes = changes;
        this.sessions = sessions;
        this.replicator = replicator;
    }

    /**
     * Returns those of {@code values} that {@code secrets} lacks, with their IDs.
     *
     * @throws InvalidInputException if they would exceed {@link #MAX_ROTATION_COUNT}
     */
    public static List<Secret> listNewSecrets(Secrets secrets, List<Secret> values) {
        List<Secret> added = values.stream()
                .filter(value -> secrets.getSecretsList().stream()
                        .noneMatch(known -> known.getHigh() == value.getHigh() && known.getLow() == value.getLow()))
                .distinct()
                .map(Keyring::addId)
                .toList();
        if (secrets.getSecretsCount() - 1 + added.size() > MAX_ROTATION_COUNT) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT, "secrets", "a domain can have at most " + MAX_ROTATION_COUNT + " rotations");
        }
        return added;
    }

    public static ConfigChange createChange(List<Secret> added, List<Long> abandonedIds) {
        return ConfigChange.newBuilder()
                .setAddSecrets(SecretChange.newBuilder()
                        .addAllIds(added.stream().map(Secret::getId).toList())
                        .addAllAbandonedIds(abandonedIds))
                .build();
    }

    public static List<String> formatIds(List<Long> ids) {
        return ids.stream().map(HexFormat.of()::toHexDigits).toList();
    }

    static boolean containsId(Secrets secrets, long id) {
        return secrets.getSecretsList().stream().anyMatch(secret -> secret.getId() == id);
    }

    /**
     * Runs {@code onActive} once the activation of the last new one of {@code values} is appended.
     *
     * @throws InvalidInputException if a secret of the lost state would still be missing, unless {@code abandonsMissing}
     */
    public void addSecrets(String actor, List<Secret> values, boolean abandonsMissing, Runnable onActive) {
        List<Secret> added = listNewSecrets(getSecrets(), values);
        List<Long> missingIds = state.getHeaderView().getRecovery().getMissingSecretIdsList().stream()
                .filter(id -> added.stream().noneMatch(secret -> secret.getId() == id))
                .toList();
        if (!missingIds.isEmpty() && !abandonsMissing) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT,
                    "secrets",
                    "lacks the secrets " + formatIds(missingIds)
                            + ", without which the domain cannot recover what they have signed or sealed");
        }
        if (!added.isEmpty() || !missingIds.isEmpty()) {
            changes.appendSecrets(actor, createChange(added, missingIds), added).markAwaited();
            notifiedIds.clear();
            notifyNeighbours();
        }
        activateLastSecret(onActive);
    }

    public SecretReport createReport() {
        Secrets secrets = getSecrets();
        return new SecretReport(
                secrets.getSecrets(secrets.getActiveIndex()).getId(),
                state.getSecretTable().getMinAcceptedIndex() < secrets.getActiveIndex());
    }

    /** Finishes the rotation of an earlier leader. */
    void resumeRotation() {
        activateLastSecret(() -> {});
    }

    void onNeighbourConnected(String neighbourId) {
        notifiedIds.remove(neighbourId);
    }

    /** A state from before a rotation can verify no other evidence, so every neighbour stores a position. */
    void notifyNeighbours() {
        if (getSecrets().getSecretsCount() > 1) {
            for (String id : sessions.listConnected()) {
                if (sessions.isHeard(id) && !notifiedIds.contains(id) && replicator.sendSinglePosition(id)) {
                    notifiedIds.add(id);
                }
            }
        }
    }

    private void activateLastSecret(Runnable onActive) {
        int secretCount = getSecrets().getSecretsCount();
        if (getSecrets().getActiveIndex() == secretCount - 1) {
            onActive.run();
            return;
        }
        log.runWhenAllDurable(() -> replicator.runWhenPositionStored(() -> {
            // Another call may have added a secret meanwhile, or activated this one.
            if (getSecrets().getSecretsCount() == secretCount && getSecrets().getActiveIndex() < secretCount - 1) {
                log.append(LogRecord.newBuilder().setActivateSecret(true)).markAwaited();
            }
            activateLastSecret(onActive);
        }));
    }

    private Secrets getSecrets() {
        return state.getSecretTable().getSecrets();
    }
}
