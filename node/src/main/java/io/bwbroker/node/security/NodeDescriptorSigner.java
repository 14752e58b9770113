package io.bwbroker.node.security;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.DescriptorSigner;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.SignedPublication;
import org.jspecify.annotations.Nullable;

/** Signs publications with the key that {@code identity} has at that time. */
public record NodeDescriptorSigner(NodeIdentity identity) implements DescriptorSigner {
    /** No certificate, statement or TLS handshake starts with it, so none of their signatures passes for that of a publication. */
    private static final ByteString PREFIX = ByteString.copyFromUtf8("bwbroker descriptor\n");

    @Override
    public @Nullable SignedPublication signPublication(ByteString content, DomainDescriptor own) {
        CertifiedKey key = identity.getCertifiedKey();
        SignedPublication signed = SignedPublication.newBuilder()
                .setContent(content)
                .setCertificateChain(key.getChainPem())
                .setSignature(
                        ByteString.copyFrom(key.sign(PREFIX.concat(content).toByteArray())))
                .build();
        return verifyPublication(signed, own) ? signed : null;
    }

    @Override
    public boolean verifyPublication(SignedPublication signed, DomainDescriptor trusted) {
        try {
            return Signatures.verify(
                    trusted,
                    signed.getCertificateChain(),
                    PREFIX.concat(signed.getContent()).toByteArray(),
                    signed.getSignature().toByteArray());
        } catch (RuntimeException _) {
            // The JDK's parsers report some malformed certificates this way, and any domain can send one.
            return false;
        }
    }
}
