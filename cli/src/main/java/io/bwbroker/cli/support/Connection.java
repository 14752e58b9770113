package io.bwbroker.cli.support;

import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.OperatorClient;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * A picocli mixin that opens clients from {@code DIR/cluster.json}. The caller closes the clients.
 */
public final class Connection {
    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "The directory with cluster.json, or with one such directory from each carrier.")
    private Path directory = Path.of("");

    @Option(
            names = "--customer",
            paramLabel = "ID",
            description = "The customer to act as. Required if cluster.json has several.")
    private @Nullable String customer;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long each call is retried. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = (int) BrokerClient.DEFAULT_TIMEOUT.toSeconds();

    private @Nullable ClusterManifest manifest;

    public Connection() {}

    /** For use outside a command line. A null {@code customer} selects the only one. */
    public Connection(Path directory, @Nullable String customer) {
        this.directory = directory;
        this.customer = customer;
    }

    public Path getDirectory() {
        return directory;
    }

    public ClusterManifest getManifest() {
        if (manifest == null) {
            manifest = ConnectionFiles.readManifest(directory);
        }
        return manifest;
    }

    /** Returns the customers that have a token in any domain, in the order of the file. */
    public SequencedSet<String> listCustomers() {
        SequencedSet<String> customers = new LinkedHashSet<>();
        getManifest()
                .domains()
                .forEach(domain -> customers.addAll(getCustomerTokens(domain).keySet()));
        return customers;
    }

    public String getCustomer() {
        SequencedSet<String> customers = listCustomers();
        if (customers.isEmpty()) {
            throw new CommandException(getManifestFile() + " has no customer_tokens");
        }
        if (customer == null) {
            if (customers.size() > 1) {
                throw new CommandException("%s has several customers; pass --customer with one of: %s"
                        .formatted(getManifestFile(), String.join(", ", customers)));
            }
            customer = customers.getFirst();
        } else if (!customers.contains(customer)) {
            throw new CommandException("--customer must be one of: " + String.join(", ", customers));
        }
        return customer;
    }

    /** Opens a client for every domain in which the customer has a token. */
    public FederationClient openFederation() {
        return openFederation(getCustomer());
    }

    /** As {@link #openFederation()}, but needs no {@code --customer}. For calls that are the same for all customers. */
    public FederationClient openFederationForAnyCustomer() {
        return customer == null && listCustomers().size() > 1
                ? openFederation(listCustomers().getFirst())
                : openFederation();
    }

    private FederationClient openFederation(String customerId) {
        Map<String, BrokerClient> clients = new HashMap<>();
        for (Domain domain : getManifest().domains()) {
            String token = getCustomerTokens(domain).get(customerId);
            if (token != null) {
                BrokerClient client = new BrokerClient(createEndpoint(domain), token, getTimeout());
                client.setDirectoryListener(
                        sent -> CustomerFiles.followCarrier(directory.resolve(domain.caFile()), domain.id(), sent));
                clients.put(domain.id(), client);
            }
        }
        return new FederationClient(clients, collectOriginsBySite());
    }

    /** Returns the domain ID of each site that cluster.json lists. */
    public Map<String, String> collectOriginsBySite() {
        Map<String, String> originsBySite = new HashMap<>();
        for (Domain domain : getManifest().domains()) {
            Objects.requireNonNullElse(domain.sites(), List.<String>of())
                    .forEach(site -> originsBySite.put(site, domain.id()));
        }
        return originsBySite;
    }

    /** Returns the customer's token for every domain in which it has one, in the order of the file. */
    public Map<DomainEndpoint, String> collectCustomerTokens() {
        Map<DomainEndpoint, String> tokens = new LinkedHashMap<>();
        for (Domain domain : getManifest().domains()) {
            String token = getCustomerTokens(domain).get(getCustomer());
            if (token != null) {
                tokens.put(createEndpoint(domain), token);
            }
        }
        return tokens;
    }

    /** Opens a client for every domain that has an operator token, by domain ID. The result may be empty. */
    public SortedMap<String, OperatorClient> openOperators() {
        SortedMap<String, OperatorClient> clients = new TreeMap<>();
        for (Domain domain : getManifest().domains()) {
            if (domain.operatorToken() != null) {
                clients.put(domain.id(), openOperator(domain.id()));
            }
        }
        return clients;
    }

    public OperatorClient openOperator(String domainId) {
        for (Domain domain : getManifest().domains()) {
            if (domain.id().equals(domainId) && domain.operatorToken() != null) {
                return new OperatorClient(createEndpoint(domain), domain.operatorToken(), getTimeout());
            }
        }
        throw new CommandException(getManifestFile() + " has no operator_token for domain " + domainId);
    }

    public DomainEndpoint createEndpoint(Domain domain) {
        try {
            return new DomainEndpoint(
                    domain.id(),
                    domain.nodes().stream().map(node -> URI.create(node.url())).toList(),
                    directory.resolve(domain.caFile()));
        } catch (IllegalArgumentException failure) {
            throw new CommandException(getManifestFile() + ": " + failure.getMessage(), failure);
        }
    }

    private Duration getTimeout() {
        if (timeoutSeconds < 1) {
            throw new CommandException("--timeout must be at least 1, but is " + timeoutSeconds);
        }
        return Duration.ofSeconds(timeoutSeconds);
    }

    private Path getManifestFile() {
        return directory.resolve(ClusterManifest.FILE_NAME);
    }

    private static Map<String, String> getCustomerTokens(Domain domain) {
        return Objects.requireNonNullElse(domain.customerTokens(), Map.of());
    }
}
