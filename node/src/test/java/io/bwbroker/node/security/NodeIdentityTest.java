package io.bwbroker.node.security;

import static io.bwbroker.node.security.TestDomain.HOST;
import static io.bwbroker.node.security.TestDomain.createDirectory;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.json.ConfigException;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.SignedPublication;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeIdentityTest {
    @TempDir
    Path directory;

    private TestDomain local;
    private TestDomain foreign;
    private NodeConfig config;
    private NodeIdentity identity;

    @BeforeEach
    void loadIdentity() throws IOException {
        local = TestDomain.create(directory, "a", 2);
        foreign = TestDomain.create(directory, "b", 1);
        config = local.createConfig(0);
        identity = NodeIdentity.load(config);
        identity.setDirectory(createDirectory(foreign.createDescriptor()));
    }

    @Test
    void acceptsCertificateOnlyUnderCaOfNamedDomain() throws Exception {
        assertThat(identity.authenticate(local.issueCertificate(1).chain())).isEqualTo(new PeerName("a", "a-n1"));
        assertThat(identity.authenticate(foreign.issueCertificate(0).chain())).isEqualTo(new PeerName("b", "b-n0"));

        X509Certificate claimsLocalMember =
                local.withAuthority(foreign.authority()).issueCertificate(1).certificate();
        X509Certificate claimsForeignNode =
                foreign.withAuthority(local.authority()).issueCertificate(0).certificate();
        assertThatThrownBy(() -> identity.authenticate(List.of(claimsLocalMember)))
                .hasMessageContaining("trusted CA");
        assertThatThrownBy(() -> identity.authenticate(List.of(claimsForeignNode)))
                .hasMessageContaining("trusted CA");
    }

    @Test
    void rejectsCertificateWithAlteredSignature() throws Exception {
        byte[] encoding = foreign.issueCertificate(0).certificate().getEncoded();
        encoding[encoding.length - 1] ^= 1;
        X509Certificate altered =
                Pem.parseCertificates(new String(encoding, ISO_8859_1)).getFirst();

        assertThatThrownBy(() -> identity.authenticate(List.of(altered))).hasMessageContaining("trusted CA");
    }

    @Test
    void rejectsCachedCertificateAfterItsCaIsRemoved() throws Exception {
        X509Certificate certificate = foreign.issueCertificate(0).certificate();
        identity.authenticate(List.of(certificate));

        identity.setDirectory(createDirectory(
                foreign.withAuthority(CertificateAuthority.create("b")).createDescriptor()));

        assertThatThrownBy(() -> identity.authenticate(List.of(certificate))).isInstanceOf(CertificateException.class);
    }

    @Test
    void trustsOwnDomainCasFromDirectoryAndSkipsInvalidOnes() throws Exception {
        TestDomain rotated = local.withAuthority(CertificateAuthority.create("a"));
        identity.setDirectory(createDirectory(
                rotated.createDescriptor().toBuilder().addCaCertificates("x").build()));

        assertThat(identity.authenticate(rotated.issueCertificate(1).chain()))
                .isEqualTo(identity.authenticate(local.issueCertificate(1).chain()));
    }

    @Test
    void rejectsExpiredCertificateButToleratesClockSkew() throws Exception {
        X509Certificate expired = foreign.authority()
                .issueNodeCertificate(
                        new PeerName("b", "b-n0"), HOST, Instant.now().minus(Duration.ofDays(731)))
                .certificate();

        assertThatThrownBy(() -> identity.authenticate(List.of(expired)))
                .isInstanceOf(CertificateExpiredException.class);
        assertThat(foreign.issueCertificate(0).certificate().getNotBefore())
                .isBefore(Date.from(Instant.now().minus(Duration.ofDays(30))));
    }

    @Test
    void reloadsFilesOnlyOnceTheyAreConsistent() throws IOException {
        String oldPem = identity.getCertifiedKey().getCertificatePem();
        SslContext oldContext = identity.getApiServerContext();
        CertifiedKey renewed = local.issueCertificate(0);

        Files.writeString(config.certificateFile(), renewed.getCertificatePem().substring(0, 200));
        identity.reloadFiles();
        assertThat(identity.getCertifiedKey().getCertificatePem()).isEqualTo(oldPem);
        Files.writeString(config.certificateFile(), renewed.getCertificatePem());
        identity.reloadFiles();
        assertThat(identity.getApiServerContext()).isSameAs(oldContext);

        renewed.write(config.certificateFile(), config.keyFile());
        assertThat(identity.getApiServerContext()).as("a getter reads no file").isSameAs(oldContext);
        identity.reloadFiles();
        assertThat(identity.getCertifiedKey().getCertificatePem()).isEqualTo(renewed.getCertificatePem());
        assertThat(identity.getApiServerContext()).isNotSameAs(oldContext);
    }

    @Test
    void retriesAFailedReloadAlthoughNoFileVersionHasChanged() throws IOException {
        CertifiedKey renewed = local.issueCertificate(0);
        renewed.write(config.certificateFile(), config.keyFile());
        byte[] key = Files.readAllBytes(config.keyFile());
        FileTime modified = Files.getLastModifiedTime(config.keyFile());
        Files.setLastModifiedTime(Files.write(config.keyFile(), new byte[key.length]), modified);
        identity.reloadFiles();
        assertThat(identity.getCertifiedKey().getCertificatePem()).isNotEqualTo(renewed.getCertificatePem());

        Files.setLastModifiedTime(Files.write(config.keyFile(), key), modified);
        identity.reloadFiles();

        assertThat(identity.getCertifiedKey().getCertificatePem()).isEqualTo(renewed.getCertificatePem());
    }

    @Test
    void pairsSignatureWithItsCertificateAcrossARotation() throws IOException {
        byte[] data = "statement".getBytes(UTF_8);
        CertifiedKey signer = identity.getCertifiedKey();
        String pem = signer.getCertificatePem();

        local.issueCertificate(0).write(config.certificateFile(), config.keyFile());
        identity.reloadFiles();

        assertThat(identity.getCertifiedKey().getCertificatePem()).isNotEqualTo(pem);
        assertThat(Signatures.verify(local.createDescriptor(), pem, data, signer.sign(data)))
                .isTrue();
    }

    @Test
    void namesUnusableFileAtStartUp() throws IOException {
        local.issueCertificate(1).write(config.certificateFile(), config.keyFile());
        assertLoadFails(config.certificateFile(), "names a/a-n1 instead of a/a-n0");

        local.withAuthority(foreign.authority()).issueCertificate(0).write(config.certificateFile(), config.keyFile());
        assertLoadFails(config.certificateFile(), "not issued by a trusted CA");

        Files.writeString(config.keyFile(), local.issueCertificate(0).getKeyPem());
        assertLoadFails(config.keyFile(), "does not match");

        Files.delete(config.caFile());
        assertLoadFails(config.caFile(), "does not exist");
    }

    @Test
    void followsCrossCertificatesOnlyForwardsAndWithinTheDomain() throws CertificateException {
        TestDomain second = foreign.withAuthority(CertificateAuthority.create("b"));
        TestDomain third = foreign.withAuthority(CertificateAuthority.create("b"));
        X509Certificate toSecond = createCrossCertificate(foreign, second, "b");
        X509Certificate toThird = createCrossCertificate(second, third, "b");
        X509Certificate node = third.issueCertificate(0).certificate();

        for (List<X509Certificate> chain : List.of(
                List.of(node),
                List.of(node, toSecond),
                List.of(node, createCrossCertificate(foreign, third, "other")),
                List.of(node, createCrossCertificate(local, third, "b")),
                List.of(node, foreign.issueCertificate(0).certificate()))) {
            assertThatThrownBy(() -> identity.authenticate(chain)).isInstanceOf(CertificateException.class);
        }
        assertThat(identity.authenticate(List.of(node, toThird, toSecond)).domain())
                .isEqualTo("b");

        identity.setDirectory(createDirectory(third.createDescriptor()));
        List<X509Certificate> retired = List.of(second.issueCertificate(0).certificate(), toSecond);
        assertThatThrownBy(() -> identity.authenticate(retired)).hasMessageContaining("trusted CA");
    }

    @Test
    void signsPublicationsThatOnlyItsOwnAuthorityVerifies() {
        NodeDescriptorSigner signer = new NodeDescriptorSigner(identity);
        ByteString content = ByteString.copyFromUtf8("publication");
        DomainDescriptor replaced =
                local.withAuthority(CertificateAuthority.create("a")).createDescriptor();
        SignedPublication signed = Objects.requireNonNull(signer.signPublication(content, local.createDescriptor()));

        assertThat(signer.verifyPublication(signed, local.createDescriptor())).isTrue();
        assertThat(signer.verifyPublication(signed, replaced)).isFalse();
        assertThat(signer.signPublication(content, replaced)).isNull();
        ByteString statementSignature =
                ByteString.copyFrom(identity.getCertifiedKey().sign(content.toByteArray()));
        assertThat(List.of(
                        signed.toBuilder().setContent(content.substring(1)),
                        signed.toBuilder().setCertificateChain("garbage"),
                        signed.toBuilder().setSignature(statementSignature)))
                .noneMatch(altered -> signer.verifyPublication(altered.build(), local.createDescriptor()));
    }

    private static X509Certificate createCrossCertificate(TestDomain issuer, TestDomain successor, String domainId)
            throws CertificateException {
        return Pem.parseCertificates(issuer.authority().issueCrossCertificate(domainId, successor.authority()))
                .getFirst();
    }

    @Test
    void verifiesSignatureOnlyForSignersDomainAndData() {
        byte[] data = "statement".getBytes(UTF_8);
        String pem = identity.getCertifiedKey().getCertificatePem();
        byte[] signature = identity.getCertifiedKey().sign(data);

        assertThat(Signatures.verify(local.createDescriptor(), pem, data, signature))
                .isTrue();
        assertThat(Signatures.verify(local.createDescriptor(), pem, new byte[1], signature))
                .isFalse();
        assertThat(Signatures.verify(local.createDescriptor(), pem, data, new byte[3]))
                .isFalse();
        assertThat(Signatures.verify(local.createDescriptor(), "", data, signature))
                .isFalse();
        assertThat(Signatures.verify(foreign.createDescriptor(), pem, data, signature))
                .isFalse();
        assertThat(Signatures.verify(foreign.withAuthority(local.authority()).createDescriptor(), pem, data, signature))
                .isFalse();
    }

    @Test
    void storedCaHasPrivateKeyFileAndIssuesForLongNames() throws Exception {
        Path keyFile = directory.resolve("ca.key");
        local.authority().write(directory.resolve("ca.pem"), keyFile);
        String nodeId = "n:".repeat(40);

        CertifiedKey issued = CertificateAuthority.read(directory.resolve("ca.pem"), keyFile)
                .issueNodeCertificate("a", nodeId, "broker.example");

        assertThat(Files.getPosixFilePermissions(keyFile)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(identity.authenticate(issued.chain())).isEqualTo(new PeerName("a", nodeId));
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
    void apiCertificatePassesJdkPathAndHostValidation(String protocol) throws Exception {
        SslContext clientContext = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(config.caFile().toFile())
                .endpointIdentificationAlgorithm("HTTPS")
                .protocols(protocol)
                .build();

        assertThat(runHandshake(clientContext, identity).engine().getSession().getProtocol())
                .isEqualTo(protocol);
    }

    @Test
    void apiClientNegotiatesHttp2WithOwnDomainOnly() throws IOException {
        SslContext clientContext = identity.getApiClientContext();
        NodeIdentity foreignIdentity = NodeIdentity.load(foreign.createConfig(0));

        assertThat(runHandshake(clientContext, NodeIdentity.load(local.createConfig(1)))
                        .applicationProtocol())
                .isEqualTo("h2");
        assertThatThrownBy(() -> runHandshake(clientContext, foreignIdentity))
                .hasCauseInstanceOf(SSLHandshakeException.class);
    }

    private static SslHandler runHandshake(SslContext clientContext, NodeIdentity serverIdentity) {
        SslHandler clientHandler = clientContext.newHandler(ByteBufAllocator.DEFAULT, HOST, 443);
        EmbeddedChannel client = new EmbeddedChannel(clientHandler);
        EmbeddedChannel server =
                new EmbeddedChannel(serverIdentity.getApiServerContext().newHandler(ByteBufAllocator.DEFAULT));
        while (!client.outboundMessages().isEmpty()
                || !server.outboundMessages().isEmpty()) {
            if (client.outboundMessages().isEmpty()) {
                client.writeInbound(server.outboundMessages().remove());
            } else {
                server.writeInbound(client.outboundMessages().remove());
            }
        }
        assertThat(clientHandler.handshakeFuture().isSuccess()).isTrue();
        return clientHandler;
    }

    private void assertLoadFails(Path expectedFile, String expectedProblem) {
        assertThatThrownBy(() -> NodeIdentity.load(config))
                .isInstanceOf(ConfigException.class)
                .hasMessageStartingWith(expectedFile + ": ")
                .hasMessageContaining(expectedProblem);
    }
}
