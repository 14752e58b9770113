package io.bwbroker.node.security;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.ByteString;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainDescriptor;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.LoggerFactory;

/** Decides which node a certificate identifies. Each CA can vouch only for its own domain. It is thread-safe. */
final class TrustStore {
    private static final int MAX_CACHED_CERTIFICATES = 4096;

    @Immutable
    private record Verification(PeerName name, X509Certificate issuer) {}

    /** The CAs of one directory version, parsed when a domain first presents a certificate. */
    private record Authorities(Map<String, DomainDescriptor> descriptors, Map<String, List<X509Certificate>> parsed) {}

    private final String localDomainId;
    /** Keyed by the encoded certificate. An entry saves the signature check, and none of the other checks. */
    private final Map<ByteString, Verification> verifications = new ConcurrentHashMap<>();

    private volatile ImmutableList<X509Certificate> fileAuthorities = ImmutableList.of();
    private volatile Authorities directoryAuthorities = new Authorities(Map.of(), new ConcurrentHashMap<>());

    TrustStore(String localDomainId) {
        this.localDomainId = localDomainId;
    }

    void setFileAuthorities(List<X509Certificate> authorities) {
        fileAuthorities = ImmutableList.copyOf(authorities);
    }

    void setDirectory(Directory directory) {
        Map<String, DomainDescriptor> descriptors = new HashMap<>();
        for (DomainDescriptor descriptor : directory.getDomainsList()) {
            descriptors.put(descriptor.getId(), descriptor);
        }
        directoryAuthorities = new Authorities(descriptors, new ConcurrentHashMap<>());
    }

    PeerName authenticate(List<X509Certificate> chain) throws CertificateException {
        X509Certificate certificate = chain.getFirst();
        ByteString encoding = ByteString.copyFrom(certificate.getEncoded());
        Verification verification = verifications.get(encoding);
        PeerName name = verification == null ? PeerName.readClaim(certificate) : verification.name();
        List<X509Certificate> authorities = getAuthorities(name.domain());
        if (verification == null || !authorities.contains(verification.issuer())) {
            verification = new Verification(name, findAnchor(chain, authorities));
            if (verifications.size() >= MAX_CACHED_CERTIFICATES) {
                verifications.clear();
            }
            verifications.put(encoding, verification);
        }
        certificate.checkValidity();
        verification.issuer().checkValidity();
        return name;
    }

    private List<X509Certificate> getAuthorities(String domainId) {
        List<X509Certificate> authorities = new ArrayList<>();
        if (domainId.equals(localDomainId)) {
            authorities.addAll(fileAuthorities);
        }
        Authorities directory = directoryAuthorities;
        DomainDescriptor descriptor = directory.descriptors().get(domainId);
        if (descriptor != null) {
            authorities.addAll(directory.parsed().computeIfAbsent(domainId, _ -> parseAuthorities(descriptor)));
        }
        return authorities;
    }

    /** Skips an invalid entry, so that one bad descriptor affects only its own domain. */
    static List<X509Certificate> parseAuthorities(DomainDescriptor descriptor) {
        List<X509Certificate> authorities = new ArrayList<>();
        for (String pem : descriptor.getCaCertificatesList()) {
            try {
                authorities.addAll(Pem.parseCertificates(pem));
            } catch (CertificateException e) {
                LoggerFactory.getLogger(TrustStore.class)
                        .warn("Ignoring an invalid CA certificate of domain {}: {}", descriptor.getId(), e.toString());
            }
        }
        return authorities;
    }

    /**
     * Returns the element of {@code authorities} to which {@code chain} leads. Each certificate after the node's is a cross-certificate: an earlier
     * CA has signed it for its successor. It must name the domain, so that no other subordinate of a shared CA can vouch for a node.
     */
    static X509Certificate findAnchor(List<X509Certificate> chain, List<X509Certificate> authorities)
            throws CertificateException {
        String domainId = PeerName.readClaim(chain.getFirst()).domain();
        for (int index = 0; ; index++) {
            try {
                return findIssuer(chain.get(index), authorities);
            } catch (CertificateException e) {
                if (index + 1 >= Math.min(chain.size(), CertifiedKey.MAX_CHAIN_LENGTH)
                        || !PeerName.readClaim(chain.get(index + 1)).domain().equals(domainId)) {
                    throw e;
                }
                findIssuer(chain.get(index), List.of(chain.get(index + 1)));
            }
        }
    }

    /** Returns the element of {@code authorities} that signed {@code certificate}. */
    static X509Certificate findIssuer(X509Certificate certificate, List<X509Certificate> authorities)
            throws CertificateException {
        GeneralSecurityException lastFailure = null;
        for (X509Certificate authority : authorities) {
            if (authority.getBasicConstraints() >= 0
                    && authority.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())) {
                try {
                    certificate.verify(authority.getPublicKey());
                    return authority;
                } catch (GeneralSecurityException e) {
                    lastFailure = e;
                }
            }
        }
        throw new CertificateException(
                "the certificate of " + PeerName.readClaim(certificate)
                        + " was not issued by a trusted CA of its domain",
                lastFailure);
    }
}
