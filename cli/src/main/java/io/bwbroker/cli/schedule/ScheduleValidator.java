package io.bwbroker.cli.schedule;

import io.bwbroker.client.Directory;
import io.bwbroker.client.FederationClient;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks rows against the directory, the credentials and the clock, so that no broker rejects one halfway through. */
final class ScheduleValidator {
    private static final Duration MAX_START_AGE = Duration.ofMinutes(15);
    private static final int MAX_ADVANCE_YEARS = 2;

    private ScheduleValidator() {}

    static void validate(List<ScheduleRow> rows, FederationClient federation, Instant now, RowErrors errors) {
        Map<String, String> originsBySite = federation.getDirectory().sites().stream()
                .collect(Collectors.toMap(Directory.Site::id, Directory.Site::domain, (first, _) -> first));
        Instant latestStart =
                now.atOffset(ZoneOffset.UTC).plusYears(MAX_ADVANCE_YEARS).toInstant();
        List<ScheduleRow> pastRows = new ArrayList<>();
        for (ScheduleRow row : rows) {
            String origin = originsBySite.get(row.source());
            if (origin == null) {
                errors.add(row.number(), describeUnknownSite("source", row.source()));
            } else if (!federation.getClientsByOrigin().containsKey(origin)) {
                errors.add(
                        row.number(),
                        "source '%s' is in domain %s, for which there is no customer token"
                                .formatted(row.source(), origin));
            } else if (row.start().isBefore(now.minus(MAX_START_AGE))) {
                pastRows.add(row);
            }
            if (!originsBySite.containsKey(row.destination())) {
                errors.add(row.number(), describeUnknownSite("destination", row.destination()));
            }
            if (row.start().isAfter(latestStart)) {
                errors.add(
                        row.number(), "start " + row.start() + " is more than " + MAX_ADVANCE_YEARS + " years ahead");
            }
        }
        // A row that an earlier run has booked stays valid after its start.
        OriginWorkers.run(pastRows, federation, (row, origin) -> {
            if (origin.get(row.requestId()).isEmpty()) {
                errors.add(
                        row.number(),
                        "start %s is more than %d minutes in the past"
                                .formatted(row.start(), MAX_START_AGE.toMinutes()));
            }
            return true;
        });
    }

    private static String describeUnknownSite(String column, String site) {
        return column + " '" + site + "' is not a site; `bwbroker directory` lists them";
    }
}
