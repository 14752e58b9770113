package io.bwbroker.node.security;

import com.google.errorprone.annotations.Immutable;
import io.bwbroker.node.json.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;

/** A certificate and its private key. */
@Immutable
public record CertifiedKey(X509Certificate certificate, PrivateKey key) {
    /** @throws ConfigException if a file is unreadable or invalid, or the key does not match the certificate */
    static CertifiedKey read(Path certificateFile, Path keyFile) {
        X509Certificate certificate = Pem.readCertificates(certificateFile).getFirst();
        PrivateKey key = Pem.readKey(keyFile);
        if (!Signatures.isKeyPair(certificate, key)) {
            throw new ConfigException(keyFile, "the key does not match the certificate in " + certificateFile);
        }
        return new CertifiedKey(certificate, key);
    }

    public String getCertificatePem() {
        return Pem.encodeCertificate(certificate);
    }

    public Instant getExpiry() {
        return certificate.getNotAfter().toInstant();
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
        Pem.writeFile(certificateFile, getCertificatePem(), "rw-r--r--");
    }

    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }
}
