package io.bwbroker.cli.support.nodes;

import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.NodeConfigFile;
import io.bwbroker.node.json.ProtoJson;
import io.bwbroker.node.security.CertificateAuthority;
import io.bwbroker.node.security.TokenGenerator;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.raft.replica.Membership;
import io.bwbroker.raft.replica.ReplicaDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Creates one domain: its CA, its tokens, and the keys, configuration and initial state of each node. It uses no
 * secret of another domain. Not thread-safe.
 */
public final class DomainWriter {
    private final String domainId;
    private final List<NodeConfig.Member> members;
    private final CertificateAuthority authority;
    private final List<Credential> credentials = new ArrayList<>();
    private Map<String, Map<String, Long>> delaysByNode = Map.of();

    public DomainWriter(String domainId, List<NodeConfig.Member> members) {
        this.domainId = domainId;
        this.members = List.copyOf(members);
        this.authority = CertificateAuthority.create(domainId);
    }

    void setEmulatedDelays(Map<String, Map<String, Long>> delaysByNode) {
        this.delaysByNode = delaysByNode;
    }

    /** Returns the public descriptor, to which the caller adds the domain's links and sites. */
    public DomainDescriptor.Builder createDescriptor(String currency) {
        DomainDescriptor.Builder descriptor = DomainDescriptor.newBuilder()
                .setFormatVersion(ConfigValidator.DESCRIPTOR_FORMAT_VERSION)
                .setId(domainId)
                .setCurrency(currency)
                .addCaCertificates(authority.getCertificatePem());
        members.forEach(member -> descriptor.addNodes(toAddress(member)));
        return descriptor;
    }

    public static NodeAddress toAddress(NodeConfig.Member member) {
        return NodeAddress.newBuilder()
                .setId(member.id())
                .setHost(member.host())
                .setApiPort(member.apiPort())
                .setPeerPort(member.peerPort())
                .build();
    }

    /** Returns a new token, of which {@link #writeFiles} stores only the hash. An empty customer means the operator. */
    public String issueToken(String credentialId, String customer) {
        String token = TokenGenerator.generateToken();
        credentials.add(Credential.newBuilder()
                .setId(credentialId)
                .setCustomer(customer)
                .setTokenSha256(Tokens.hashToken(token))
                .build());
        return token;
    }

    /**
     * Creates {@code directory} with mode 0700 and fills it. Paths in the node configurations are relative.
     *
     * @param config the terms, capacities and directory; the issued tokens are added
     * @param dataRoot null keeps each data directory in its node's directory. Otherwise it is {@code dataRoot/NODE_ID},
     *     which may be on another machine, and the first {@code cluster up} there writes the initial state.
     * @throws io.bwbroker.core.api.InvalidInputException if {@code config} is invalid, before anything is written
     */
    public void writeFiles(DomainDirectory directory, DomainConfig config, @Nullable Path dataRoot) throws IOException {
        DomainConfig bootstrap =
                config.toBuilder().addAllCredentials(credentials).build();
        ConfigValidator.validate(domainId, bootstrap);
        String bootstrapJson = ProtoJson.printIndented(bootstrap);

        Files.createDirectory(
                directory.path(), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        authority.write(directory.getCaFile(), directory.getCaKeyFile());
        for (NodeConfig.Member member : members) {
            NodeConfig node = createNodeConfig(member, dataRoot);
            Path nodeDirectory = Files.createDirectories(directory.getNodeDirectory(member.id()));
            NodeConfigFile.write(directory.getConfigFile(member.id()), node);
            Files.writeString(nodeDirectory.resolve(node.caFile()), authority.getCertificatePem());
            Files.writeString(nodeDirectory.resolve(node.bootstrapFile()), bootstrapJson);
            authority
                    .issueNodeCertificate(domainId, member.id(), member.host())
                    .write(nodeDirectory.resolve(node.certificateFile()), nodeDirectory.resolve(node.keyFile()));
            if (dataRoot == null) {
                ReplicaDirectory.initialize(nodeDirectory.resolve(node.dataDir()));
            } else {
                Files.createFile(directory.getFirstStartMarker(member.id()));
            }
        }
    }

    private NodeConfig createNodeConfig(NodeConfig.Member member, @Nullable Path dataRoot) {
        return createNodeConfig(
                domainId,
                member.id(),
                members,
                NodeConfig.createFirstMembership(members),
                dataRoot == null ? Path.of("data") : dataRoot.toAbsolutePath().resolve(member.id()),
                delaysByNode.getOrDefault(member.id(), Map.of()));
    }

    /** Returns a configuration whose other paths are relative to the node's directory. */
    public static NodeConfig createNodeConfig(
            String domainId,
            String nodeId,
            List<NodeConfig.Member> members,
            Membership membership,
            Path dataDirectory,
            Map<String, Long> emulatedDelaysUs) {
        return new NodeConfig(
                NodeConfig.FORMAT_VERSION,
                domainId,
                nodeId,
                members,
                membership,
                null,
                dataDirectory,
                Path.of("node.pid"),
                Path.of(DomainDirectory.CA_FILE_NAME),
                Path.of("node.pem"),
                Path.of("node.key"),
                Path.of("bootstrap.json"),
                emulatedDelaysUs);
    }
}
