package io.bwbroker.lab.audit;

import io.bwbroker.cli.support.CommandException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Decides which domains and reservations the audit can list. Thread-safe. */
final class AuditScope {
    private final Map<String, DomainRecords> domains;
    private final Set<String> failedDomainIds;
    private final Network network;
    private final Map<String, Set<String>> tokenCustomersByDomain = new ConcurrentHashMap<>();

    AuditScope(Map<String, DomainRecords> domains, Set<String> failedDomainIds, Network network) {
        this.domains = domains;
        this.failedDomainIds = failedDomainIds;
        this.network = network;
    }

    /** Returns whether the origin of {@code reservationId} is omitted, or its customer has left. */
    boolean isUnlisted(String reservationId) {
        return isOmitted(ReservationIds.getOrigin(reservationId)) || isOfFormerCustomer(reservationId);
    }

    /** Returns false if {@code domain} is omitted, and fails if it is neither that nor listed. */
    boolean checkDomainListed(String domain, String reservationId) {
        if (!domains.containsKey(domain) && !isOmitted(domain)) {
            throw new CommandException(
                    "cannot audit reservation " + reservationId + ": domain " + domain + " is not in cluster.json");
        }
        return domains.containsKey(domain);
    }

    /** Fails for a reservation whose origin or customer the audit cannot list, since it may well exist. */
    void requireToken(String reservationId) {
        DomainRecords origin = domains.get(ReservationIds.getOrigin(reservationId));
        if (origin == null || lacksToken(origin, reservationId)) {
            throw new CommandException("cannot audit reservation " + reservationId
                    + ": cluster.json has no token for that customer at that origin");
        }
    }

    /** Returns whether {@code domain} does not answer, or has left both cluster.json and every directory. */
    private boolean isOmitted(String domain) {
        return failedDomainIds.contains(domain)
                || (!domains.containsKey(domain) && !network.hasDomain(domain) && network.wasRemoved(domain));
    }

    /** Only a customer can list its reservations, so nobody can once its last token is revoked. */
    private boolean isOfFormerCustomer(String reservationId) {
        String originId = ReservationIds.getOrigin(reservationId);
        String customer = ReservationIds.getCustomer(reservationId);
        DomainRecords origin = domains.get(originId);
        return origin != null
                && !origin.listCustomers().contains(customer)
                && !hasValidToken(origin, reservationId)
                && Objects.requireNonNull(network.findHistory(originId)).mayHaveHadCustomer(customer);
    }

    /** Returns whether the customer of {@code reservationId} has, or has had, a token that cluster.json lacks. */
    private boolean lacksToken(DomainRecords origin, String reservationId) {
        return !origin.listCustomers().contains(ReservationIds.getCustomer(reservationId))
                && (hasValidToken(origin, reservationId) || isOfFormerCustomer(reservationId));
    }

    private boolean hasValidToken(DomainRecords origin, String reservationId) {
        return tokenCustomersByDomain
                .computeIfAbsent(ReservationIds.getOrigin(reservationId), _ -> origin.listTokenCustomers())
                .contains(ReservationIds.getCustomer(reservationId));
    }
}
