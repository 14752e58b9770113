package io.bwbroker.cli.booking;

import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.text.Delays;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.TextTable;
import io.bwbroker.client.Directory;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Json;
import java.io.PrintWriter;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

@Command(name = "directory", description = "Shows the federation's carriers, sites and links.")
public final class DirectoryCommand extends CustomerCommand {
    @Override
    FederationClient openFederation(Connection source) {
        return source.openFederationForAnyCustomer();
    }

    @Override
    int run(FederationClient federation, PrintWriter output) {
        Directory directory = federation.completeDirectory();
        if (json) {
            output.println(Json.write(directory));
            return 0;
        }
        Map<String, String> sitesByDomain = directory.sites().stream()
                .collect(Collectors.groupingBy(
                        Directory.Site::domain, Collectors.mapping(Directory.Site::id, Collectors.joining(" "))));
        TextTable domains = new TextTable("carrier", "nodes", "sites");
        directory
                .domains()
                .forEach(domain -> domains.addRow(domain.id(), domain.nodes().size(), sitesByDomain.get(domain.id())));
        domains.print(output, "");
        output.println();
        TextTable links = new TextTable("link", "between", "owner", "delay", "risk groups");
        directory
                .links()
                .forEach(link -> links.addRow(
                        link.id(),
                        link.a() + (link.oneWay() ? " -> " : " <-> ") + link.b(),
                        link.owner(),
                        Delays.formatDelay(link.delayUs()),
                        String.join(" ", link.riskGroups())));
        links.print(output, "");
        output.println();
        output.println("Prices are in " + Formats.escapeControlCharacters(directory.currency()) + ".");
        return 0;
    }
}
