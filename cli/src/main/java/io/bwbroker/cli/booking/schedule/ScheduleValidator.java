package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.client.Directory;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.RouteOptions;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Checks rows against the directory, the credentials and the clock, so that no broker rejects one halfway through. */
final class ScheduleValidator {
    static final Duration MAX_START_AGE = Duration.ofMinutes(15);
    private static final int MAX_ADVANCE_YEARS = 2;

    /** Each has a hash in the feed's {@code RowLabel}, which must fit in a label. */
    private static final int MAX_LABEL_AND_OPTION_COUNT = LabelColumns.MAX_COUNT + 1;

    private ScheduleValidator() {}

    /** Returns {@code rows} with the ID of each site that they spell differently, such as "St Marys" for st-marys. */
    static List<ScheduleRow> resolveSites(List<ScheduleRow> rows, FederationClient federation) {
        Set<String> knownIds = federation.getDirectory().sites().stream()
                .map(Directory.Site::id)
                .collect(Collectors.toSet());
        List<ScheduleRow> resolved = resolveSites(rows, federation.getDirectory());
        return resolved.stream()
                        .allMatch(row -> knownIds.contains(row.source()) && knownIds.contains(row.destination()))
                ? resolved
                : resolveSites(rows, federation.completeDirectory());
    }

    private static List<ScheduleRow> resolveSites(List<ScheduleRow> rows, Directory directory) {
        Map<String, List<String>> idsByName = directory.sites().stream()
                .map(Directory.Site::id)
                .collect(Collectors.groupingBy(ScheduleValidator::normalizeSite));
        UnaryOperator<String> findId = site -> {
            List<String> ids = idsByName.getOrDefault(normalizeSite(site), List.of());
            return ids.size() == 1 ? ids.getFirst() : site;
        };
        return rows.stream()
                .map(row -> row.withSites(findId.apply(row.source()), findId.apply(row.destination())))
                .toList();
    }

    /** Checks the sites, the route options, and that {@code start} is not too far ahead. */
    static void validate(List<ScheduleRow> rows, FederationClient federation, Instant now, RowErrors errors) {
        Map<String, String> originsBySite = federation.getDirectory().sites().stream()
                .collect(Collectors.toMap(Directory.Site::id, Directory.Site::domain, (first, _) -> first));
        Instant latestStart =
                now.atOffset(ZoneOffset.UTC).plusYears(MAX_ADVANCE_YEARS).toInstant();
        for (ScheduleRow row : rows) {
            String origin = originsBySite.get(row.source());
            if (origin == null) {
                addUnknownSite(errors, row, "source", row.source());
            } else if (!federation.getClientsByOrigin().containsKey(origin)) {
                errors.add(
                        row.number(),
                        "no token for " + origin,
                        "source '%s' is in domain %s, for which there is no customer token"
                                .formatted(row.source(), origin));
            }
            if (!originsBySite.containsKey(row.destination())) {
                addUnknownSite(errors, row, "destination", row.destination());
            }
            validateRouteOptions(row, federation.getDirectory(), errors);
            if (row.start().isAfter(latestStart)) {
                errors.addFormatted(
                        row.number(), "start %s is more than %d years ahead", row.start(), MAX_ADVANCE_YEARS);
            }
        }
    }

    private static void validateRouteOptions(ScheduleRow row, Directory directory, RowErrors errors) {
        for (String domainId : row.routeOptions().excludeDomains()) {
            if (directory.domains().stream().noneMatch(domain -> domain.id().equals(domainId))) {
                errors.add(
                        row.number(),
                        "unknown domain " + domainId,
                        "the excluded domain '" + domainId + "' is not a carrier; `bwbroker directory` lists them");
            }
        }
        if (row.countLabels() + row.listChangedOptions(RouteOptions.NONE).size() > MAX_LABEL_AND_OPTION_COUNT) {
            errors.addFormatted(
                    row.number(),
                    "it has more than %d labels and route options; remove a label's column",
                    MAX_LABEL_AND_OPTION_COUNT);
        }
    }

    /** A row that an earlier run has sent stays valid after its start. */
    static void validatePastRows(
            List<ScheduleRow> rows, BookedFeeds booked, FederationClient federation, Instant now, RowErrors errors) {
        for (ScheduleRow row : rows) {
            boolean past =
                    row.start().isBefore(now.minus(MAX_START_AGE)) || !row.end().isAfter(now);
            if (!past || !booked.isAbsent(row.requestId()) || isSent(row, federation)) {
                continue;
            }
            if (row.start().isBefore(now.minus(MAX_START_AGE))) {
                errors.addFormatted(
                        row.number(),
                        "start %s is more than %d minutes in the past",
                        row.start(),
                        MAX_START_AGE.toMinutes());
            } else {
                errors.addFormatted(row.number(), "end %s is in the past", row.end());
            }
        }
    }

    private static boolean isSent(ScheduleRow row, FederationClient federation) {
        return federation.getDirectory().sites().stream()
                .filter(site -> site.id().equals(row.source()))
                .map(site -> federation.getClientsByOrigin().get(site.domain()))
                .anyMatch(origin -> origin != null && Lookups.isUsed(origin, row.requestId()));
    }

    private static String normalizeSite(String site) {
        return site.toLowerCase(Locale.ROOT).replace(' ', '-').replace('_', '-');
    }

    private static void addUnknownSite(RowErrors errors, ScheduleRow row, String column, String site) {
        errors.add(
                row.number(),
                "unknown site " + site,
                column + " '" + site + "' is not a site; `bwbroker directory` lists them");
    }
}
