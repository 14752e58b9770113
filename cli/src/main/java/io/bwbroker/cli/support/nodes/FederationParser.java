package io.bwbroker.cli.support.nodes;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.node.json.JsonReader;
import io.bwbroker.node.json.ProtoJson;
import io.bwbroker.proto.Terms;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Validates the tree of a topology file and converts it to a {@link Federation}. */
public final class FederationParser {
    /** Leaves space for the suffix {@code -n1} of a node ID within the 64 characters of a name. */
    private static final int MAX_DOMAIN_ID_LENGTH = 61;

    private final Map<String, JsonReader> customerEntries = new HashMap<>();
    private final Map<String, JsonReader> domainEntries = new HashMap<>();
    /** Links and sites share one namespace, because a site's access link has the site's ID. */
    private final Map<String, JsonReader> linkEntries = new HashMap<>();

    private FederationParser() {}

    static Federation parseFederation(JsonReader root) {
        return new FederationParser().parseRoot(root);
    }

    private Federation parseRoot(JsonReader root) {
        root.rejectUnknownFields(List.of("format_version", "currency", "customers", "domains", "links", "sites"));
        if (root.getField("format_version").isPresent()) {
            root.getField("format_version").getLong(1, TopologyFile.FORMAT_VERSION);
        }
        List<JsonReader> domains = listEntries(root.getField("domains"));
        if (domains.isEmpty()) {
            throw root.getField("domains").createError("must list at least one domain");
        }
        for (JsonReader domain : domains) {
            domain.rejectUnknownFields(List.of("id", "nodes", "pricing", "admission", "refund_tiers"));
            registerId(domain, domainEntries);
        }
        return new Federation(
                root.getField("currency").isPresent()
                        ? parseCurrency(root.getField("currency"))
                        : Federation.DEFAULT_CURRENCY,
                listEntries(root.getField("customers")).stream()
                        .map(this::parseCustomer)
                        .toList(),
                domains.stream().map(this::parseDomain).toList(),
                listEntries(root.getField("links")).stream()
                        .map(this::parseLink)
                        .toList(),
                listEntries(root.getField("sites")).stream()
                        .map(this::parseSite)
                        .toList());
    }

    public static String parseCurrency(JsonReader entry) {
        if (!entry.getString().matches("[A-Z]{3}")) {
            throw entry.createError("must be a code of three upper-case letters, such as USD");
        }
        return entry.getString();
    }

    private String parseCustomer(JsonReader entry) {
        entry.rejectUnknownFields(List.of("id"));
        return registerId(entry, customerEntries);
    }

    private Federation.Domain parseDomain(JsonReader entry) {
        String id = parseName(entry.getField("id"));
        if (id.length() > MAX_DOMAIN_ID_LENGTH) {
            throw entry.getField("id").createError("must have at most " + MAX_DOMAIN_ID_LENGTH + " characters");
        }
        int nodeCount = (int) entry.getField("nodes").getLong(1, Federation.MAX_NODES_PER_DOMAIN);
        return new Federation.Domain(id, nodeCount, parseDomainTerms(entry));
    }

    private Terms parseDomainTerms(JsonReader domain) {
        Map<?, ?> termFields = new LinkedHashMap<>((Map<?, ?>) Objects.requireNonNull(domain.value()));
        termFields.keySet().removeAll(List.of("id", "nodes"));
        Terms terms = parseTerms(new JsonReader(domain.path(), termFields));
        if (terms.getPricing().getRatesCount() > 0) {
            for (JsonReader rate : domain.getField("pricing").getField("rates").getElements()) {
                JsonReader neighbour = rate.getField("neighbour");
                if (neighbour.isPresent() && !neighbour.getString().isEmpty()) {
                    parseDomainReference(neighbour);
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

    public static Terms parseTerms(JsonReader entry) {
        Terms.Builder builder = Terms.newBuilder();
        ProtoJson.mergeMessage(entry, builder);
        Terms terms = builder.build();
        try {
            ConfigValidator.validateTerms(terms);
        } catch (InvalidInputException failure) {
            throw entry.createError(String.valueOf(failure.getMessage()));
        }
        return terms;
    }

    private Federation.Link parseLink(JsonReader entry) {
        entry.rejectUnknownFields(
                List.of("id", "a", "b", "owner", "capacity_mbps", "one_way", "delay_us", "risk_groups"));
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
        return createLink(entry, id, a, b, owner);
    }

    /** Reads the fields of a link other than its ID, its ends and its owner. */
    public static Federation.Link createLink(JsonReader entry, String id, String a, String b, String owner) {
        JsonReader delay = entry.getField("delay_us");
        JsonReader groups = entry.getField("risk_groups");
        Long delayUs = delay.isPresent() ? delay.getLong() : null;
        List<String> riskGroups = groups.isPresent() ? groups.getStrings() : List.of();
        try {
            ConfigValidator.validateDelayAndRiskGroups(delayUs == null ? 0 : delayUs, riskGroups);
        } catch (InvalidInputException failure) {
            throw entry.createError(String.valueOf(failure.getMessage()));
        }
        boolean oneWay = entry.getField("one_way").getBooleanOrFalse();
        return new Federation.Link(id, a, b, owner, parseCapacity(entry), oneWay, delayUs, riskGroups);
    }

    private Federation.Site parseSite(JsonReader entry) {
        entry.rejectUnknownFields(List.of("id", "domain", "capacity_mbps", "customers"));
        return new Federation.Site(
                registerId(entry, linkEntries),
                parseDomainReference(entry.getField("domain")),
                parseCapacity(entry),
                parseSiteCustomers(entry));
    }

    public static List<String> parseSiteCustomers(JsonReader site) {
        JsonReader customers = site.getField("customers");
        return !customers.isPresent()
                ? List.of()
                : customers.getElements().stream()
                        .map(FederationParser::parseName)
                        .toList();
    }

    public static long parseCapacity(JsonReader entry) {
        return entry.getField("capacity_mbps").getLong(0, Limits.MAX_MBPS);
    }

    private String parseDomainReference(JsonReader entry) {
        String id = parseName(entry);
        if (!domainEntries.containsKey(id)) {
            throw entry.createError("unknown domain " + id);
        }
        return id;
    }

    public static String registerId(JsonReader entry, Map<String, JsonReader> entriesById) {
        String id = parseName(entry.getField("id"));
        JsonReader previous = entriesById.putIfAbsent(id, entry);
        if (previous != null) {
            throw entry.createError("duplicate ID " + id + ", already used by " + previous.path());
        }
        return id;
    }

    public static String parseName(JsonReader entry) {
        if (!Identifiers.isValidName(entry.getString())) {
            throw entry.createError("must be 1 to 64 letters, digits or \"._:-\", and start with a letter or digit");
        }
        return entry.getString();
    }

    /** Returns the elements of {@code array} with their IDs in their paths, as in {@code links[3] (l004)}. */
    public static List<JsonReader> listEntries(JsonReader array) {
        return array.getElements().stream()
                .map(element -> new JsonReader(
                        element.path() + " (" + parseName(element.getField("id")) + ")", element.value()))
                .toList();
    }
}
