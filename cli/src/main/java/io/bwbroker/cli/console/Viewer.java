package io.bwbroker.cli.console;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Directory;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.OutcomeUnknownException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * The credentials that one console uses. The console has no other access, so it cannot show more than they allow.
 *
 * @param customer null, as is {@code federation}, without a customer token
 * @param excludedOrigins the domains with a customer token that {@code --domain} leaves out
 * @param statusClients clients without a token, for the public node status of every configured domain
 */
record Viewer(
        @Nullable String customer,
        @Nullable FederationClient federation,
        SortedSet<String> excludedOrigins,
        SortedMap<String, OperatorClient> operators,
        SortedMap<String, OperatorClient> statusClients,
        boolean readOnly)
        implements AutoCloseable {
    private static final Duration DIRECTORY_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(2);

    static Viewer open(Connection connection, ConsoleOptions options) {
        Set<String> unknownDomains = new HashSet<>(options.domainIds);
        SortedMap<String, OperatorClient> operators = new TreeMap<>();
        SortedMap<String, OperatorClient> statusClients = new TreeMap<>();
        for (Domain domain : connection.getManifest().domains()) {
            unknownDomains.remove(domain.id());
            if (options.view != ConsoleOptions.View.CUSTOMER
                    && options.includesDomain(domain.id())
                    && domain.operatorToken() != null) {
                operators.put(domain.id(), connection.openOperator(domain.id()));
            }
            statusClients.put(
                    domain.id(),
                    operators.containsKey(domain.id())
                            ? operators.get(domain.id())
                            : new OperatorClient(connection.createEndpoint(domain), ""));
        }
        if (!unknownDomains.isEmpty()) {
            throw new CommandException("--domain names " + unknownDomains + ", which cluster.json does not list");
        }
        Map<String, BrokerClient> origins = new HashMap<>();
        if (options.view != ConsoleOptions.View.OPERATOR
                && !connection.listCustomers().isEmpty()) {
            origins.putAll(connection.openFederation().getClientsByOrigin());
        }
        SortedSet<String> excludedOrigins = new TreeSet<>(origins.keySet());
        excludedOrigins.removeIf(options::includesDomain);
        origins.keySet().removeAll(excludedOrigins);
        if (origins.isEmpty() && operators.isEmpty()) {
            throw new CommandException("cluster.json has no token that matches --view and --domain");
        }
        return origins.isEmpty()
                ? new Viewer(null, null, excludedOrigins, operators, statusClients, true)
                : new Viewer(
                        connection.getCustomer(),
                        new FederationClient(origins),
                        excludedOrigins,
                        operators,
                        statusClients,
                        options.readOnly);
    }

    /** Returns the directory of the first domain that answers. An operator gets nothing if none does, and can still watch the nodes. */
    Optional<Directory> fetchDirectory() {
        if (federation != null) {
            return Optional.of(federation.getDirectory());
        }
        return fetchFirstDirectory(listOperatorCalls(), DIRECTORY_TIMEOUT);
    }

    /** Returns nothing unless a domain answers soon, so that a caller with an earlier directory does not wait. */
    Optional<Directory> refreshDirectory() {
        try {
            return fetchFirstDirectory(
                    federation == null ? listOperatorCalls() : List.of(federation::refreshDirectory), REFRESH_TIMEOUT);
        } catch (BrokerException _) {
            // The page shows a rejected token or certificate in its own calls.
            return Optional.empty();
        }
    }

    private List<Callable<Directory>> listOperatorCalls() {
        return operators.values().stream()
                .<Callable<Directory>>map(operator -> operator::getDirectory)
                .toList();
    }

    private static Optional<Directory> fetchFirstDirectory(List<Callable<Directory>> calls, Duration timeout) {
        try {
            return Optional.of(BrokerCalls.callAny(calls, timeout));
        } catch (HttpException | OutcomeUnknownException _) {
            return Optional.empty();
        }
    }

    /** Returns a directory with only the configured domains and their nodes. */
    Directory createDomainDirectory() {
        List<Directory.Domain> domains = statusClients.values().stream()
                .map(OperatorClient::getEndpoint)
                .map(endpoint -> new Directory.Domain(
                        endpoint.id(),
                        endpoint.nodeUrls().stream()
                                .<JsonNode>map(
                                        url -> Json.MAPPER.createObjectNode().put("url", url.toString()))
                                .toList(),
                        List.of()))
                .toList();
        return new Directory("", domains, List.of(), List.of());
    }

    FederationClient requireCustomer() {
        if (federation == null) {
            throw new HttpException(403, "this view has no customer token");
        }
        return federation;
    }

    String findOrigin(String site) {
        try {
            return requireCustomer().findOrigin(site);
        } catch (OutcomeUnknownException failure) {
            throw failure;
        } catch (BrokerException failure) {
            throw new HttpException(400, String.valueOf(failure.getMessage()));
        }
    }

    BrokerClient requireOrigin(String origin) {
        if (!requireCustomer().getClientsByOrigin().containsKey(origin)) {
            throw new HttpException(403, "this view has no customer token for domain " + origin);
        }
        return requireCustomer().getClient(origin);
    }

    BrokerClient requireWritableOrigin(String origin) {
        if (readOnly) {
            throw new HttpException(403, "this view is read-only");
        }
        return requireOrigin(origin);
    }

    OperatorClient requireOperator(String domainId) {
        OperatorClient operator = operators.get(domainId);
        if (operator == null) {
            throw new HttpException(403, "this view has no operator token for domain " + domainId);
        }
        return operator;
    }

    @Override
    public void close() {
        statusClients.values().forEach(OperatorClient::close);
        if (federation != null) {
            federation.close();
        }
    }
}
