package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.config.Credentials;
import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.LogCounters;
import io.bwbroker.proto.OperatorTokens;
import java.util.ArrayList;
import java.util.List;

/** Puts the operator tokens into the log position, and takes them back after a rollback, because only an operator can end the suspension. */
record OperatorTokenRecovery(ConfigChanges changes, Keyring keyring) {
    private static final String ACTOR = "(recovery)";

    ByteString sealTokens() {
        return keyring.getSealer()
                .sealTokens(OperatorTokens.newBuilder()
                        .addAllCredentials(listOperatorTokens())
                        .build());
    }

    /** Makes the operator tokens those of the lost {@code position}. A change that the operator has made since then stands. */
    void importTokens(LogCounters position) {
        OperatorTokens tokens =
                keyring.openWithAcceptedKeys(keys -> keys.sealer().openTokens(position.getOperatorTokens()));
        if (tokens == null) {
            return;
        }
        List<Credential> expected = new ArrayList<>(tokens.getCredentialsList());
        for (long seq = changes.state().getHeaderView().getConfigChangeCount(); seq > 0; seq--) {
            ConfigChangeEntry entry =
                    changes.log().find(Table.CONFIG_CHANGE.createKey(seq), ConfigChangeEntry.parser());
            if (entry == null) {
                // It is not durable yet, so its call has no answer.
                continue;
            }
            if (entry.getTimeMs() <= position.getConfigChangeTimeMs()) {
                break;
            }
            ConfigChange change =
                    entry.getActor().equals(ACTOR) ? ConfigChange.getDefaultInstance() : entry.getChange();
            if (change.hasAddCredential()
                    && change.getAddCredential().getCustomer().isEmpty()) {
                return;
            }
            expected.removeIf(token -> token.getId().equals(change.getRevokeCredential()));
        }
        if (expected.stream().anyMatch(Credentials::isPermanentOperatorToken)
                && !expected.equals(listOperatorTokens())) {
            changes.log().appendAtomically(() -> replaceTokens(expected));
        }
    }

    private void replaceTokens(List<Credential> expected) {
        // The last operator token cannot be revoked, and an expected one may have its ID. Nobody knows this token.
        String secret = changes.environment().createSecret() + "-"
                + changes.environment().createSecret();
        Credential placeholder = Credential.newBuilder()
                .setId("recovery-" + changes.state().getHeaderView().getEpoch())
                .setTokenSha256(Tokens.hashToken(secret))
                .build();
        List<Credential> obsolete = listTokens().stream()
                .filter(token -> !expected.contains(token)
                        && (token.getCustomer().isEmpty()
                                || expected.stream()
                                        .anyMatch(other -> other.getId().equals(token.getId())
                                                || other.getTokenSha256().equals(token.getTokenSha256()))))
                .toList();
        addToken(placeholder);
        obsolete.forEach(this::revokeToken);
        expected.stream().filter(token -> !listTokens().contains(token)).forEach(this::addToken);
        revokeToken(placeholder);
    }

    private void addToken(Credential token) {
        changes.appendRecovered(
                ACTOR, ConfigChange.newBuilder().setAddCredential(token).build());
    }

    private void revokeToken(Credential token) {
        changes.appendRecovered(
                ACTOR,
                ConfigChange.newBuilder().setRevokeCredential(token.getId()).build());
    }

    private List<Credential> listOperatorTokens() {
        return listTokens().stream()
                .filter(token -> token.getCustomer().isEmpty())
                .toList();
    }

    private List<Credential> listTokens() {
        return changes.state().getConfig().getMessage().getCredentialsList();
    }
}
