package io.bwbroker.cli.booking;

import static io.bwbroker.cli.support.text.ValueParser.parseOption;

import io.bwbroker.cli.booking.ReferenceResolver.Reference;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Delays;
import io.bwbroker.cli.support.text.Quantities;
import io.bwbroker.cli.support.text.TimeOptions;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.client.RouteOptions;
import java.io.PrintWriter;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Builds a reservation request from options, for {@code reserve} and {@code quote}. */
abstract class RequestCommand extends CustomerCommand {
    @Option(names = "--source", paramLabel = "SITE", description = "The site that sends the feed.")
    private @Nullable String source;

    @Option(names = "--destination", paramLabel = "SITE", description = "The site that receives the feed.")
    private @Nullable String destination;

    @Option(names = "--gbps", paramLabel = "N", description = "The bandwidth, such as 6 or 2.97.")
    private @Nullable String gbps;

    @Option(names = "--start", paramLabel = "TIME", description = "Such as 2027-03-06T19:45Z. Default: now.")
    private @Nullable String start;

    @Option(names = "--duration", paramLabel = "DURATION", description = "Such as 3h or 1h30m.")
    private @Nullable String duration;

    @Option(names = "--end", paramLabel = "TIME", description = "Replaces --duration.")
    private @Nullable String end;

    @Option(
            names = "--path",
            paramLabel = "LINK",
            split = ",",
            description = "The inter-domain links in order. Default: the origin routes.")
    private @Nullable List<String> path;

    @Option(names = "--max-price", paramLabel = "AMOUNT", description = "Refuse a higher total, such as 250.00.")
    private @Nullable String maxPrice;

    @Option(
            names = "--reroute-percent",
            paramLabel = "N",
            description = "Let an automatic reroute cost N percent more than the booked price.")
    private @Nullable String reroutePercent;

    @Option(
            names = "--optimize",
            paramLabel = "GOAL",
            description =
                    "hops (default): the cheapest route with the fewest carriers; price: the cheapest; delay: the fastest.")
    private @Nullable String optimize;

    @Option(names = "--max-delay", paramLabel = "DELAY", description = "Limit the delay of each path, such as 40ms.")
    private @Nullable String maxDelay;

    @Option(
            names = "--max-delay-difference",
            paramLabel = "DELAY",
            description = "Limit the difference between the delays of the primary and a backup.")
    private @Nullable String maxDelayDifference;

    @Option(
            names = {"--exclude-domains", "--exclude-domain"},
            paramLabel = "ID",
            split = ",",
            description = "The carriers that every path must avoid.")
    private List<String> excludedDomains = new ArrayList<>();

    @Option(names = "--protectable", description = "Route so that a diverse path remains for a backup.")
    private boolean protectable;

    @Option(
            names = "--diverse-from",
            paramLabel = "ID",
            description = "Share no inter-domain link, risk group or transit carrier with this reservation.")
    private @Nullable String diverseFrom;

    @Option(
            names = "--extends",
            paramLabel = "ID",
            description = "Add time after this reservation or its latest extension, on its path.")
    private @Nullable String extended;

    @Option(
            names = "--replaces",
            paramLabel = "ID",
            description = "Change this reservation. Omitted options are inherited, and a refusal leaves it booked.")
    private @Nullable String replaced;

    @Mixin
    private LabelOptions labelOptions = new LabelOptions();

    @Mixin
    private TimeOptions timeOptions = new TimeOptions();

    /** Sends {@code request} to {@code origin}, and returns the exit code. */
    abstract int send(FederationClient federation, BrokerClient origin, ReservationRequest request, PrintWriter output);

    @Override
    ZoneId getZone() {
        return timeOptions.getZone();
    }

    @Override
    final int run(FederationClient federation, PrintWriter output) {
        if (duration == null ? end == null && replaced == null : end != null) {
            throw new CommandException("exactly one of --duration and --end is required");
        }
        Long mbps = parseOption("--gbps", gbps, Quantities::parseGbpsAsMbps);
        ReferenceResolver resolver = createResolver(federation);
        String origin;
        ReservationRequest.Builder request;
        if (extended != null) {
            if (source != null || destination != null || gbps != null || replaced != null) {
                throw new CommandException("--extends excludes --replaces, --source, --destination and --gbps");
            }
            Reference reference = resolver.resolveReference(extended);
            origin = reference.origin();
            request = ReservationRequest.extending(reference.requestId());
        } else if (replaced != null) {
            Reference reference = resolver.resolveReference(replaced);
            origin = reference.origin();
            request = ReservationRequest.replacing(reference.requestId())
                    .source(source)
                    .destination(destination)
                    .mbps(mbps);
        } else if (source != null && destination != null && mbps != null) {
            request = ReservationRequest.between(source, destination, mbps);
            origin = federation.findOrigin(source);
        } else {
            throw new CommandException(
                    "--source, --destination and --gbps are required, unless --extends or --replaces is given");
        }
        request.start(timeOptions.parseTime("--start", start))
                .end(timeOptions.parseTime("--end", end))
                .path(path)
                .labels(labelOptions.parseLabels())
                .protectable(protectable)
                .routeOptions(new RouteOptions(
                        parseOption("--optimize", optimize, RouteOption::parseObjective),
                        parseOption("--max-delay", maxDelay, Delays::parseDelayUs),
                        parseOption("--max-delay-difference", maxDelayDifference, Delays::parseDelayUs),
                        excludedDomains))
                .duration(parseOption("--duration", duration, Quantities::parseDuration))
                .maxPriceMicros(parseOption("--max-price", maxPrice, Quantities::parseAmountAsMicros))
                .reroutePercent(parseOption("--reroute-percent", reroutePercent, Quantities::parsePercent));
        if (diverseFrom != null) {
            Reference primary = resolver.resolveReference(
                    diverseFrom.contains("/")
                            ? diverseFrom
                            : String.join("/", origin, resolver.customer(), diverseFrom));
            if (!primary.origin().equals(origin)) {
                throw new CommandException("--diverse-from must name a reservation of the origin " + origin);
            }
            request.diverseFrom(primary.requestId());
        }
        return send(federation, federation.getClient(origin), request.build(), output);
    }
}
