package io.bwbroker.node.security;

import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainDescriptor;
import java.security.cert.CertificateException;
import java.util.List;

/** 92ab653 exports no serial. A CA that was issued after all the trusted ones still cannot have been retired for them. */
public final class LegacyDescriptors {
    private LegacyDescriptors() {}

    /** Returns {@code change} with {@code adds_only_newer_cas} if that is true. Otherwise it is unset, so that listings omit it. */
    public static ConfigChange compareCas(ConfigChange change, Directory directory) {
        DomainDescriptor descriptor = change.getPutDescriptor();
        boolean addsOnlyNewerCas = descriptor.getSerial() == 0
                && directory.getDomainsList().stream()
                        .anyMatch(imported -> imported.getId().equals(descriptor.getId())
                                && imported.getSerial() == 0
                                && addsOnlyNewerCas(descriptor, imported.getCaCertificatesList()));
        ConfigChange.Builder compared = change.toBuilder().clearAddsOnlyNewerCas();
        return (addsOnlyNewerCas ? compared.setAddsOnlyNewerCas(true) : compared).build();
    }

    private static boolean addsOnlyNewerCas(DomainDescriptor descriptor, List<String> trustedPems) {
        List<String> addedPems = descriptor.getCaCertificatesList().stream()
                .filter(pem -> !trustedPems.contains(pem))
                .toList();
        return !addedPems.isEmpty()
                && addedPems.stream()
                        .allMatch(pem -> trustedPems.stream().allMatch(trusted -> isIssuedAfter(pem, trusted)));
    }

    private static boolean isIssuedAfter(String pem, String otherPem) {
        try {
            return Pem.parseCertificates(pem)
                    .getFirst()
                    .getNotBefore()
                    .toInstant()
                    .isAfter(Pem.parseCertificates(otherPem)
                            .getFirst()
                            .getNotBefore()
                            .toInstant());
        } catch (CertificateException _) {
            return false;
        }
    }
}
