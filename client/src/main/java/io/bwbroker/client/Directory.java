package io.bwbroker.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The public description of the federation, as one domain knows it. */
public record Directory(String currency, List<Domain> domains, List<Link> links, List<Site> sites) {
    /** {@code caCertificates} are in PEM. */
    public record Domain(String id, List<JsonNode> nodes, List<String> caCertificates) {}

    public record Link(
            String id,
            String a,
            String b,
            String owner,
            boolean oneWay,
            @Nullable Long delayUs,
            List<String> riskGroups) {}

    public record Site(String id, String domain) {}
}
