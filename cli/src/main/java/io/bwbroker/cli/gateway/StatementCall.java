package io.bwbroker.cli.gateway;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.cli.booking.statement.Statement;
import io.bwbroker.cli.booking.statement.StatementOptions;
import io.bwbroker.cli.gateway.Answer.Rejection;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Json;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** {@code GET /v1/statement}. Its query parameters are the options of {@code bwbroker statement}. Thread-safe. */
final class StatementCall {
    /** Each statement reads every reservation. */
    private static final int MAX_CONCURRENT_COUNT = 2;

    private final Origins origins;
    private final FederationClient federation;
    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_COUNT);

    StatementCall(Origins origins, FederationClient federation) {
        this.origins = origins;
        this.federation = federation;
    }

    Answer answerCall(Call call) {
        call.requireKnownParameters("from", "to", "timezone", "label", "group_by", "by_service_date", "itemized");
        if (!permits.tryAcquire()) {
            throw new Rejection(429, MAX_CONCURRENT_COUNT + " statements are in progress");
        }
        try {
            StatementOptions options = new StatementOptions();
            new CommandLine(options)
                    .setExpandAtFiles(false)
                    .parseArgs(call.query().entrySet().stream()
                            .map(parameter -> "--" + parameter.getKey().replace('_', '-') + "=" + parameter.getValue())
                            .toArray(String[]::new));
            return createStatement(options);
        } catch (ParameterException | CommandException failure) {
            throw new Rejection(400, String.valueOf(failure.getMessage()));
        } finally {
            permits.release();
        }
    }

    /** An origin that fails midway fails the call, since a part of its reservations would give wrong sums. */
    private Answer createStatement(StatementOptions options) {
        Statement statement = new Statement(options.parseOptions());
        Origins.Results<Answer> probes =
                origins.callEach(origins.listAll(), origin -> origin.sendGet("/v1/reservations?limit=1"));
        federation.addOrigins(
                probes.values().keySet().stream().map(Origin::getId).collect(Collectors.toSet()));
        statement.addFromOrigins(federation, probes.missingIds(), options.parseLabelFilter());
        List<Statement.Line> lines = statement.listLines();
        ObjectNode document = Json.MAPPER
                .createObjectNode()
                .put("currency", federation.getDirectory().currency())
                .putPOJO("lines", lines.subList(0, lines.size() - 1))
                .putPOJO("total", lines.getLast())
                .put("unsettled_count", statement.getUnsettledCount())
                .putPOJO("missing_origins", probes.missingIds());
        return Answer.createJson(
                200,
                options.parseOptions().itemized() ? document.putPOJO("entries", statement.listEntries()) : document);
    }
}
