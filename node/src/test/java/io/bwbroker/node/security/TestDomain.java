package io.bwbroker.node.security;

import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A domain with its own CA, whose members {@code ID-n0, ID-n1, ...} have free loopback ports. */
public record TestDomain(Path directory, String id, CertificateAuthority authority, List<Member> members) {
    public static final String HOST = "127.0.0.1";
    private static final Set<Integer> ASSIGNED_PORTS = new HashSet<>();

    public static TestDomain create(Path directory, String id, int memberCount) throws IOException {
        List<Member> members = new ArrayList<>();
        for (int index = 0; index < memberCount; index++) {
            members.add(new Member(id + "-n" + index, HOST, 1, findFreePort()));
        }
        return new TestDomain(directory, id, CertificateAuthority.create(id), members);
    }

    public static synchronized int findFreePort() throws IOException {
        while (true) {
            try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                if (ASSIGNED_PORTS.add(socket.getLocalPort())) {
                    return socket.getLocalPort();
                }
            }
        }
    }

    public TestDomain withAuthority(CertificateAuthority newAuthority) {
        return new TestDomain(directory, id, newAuthority, members);
    }

    public TestDomain withPeerPort(int index, int port) {
        List<Member> newMembers = new ArrayList<>(members);
        newMembers.set(index, new Member(members.get(index).id(), HOST, 1, port));
        return new TestDomain(directory, id, authority, newMembers);
    }

    public CertifiedKey issueCertificate(int index) {
        return authority.issueNodeCertificate(id, members.get(index).id(), HOST);
    }

    /** Writes a new key, its certificate and the CA certificate into a new directory. */
    public NodeConfig createConfig(int index) throws IOException {
        return createConfig(index, Map.of());
    }

    public NodeConfig createConfig(int index, Map<String, Long> emulatedDelaysUs) throws IOException {
        Path nodeDirectory = Files.createTempDirectory(directory, "node");
        NodeConfig config = new NodeConfig(
                NodeConfig.FORMAT_VERSION,
                id,
                members.get(index).id(),
                members,
                NodeConfig.createFirstMembership(members),
                null,
                nodeDirectory.resolve("data"),
                nodeDirectory.resolve("pid"),
                nodeDirectory.resolve("ca.pem"),
                nodeDirectory.resolve("node.pem"),
                nodeDirectory.resolve("node.key"),
                nodeDirectory.resolve("bootstrap.json"),
                emulatedDelaysUs);
        Files.writeString(config.caFile(), authority.getCertificatePem());
        issueCertificate(index).write(config.certificateFile(), config.keyFile());
        return config;
    }

    /** Returns a descriptor that owns one link to each of {@code neighbourIds}. */
    public DomainDescriptor createDescriptor(String... neighbourIds) {
        DomainDescriptor.Builder descriptor =
                DomainDescriptor.newBuilder().setId(id).addCaCertificates(authority.getCertificatePem());
        for (Member member : members) {
            descriptor.addNodes(
                    NodeAddress.newBuilder().setId(member.id()).setHost(HOST).setPeerPort(member.peerPort()));
        }
        for (String neighbourId : neighbourIds) {
            descriptor.addLinks(
                    Link.newBuilder().setId(id + "-" + neighbourId).setA(id).setB(neighbourId));
        }
        return descriptor.build();
    }

    public static Directory createDirectory(DomainDescriptor... descriptors) {
        return Directory.newBuilder().addAllDomains(List.of(descriptors)).build();
    }
}
