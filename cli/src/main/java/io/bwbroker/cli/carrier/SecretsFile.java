package io.bwbroker.cli.carrier;

import com.google.common.collect.Lists;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.core.recovery.SecretRotation;
import io.bwbroker.node.backup.SecretRoutes;
import io.bwbroker.node.security.Pem;
import io.bwbroker.proto.Secret;
import io.bwbroker.raft.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** The secrets of all rotations, in the carrier's directory. A recovery from before a rotation has no other source for them. */
record SecretsFile(Path path) {
    private static final int SECRET_BYTES = 16;

    SecretsFile(Carrier carrier) {
        this(carrier.getDirectory().getDomain(carrier.readDomain().id()).getSecretsFile());
    }

    /** Returns the empty list if the file does not exist. */
    List<Secret> readSecrets() throws IOException {
        List<Secret> secrets = new ArrayList<>();
        for (String line : Files.exists(path) ? Files.readAllLines(path) : List.<String>of()) {
            Secret secret = SecretRoutes.parseSecret(line.strip());
            if (secret != null) {
                secrets.add(secret);
            } else if (!line.isBlank()) {
                throw new CommandException(path + " has a line that is not 32 hexadecimal digits");
            }
        }
        return secrets;
    }

    List<String> readTexts() throws IOException {
        HexFormat hex = HexFormat.of();
        return Lists.transform(
                readSecrets(), secret -> hex.toHexDigits(secret.getHigh()) + hex.toHexDigits(secret.getLow()));
    }

    /** Appends a random secret durably. */
    void appendSecret() throws IOException {
        List<String> lines = new ArrayList<>(readTexts());
        if (lines.size() >= SecretRotation.MAX_ROTATION_COUNT) {
            throw new CommandException("a domain can have at most " + SecretRotation.MAX_ROTATION_COUNT + " rotations");
        }
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        lines.add(HexFormat.of().formatHex(secret));
        Pem.writeFile(path, String.join("\n", lines) + "\n", "rw-------");
        DurableFiles.syncPath(path.resolveSibling("."));
    }
}
