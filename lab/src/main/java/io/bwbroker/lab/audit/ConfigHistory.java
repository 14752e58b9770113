package io.bwbroker.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import io.bwbroker.lab.audit.DomainRecords.Change;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What one domain's list of configuration changes shows of its past.
 *
 * @param lossEnd the time until which a restore or a rollback may have lost changes and decisions
 * @param pricingStart the time after which {@code pricing} was certainly in force
 * @param revokedCustomers has {@link #UNKNOWN_CUSTOMER} for a token of the initial configuration
 */
record ConfigHistory(
        Instant lossEnd,
        Pricing pricing,
        Instant pricingStart,
        Set<String> removedLinks,
        Set<String> removedSites,
        Set<String> removedDomains,
        Set<String> revokedCustomers) {
    private static final String UNKNOWN_CUSTOMER = "*";

    /** Read the directory first, so that the history has the removal of whatever that lacks. */
    static ConfigHistory readHistory(DomainRecords domain) {
        Pricing pricing = domain.getPricing();
        List<Change> changes = domain.listChanges();
        Map<String, String> customersByTokenId = new HashMap<>();
        Set<String> revokedCustomers = new HashSet<>();
        Instant lossEnd = domain.getLossEnd();
        Instant pricingStart = lossEnd;
        for (Change entry : changes) {
            JsonNode change = entry.change();
            if (change.has("add_credential")) {
                customersByTokenId.put(
                        change.at("/add_credential/id").asText(),
                        change.at("/add_credential/customer").asText(""));
            } else if (change.has("revoke_credential")) {
                revokedCustomers.add(customersByTokenId.getOrDefault(
                        change.get("revoke_credential").asText(), UNKNOWN_CUSTOMER));
            } else if (change.has("set_terms")) {
                pricingStart = Comparators.max(pricingStart, entry.time());
            }
        }
        return new ConfigHistory(
                lossEnd,
                pricing,
                pricingStart,
                collectIds(changes, "remove_link"),
                collectIds(changes, "remove_site"),
                collectIds(changes, "remove_descriptor"),
                revokedCustomers);
    }

    boolean mayHaveLostRecordsOf(long timeS) {
        return timeS <= lossEnd.getEpochSecond();
    }

    boolean mayHaveHadCustomer(String customer) {
        return revokedCustomers.contains(customer)
                || revokedCustomers.contains(UNKNOWN_CUSTOMER)
                || lossEnd.isAfter(Instant.MIN);
    }

    private static Set<String> collectIds(List<Change> changes, String field) {
        return changes.stream()
                .filter(entry -> entry.change().has(field))
                .map(entry -> entry.change().get(field).asText())
                .collect(Collectors.toSet());
    }
}
