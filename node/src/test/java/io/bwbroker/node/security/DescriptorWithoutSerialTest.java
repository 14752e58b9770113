package io.bwbroker.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.NodeAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A carrier on 92ab653 exports no serial, so the CAs' issue times order its descriptors. */
class DescriptorWithoutSerialTest {
    @Test
    void addsOnlyCaThatIsNewerThanTheTrustedOnes() throws InterruptedException {
        String oldPem = createCaPem();
        // A certificate has its times in seconds.
        Thread.sleep(1_100);
        String newPem = createCaPem();
        DomainDescriptor staged = createDescriptor("b", List.of(oldPem, newPem));

        assertThat(importDescriptor(oldPem, staged).getDirectory().getDomainsList())
                .contains(staged);
        assertThatThrownBy(() -> importDescriptor(newPem, staged)).hasMessageContaining("adds a CA");
    }

    private static DomainConfig importDescriptor(String trustedPem, DomainDescriptor descriptor) {
        DomainConfig config = DomainConfig.newBuilder()
                .setDirectory(Directory.newBuilder()
                        .addDomains(createDescriptor("a", List.of("own")))
                        .addDomains(createDescriptor("b", List.of(trustedPem))))
                .build();
        return ConfigValidator.validateChange(
                "a",
                config,
                LegacyDescriptors.compareCas(
                        ConfigChange.newBuilder().setPutDescriptor(descriptor).build(), config.getDirectory()));
    }

    private static String createCaPem() {
        return CertificateAuthority.create("b").getCertificatePem();
    }

    private static DomainDescriptor createDescriptor(String domainId, List<String> pems) {
        return DomainDescriptor.newBuilder()
                .setFormatVersion(ConfigValidator.DESCRIPTOR_FORMAT_VERSION)
                .setId(domainId)
                .addAllCaCertificates(pems)
                .addNodes(NodeAddress.newBuilder()
                        .setId("n1")
                        .setHost("host")
                        .setApiPort(1)
                        .setPeerPort(2))
                .build();
    }
}
