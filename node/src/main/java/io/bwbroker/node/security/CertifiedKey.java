package io.bwbroker.node.security;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.Immutable;
import io.bwbroker.node.json.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A certificate and its private key. {@code chain} starts with that certificate, and a node's goes on with its cross-certificates. */
@Immutable
public record CertifiedKey(ImmutableList<X509Certificate> chain, PrivateKey key) {
    /** A node's certificate and four cross-certificates. */
    static final int MAX_CHAIN_LENGTH = 5;

    CertifiedKey(X509Certificate certificate, PrivateKey key) {
        this(ImmutableList.of(certificate), key);
    }

    /** @throws ConfigException if a file is unreadable or invalid, or the key does not match the certificate */
    static CertifiedKey read(Path certificateFile, Path keyFile) {
        List<X509Certificate> chain = Pem.readCertificates(certificateFile);
        PrivateKey key = Pem.readKey(keyFile);
        if (!Signatures.isKeyPair(chain.getFirst(), key)) {
            throw new ConfigException(keyFile, "the key does not match the certificate in " + certificateFile);
        }
        return new CertifiedKey(ImmutableList.copyOf(chain), key);
    }

    public X509Certificate certificate() {
        return chain.getFirst();
    }

    /** Keeps the first of {@code crossCertificates} if they exceed the length of a chain. */
    public CertifiedKey withCrossCertificates(List<X509Certificate> crossCertificates) {
        return new CertifiedKey(
                Stream.concat(Stream.of(certificate()), crossCertificates.stream())
                        .limit(MAX_CHAIN_LENGTH)
                        .collect(ImmutableList.toImmutableList()),
                key);
    }

    String getChainPem() {
        return chain.stream().map(Pem::encodeCertificate).collect(Collectors.joining());
    }

    public String getCertificatePem() {
        return Pem.encodeCertificate(certificate());
    }

    public Instant getExpiry() {
        return certificate().getNotAfter().toInstant();
    }

    /** Returns a signature for {@link Signatures#verify}. */
    public byte[] sign(byte[] data) {
        try {
            return Signatures.sign(key, data);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign with the key of " + this, e);
        }
    }

    public String getKeyPem() {
        return Pem.encodeKey(key);
    }

    /** Replaces each file atomically. {@code keyFile} gets mode 0600. */
    public void write(Path certificateFile, Path keyFile) throws IOException {
        Pem.writeFile(keyFile, getKeyPem(), "rw-------");
        Pem.writeFile(certificateFile, getChainPem(), "rw-r--r--");
    }

    @Override
    public String toString() {
        return certificate().getSubjectX500Principal().getName();
    }
}
