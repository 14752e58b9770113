package io.bwbroker.cli.console;

import com.google.common.collect.Sets;
import io.bwbroker.cli.booking.statement.Statement;
import io.bwbroker.cli.support.text.CsvOutput;
import io.bwbroker.cli.support.text.PeriodOptions.Period;
import io.bwbroker.client.FederationClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** A statement for the page. It omits and names the carriers that do not answer. */
record StatementTable(
        List<Statement.Line> lines,
        int unsettledCount,
        List<String> omittedOrigins,
        Set<String> excludedOrigins,
        String csv) {
    static StatementTable fetchStatement(Viewer viewer, FeedIndex index, Parameters parameters) {
        FederationClient federation = viewer.requireCustomer();
        Statement statement = new Statement(new Statement.Options(
                new Period(
                        parameters.hasField("from") ? parameters.getTime("from") : null,
                        parameters.hasField("to") ? parameters.getTime("to") : null),
                parameters.getFlag("by_service_date"),
                parameters.getText("grouping"),
                parameters.getZone("zone"),
                false));
        String label = parameters.hasField("label") ? parameters.getText("label") : null;
        federation.addOrigins(index.listOriginsWithFeeds());
        List<String> omittedOrigins = index.listStaleOrigins();
        statement.addFromOrigins(federation, omittedOrigins, label == null ? null : FeedIndex.createLabelFilter(label));
        StringBuilder csv = new StringBuilder();
        try {
            statement.write(csv, federation.getDirectory().currency());
            for (String origin : Sets.union(new TreeSet<>(omittedOrigins), viewer.excludedOrigins())) {
                CsvOutput.writeRow(
                        csv, "INCOMPLETE: any feeds from " + origin + " are missing", "", "", "", "", "", "", "");
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return new StatementTable(
                statement.listLines(),
                statement.getUnsettledCount(),
                omittedOrigins,
                viewer.excludedOrigins(),
                csv.toString());
    }
}
