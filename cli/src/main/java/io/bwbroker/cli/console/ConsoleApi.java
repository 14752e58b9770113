package io.bwbroker.cli.console;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.schedule.BookCommand;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Directory;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Quote;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls that the page makes. {@code types.d.ts} describes their results. */
final class ConsoleApi {
    private static final int CALENDAR_STEP_COUNT = 144;

    private record Context(
            @Nullable String customer,
            Set<String> origins,
            Set<String> operatorDomains,
            boolean readOnly,
            Directory directory) {}

    private final Viewer viewer;
    private final Context context;
    private final List<DomainMonitor> monitors;
    private final ReservationIndex index;

    ConsoleApi(Viewer viewer) {
        this.viewer = viewer;
        FederationClient federation = viewer.federation();
        Map<String, BrokerClient> origins = federation == null ? Map.of() : federation.getClientsByOrigin();
        this.context = new Context(
                viewer.customer(),
                origins.keySet(),
                viewer.operators().keySet(),
                viewer.readOnly(),
                viewer.fetchDirectory());
        this.monitors = viewer.statusClients().entrySet().stream()
                .map(entry ->
                        new DomainMonitor(entry.getValue(), viewer.operators().containsKey(entry.getKey())))
                .toList();
        this.index = new ReservationIndex(origins);
    }

    Object handleCall(String operation, Parameters parameters) {
        return switch (operation) {
            case "context" -> context;
            case "overview" -> Overview.collectOverview(monitors);
            case "calendar" -> listCalendarSteps(parameters);
            case "search" -> searchReservations(parameters);
            case "get" -> getReservation(parameters);
            case "quote" -> quoteFeed(parameters);
            case "book" -> bookFeed(parameters);
            case "extend" -> extendReservation(parameters);
            case "release" -> releaseReservation(parameters);
            default -> throw new HttpException(404, "there is no call " + operation);
        };
    }

    private List<JsonNode> listCalendarSteps(Parameters parameters) {
        String path = "/v1/domain/links/%s/calendar?from=%s&to=%s&steps=%s"
                .formatted(
                        URLEncoder.encode(parameters.getText("link"), StandardCharsets.UTF_8),
                        parameters.getTime("from"),
                        parameters.getTime("to"),
                        CALENDAR_STEP_COUNT);
        return viewer.requireOperator(parameters.getText("owner")).list(path, JsonNode.class);
    }

    private ReservationIndex.Page searchReservations(Parameters parameters) {
        viewer.requireCustomer();
        return index.searchReservations(
                parameters.getText("text"), parameters.getText("status"), parameters.getCount("page"));
    }

    private Reservation getReservation(Parameters parameters) {
        String requestId = parameters.getText("request_id");
        return index.updateReservation(viewer.requireOrigin(parameters.getText("origin"))
                .get(requestId)
                .orElseThrow(() -> new HttpException(404, "there is no reservation " + requestId)));
    }

    /** Returns the quote of the primary path, followed by that of the backup if one is requested. */
    private List<Quote> quoteFeed(Parameters parameters) {
        BrokerClient origin = viewer.requireOrigin(findOrigin(parameters));
        boolean backup = parameters.getFlag("backup");
        List<Quote> quotes = new ArrayList<>(List.of(
                origin.quote(createRequest(parameters).protectable(backup).build())));
        if (backup && quotes.getFirst().available()) {
            quotes.add(origin.quote(createRequest(parameters)
                    .diverseFromPath(quotes.getFirst().path())
                    .build()));
        }
        return quotes;
    }

    /** Returns the primary reservation, followed by the backup if one is requested. */
    private List<Reservation> bookFeed(Parameters parameters) {
        BrokerClient origin = viewer.requireWritableOrigin(findOrigin(parameters));
        String requestId = parameters.getText("request_id");
        boolean backup = parameters.getFlag("backup");
        Reservation primary = index.updateReservation(origin.reserve(
                requestId, createRequest(parameters).protectable(backup).build()));
        if (!backup || !primary.isConfirmed()) {
            return List.of(primary);
        }
        ReservationRequest backupRequest = ReservationRequest.between(
                        primary.source(), primary.destination(), primary.mbps())
                .start(primary.start())
                .end(primary.end())
                .diverseFrom(requestId)
                .build();
        return List.of(
                primary, index.updateReservation(origin.reserve(requestId + BookCommand.BACKUP_SUFFIX, backupRequest)));
    }

    private Reservation extendReservation(Parameters parameters) {
        return index.updateReservation(viewer.requireWritableOrigin(parameters.getText("origin"))
                .extend(
                        parameters.getText("request_id"),
                        parameters.getText("extends"),
                        Duration.ofSeconds(parameters.getCount("duration_s"))));
    }

    private Reservation releaseReservation(Parameters parameters) {
        return index.updateReservation(
                viewer.requireWritableOrigin(parameters.getText("origin")).release(parameters.getText("request_id")));
    }

    private String findOrigin(Parameters parameters) {
        return viewer.requireCustomer().findOrigin(parameters.getText("source"));
    }

    private static ReservationRequest.Builder createRequest(Parameters parameters) {
        return ReservationRequest.between(
                        parameters.getText("source"), parameters.getText("destination"), parameters.getCount("mbps"))
                .start(parameters.hasField("start") ? parameters.getTime("start") : null)
                .duration(Duration.ofSeconds(parameters.getCount("duration_s")));
    }
}
