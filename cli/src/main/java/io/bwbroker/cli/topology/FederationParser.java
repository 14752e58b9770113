package io.bwbroker.cli.topology;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.core.InvalidInputException;
import io.bwbroker.core.Limits;
import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.node.config.ProtoJson;
import io.bwbroker.proto.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Validates the tree of a topology file and converts it to a {@link Federation}. */
final class FederationParser {
    /** Leaves room for the suffix {@code -n1} of a node ID within the 64 characters of a name. */
    private static final int MAX_DOMAIN_ID_LENGTH = 61;

    private final Map<String, Entry> customerEntries = new HashMap<>();
    private final Map<String, Entry> domainEntries = new HashMap<>();
    /** Links and sites share one namespace, because a site's access link has the site's ID. */
    private final Map<String, Entry> linkEntries = new HashMap<>();

    private FederationParser() {}

    static Federation parseFederation(Entry root) {
        return new FederationParser().parseRoot(root);
    }

    private Federation parseRoot(Entry root) {
        root.requireObject(List.of("format_version", "currency", "customers", "domains", "links", "sites"));
        if (root.hasField("format_version")) {
            root.getField("format_version").getInteger(1, TopologyFile.FORMAT_VERSION);
        }
        List<Entry> domains = root.getField("domains").getElements();
        if (domains.isEmpty()) {
            throw root.getField("domains").createError("must list at least one domain");
        }
        for (Entry domain : domains) {
            domain.requireObject(List.of("id", "nodes", "pricing", "admission", "refund_tiers"));
            registerId(domain, domainEntries);
        }
        return new Federation(
                root.hasField("currency") ? parseCurrency(root.getField("currency")) : Federation.DEFAULT_CURRENCY,
                root.getField("customers").getElements().stream()
                        .map(this::parseCustomer)
                        .toList(),
                domains.stream().map(this::parseDomain).toList(),
                root.getField("links").getElements().stream()
                        .map(this::parseLink)
                        .toList(),
                root.getField("sites").getElements().stream()
                        .map(this::parseSite)
                        .toList());
    }

    private static String parseCurrency(Entry entry) {
        if (!entry.getString().matches("[A-Z]{3}")) {
            throw entry.createError("must be a code of three upper-case letters, such as USD");
        }
        return entry.getString();
    }

    private String parseCustomer(Entry entry) {
        entry.requireObject(List.of("id"));
        return registerId(entry, customerEntries);
    }

    private Federation.Domain parseDomain(Entry entry) {
        String id = entry.getField("id").getName();
        if (id.length() > MAX_DOMAIN_ID_LENGTH) {
            throw entry.getField("id").createError("must have at most " + MAX_DOMAIN_ID_LENGTH + " characters");
        }
        int nodeCount = (int) entry.getField("nodes").getInteger(1, Federation.MAX_NODES_PER_DOMAIN);
        return new Federation.Domain(id, nodeCount, parseTerms(entry));
    }

    private Terms parseTerms(Entry domain) {
        Terms terms;
        try {
            ObjectNode termFields = domain.value().<ObjectNode>deepCopy().remove(List.of("id", "nodes"));
            terms = ProtoJson.parse(termFields.toString(), Terms.newBuilder()).build();
            ConfigValidator.validateTerms(terms);
        } catch (InvalidInputException failure) {
            throw domain.createError(String.valueOf(failure.getMessage()));
        }
        Entry pricing = domain.getField("pricing");
        List.of("setup_fee_micros", "micros_per_gbps_hour").forEach(pricing::getField);
        if (pricing.hasField("rates")) {
            for (Entry rate : pricing.getField("rates").getElements()) {
                rate.getField("micros_per_gbps_hour");
                if (!rate.value().path("neighbour").asText("").isEmpty()) {
                    parseDomainReference(rate.getField("neighbour"));
                }
            }
        }
        if (terms.getAdmission().getDeniedOriginsCount() > 0) {
            domain.getField("admission")
                    .getField("denied_origins")
                    .getElements()
                    .forEach(this::parseDomainReference);
        }
        return terms;
    }

    private Federation.Link parseLink(Entry entry) {
        entry.requireObject(List.of("id", "a", "b", "owner", "capacity_mbps", "one_way"));
        String id = registerId(entry, linkEntries);
        String a = parseDomainReference(entry.getField("a"));
        String b = parseDomainReference(entry.getField("b"));
        String owner = parseDomainReference(entry.getField("owner"));
        if (a.equals(b)) {
            throw entry.createError("a and b must be different domains, but both are " + a);
        }
        if (!owner.equals(a) && !owner.equals(b)) {
            throw entry.getField("owner")
                    .createError("must be an end of the link, " + a + " or " + b + ", but is " + owner);
        }
        boolean oneWay = entry.hasField("one_way") && entry.getField("one_way").getBoolean();
        return new Federation.Link(id, a, b, owner, parseCapacity(entry), oneWay);
    }

    private Federation.Site parseSite(Entry entry) {
        entry.requireObject(List.of("id", "domain", "capacity_mbps"));
        return new Federation.Site(
                registerId(entry, linkEntries), parseDomainReference(entry.getField("domain")), parseCapacity(entry));
    }

    private static long parseCapacity(Entry entry) {
        return entry.getField("capacity_mbps").getInteger(0, Limits.MAX_MBPS);
    }

    private String parseDomainReference(Entry entry) {
        String id = entry.getName();
        if (!domainEntries.containsKey(id)) {
            throw entry.createError("unknown domain " + id);
        }
        return id;
    }

    private static String registerId(Entry entry, Map<String, Entry> entriesById) {
        String id = entry.getField("id").getName();
        Entry previous = entriesById.putIfAbsent(id, entry);
        if (previous != null) {
            throw entry.createError("duplicate ID " + id + ", already used by " + previous.location());
        }
        return id;
    }
}
