package io.bwbroker.cli.carrier;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.DocumentFile;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.FederationParser;
import io.bwbroker.cli.support.nodes.Placement;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.json.JsonReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** The input of {@code carrier init}: one domain, whose links may lead to domains that it does not describe. */
record CarrierFile(Federation federation, List<Member> members) {
    private static final int FORMAT_VERSION = 1;

    static CarrierFile read(Path file) {
        return DocumentFile.read(file, CarrierFile::parseRoot);
    }

    private static CarrierFile parseRoot(JsonReader root) {
        root.rejectUnknownFields(
                List.of("format_version", "id", "currency", "nodes", "terms", "links", "sites", "customers"));
        if (root.getField("format_version").isPresent()) {
            root.getField("format_version").getLong(1, FORMAT_VERSION);
        }
        String domainId = FederationParser.parseName(root.getField("id"));
        List<Member> members = parseMembers(root.getField("nodes"));
        Federation.Domain domain =
                new Federation.Domain(domainId, members.size(), FederationParser.parseTerms(root.getField("terms")));
        Map<String, JsonReader> customerEntries = new HashMap<>();
        Map<String, JsonReader> linkEntries = new HashMap<>();
        return new CarrierFile(
                new Federation(
                        FederationParser.parseCurrency(root.getField("currency")),
                        parseList(
                                root,
                                "customers",
                                List.of("id"),
                                entry -> FederationParser.registerId(entry, customerEntries)),
                        List.of(domain),
                        parseList(
                                root,
                                "links",
                                List.of("id", "a", "b", "capacity_mbps", "one_way", "delay_us", "risk_groups"),
                                entry -> parseLink(entry, FederationParser.registerId(entry, linkEntries), domainId)),
                        parseList(
                                root,
                                "sites",
                                List.of("id", "capacity_mbps", "customers"),
                                entry -> new Federation.Site(
                                        FederationParser.registerId(entry, linkEntries),
                                        domainId,
                                        FederationParser.parseCapacity(entry),
                                        FederationParser.parseSiteCustomers(entry)))),
                members);
    }

    /** Throws {@link CommandException} unless every host is valid and every address is used once. */
    static void checkAddresses(List<Member> members) {
        Set<String> addresses = new HashSet<>();
        for (Member member : members) {
            Placement.checkHost(member.host());
            for (int port : List.of(member.apiPort(), member.peerPort())) {
                if (port < 1 || port > Placement.MAX_PORT) {
                    throw new CommandException("a port must be from 1 to " + Placement.MAX_PORT + ", but is " + port);
                }
                if (!addresses.add(member.host() + ":" + port)) {
                    throw new CommandException("the address " + member.host() + ":" + port + " is used twice");
                }
            }
        }
    }

    private static List<Member> parseMembers(JsonReader nodes) {
        Map<String, JsonReader> entriesById = new HashMap<>();
        List<Member> members = new ArrayList<>();
        for (JsonReader node : FederationParser.listEntries(nodes)) {
            node.rejectUnknownFields(List.of("id", "host", "api_port", "peer_port"));
            members.add(new Member(
                    FederationParser.registerId(node, entriesById),
                    node.getField("host").getString(),
                    (int) node.getField("api_port").getLong(1, Placement.MAX_PORT),
                    (int) node.getField("peer_port").getLong(1, Placement.MAX_PORT)));
        }
        if (members.isEmpty() || members.size() > Federation.MAX_NODES_PER_DOMAIN) {
            throw nodes.createError(
                    "must list 1 to " + Federation.MAX_NODES_PER_DOMAIN + " nodes, but lists " + members.size());
        }
        try {
            checkAddresses(members);
        } catch (CommandException failure) {
            throw nodes.createError(String.valueOf(failure.getMessage()));
        }
        return members;
    }

    private static Federation.Link parseLink(JsonReader entry, String id, String owner) {
        String a = FederationParser.parseName(entry.getField("a"));
        String b = FederationParser.parseName(entry.getField("b"));
        if (a.equals(owner) == b.equals(owner)) {
            throw entry.createError("exactly one of a and b must be this domain, " + owner);
        }
        return FederationParser.createLink(entry, id, a, b, owner);
    }

    private static <T> List<T> parseList(
            JsonReader root, String name, List<String> fieldNames, Function<JsonReader, T> parseElement) {
        List<JsonReader> elements =
                root.getField(name).isPresent() ? FederationParser.listEntries(root.getField(name)) : List.of();
        elements.forEach(element -> element.rejectUnknownFields(fieldNames));
        return elements.stream().map(parseElement).toList();
    }
}
