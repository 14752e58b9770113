package io.bwbroker.simulation.federation;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.DescriptorSigner;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.SignedPublication;
import java.nio.charset.StandardCharsets;

/** Replaces signatures with checksums, which are deterministic. The name of a CA stands for its key, and the CA {@code X/2} has a cross-certificate from {@code X}. */
public final class SimulatedSigner implements DescriptorSigner {
    @Override
    public SignedPublication signPublication(ByteString content, DomainDescriptor own) {
        return signWithAuthority(content, own.getCaCertificates(0));
    }

    @Override
    public boolean verifyPublication(SignedPublication signed, DomainDescriptor trusted) {
        String chain = signed.getCertificateChain();
        return signed.equals(signWithAuthority(signed.getContent(), chain))
                && trusted.getCaCertificatesList().stream().anyMatch(ca -> (chain + "/").startsWith(ca + "/"));
    }

    public static SignedPublication signWithAuthority(ByteString content, String authority) {
        return SignedPublication.newBuilder()
                .setContent(content)
                .setCertificateChain(authority)
                .setSignature(ByteString.copyFrom(Hashing.murmur3_128()
                        .newHasher()
                        .putString(authority, StandardCharsets.UTF_8)
                        .putBytes(content.asReadOnlyByteBuffer())
                        .hash()
                        .asBytes()))
                .build();
    }
}
