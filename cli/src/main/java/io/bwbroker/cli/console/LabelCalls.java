package io.bwbroker.cli.console;

import io.bwbroker.cli.booking.GroupRequests;
import io.bwbroker.cli.booking.Lineage;
import io.bwbroker.cli.booking.Reference;
import io.bwbroker.cli.booking.Releases;
import io.bwbroker.cli.booking.statement.Statement;
import io.bwbroker.cli.console.GroupPlanner.Member;
import io.bwbroker.cli.support.text.PeriodOptions.Period;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Refund;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.client.ReservationRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** The calls about all reservations with one label, such as a match. Each needs every origin to answer. */
record LabelCalls(Viewer viewer, ReservationIndex index) {
    /** {@code booked} includes what has ended, and {@code netMicros} also what is released. */
    record LabelSummary(List<Reservation> booked, List<BookedFeed> feeds, int otherCount, BigInteger netMicros) {}

    record ReleaseQuote(List<Reference> references, List<Refund> refunds) {}

    record StatementTable(List<Statement.Line> lines, int unsettledCount, String csv) {}

    LabelSummary summarizeLabel(Parameters parameters) {
        SortedMap<String, List<Reservation>> reservationsByOrigin = listByOrigin(parameters);
        List<Reservation> all = flatten(reservationsByOrigin);
        List<Reservation> booked = all.stream()
                .filter(Reservation::isBooked)
                .sorted(Comparator.comparing(Reservation::start))
                .toList();
        List<BookedFeed> feeds = reservationsByOrigin.entrySet().stream()
                .flatMap(origin -> BookedFeed.listFeeds(
                        origin.getValue(), Lineage.fetchFrom(viewer.requireOrigin(origin.getKey()), origin.getValue()))
                        .stream())
                .sorted(Comparator.comparing(feed -> feed.reservation().start()))
                .toList();
        Statement statement = new Statement(Statement.Options.ALL_TIME);
        all.forEach(statement::add);
        return new LabelSummary(
                booked,
                feeds,
                all.size() - booked.size(),
                statement.listLines().getLast().netMicros());
    }

    List<Member> planFeeds(Parameters form) {
        Map<String, List<Parameters>> rowsByOrigin =
                form.getObjects("feeds").stream().collect(Collectors.groupingBy(this::findOrigin));
        return planGroups(form, (origin, planner) -> planner.planFeeds(rowsByOrigin.getOrDefault(origin, List.of())));
    }

    List<Member> planExtensions(Parameters form) {
        return planGroups(form, (_, planner) -> planner.planExtensions());
    }

    /** Books the {@code members} of a plan at one origin, or none. Repeating it books nothing twice. */
    List<Reservation> bookGroup(Parameters parameters) {
        BrokerClient origin = viewer.requireWritableOrigin(parameters.getText("origin"));
        Purchases.checkUnused(origin, parameters, List.of(parameters.getText("request_id")));
        Map<String, ReservationRequest> requestsById = new LinkedHashMap<>();
        for (Parameters member : parameters.getObjects("members")) {
            requestsById.put(member.getText("request_id"), member.getValue("request", ReservationRequest.class));
        }
        return GroupRequests.reserveAll(origin, requestsById).stream()
                .map(index::updateReservation)
                .toList();
    }

    ReleaseQuote quoteRelease(Parameters parameters) {
        Releases releases = Releases.selectUnfinished(viewer.requireCustomer(), flatten(listByOrigin(parameters)));
        return new ReleaseQuote(releases.references(), releases.fetchRefunds());
    }

    /** Releases only the {@code references} that the page has shown. */
    Releases.Result releaseAll(Parameters parameters) {
        List<Reference> references = parameters.getObjects("references").stream()
                .map(reference -> new Reference(reference.getText("origin"), reference.getText("request_id")))
                .toList();
        references.forEach(reference -> viewer.requireWritableOrigin(reference.origin()));
        Releases.Result result = new Releases(viewer.requireCustomer(), references).releaseAll();
        result.released().forEach(index::updateReservation);
        return result;
    }

    StatementTable createStatement(Parameters parameters) {
        Statement statement = new Statement(new Statement.Options(
                new Period(
                        parameters.hasField("from") ? parameters.getTime("from") : null,
                        parameters.hasField("to") ? parameters.getTime("to") : null),
                parameters.getFlag("by_service_date"),
                parameters.getText("grouping"),
                parameters.getZone("zone"),
                false));
        ReservationFilter filter = parameters.hasField("label") ? createFilter(parameters) : ReservationFilter.ALL;
        statement.addFromOrigins(viewer.requireCustomer(), origin -> origin.list(filter));
        StringBuilder csv = new StringBuilder();
        try {
            statement.write(csv, viewer.requireCustomer().getDirectory().currency());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return new StatementTable(statement.listLines(), statement.getUnsettledCount(), csv.toString());
    }

    private List<Member> planGroups(Parameters form, BiFunction<String, GroupPlanner, List<Member>> createPlan) {
        return listByOrigin(form).entrySet().stream()
                .flatMap(origin -> createPlan
                        .apply(
                                origin.getKey(),
                                new GroupPlanner(
                                        origin.getKey(),
                                        viewer.requireOrigin(origin.getKey()),
                                        origin.getValue(),
                                        form))
                        .stream())
                .toList();
    }

    /** A booked feed cannot move to another origin in a group. */
    private String findOrigin(Parameters row) {
        String origin = viewer.findOrigin(row.getText("source"));
        viewer.requireOrigin(origin);
        if (row.getFlag("booked") && !origin.equals(row.getText("origin"))) {
            throw new HttpException(
                    400,
                    "%s belongs to another carrier than %s. Add a feed from there, and then release this one."
                            .formatted(row.getText("source"), row.getText("request_id")));
        }
        return origin;
    }

    private SortedMap<String, List<Reservation>> listByOrigin(Parameters parameters) {
        ReservationFilter filter = createFilter(parameters);
        return viewer.requireCustomer()
                .callAllOrigins(origin -> origin.list(filter).toList());
    }

    private static ReservationFilter createFilter(Parameters parameters) {
        return new ReservationFilter(null, null, null, null, null, null, parameters.getText("label"));
    }

    private static List<Reservation> flatten(Map<String, List<Reservation>> reservationsByOrigin) {
        return reservationsByOrigin.values().stream().flatMap(List::stream).toList();
    }
}
