package io.bwbroker.cli.console;

import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.node.security.TokenGenerator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Exchanges a one-time key for a session token. The key appears in a terminal, a command line and the browser's
 * history, so it must be worthless once used. Secrets are compared by hash, which leaks nothing through timing.
 */
final class Sessions {
    private final Set<String> tokenHashes = new HashSet<>();
    private String signInKey = TokenGenerator.generateToken();

    synchronized String getSignInKey() {
        return signInKey;
    }

    /** Returns a new session token and replaces the key, if {@code key} is the current one. */
    synchronized Optional<String> redeemKey(String key) {
        if (!Tokens.hashToken(key).equals(Tokens.hashToken(signInKey))) {
            return Optional.empty();
        }
        signInKey = TokenGenerator.generateToken();
        String token = TokenGenerator.generateToken();
        tokenHashes.add(Tokens.hashToken(token));
        return Optional.of(token);
    }

    synchronized void endAll() {
        tokenHashes.clear();
        signInKey = TokenGenerator.generateToken();
    }

    synchronized boolean isValidToken(String token) {
        return tokenHashes.contains(Tokens.hashToken(token));
    }
}
