package io.bwbroker.cli.console;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** A picocli mixin with the options of the console. A new instance has the defaults. */
public final class ConsoleOptions {
    public enum View {
        ALL,
        CUSTOMER,
        OPERATOR
    }

    @Option(names = "--port", paramLabel = "N", description = "The loopback port. Default: any free one.")
    int port;

    @Option(
            names = "--view",
            paramLabel = "all|customer|operator",
            description = "The kind of token to use. Default: all.")
    public View view = View.ALL;

    @Option(names = "--domain", paramLabel = "ID", split = ",", description = "Use only the tokens of these domains.")
    public List<String> domainIds = new ArrayList<>();

    @Option(names = "--read-only", description = "Forbid booking, extending and releasing.")
    public boolean readOnly;

    @Option(names = "--no-browser", description = "Only print the link.")
    boolean browserDisabled;

    boolean includesDomain(String domainId) {
        return domainIds.isEmpty() || domainIds.contains(domainId);
    }
}
