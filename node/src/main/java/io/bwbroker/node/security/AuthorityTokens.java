package io.bwbroker.node.security;

import io.bwbroker.proto.DomainDescriptor;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Verifies the short-lived operator tokens that the key of a domain's CA signs, for an operator who has lost every other token. A token is
 * {@code ca.TIME_S.SIGNATURE}. One thread uses an instance.
 */
public final class AuthorityTokens {
    /** In both directions, because the clocks of the command and the node differ. */
    private static final Duration VALIDITY = Duration.ofMinutes(5);

    /** A verification takes about 1 ms of a thread that any caller can reach. */
    private static final int MAX_VERIFICATIONS_PER_S = 10;

    private static final String PREFIX = "ca.";
    private static final Pattern FORMAT = Pattern.compile("ca\\.(\\d{1,12})\\.([A-Za-z0-9_-]{1,256})");

    private String verifiedToken = "";
    private DomainDescriptor verifiedDescriptor = DomainDescriptor.getDefaultInstance();
    private long countedS;
    private int verificationCount;

    static String createToken(CertifiedKey authority, String domainId, Instant now) {
        byte[] signature = authority.sign(createMessage(domainId, now.getEpochSecond()));
        return PREFIX + now.getEpochSecond() + "."
                + Base64.getUrlEncoder().withoutPadding().encodeToString(signature);
    }

    public static boolean hasPrefix(String token) {
        return token.startsWith(PREFIX);
    }

    /** Returns whether a CA in {@code domain} has signed {@code token} for that domain, close to {@code now}. */
    public boolean verifyToken(String token, DomainDescriptor domain, Instant now) {
        Matcher parts = FORMAT.matcher(token);
        if (!parts.matches()
                || Math.abs(Long.parseLong(parts.group(1)) - now.getEpochSecond()) > VALIDITY.toSeconds()) {
            return false;
        }
        if (domain.equals(verifiedDescriptor)
                && MessageDigest.isEqual(
                        token.getBytes(StandardCharsets.UTF_8), verifiedToken.getBytes(StandardCharsets.UTF_8))) {
            return true;
        }
        verificationCount = countedS == now.getEpochSecond() ? verificationCount + 1 : 1;
        countedS = now.getEpochSecond();
        byte[] message = createMessage(domain.getId(), Long.parseLong(parts.group(1)));
        boolean isValid = verificationCount <= MAX_VERIFICATIONS_PER_S
                && TrustStore.parseAuthorities(domain).stream()
                        .anyMatch(authority -> hasSigned(authority, message, parts.group(2)));
        if (isValid) {
            verifiedToken = token;
            verifiedDescriptor = domain;
        }
        return isValid;
    }

    private static boolean hasSigned(X509Certificate authority, byte[] message, String signature) {
        try {
            return Signatures.verifySignature(
                    authority, message, Base64.getUrlDecoder().decode(signature));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            return false;
        }
    }

    /** The message is no DER sequence, so it cannot pass for a certificate that the same key has signed. */
    private static byte[] createMessage(String domainId, long timeS) {
        return ("bwbroker operator token\n" + domainId + "\n" + timeS).getBytes(StandardCharsets.UTF_8);
    }
}
