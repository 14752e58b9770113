package io.bwbroker.node.security;

import com.google.errorprone.annotations.Immutable;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The identity of a node, which its certificate states in the URI subject alternative name {@code bwbroker:DOMAIN/NODE}. */
@Immutable
public record PeerName(String domain, String node) {
    private static final Integer URI_NAME_TYPE = 6;
    private static final Pattern URI_PATTERN =
            Pattern.compile("bwbroker:([A-Za-z0-9._:-]{1,128})/([A-Za-z0-9._:-]{1,128})");

    /** Returns the name that {@code certificate} claims, without verifying it. */
    static PeerName readClaim(X509Certificate certificate) throws CertificateException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        if (names != null) {
            for (List<?> name : names) {
                Matcher matcher = URI_PATTERN.matcher(name.get(1).toString());
                if (URI_NAME_TYPE.equals(name.get(0)) && matcher.matches()) {
                    return new PeerName(matcher.group(1), matcher.group(2));
                }
            }
        }
        throw new CertificateException("the certificate has no subject alternative name bwbroker:DOMAIN/NODE");
    }

    String toUri() {
        return "bwbroker:" + this;
    }

    @Override
    public String toString() {
        return domain + "/" + node;
    }
}
