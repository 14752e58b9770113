package io.bwbroker.cli.booking;

import io.bwbroker.cli.support.text.PeriodOptions;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.ReservationFilter;
import java.io.PrintWriter;
import java.time.ZoneId;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "Lists the customer's reservations or feeds that overlap a period. ")
public final class ListCommand extends CustomerCommand {
    @Option(names = "--outcome", paramLabel = "OUTCOME", description = "pending, confirmed or refused.")
    private @Nullable String outcome;

    @Option(
            names = "--state",
            paramLabel = "STATE",
            description = "scheduled, active, impaired, ended, releasing or released.")
    private @Nullable String state;

    @Option(names = "--source", paramLabel = "SITE", description = "Only feeds from this site.")
    private @Nullable String source;

    @Option(names = "--destination", paramLabel = "SITE", description = "Only feeds to this site.")
    private @Nullable String destination;

    @Option(names = "--feeds", description = "List each feed once, with its health and net cost.")
    private boolean feeds;

    @Mixin
    private PeriodOptions periodOptions = new PeriodOptions();

    @Mixin
    private LabelOptions labelOptions = new LabelOptions();

    @Override
    ZoneId getZone() {
        return periodOptions.getZone();
    }

    @Override
    int run(FederationClient federation, PrintWriter output) {
        PeriodOptions.Period period = periodOptions.parsePeriod();
        var filter = new ReservationFilter(outcome, state, source, destination, period.start(), period.end());
        if (source == null) {
            federation.omitSilentOrigins();
        }
        if (feeds) {
            printFeeds(federation, listAtOrigins(federation, origin -> labelOptions.listFeeds(origin, filter)), output);
        } else {
            printReservations(
                    federation,
                    listAtOrigins(federation, origin -> labelOptions.listReservations(origin, filter)),
                    output);
        }
        if (!federation.listOmittedOrigins().isEmpty()) {
            output.flush();
            SilentDomains.requireOrigins(federation, this::printWarning);
        }
        return 0;
    }

    private <T> Stream<T> listAtOrigins(FederationClient federation, Function<BrokerClient, Stream<T>> list) {
        return source != null
                ? list.apply(federation.getClient(federation.findOrigin(source)))
                : federation.callAllOrigins(list).values().stream().flatMap(stream -> stream);
    }
}
