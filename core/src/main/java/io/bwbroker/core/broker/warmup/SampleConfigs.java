package io.bwbroker.core.broker.warmup;

import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.LinkCapacity;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Terms;
import java.util.Map;
import java.util.TreeMap;

/** Builds directories and configurations from a short description of the links. */
public final class SampleConfigs {
    public static final long CAPACITY_MBPS = 10_000;

    private SampleConfigs() {}

    /**
     * Each link is "a-b", or "a>b" if it is one-way, is named "a.b", and is owned by a. Each domain d has the sites
     * "site-d" and "other-d".
     */
    public static Directory createDirectory(String... links) {
        Map<String, DomainDescriptor.Builder> domains = new TreeMap<>();
        for (String link : links) {
            String a = link.substring(0, 1);
            String b = link.substring(2, 3);
            domains.computeIfAbsent(b, SampleConfigs::createDescriptor);
            domains.computeIfAbsent(a, SampleConfigs::createDescriptor)
                    .addLinks(Link.newBuilder()
                            .setId(a + "." + link.substring(2))
                            .setA(a)
                            .setB(b)
                            .setOneWay(link.contains(">")));
        }
        Directory.Builder directory = Directory.newBuilder();
        domains.values().forEach(directory::addDomains);
        return directory.build();
    }

    /** A feed of 1 Gbps for an hour costs 1100 micros. Access links have ten times {@link #CAPACITY_MBPS}. */
    public static DomainConfig createConfig(DomainDescriptor own, Directory directory) {
        DomainConfig.Builder config = DomainConfig.newBuilder()
                .setDirectory(directory)
                .setTerms(Terms.newBuilder()
                        .setPricing(Pricing.newBuilder().setSetupFeeMicros(100).setMicrosPerGbpsHour(1000))
                        .addRefundTiers(RefundTier.newBuilder().setRefundPercent(100)))
                .addCredentials(Credential.newBuilder().setId("operator").setTokenSha256(Tokens.hashToken("secret")));
        own.getLinksList()
                .forEach(link -> config.addCapacities(
                        LinkCapacity.newBuilder().setId(link.getId()).setCapacityMbps(CAPACITY_MBPS)));
        own.getSitesList()
                .forEach(site -> config.addCapacities(
                        LinkCapacity.newBuilder().setId(site).setCapacityMbps(10 * CAPACITY_MBPS)));
        return config.build();
    }

    private static DomainDescriptor.Builder createDescriptor(String id) {
        return DomainDescriptor.newBuilder()
                .setFormatVersion(1)
                .setId(id)
                .addCaCertificates("pem")
                .addSites("site-" + id)
                .addSites("other-" + id)
                .addNodes(NodeAddress.newBuilder()
                        .setId(id + "-n1")
                        .setHost("localhost")
                        .setApiPort(1)
                        .setPeerPort(2));
    }
}
