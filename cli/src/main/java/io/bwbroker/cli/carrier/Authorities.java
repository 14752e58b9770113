package io.bwbroker.cli.carrier;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.DomainDirectory;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.security.CertificateAuthority;
import io.bwbroker.node.security.Pem;
import io.bwbroker.raft.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A domain's CA files. {@code ca.pem} lists the trusted CAs, the one of {@code ca.key} first. During a rotation the
 * new CA is in a subdirectory whose name is the stage, so each step is one rename and can be repeated after a failure.
 */
final class Authorities {
    enum Stage {
        /** There is one CA. */
        NONE,
        /** The new CA is trusted, and the old one issues certificates. */
        STAGED,
        /** The new CA issues certificates, and the old one is still trusted. */
        ACTIVE
    }

    private final DomainDirectory domain;
    private final DomainDirectory staged;
    private final DomainDirectory active;

    /** Holds a CA that is incomplete or about to be deleted. */
    private final DomainDirectory temporary;

    Authorities(DomainDirectory domain) {
        this.domain = domain;
        staged = new DomainDirectory(domain.path().resolve("ca-staged"));
        active = new DomainDirectory(domain.path().resolve("ca-active"));
        temporary = new DomainDirectory(domain.path().resolve("ca-temporary"));
    }

    Stage getStage() {
        if (Files.exists(active.path())) {
            return Stage.ACTIVE;
        }
        return Files.exists(staged.path()) ? Stage.STAGED : Stage.NONE;
    }

    /** Returns the certificate file of the CA that issues certificates after {@link #activateCa}. */
    Path getActiveCaFile() {
        return active.getCaFile();
    }

    /** Returns the PEM certificates that the domain publishes. */
    List<String> readTrustedCertificates() {
        List<String> certificates = new ArrayList<>(Pem.readCertificates(domain.getCaFile()).stream()
                .map(Pem::encodeCertificate)
                .toList());
        if (getStage() == Stage.STAGED) {
            certificates.add(read(staged).getCertificatePem());
        }
        return certificates.stream().distinct().toList();
    }

    /**
     * Fails in a copy of the directory that has missed a replacement of the CA. It would publish or use the retired one.
     *
     * @param published the PEM certificates in the domain's descriptor
     */
    void checkUpToDate(List<String> published) throws CertificateException {
        List<X509Certificate> trusted = Pem.parseCertificates(String.join("", readTrustedCertificates()));
        Instant ownStart = trusted.getFirst().getNotBefore().toInstant();
        for (X509Certificate certificate : Pem.parseCertificates(String.join("", published))) {
            // An older one remains after an interrupted `retire-ca`, or returns with a rollback.
            if (!trusted.contains(certificate)
                    && certificate.getNotBefore().toInstant().isAfter(ownStart)) {
                throw new CommandException(domain.getCaFile() + " is outdated: the domain has published the later CA \""
                        + certificate.getSubjectX500Principal()
                        + "\". Use the copy of the directory that created it; if that is lost, first publish"
                        + " this file with PUT /v1/domain/ca-certificates");
            }
        }
    }

    void issueCertificate(NodeConfig node) throws IOException {
        DomainDirectory issuer = getStage() == Stage.ACTIVE ? active : domain;
        read(issuer)
                .issueNodeCertificate(
                        node.domain(), node.node(), node.getLocalMember().host())
                .withCrossCertificates(readCrossCertificates(issuer))
                .write(node.certificateFile(), node.keyFile());
    }

    String createOperatorToken(String domainId) {
        return read(getStage() == Stage.ACTIVE ? active : domain).createOperatorToken(domainId, Instant.now());
    }

    void stageCa(String domainId, List<NodeConfig> nodes) throws IOException {
        if (getStage() == Stage.NONE) {
            Files.createDirectories(temporary.path());
            CertificateAuthority successor = CertificateAuthority.create(domainId);
            successor.write(temporary.getCaFile(), temporary.getCaKeyFile());
            writeCrossCertificates(temporary, read(domain).issueCrossCertificate(domainId, successor), domain);
            DurableFiles.syncPath(temporary.path());
            renameDirectory(temporary, staged);
        }
        String bundle = String.join("", readTrustedCertificates());
        writeTrust(nodes, bundle);
        Pem.writeFile(domain.getCaFile(), bundle, "rw-r--r--");
    }

    void activateCa() throws IOException {
        if (getStage() == Stage.STAGED) {
            renameDirectory(staged, active);
        }
    }

    /** Makes the active CA the only one, and deletes the old CA's key. */
    void retireOldCa(List<NodeConfig> nodes) throws IOException {
        CertificateAuthority authority = read(active);
        writeTrust(nodes, authority.getCertificatePem());
        authority.write(domain.getCaFile(), domain.getCaKeyFile());
        if (Files.exists(active.getCrossCertificateFile())) {
            writeCrossCertificates(domain, "", active);
        }
    }

    /** Ends a rotation once the result of {@link #retireOldCa} is published. */
    void completeRotation() throws IOException {
        DurableFiles.syncPath(domain.path());
        renameDirectory(active, temporary);
        MoreFiles.deleteRecursively(temporary.path(), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private static List<X509Certificate> readCrossCertificates(DomainDirectory directory) {
        Path file = directory.getCrossCertificateFile();
        return Files.exists(file) ? Pem.readCertificates(file) : List.of();
    }

    /** Gives {@code target} the PEM {@code latest}, followed by the cross-certificates of {@code source}. */
    private static void writeCrossCertificates(DomainDirectory target, String latest, DomainDirectory source)
            throws IOException {
        String earlier = readCrossCertificates(source).stream()
                .map(Pem::encodeCertificate)
                .collect(Collectors.joining());
        Pem.writeFile(target.getCrossCertificateFile(), latest + earlier, "rw-r--r--");
    }

    private static void writeTrust(List<NodeConfig> nodes, String bundle) throws IOException {
        for (NodeConfig node : nodes) {
            Pem.writeFile(node.caFile(), bundle, "rw-r--r--");
        }
    }

    private void renameDirectory(DomainDirectory source, DomainDirectory target) throws IOException {
        Files.move(source.path(), target.path(), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncPath(domain.path());
    }

    private static CertificateAuthority read(DomainDirectory directory) {
        return CertificateAuthority.read(directory.getCaFile(), directory.getCaKeyFile());
    }
}
