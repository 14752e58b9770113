package io.bwbroker.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Directory;
import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.OperatorClient.Allocation;
import io.bwbroker.client.OperatorClient.Decision;
import io.bwbroker.client.OperatorClient.Hold;
import io.bwbroker.client.OperatorClient.LedgerEntry;
import io.bwbroker.client.OperatorClient.LinkLoad;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads a domain through its public HTTP API. */
final class ApiDomainRecords implements DomainRecords, AutoCloseable {
    private final OperatorClient operator;
    private final Map<String, BrokerClient> customers = new HashMap<>();

    ApiDomainRecords(Connection connection, ClusterManifest.Domain domain) {
        operator = connection.openOperator(domain.id());
        Objects.requireNonNullElse(domain.customerTokens(), Map.<String, String>of())
                .forEach((customer, token) -> customers.put(customer, new BrokerClient(operator.getEndpoint(), token)));
    }

    @Override
    public Directory getDirectory() {
        return operator.getDirectory();
    }

    @Override
    public List<Change> listChanges() {
        return operator.list("/v1/domain/changes", Change.class);
    }

    @Override
    public Pricing getPricing() {
        return Json.MAPPER.convertValue(
                operator.call("GET", "/v1/domain/terms", null).path("pricing"), Pricing.class);
    }

    @Override
    public Set<String> listPendingIds() {
        return customers.values().stream()
                .flatMap(client -> client.list(new ReservationFilter("pending", null, null, null, null, null)))
                .filter(request -> !request.writtenOff())
                .map(Reservation::reservationId)
                .collect(Collectors.toSet());
    }

    @Override
    public Set<String> listCustomers() {
        return customers.keySet();
    }

    @Override
    public Set<String> listTokenCustomers() {
        return operator.list("/v1/domain/tokens", JsonNode.class).stream()
                .map(token -> token.path("customer").asText())
                .collect(Collectors.toSet());
    }

    @Override
    public void forEachReservation(Consumer<Reservation> consumer) {
        customers.values().forEach(client -> client.list(ReservationFilter.ALL).forEach(consumer));
    }

    @Override
    public Instant getLossEnd() {
        JsonNode recovery = operator.call("GET", "/v1/domain/recovery", null);
        if (!recovery.path("state").asText().equals("serving")) {
            return Instant.MAX;
        }
        return recovery.has("resumed_at")
                ? Instant.parse(recovery.path("resumed_at").asText())
                : Instant.MIN;
    }

    @Override
    public List<LinkLoad> listLinks() {
        return operator.listLinks();
    }

    @Override
    public List<MaintenanceWindow> listMaintenanceWindows() {
        return operator.list("/v1/domain/maintenance", MaintenanceWindow.class);
    }

    @Override
    public List<Hold> listHolds() {
        return operator.listHolds();
    }

    @Override
    public void forEachAllocation(Consumer<Allocation> consumer) {
        operator.forEachLine("/v1/domain/allocations", Allocation.class, consumer);
    }

    @Override
    public void forEachDecision(Consumer<Decision> consumer) {
        operator.forEachDecision(0, consumer);
    }

    @Override
    public void forEachCharge(Consumer<LedgerEntry> consumer) {
        operator.forEachCharge(0, consumer);
    }

    @Override
    public void forEachCredit(Consumer<LedgerEntry> consumer) {
        operator.forEachCredit(0, consumer);
    }

    @Override
    public void forEachAdjustment(Consumer<LedgerEntry> consumer) {
        operator.forEachAdjustment(0, consumer);
    }

    @Override
    public void close() {
        operator.close();
        customers.values().forEach(BrokerClient::close);
    }
}
