package io.bwbroker.node.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.bwbroker.node.json.ConfigException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PEM encoding of X.509 certificates and unencrypted PKCS #8 EC keys. */
public final class Pem {
    private static final Pattern KEY_PATTERN =
            Pattern.compile("-----BEGIN PRIVATE KEY-----([A-Za-z0-9+/=\\s]+)-----END PRIVATE KEY-----");

    private Pem() {}

    /** Returns at least one certificate. */
    public static List<X509Certificate> parseCertificates(String pem) throws CertificateException {
        List<X509Certificate> certificates = new ArrayList<>();
        for (Certificate certificate : CertificateFactory.getInstance("X.509")
                .generateCertificates(new ByteArrayInputStream(pem.getBytes(ISO_8859_1)))) {
            certificates.add((X509Certificate) certificate);
        }
        if (certificates.isEmpty()) {
            throw new CertificateException("no certificate found");
        }
        return certificates;
    }

    public static List<X509Certificate> readCertificates(Path file) {
        try {
            return parseCertificates(Files.readString(file, ISO_8859_1));
        } catch (IOException e) {
            throw new ConfigException(file, e);
        } catch (CertificateException e) {
            throw new ConfigException(file, "must contain PEM certificates: " + e.getMessage());
        }
    }

    static PrivateKey readKey(Path file) {
        try {
            Matcher matcher = KEY_PATTERN.matcher(Files.readString(file, ISO_8859_1));
            if (!matcher.find()) {
                throw new ConfigException(file, "must contain an unencrypted PKCS #8 key (BEGIN PRIVATE KEY)");
            }
            return KeyFactory.getInstance("EC")
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
        } catch (IOException e) {
            throw new ConfigException(file, e);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new ConfigException(file, "must contain an EC key: " + e.getMessage());
        }
    }

    public static String encodeCertificate(X509Certificate certificate) {
        try {
            return encodeBlock("CERTIFICATE", certificate.getEncoded());
        } catch (CertificateEncodingException e) {
            throw new IllegalStateException("a parsed certificate has no encoding", e);
        }
    }

    static String encodeKey(PrivateKey key) {
        return encodeBlock("PRIVATE KEY", key.getEncoded());
    }

    /** Replaces {@code file} atomically with a file that has {@code permissions}, such as {@code rw-------}. */
    public static void writeFile(Path file, String pem, String permissions) throws IOException {
        Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".pem", ".tmp");
        try {
            Files.writeString(temporaryFile, pem, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private static String encodeBlock(String label, byte[] content) {
        String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
        return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
    }
}
