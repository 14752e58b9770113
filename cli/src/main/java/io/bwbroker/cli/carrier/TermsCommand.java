package io.bwbroker.cli.carrier;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.bwbroker.cli.support.nodes.DocumentFile;
import io.bwbroker.cli.support.nodes.FederationParser;
import io.bwbroker.node.json.ProtoJson;
import io.bwbroker.proto.Terms;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "terms", description = "Reads or replaces the prices, admission rules and refund tiers.")
final class TermsCommand {
    @Command(name = "get", description = "Prints the terms in a form that `terms set` accepts.")
    void printTerms(
            @Mixin Carrier carrier,
            @Option(names = "--json", description = "Prints JSON instead of YAML.") boolean json)
            throws IOException {
        JsonNode terms = carrier.call("GET", "terms", null);
        System.out.print(json ? terms.toPrettyString() + "\n" : new YAMLMapper().writeValueAsString(terms));
    }

    @Command(name = "set", description = "Replaces all terms. Existing holds and reservations keep their price.")
    void setTerms(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "FILE", description = "The terms in JSON or YAML.") Path file)
            throws IOException {
        Terms terms = DocumentFile.read(file, FederationParser::parseTerms);
        boolean isSuspended = AdmissionSuspension.isSuspended(readTerms(carrier));
        carrier.call("PUT", "terms", Carrier.toJson(isSuspended ? AdmissionSuspension.addTo(terms) : terms));
        System.out.println("The new terms are in force."
                + (isSuspended ? " Admission stays suspended until `carrier resume`." : ""));
    }

    static Terms readTerms(Carrier carrier) {
        return ProtoJson.parse(carrier.call("GET", "terms", null).toString(), Terms.newBuilder())
                .build();
    }
}
