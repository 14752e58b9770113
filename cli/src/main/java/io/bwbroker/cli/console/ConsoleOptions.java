package io.bwbroker.cli.console;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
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

    /** Returns the shell command with these options, apart from {@code --port}. */
    String formatCommand(Path directory, @Nullable String customer) {
        String path = directory.toAbsolutePath().normalize().toString();
        return "bwbroker console --dir " + (path.matches("[\\w/.-]+") ? path : "'" + path.replace("'", "'\\''") + "'")
                + (customer == null ? "" : " --customer " + customer)
                + (view == View.ALL ? "" : " --view " + view.name().toLowerCase(Locale.ROOT))
                + (domainIds.isEmpty() ? "" : " --domain " + String.join(",", domainIds))
                + (readOnly ? " --read-only" : "");
    }

    boolean includesDomain(String domainId) {
        return domainIds.isEmpty() || domainIds.contains(domainId);
    }
}
