package io.bwbroker.cli.console;

import io.bwbroker.cli.booking.statement.Statement;
import io.bwbroker.cli.support.text.PeriodOptions.Period;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.ReservationFilter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;

/** A statement for the page. That of a label omits the origins that do not answer and have no known feed with it. */
record StatementTable(List<Statement.Line> lines, int unsettledCount, List<String> omittedOrigins, String csv) {
    static StatementTable fetchStatement(FederationClient federation, FeedIndex index, Parameters parameters) {
        Statement statement = new Statement(new Statement.Options(
                new Period(
                        parameters.hasField("from") ? parameters.getTime("from") : null,
                        parameters.hasField("to") ? parameters.getTime("to") : null),
                parameters.getFlag("by_service_date"),
                parameters.getText("grouping"),
                parameters.getZone("zone"),
                false));
        String label = parameters.hasField("label") ? parameters.getText("label") : null;
        List<String> omittedOrigins = label == null ? List.of() : index.listUnrelatedStaleOrigins(label);
        List<BrokerClient> omittedClients =
                omittedOrigins.stream().map(federation::getClient).toList();
        ReservationFilter filter = new ReservationFilter(null, null, null, null, null, null, label);
        statement.addFromOrigins(
                federation, origin -> omittedClients.contains(origin) ? Stream.empty() : origin.list(filter));
        StringBuilder csv = new StringBuilder();
        try {
            statement.write(csv, federation.getDirectory().currency());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return new StatementTable(statement.listLines(), statement.getUnsettledCount(), omittedOrigins, csv.toString());
    }
}
