package io.bwbroker.cli.carrier;

import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.node.backup.Backup;
import io.bwbroker.node.json.ProtoJson;
import io.bwbroker.node.security.TokenGenerator;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.DomainConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Gives a restored domain a valid operator token in cluster.json, without making a revoked one valid again. */
record RestoredTokens(Carrier carrier, Backup backup, Instant now) {
    void updateTokens(Path bootstrapFile) throws IOException {
        if (getConfig().getCredentialsList().stream()
                .map(Credential::getTokenSha256)
                .noneMatch(readTokenHash()::equals)) {
            if (listIssuedCredentials(bootstrapFile).stream()
                    .map(Credential::getTokenSha256)
                    .anyMatch(readTokenHash()::equals)) {
                TokenCommand.writeTokens(
                        carrier,
                        TokenGenerator.generateToken(),
                        carrier.readDomain().customerTokens());
                System.out.println(
                        "The operator token in cluster.json was revoked before the backup, so that file now has a new one.");
            }
            changeConfig(ConfigChange.newBuilder()
                    .setAddCredential(Credential.newBuilder()
                            .setId("operator-restored-" + now.getEpochSecond())
                            .setTokenSha256(readTokenHash())));
        }
        revokeReplacedTokens();
    }

    private void revokeReplacedTokens() throws IOException {
        Path file = carrier.getFiles().getReplacedTokensFile();
        Set<String> replacedHashes = new HashSet<>(Files.exists(file) ? Files.readAllLines(file) : List.of());
        // A rotation may have been interrupted before it wrote cluster.json.
        replacedHashes.remove(readTokenHash());
        for (Credential credential : getConfig().getCredentialsList()) {
            if (replacedHashes.contains(credential.getTokenSha256())) {
                changeConfig(ConfigChange.newBuilder().setRevokeCredential(credential.getId()));
                System.out.println("Revoked " + credential.getId() + ", which was rotated after the backup.");
            }
        }
    }

    /** Returns every token that was issued before the backup, revoked or not. */
    private List<Credential> listIssuedCredentials(Path bootstrapFile) {
        List<Credential> credentials = new ArrayList<>();
        if (Files.exists(bootstrapFile)) {
            credentials.addAll(
                    ProtoJson.read(bootstrapFile, DomainConfig.newBuilder()).getCredentialsList());
        }
        backup.readHistory(history -> history.scanConfigChanges(
                0, entry -> credentials.add(entry.getChange().getAddCredential())));
        return credentials;
    }

    private String readTokenHash() {
        return Tokens.hashToken(carrier.readDomain().operatorToken());
    }

    private DomainConfig getConfig() {
        return backup.getState().getConfig().getMessage();
    }

    private void changeConfig(ConfigChange.Builder change) {
        backup.changeConfig(change.build(), now);
    }
}
