package io.bwbroker.cli.support.nodes;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.client.Json;
import io.bwbroker.node.json.ProtoJson;
import java.io.IOException;
import java.nio.file.Path;

/** Reads topology files in JSON or YAML, and writes them in JSON. */
public final class TopologyFile {
    static final int FORMAT_VERSION = 1;

    private TopologyFile() {}

    /** Throws as {@link DocumentFile#read} does. */
    public static Federation read(Path file) {
        return DocumentFile.read(file, FederationParser::parseFederation);
    }

    public static Federation parse(String fileName, String text) {
        return DocumentFile.parse(fileName, text, FederationParser::parseFederation);
    }

    /** Returns JSON that {@link #parse} converts back to an equal federation. */
    public static String format(Federation federation) throws IOException {
        ObjectNode root = JsonNodeFactory.instance.objectNode();
        root.put("currency", federation.currency());
        ArrayNode customers = root.putArray("customers");
        federation.customers().forEach(id -> customers.addObject().put("id", id));
        ArrayNode domains = root.putArray("domains");
        for (Federation.Domain domain : federation.domains()) {
            ObjectNode terms = (ObjectNode) Json.MAPPER.readTree(ProtoJson.print(domain.terms()));
            domains.addObject()
                    .put("id", domain.id())
                    .put("nodes", domain.nodeCount())
                    .setAll(terms);
        }
        ArrayNode links = root.putArray("links");
        for (Federation.Link link : federation.links()) {
            ObjectNode entry = links.addObject()
                    .put("id", link.id())
                    .put("a", link.a())
                    .put("b", link.b())
                    .put("owner", link.owner())
                    .put("capacity_mbps", link.capacityMbps())
                    .put("one_way", link.oneWay());
            if (link.delayUs() != null) {
                entry.put("delay_us", link.delayUs());
            }
            if (!link.riskGroups().isEmpty()) {
                link.riskGroups().forEach(entry.putArray("risk_groups")::add);
            }
        }
        ArrayNode sites = root.putArray("sites");
        for (Federation.Site site : federation.sites()) {
            ObjectNode entry = sites.addObject()
                    .put("id", site.id())
                    .put("domain", site.domain())
                    .put("capacity_mbps", site.capacityMbps());
            site.customers()
                    .forEach(customer -> entry.withArrayProperty("customers").add(customer));
        }
        return root.toPrettyString() + "\n";
    }
}
