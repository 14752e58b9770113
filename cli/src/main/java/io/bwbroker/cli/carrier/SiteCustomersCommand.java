package io.bwbroker.cli.carrier;

import io.bwbroker.cli.support.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "site-customers",
        description = "Lists the sites that name their customers, or changes those of one site.")
final class SiteCustomersCommand implements Runnable {
    @Mixin
    private Carrier carrier = new Carrier();

    @Parameters(arity = "0..1", paramLabel = "SITE", description = "The site to change. What is booked there stays.")
    private @Nullable String site;

    @Option(names = "--customer", paramLabel = "ID", split = ",", description = "Replaces its customers.")
    private List<String> customers = new ArrayList<>();

    @Option(names = "--all", description = "Opens it to all customers.")
    private boolean opensSite;

    @Override
    public void run() {
        if (site == null ? opensSite || !customers.isEmpty() : opensSite != customers.isEmpty()) {
            throw new CommandException("give a SITE with either --customer or --all, or none of these");
        }
        if (site != null) {
            carrier.call("PUT", "sites/" + Carrier.requireName(site) + "/customers", Map.of("customers", customers));
        }
        carrier.printListing("site-customers", "id", "customers");
    }
}
