package io.bwbroker.node.security;

import io.bwbroker.node.json.ConfigException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** The CA of one domain. It is thread-safe, and only tools use it: a running node never loads it or its key. */
public final class CertificateAuthority {
    private static final Duration CA_LIFETIME = Duration.ofDays(3650);
    /** With the backdating, this is below the 825 days that Apple's TLS clients accept. */
    private static final Duration NODE_LIFETIME = Duration.ofDays(730);
    /** Lets a peer whose clock is behind accept a new certificate. */
    private static final Duration BACKDATING = Duration.ofDays(60);

    private static final int MAX_ATTRIBUTE_LENGTH = 64;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final CertifiedKey authority;

    private CertificateAuthority(CertifiedKey authority) {
        this.authority = authority;
    }

    public static CertificateAuthority create(String domainId) {
        try {
            KeyPair keys = generateKeyPair();
            // The suffix distinguishes the old and the new CA of a domain during a rotation.
            X500Name name = createName(domainId, "bwbroker CA " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
            X509v3CertificateBuilder builder = createAuthorityBuilder(name, name, keys.getPublic());
            return new CertificateAuthority(
                    new CertifiedKey(signCertificate(builder, keys.getPrivate()), keys.getPrivate()));
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot create the CA of domain " + domainId, e);
        }
    }

    /** @throws ConfigException if the files do not hold a CA certificate and its key */
    public static CertificateAuthority read(Path certificateFile, Path keyFile) {
        CertifiedKey authority = CertifiedKey.read(certificateFile, keyFile);
        if (authority.certificate().getBasicConstraints() < 0) {
            throw new ConfigException(certificateFile, "is not a CA certificate");
        }
        // The further certificates of the file are other trusted CAs.
        return new CertificateAuthority(new CertifiedKey(authority.certificate(), authority.key()));
    }

    /** {@code keyFile} gets mode 0600. */
    public void write(Path certificateFile, Path keyFile) throws IOException {
        authority.write(certificateFile, keyFile);
    }

    public String getCertificatePem() {
        return authority.getCertificatePem();
    }

    /** Returns an operator token that the nodes of {@code domainId} accept for a few minutes around {@code now}. */
    public String createOperatorToken(String domainId, Instant now) {
        return AuthorityTokens.createToken(authority, domainId, now);
    }

    /** Creates a key, and a certificate for both the API and the peer port. {@code host} is an IP address or DNS name. */
    public CertifiedKey issueNodeCertificate(String domainId, String nodeId, String host) {
        return issueNodeCertificate(new PeerName(domainId, nodeId), host, Instant.now());
    }

    CertifiedKey issueNodeCertificate(PeerName name, String host, Instant issueTime) {
        try {
            KeyPair keys = generateKeyPair();
            GeneralName[] alternativeNames = {
                new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host),
                new GeneralName(GeneralName.uniformResourceIdentifier, name.toUri())
            };
            KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            X509v3CertificateBuilder builder = createBuilder(
                            getSubject(),
                            createName(name.domain(), name.node()),
                            keys.getPublic(),
                            issueTime,
                            NODE_LIFETIME)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(alternativeNames));
            return new CertifiedKey(issueCertificate(builder), keys.getPrivate());
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot issue the certificate of node " + name, e);
        }
    }

    /** Returns, in PEM, the certificate with which whoever trusts only this CA accepts the nodes of {@code successor}. */
    public String issueCrossCertificate(String domainId, CertificateAuthority successor) {
        try {
            GeneralName name =
                    new GeneralName(GeneralName.uniformResourceIdentifier, new PeerName(domainId, "ca").toUri());
            return Pem.encodeCertificate(issueCertificate(createAuthorityBuilder(
                            getSubject(),
                            successor.getSubject(),
                            successor.authority.certificate().getPublicKey())
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(name))));
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot issue the cross-certificate of domain " + domainId, e);
        }
    }

    private X500Name getSubject() {
        return X500Name.getInstance(
                authority.certificate().getSubjectX500Principal().getEncoded());
    }

    private X509Certificate issueCertificate(X509v3CertificateBuilder builder)
            throws GeneralSecurityException, IOException, OperatorCreationException {
        builder.addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                        .createAuthorityKeyIdentifier(authority.certificate().getPublicKey()));
        return signCertificate(builder, authority.key());
    }

    /** The path length has no limit, because each later CA adds a cross-certificate. */
    private static X509v3CertificateBuilder createAuthorityBuilder(X500Name issuer, X500Name subject, PublicKey key)
            throws GeneralSecurityException, IOException {
        return createBuilder(issuer, subject, key, Instant.now(), CA_LIFETIME)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(true))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    /** The subject is only for display, so it can be truncated to the length that X.509 allows. */
    private static X500Name createName(String organization, String commonName) {
        return new X500NameBuilder()
                .addRDN(BCStyle.O, truncateAttribute(organization))
                .addRDN(BCStyle.CN, truncateAttribute(commonName))
                .build();
    }

    private static String truncateAttribute(String value) {
        return value.substring(0, Math.min(value.length(), MAX_ATTRIBUTE_LENGTH));
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, PublicKey key, Instant issueTime, Duration lifetime)
            throws GeneralSecurityException, IOException {
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM).add(BigInteger.ONE),
                        Date.from(issueTime.minus(BACKDATING)),
                        Date.from(issueTime.plus(lifetime)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(builder.build(new JcaContentSignerBuilder(Signatures.ALGORITHM).build(issuerKey)));
    }
}
