package io.bwbroker.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.client.Directory;
import io.bwbroker.client.OperatorClient.Allocation;
import io.bwbroker.client.OperatorClient.Decision;
import io.bwbroker.client.OperatorClient.Hold;
import io.bwbroker.client.OperatorClient.LedgerEntry;
import io.bwbroker.client.OperatorClient.LinkLoad;
import io.bwbroker.client.Reservation;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** What the audit reads from one domain. Each call is a new read, and throws if it cannot be completed. */
interface DomainRecords {
    record MaintenanceWindow(String link, Instant start, Instant end, long capacityMbps) {}

    /** {@code change} has one field, such as {@code remove_link}. */
    record Change(Instant time, JsonNode change) {}

    Directory getDirectory();

    List<Change> listChanges();

    Pricing getPricing();

    /** Returns the IDs of the requests that have neither an outcome nor a write-off. */
    Set<String> listPendingIds();

    /** Returns the customers whose reservations {@link #forEachReservation} lists. */
    Set<String> listCustomers();

    /** Returns the customers that have a valid token in the domain, whether or not the audit knows it. */
    Set<String> listTokenCustomers();

    void forEachReservation(Consumer<Reservation> consumer);

    /** Returns the time until which a restore or a rollback may have lost decisions, or {@link Instant#MIN}. */
    Instant getLossEnd();

    List<LinkLoad> listLinks();

    List<MaintenanceWindow> listMaintenanceWindows();

    List<Hold> listHolds();

    void forEachAllocation(Consumer<Allocation> consumer);

    void forEachDecision(Consumer<Decision> consumer);

    void forEachCharge(Consumer<LedgerEntry> consumer);

    void forEachCredit(Consumer<LedgerEntry> consumer);

    void forEachAdjustment(Consumer<LedgerEntry> consumer);
}
