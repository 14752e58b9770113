package io.bwbroker.core.config;

import io.bwbroker.proto.Credential;
import java.util.Locale;

/** Properties of a {@link Credential}. */
public final class Credentials {
    private Credentials() {}

    /** A domain keeps at least one such token, so that its operator is never locked out. */
    public static boolean isPermanentOperatorToken(Credential credential) {
        return credential.getCustomer().isEmpty()
                && credential.getRole() == Credential.Role.FULL
                && !credential.hasExpiryS();
    }

    public static String formatRole(Credential.Role role) {
        return role.name().toLowerCase(Locale.ROOT);
    }
}
