package io.bwbroker.cli.carrier;

import io.bwbroker.cli.carrier.Authorities.Stage;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Poller;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.node.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "certificate", description = "Renews the nodes' certificates, and replaces the CA in three steps.")
final class CertificateCommand {
    private static final String COPY_REMINDER =
            "Copy %s to each node that runs from another directory; it needs no restart.%n";

    @Command(name = "renew", description = "Gives every node a new key and certificate.")
    void renewCertificates(@Mixin Carrier carrier) throws IOException {
        try (var _ = carrier.acquireLock()) {
            issueCertificates(carrier, new Authorities(carrier.getFiles()));
        }
    }

    @Command(name = "stage-ca", description = "Step 1: creates a new CA, and publishes it beside the old one.")
    void stageAuthority(@Mixin Carrier carrier) throws IOException, CertificateException {
        try (var _ = carrier.acquireLock()) {
            Authorities authorities = new Authorities(carrier.getFiles());
            if (authorities.getStage() == Stage.ACTIVE) {
                throw new CommandException("a new CA is already active; finish with `carrier certificate retire-ca`");
            }
            authorities.checkUpToDate(carrier.fetchPublishedAuthorities());
            authorities.stageCa(carrier.readDomain().id(), carrier.readNodeConfigs());
            publishAuthorities(carrier, authorities);
            System.out.println("Then run `carrier certificate activate-ca`.");
        }
    }

    @Command(name = "activate-ca", description = "Step 2: gives every node a certificate from the new CA.")
    void activateAuthority(@Mixin Carrier carrier) throws IOException {
        try (var _ = carrier.acquireLock()) {
            Authorities authorities = new Authorities(carrier.getFiles());
            List<String> published = carrier.fetchPublishedAuthorities();
            if (authorities.getStage() == Stage.NONE || !published.containsAll(authorities.readTrustedCertificates())) {
                throw new CommandException("no new CA is published; run `carrier certificate stage-ca` first");
            }
            authorities.activateCa();
            issueCertificates(carrier, authorities);
            System.out.println("Then run `carrier certificate retire-ca`.");
        }
    }

    @Command(name = "retire-ca", description = "Step 3: withdraws the old CA and deletes its key.")
    void retireAuthority(@Mixin Carrier carrier) throws IOException, InterruptedException, CertificateException {
        try (var _ = carrier.acquireLock()) {
            Authorities authorities = new Authorities(carrier.getFiles());
            if (authorities.getStage() == Stage.NONE) {
                throw new CommandException("no CA is left to retire: no replacement is in progress."
                        + " `carrier certificate stage-ca` starts a new one");
            }
            if (authorities.getStage() == Stage.STAGED) {
                throw new CommandException("no new CA is active; run `carrier certificate activate-ca` first");
            }
            authorities.checkUpToDate(carrier.fetchPublishedAuthorities());
            checkNodesUseAuthority(carrier.readDomain(), authorities.getActiveCaFile());
            authorities.retireOldCa(carrier.readNodeConfigs());
            publishAuthorities(carrier, authorities);
            authorities.completeRotation();
        }
    }

    private static void issueCertificates(Carrier carrier, Authorities authorities) throws IOException {
        for (NodeConfig node : carrier.readNodeConfigs()) {
            authorities.issueCertificate(node);
            System.out.println("Wrote " + node.certificateFile());
        }
        System.out.printf(COPY_REMINDER, "node.pem and node.key");
    }

    private static void publishAuthorities(Carrier carrier, Authorities authorities) throws IOException {
        carrier.writeCustomerDirectories();
        carrier.call("PUT", "ca-certificates", Map.of("certificates", authorities.readTrustedCertificates()));
        System.out.printf(COPY_REMINDER, "ca.pem");
        System.out.println(CarrierCommand.DESCRIPTOR_REMINDER);
    }

    /** A node reads its files once a second, so it may not have the certificate that {@code activate-ca} has just written. */
    private static void checkNodesUseAuthority(Domain domain, Path caFile) throws InterruptedException {
        List<URI> urls =
                domain.nodes().stream().map(node -> URI.create(node.url())).toList();
        DomainEndpoint endpoint = new DomainEndpoint(domain.id(), urls, caFile);
        Optional<BrokerException> failure =
                new Poller(Duration.ofSeconds(10), 200).pollValue(() -> findFailure(endpoint, urls), Optional::isEmpty);
        if (failure.isPresent()) {
            throw new CommandException(
                    "every node must run with a certificate from the new CA, but "
                            + failure.get().getMessage(),
                    failure.get());
        }
    }

    private static Optional<BrokerException> findFailure(DomainEndpoint endpoint, List<URI> urls) {
        try (OperatorClient client = new OperatorClient(endpoint, "")) {
            urls.forEach(client::getStatus);
            return Optional.empty();
        } catch (BrokerException failure) {
            return Optional.of(failure);
        }
    }
}
