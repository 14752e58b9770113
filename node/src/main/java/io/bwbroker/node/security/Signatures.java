package io.bwbroker.node.security;

import io.bwbroker.proto.DomainDescriptor;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;

/** ECDSA signatures over SHA-256, in DER encoding. */
public final class Signatures {
    static final String ALGORITHM = "SHA256withECDSA";

    private Signatures() {}

    /**
     * Returns whether {@code certificatePem} names a node of {@code domain}, leads to one of that domain's CAs,
     * and has the key that made {@code signature}. Expiry is not checked, so that archived statements stay verifiable.
     */
    public static boolean verify(DomainDescriptor domain, String certificatePem, byte[] data, byte[] signature) {
        try {
            List<X509Certificate> chain = Pem.parseCertificates(certificatePem);
            X509Certificate certificate = chain.getFirst();
            TrustStore.findAnchor(chain, TrustStore.parseAuthorities(domain));
            return PeerName.readClaim(certificate).domain().equals(domain.getId())
                    && verifySignature(certificate, data, signature);
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    static byte[] sign(PrivateKey key, byte[] data) throws GeneralSecurityException {
        Signature signer = Signature.getInstance(ALGORITHM);
        signer.initSign(key);
        signer.update(data);
        return signer.sign();
    }

    static boolean isKeyPair(X509Certificate certificate, PrivateKey key) {
        byte[] data = {};
        try {
            return verifySignature(certificate, data, sign(key, data));
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    static boolean verifySignature(X509Certificate certificate, byte[] data, byte[] signature)
            throws GeneralSecurityException {
        Signature verifier = Signature.getInstance(ALGORITHM);
        verifier.initVerify(certificate.getPublicKey());
        verifier.update(data);
        return verifier.verify(signature);
    }
}
