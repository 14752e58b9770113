package io.bwbroker.core.api;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.SignedPublication;
import org.jspecify.annotations.Nullable;

/** Signs this domain's publications with the node's key, and verifies those of others. It is thread-safe, and too slow for the state thread. */
public interface DescriptorSigner {
    /** For a broker without a key. It publishes nothing, and accepts no signature. */
    DescriptorSigner NONE = new DescriptorSigner() {
        @Override
        public @Nullable SignedPublication signPublication(ByteString content, DomainDescriptor own) {
            return null;
        }

        @Override
        public boolean verifyPublication(SignedPublication signed, DomainDescriptor trusted) {
            return false;
        }
    };

    /** Returns null while no CA of {@code own} has issued the node's certificate. */
    @Nullable
    SignedPublication signPublication(ByteString content, DomainDescriptor own);

    /** Returns whether a node of the domain of {@code trusted} has signed, with a certificate that leads to one of its CAs. */
    boolean verifyPublication(SignedPublication signed, DomainDescriptor trusted);
}
