package io.bwbroker.simulation.federation;

import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.LinkCapacity;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Terms;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Builds the configurations of a federation. Every domain has the two sites of {@link #getSource} and {@link #getDestination}. */
public final class FederationSpec {
    private static final long SITE_CAPACITY_MBPS = 1_000_000_000;

    private final Map<String, DomainDescriptor.Builder> descriptors = new LinkedHashMap<>();
    private final Map<String, DomainConfig.Builder> configs = new LinkedHashMap<>();
    private final Map<String, Set<String>> neighbours = new LinkedHashMap<>();
    private final Set<String> newcomerIds = new LinkedHashSet<>();
    private final Map<String, Link> links = new LinkedHashMap<>();

    /** Returns the domains d0, d1, ... in a line. Link l{i} joins d{i} and d{i+1}, and belongs to d{i+1}. */
    public static FederationSpec createChain(int domainCount, int nodeCount, long capacityMbps) {
        FederationSpec spec = new FederationSpec();
        for (int i = 0; i < domainCount; i++) {
            spec.addDomain("d" + i, nodeCount);
            if (i > 0) {
                spec.addLink("l" + (i - 1), "d" + i, "d" + (i - 1), capacityMbps);
            }
        }
        return spec;
    }

    public static String getSource(String domainId) {
        return domainId + "-source";
    }

    public static String getDestination(String domainId) {
        return domainId + "-destination";
    }

    /** Each domain gets prices that differ from those of every other. */
    public FederationSpec addDomain(String id, int nodeCount) {
        DomainDescriptor.Builder descriptor = DomainDescriptor.newBuilder()
                .setFormatVersion(ConfigValidator.DESCRIPTOR_FORMAT_VERSION)
                .setId(id)
                .setCurrency("USD")
                .addCaCertificates("ca-" + id)
                .addSites(getSource(id))
                .addSites(getDestination(id));
        for (int i = 0; i < nodeCount; i++) {
            descriptor.addNodes(NodeAddress.newBuilder()
                    .setId(id + "-n" + i)
                    .setHost("unused.invalid")
                    .setApiPort(1)
                    .setPeerPort(2));
        }
        Pricing.Builder pricing = Pricing.newBuilder()
                .setSetupFeeMicros(1_000 + configs.size())
                .setMicrosPerGbpsHour(1_000_003 + 10_007L * configs.size());
        DomainConfig.Builder config = DomainConfig.newBuilder()
                .setTerms(Terms.newBuilder().setPricing(pricing))
                .addCredentials(Credential.newBuilder().setId("operator").setTokenSha256(Tokens.hashToken(id)));
        descriptor.getSitesList().forEach(site -> config.addCapacities(createCapacity(site, SITE_CAPACITY_MBPS)));
        descriptors.put(id, descriptor);
        configs.put(id, config);
        neighbours.put(id, new LinkedHashSet<>());
        return this;
    }

    /** Adds a domain that starts with only its own descriptor, and whose descriptor no other has. */
    public FederationSpec addNewcomer(String id, int nodeCount) {
        newcomerIds.add(id);
        return addDomain(id, nodeCount);
    }

    public FederationSpec addLink(String id, String ownerId, String otherId, long capacityMbps) {
        return addLink(Link.newBuilder().setId(id).setA(ownerId).setB(otherId).build(), ownerId, capacityMbps);
    }

    /** {@code ownerId} is one end of {@code link}. */
    public FederationSpec addLink(Link link, String ownerId, long capacityMbps) {
        String id = link.getId();
        String otherId = link.getA().equals(ownerId) ? link.getB() : link.getA();
        links.put(id, link);
        descriptors.get(ownerId).addLinks(link);
        configs.get(ownerId).addCapacities(createCapacity(id, capacityMbps));
        neighbours.get(ownerId).add(otherId);
        neighbours.get(otherId).add(ownerId);
        return this;
    }

    public Terms.Builder editTerms(String domainId) {
        return configs.get(domainId).getTermsBuilder();
    }

    public List<String> listDomainIds() {
        return List.copyOf(configs.keySet());
    }

    /** {@code Link.a} is the owner, unless another was given. */
    public List<Link> listLinks() {
        return new ArrayList<>(links.values());
    }

    public Link getLink(String id) {
        return links.get(id);
    }

    public Set<String> getNeighbours(String domainId) {
        return neighbours.get(domainId);
    }

    public static LinkCapacity createCapacity(String linkId, long capacityMbps) {
        return LinkCapacity.newBuilder()
                .setId(linkId)
                .setCapacityMbps(capacityMbps)
                .build();
    }

    Map<String, DomainConfig> createConfigs() {
        Directory.Builder directoryBuilder = Directory.newBuilder();
        descriptors.values().stream()
                .filter(descriptor -> !newcomerIds.contains(descriptor.getId()))
                .forEach(directoryBuilder::addDomains);
        Directory directory = directoryBuilder.build();
        Map<String, DomainConfig> result = new LinkedHashMap<>();
        configs.forEach((id, config) -> result.put(
                id,
                config.setDirectory(
                                newcomerIds.contains(id)
                                        ? Directory.newBuilder()
                                                .addDomains(descriptors.get(id))
                                                .build()
                                        : directory)
                        .build()));
        return result;
    }

    int getNodeCount(String domainId) {
        return descriptors.get(domainId).getNodesCount();
    }
}
