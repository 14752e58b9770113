package io.bwbroker.cli.support.nodes;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.raft.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a federation into the files of its domains. The manifest is written last, after everything else is durable.
 * Until then a marker file identifies the partial output, which the next attempt deletes.
 */
public final class ClusterInitializer {
    private final ClusterDirectory directory;
    private final Federation federation;
    private final @Nullable Path dataRoot;
    private final EmulatedDelays delays;
    private final boolean writesTopology;
    private final Map<String, List<Member>> membersByDomain;
    private final Map<String, String> leadersByDomain;
    private final Path marker;

    public ClusterInitializer(ClusterDirectory directory, Federation federation, Placement placement) {
        this(
                directory,
                federation,
                placement.assignAddresses(federation),
                placement.assignLeaders(federation),
                placement.dataRoot(),
                placement.delays(),
                true);
    }

    /** For one carrier's domain. Its links name domains outside {@code federation}, so no topology file is written. */
    ClusterInitializer(ClusterDirectory directory, Federation federation, List<Member> members) {
        this(
                directory,
                federation,
                Map.of(federation.domains().getFirst().id(), members),
                Map.of(),
                null,
                EmulatedDelays.NONE,
                false);
    }

    private ClusterInitializer(
            ClusterDirectory directory,
            Federation federation,
            Map<String, List<Member>> membersByDomain,
            Map<String, String> leadersByDomain,
            @Nullable Path dataRoot,
            EmulatedDelays delays,
            boolean writesTopology) {
        this.directory = directory;
        this.federation = federation;
        this.membersByDomain = membersByDomain;
        this.leadersByDomain = leadersByDomain;
        this.dataRoot = dataRoot;
        this.delays = delays;
        this.writesTopology = writesTopology;
        this.marker = directory.path().resolve(".incomplete");
    }

    public void initializeCluster(Installation installation) throws IOException {
        Files.createDirectories(directory.path());
        try (var _ = directory.acquireLock()) {
            if (directory.isInitialized()) {
                throw new CommandException(directory.path() + " already holds a cluster");
            }
            deletePartialOutput();
            checkNothingIsOverwritten();
            Files.writeString(marker, Files.exists(directory.getTopologyFile()) ? "" : "topology");
            try {
                writeFiles(new NodeJvm(installation, federation.getNodeCount()));
            } finally {
                deletePartialOutput();
            }
        }
    }

    private void checkNothingIsOverwritten() {
        if (Files.exists(directory.getDomainsDirectory())) {
            throw new CommandException(directory.getDomainsDirectory() + " exists, but " + ClusterManifest.FILE_NAME
                    + " does not; restore that file or choose another --dir");
        }
        if (Files.exists(directory.getTopologyFile())
                && !TopologyFile.read(directory.getTopologyFile()).equals(federation)) {
            throw new CommandException(
                    directory.getTopologyFile() + " holds a different topology; move it or choose another --dir");
        }
    }

    /** The marker is not empty if {@code topology.json} is output rather than the user's own file. */
    private void deletePartialOutput() throws IOException {
        if (Files.exists(marker) && !directory.isInitialized()) {
            if (Files.exists(directory.getDomainsDirectory())) {
                MoreFiles.deleteRecursively(directory.getDomainsDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
            }
            if (Files.size(marker) > 0) {
                Files.deleteIfExists(directory.getTopologyFile());
            }
        }
        Files.deleteIfExists(marker);
    }

    private void writeFiles(NodeJvm jvm) throws IOException {
        if (writesTopology && !Files.exists(directory.getTopologyFile())) {
            ClusterManifest.writePrivateFile(directory.getTopologyFile(), TopologyFile.format(federation));
        }
        Files.createDirectory(directory.getDomainsDirectory());
        Map<String, DomainWriter> writers = membersByDomain.entrySet().parallelStream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> new DomainWriter(entry.getKey(), entry.getValue())));
        Directory publicDirectory = Directory.newBuilder()
                .addAllDomains(federation.domains().stream()
                        .map(domain -> createDescriptor(domain.id(), requireNonNull(writers.get(domain.id()))))
                        .toList())
                .build();
        List<ClusterManifest.Domain> domains = Parallel.mapAll(
                federation.domains(),
                domain -> writeDomain(domain, requireNonNull(writers.get(domain.id())), publicDirectory, jvm));
        DurableFiles.syncPath(directory.getDomainsDirectory());
        new ClusterManifest(ClusterManifest.FORMAT_VERSION, domains).write(directory.path());
        DurableFiles.syncPath(directory.path());
    }

    private DomainDescriptor createDescriptor(String domainId, DomainWriter writer) {
        DomainDescriptor.Builder descriptor = writer.createDescriptor(federation.currency());
        for (Federation.Link link : federation.getOwnedLinks(domainId)) {
            Link.Builder published = descriptor
                    .addLinksBuilder()
                    .setId(link.id())
                    .setA(link.a())
                    .setB(link.b())
                    .setOneWay(link.oneWay())
                    .addAllRiskGroups(link.riskGroups());
            if (link.delayUs() != null) {
                published.setDelayUs(link.delayUs());
            }
        }
        federation.getSites(domainId).forEach(site -> descriptor.addSites(site.id()));
        return descriptor.build();
    }

    private ClusterManifest.Domain writeDomain(
            Federation.Domain domain, DomainWriter writer, Directory publicDirectory, NodeJvm jvm) throws IOException {
        String operatorToken = writer.issueToken("operator", "");
        Map<String, String> customerTokens = new LinkedHashMap<>();
        for (String customer : federation.customers()) {
            customerTokens.put(customer, writer.issueToken("customer-" + (customerTokens.size() + 1), customer));
        }
        DomainConfig.Builder config =
                DomainConfig.newBuilder().setTerms(domain.terms()).setDirectory(publicDirectory);
        String leaderId = leadersByDomain.get(domain.id());
        if (leaderId != null) {
            config.getPreferredLeadersBuilder().addNodes(leaderId);
        }
        List<Federation.Site> sites = federation.getSites(domain.id());
        federation
                .getOwnedLinks(domain.id())
                .forEach(link -> config.addCapacitiesBuilder().setId(link.id()).setCapacityMbps(link.capacityMbps()));
        sites.forEach(site -> config.addCapacitiesBuilder().setId(site.id()).setCapacityMbps(site.capacityMbps()));
        sites.stream()
                .filter(site -> !site.customers().isEmpty())
                .forEach(site ->
                        config.addSiteCustomersBuilder().setSite(site.id()).addAllCustomers(site.customers()));

        writer.setEmulatedDelays(delays.computeNodeDelays(federation, membersByDomain, domain.id()));
        DomainDirectory domainDirectory = directory.getDomain(domain.id());
        try {
            writer.writeFiles(domainDirectory, config.build(), dataRoot);
        } catch (InvalidInputException failure) {
            throw new CommandException("domain " + domain.id() + ": " + failure.getMessage(), failure);
        }
        try (Stream<Path> paths = Files.walk(domainDirectory.path())) {
            for (Path path : paths.toList()) {
                DurableFiles.syncPath(path);
            }
        }
        return new ClusterManifest.Domain(
                domain.id(),
                domainDirectory.getCaFile().toString(),
                operatorToken,
                customerTokens,
                sites.stream().map(Federation.Site::id).toList(),
                requireNonNull(membersByDomain.get(domain.id())).stream()
                        .map(member -> directory.describeNode(domain.id(), member.id(), jvm, null))
                        .toList());
    }
}
