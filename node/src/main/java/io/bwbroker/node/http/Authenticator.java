package io.bwbroker.node.http;

import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.node.http.transport.ApiLimits;
import io.bwbroker.node.http.transport.Exchange;
import io.bwbroker.node.security.AuthorityTokens;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.DomainConfig;
import io.netty.util.AsciiString;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Finds the credential of a bearer token. Timing depends only on a token's length and hash, never on its prefix. */
final class Authenticator {
    private record VerifiedHeader(byte[] value, Credential credential) {}

    private static final String SCHEME_PREFIX = "Bearer ";
    private static final int MAX_VERIFIED_COUNT = 4;

    /** Of a token that the domain's CA has signed. No stored token can have this ID. */
    private static final Credential AUTHORITY =
            Credential.newBuilder().setId("(ca)").build();

    private final Map<String, Credential> credentialsByHash = new HashMap<>();
    private final List<VerifiedHeader> verifiedHeaders = new ArrayList<>();
    private final AuthorityTokens authorityTokens = new AuthorityTokens();
    private final String domainId;
    private final LongSupplier clockMs;
    private @Nullable DomainConfig indexedConfig;

    /** {@code clockMs} decides whether a token has expired. */
    Authenticator(String domainId, LongSupplier clockMs) {
        this.clockMs = clockMs;
        this.domainId = domainId;
    }

    static boolean isBearer(@Nullable AsciiString authorization) {
        return authorization != null
                && authorization.length() <= ApiLimits.MAX_AUTHORIZATION_BYTES
                && authorization.regionMatches(true, 0, SCHEME_PREFIX, 0, SCHEME_PREFIX.length());
    }

    /** {@code authorization} must satisfy {@link #isBearer}. */
    static String parseToken(AsciiString authorization) {
        return authorization.toString(SCHEME_PREFIX.length()).strip();
    }

    /** A new {@code config} drops all cached results. */
    @Nullable
    Credential findCredential(Exchange exchange, DomainConfig config) {
        return findCredential(exchange.getAuthorization(), config);
    }

    @Nullable
    Credential findCredential(@Nullable AsciiString authorization, DomainConfig config) {
        Credential credential = findStoredCredential(authorization, config);
        return credential != null && credential.hasExpiryS() && credential.getExpiryS() <= clockMs.getAsLong() / 1000
                ? null
                : credential;
    }

    private @Nullable Credential findStoredCredential(@Nullable AsciiString authorization, DomainConfig config) {
        if (authorization == null || !isBearer(authorization)) {
            return null;
        }
        if (config != indexedConfig) {
            indexedConfig = config;
            verifiedHeaders.clear();
            credentialsByHash.clear();
            config.getCredentialsList().forEach(entry -> credentialsByHash.put(entry.getTokenSha256(), entry));
        }
        byte[] value = authorization.toByteArray();
        for (VerifiedHeader verified : verifiedHeaders) {
            if (MessageDigest.isEqual(value, verified.value())) {
                return verified.credential();
            }
        }
        String token = parseToken(authorization);
        Credential credential = credentialsByHash.get(Tokens.hashToken(token));
        if (credential == null && AuthorityTokens.hasPrefix(token)) {
            return config.getDirectory().getDomainsList().stream()
                            .anyMatch(domain -> domain.getId().equals(domainId)
                                    && authorityTokens.verifyToken(token, domain, Instant.now()))
                    ? AUTHORITY
                    : null;
        }
        if (credential != null) {
            if (verifiedHeaders.size() == MAX_VERIFIED_COUNT) {
                verifiedHeaders.removeLast();
            }
            verifiedHeaders.addFirst(new VerifiedHeader(value, credential));
        }
        return credential;
    }
}
