package io.bwbroker.lab.audit;

import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Directory;
import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient.Allocation;
import io.bwbroker.client.OperatorClient.Decision;
import io.bwbroker.client.OperatorClient.Hold;
import io.bwbroker.client.OperatorClient.LedgerEntry;
import io.bwbroker.client.OperatorClient.LinkLoad;
import io.bwbroker.client.Reservation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Listings that a test edits, also between two reads of the audit. */
final class FakeDomain implements DomainRecords {
    enum Listing {
        RESERVATIONS,
        ALLOCATIONS,
        HOLDS,
        PENDING_IDS,
        CHARGES
    }

    final Map<String, Reservation> reservations = new LinkedHashMap<>();
    final List<LinkLoad> links = new ArrayList<>();
    final List<MaintenanceWindow> windows = new ArrayList<>();
    final List<Hold> holds = new ArrayList<>();
    final List<Allocation> allocations = new ArrayList<>();
    final List<Decision> decisions = new ArrayList<>();
    final List<LedgerEntry> charges = new ArrayList<>();
    final List<LedgerEntry> adjustments = new ArrayList<>();
    final List<LedgerEntry> credits = new ArrayList<>();
    final List<Change> changes = new ArrayList<>();
    Instant lossEnd = Instant.MIN;
    Pricing pricing = new Pricing(0, 0, List.of(), null);
    boolean down;

    private final Directory directory;
    private final Map<Listing, Runnable> actions = new HashMap<>();

    FakeDomain(Directory directory) {
        this.directory = directory;
    }

    /** Runs {@code action} once, just after the next read of {@code listing}. */
    void runAfterRead(Listing listing, Runnable action) {
        actions.put(listing, action);
    }

    void addChange(String field, Object value) {
        changes.add(new Change(FakeFederation.START, Json.MAPPER.valueToTree(Map.of(field, value))));
    }

    private <T> List<T> readListing(Listing listing, List<T> lines) {
        List<T> copy = List.copyOf(lines);
        Runnable action = actions.remove(listing);
        if (action != null) {
            action.run();
        }
        return copy;
    }

    @Override
    public Set<String> listTokenCustomers() {
        return Set.of("jelvane", "rival");
    }

    @Override
    public Directory getDirectory() {
        return directory;
    }

    @Override
    public List<Change> listChanges() {
        return changes;
    }

    @Override
    public Pricing getPricing() {
        return pricing;
    }

    @Override
    public Set<String> listPendingIds() {
        return readListing(Listing.PENDING_IDS, List.copyOf(reservations.values())).stream()
                .filter(request -> request.outcome() == Reservation.Outcome.PENDING && !request.writtenOff())
                .map(Reservation::reservationId)
                .collect(Collectors.toSet());
    }

    @Override
    public Set<String> listCustomers() {
        return Set.of(FakeFederation.CUSTOMER);
    }

    @Override
    public void forEachReservation(Consumer<Reservation> consumer) {
        readListing(Listing.RESERVATIONS, List.copyOf(reservations.values())).forEach(consumer);
    }

    @Override
    public Instant getLossEnd() {
        return lossEnd;
    }

    @Override
    public List<LinkLoad> listLinks() {
        if (down) {
            throw new BrokerException("no answer");
        }
        return links;
    }

    @Override
    public List<MaintenanceWindow> listMaintenanceWindows() {
        return windows;
    }

    @Override
    public List<Hold> listHolds() {
        return readListing(Listing.HOLDS, holds);
    }

    @Override
    public void forEachAllocation(Consumer<Allocation> consumer) {
        readListing(Listing.ALLOCATIONS, allocations).forEach(consumer);
    }

    @Override
    public void forEachDecision(Consumer<Decision> consumer) {
        decisions.forEach(consumer);
    }

    @Override
    public void forEachCharge(Consumer<LedgerEntry> consumer) {
        readListing(Listing.CHARGES, charges).forEach(consumer);
    }

    @Override
    public void forEachCredit(Consumer<LedgerEntry> consumer) {
        credits.forEach(consumer);
    }

    @Override
    public void forEachAdjustment(Consumer<LedgerEntry> consumer) {
        adjustments.forEach(consumer);
    }
}
