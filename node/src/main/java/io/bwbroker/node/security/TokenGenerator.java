package io.bwbroker.node.security;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Creates bearer tokens. They are hexadecimal, so none looks like a command-line option. */
public final class TokenGenerator {
    private static final int TOKEN_BYTES = 24;
    private static final SecureRandom RANDOM = new SecureRandom();

    private TokenGenerator() {}

    public static String generateToken() {
        byte[] bytes = new byte[TOKEN_BYTES];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
