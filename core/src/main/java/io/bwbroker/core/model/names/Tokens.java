package io.bwbroker.core.model.names;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;

/** A domain stores only the hashes of its bearer tokens. */
public final class Tokens {
    private Tokens() {}

    /** Returns the value of {@code Credential.token_sha256} for {@code token}. */
    public static String hashToken(String token) {
        return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
    }
}
