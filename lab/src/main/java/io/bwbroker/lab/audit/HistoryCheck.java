package io.bwbroker.lab.audit;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.Json;
import io.bwbroker.client.Reservation;
import io.bwbroker.lab.audit.Row.HistoryRow;
import io.bwbroker.lab.audit.Violation.Promise;
import io.bwbroker.lab.load.HistoryWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks every response of a client history against the origins' records and against the other responses. */
final class HistoryCheck {
    private static final int PROGRESS_COUNT = Progress.values().length;

    private final Function<String, OriginRecord> originRecords;
    private final ViolationLog violations;
    private final ConfirmedLoadCheck confirmedLoad;
    private final Map<String, Timeline> timelines = new HashMap<>();
    /** The confirmations that a client received and that their origins no longer list. */
    private final Map<String, OriginRecord.Outcome> lostConfirmations = new HashMap<>();

    private final Set<String> deletedIds = new HashSet<>();

    private record Entry(
            String reservationId,
            String method,
            long sentUs,
            long receivedUs,
            int status,
            @Nullable JsonNode request,
            @Nullable JsonNode response) {}

    /** For each progress: when it was first received, and when the last request that still saw it was sent. */
    private static final class Timeline {
        final long[] firstReceivedUs = new long[PROGRESS_COUNT];
        final long[] lastSentUs = new long[PROGRESS_COUNT];

        Timeline() {
            Arrays.fill(firstReceivedUs, Long.MAX_VALUE);
            Arrays.fill(lastSentUs, Long.MIN_VALUE);
        }
    }

    /** {@code originRecords} must have been read after the history ended. */
    HistoryCheck(
            Function<String, OriginRecord> originRecords, ViolationLog violations, ConfirmedLoadCheck confirmedLoad) {
        this.confirmedLoad = confirmedLoad;
        this.originRecords = originRecords;
        this.violations = violations;
    }

    /** Adds the responses in {@code file} to {@code rows}, and returns their number. */
    static long copyFile(Path file, int fileIndex, RowPartitions rows) {
        long lineNumber = 1;
        try (JsonParser parser = Json.MAPPER.createParser(file.toFile())) {
            JsonNode header = Json.MAPPER.readTree(parser);
            if (header == null || header.path("format_version").asInt() != HistoryWriter.FORMAT_VERSION) {
                throw new IOException("expected {\"format_version\":" + HistoryWriter.FORMAT_VERSION + "}");
            }
            for (lineNumber++; parser.nextToken() != null; lineNumber++) {
                JsonNode entry = Json.MAPPER.readTree(parser);
                if (!entry.hasNonNull("reservation_id") || !entry.hasNonNull("method")) {
                    throw new IOException("reservation_id and method are required");
                }
                rows.addRow(
                        new HistoryRow(entry.get("reservation_id").asText(), fileIndex, lineNumber, Json.write(entry)));
            }
        } catch (IOException failure) {
            throw describeFailure(file, lineNumber, failure);
        }
        return lineNumber - 2;
    }

    /** {@code rows} must have all the responses of {@code file} about their reservations. */
    void checkRows(Path file, List<HistoryRow> rows) {
        for (HistoryRow row : rows) {
            try {
                checkEntry(Json.MAPPER.readValue(row.entry(), Entry.class));
            } catch (IOException failure) {
                throw describeFailure(file, row.lineNumber(), failure);
            }
        }
        timelines.forEach(this::checkOrder);
        lostConfirmations.keySet().removeIf(deletedIds::contains);
        lostConfirmations.forEach((id, outcome) -> confirmedLoad.addConfirmation(id, outcome, _ -> true));
    }

    private static CommandException describeFailure(Path file, long lineNumber, IOException failure) {
        return new CommandException(
                "cannot read history file " + file + ", line " + lineNumber + ": " + failure.getMessage(), failure);
    }

    private void checkEntry(Entry entry) throws IOException {
        boolean isPut = entry.method().equals("PUT");
        if (entry.method().equals("DELETE")) {
            deletedIds.add(entry.reservationId());
        }
        JsonNode response = entry.response();
        if (response != null && response.has("outcome")) {
            if (!response.has("start") || !response.has("end")) {
                throw new IOException("the response is not a reservation document");
            }
            checkDocument(entry, Json.MAPPER.treeToValue(response, Reservation.class), response);
        } else if (entry.status() == 404 && !isPut) {
            recordProgress(entry, Progress.UNKNOWN);
        } else if (entry.status() / 100 == 2 || (isPut && entry.status() == 409)) {
            reportViolation(Promise.IDEMPOTENCE, entry, "has no reservation document");
        }
    }

    private void checkDocument(Entry entry, Reservation document, JsonNode response) {
        OriginRecord answered = OriginRecord.summarizeReservation(document);
        OriginRecord current = originRecords.apply(entry.reservationId());
        recordProgress(entry, answered.progress());
        if (!entry.reservationId().equals(document.reservationId()) || !hasExpectedStatus(entry, answered)) {
            reportViolation(
                    Promise.IDEMPOTENCE,
                    entry,
                    "describes " + document.reservationId() + " as " + answered.describeState());
        }
        boolean lostConfirmation =
                answered.outcome().confirmed() && !current.outcome().confirmed();
        if (answered.outcome().confirmed() && !answered.outcome().equals(current.outcome())) {
            lostConfirmations.put(entry.reservationId(), answered.outcome());
        }
        if (lostConfirmation || !current.progress().isAtLeast(answered.progress())) {
            reportViolation(
                    lostConfirmation ? Promise.DURABILITY : Promise.IDEMPOTENCE,
                    entry,
                    "said " + answered.describeState() + ", but the origin now says " + current.describeState());
        } else if (answered.progress() != Progress.PENDING
                && !answered.outcome().equals(current.outcome())) {
            reportViolation(
                    Promise.IDEMPOTENCE,
                    entry,
                    "said " + answered.outcome() + ", but the origin now says " + current.outcome());
        }
        JsonNode request = entry.request();
        if (request != null && !matchesRequest(request, response, answered.outcome())) {
            reportViolation(
                    Promise.DURABILITY, entry, "does not match its request " + request + ": " + answered.outcome());
        }
    }

    private static boolean hasExpectedStatus(Entry entry, OriginRecord answered) {
        return switch (entry.method()) {
            case "PUT" ->
                entry.status() == (answered.progress() == Progress.PENDING ? 202 : answered.isRefused() ? 409 : 201);
            case "DELETE" -> (entry.status() == 200) == (answered.progress() == Progress.RELEASED);
            default -> entry.status() == 200;
        };
    }

    private static boolean matchesRequest(JsonNode request, JsonNode response, OriginRecord.Outcome outcome) {
        for (String field : new String[] {"source", "destination", "mbps", "path"}) {
            if (outcome.confirmed() && request.has(field) && !request.get(field).equals(response.get(field))) {
                return false;
            }
        }
        long durationS = outcome.endS() - outcome.startS();
        return request.path("duration_s").asLong(durationS) == durationS
                && (!outcome.confirmed()
                        || outcome.totalMicros()
                                <= request.path("max_price_micros").asLong(Long.MAX_VALUE));
    }

    private void recordProgress(Entry entry, Progress progress) {
        Timeline timeline = timelines.computeIfAbsent(entry.reservationId(), _ -> new Timeline());
        int index = getIndex(progress);
        timeline.firstReceivedUs[index] = Math.min(timeline.firstReceivedUs[index], entry.receivedUs());
        timeline.lastSentUs[index] = Math.max(timeline.lastSentUs[index], entry.sentUs());
    }

    /** A request that is sent after a response has arrived must not see less progress than that response. */
    private void checkOrder(String reservationId, Timeline timeline) {
        for (Progress later : Progress.values()) {
            for (Progress earlier : Progress.values()) {
                if (!earlier.isAtLeast(later)
                        && timeline.lastSentUs[getIndex(earlier)] > timeline.firstReceivedUs[getIndex(later)]) {
                    violations.add(
                            Promise.IDEMPOTENCE,
                            reservationId,
                            "was reported as " + earlier.getLabel() + " to a request sent at sent_us="
                                    + timeline.lastSentUs[getIndex(earlier)] + ", after it had been reported as "
                                    + later.getLabel());
                }
            }
        }
    }

    @SuppressWarnings("EnumOrdinal") // Two EnumMaps per reservation would need several times the memory.
    private static int getIndex(Progress progress) {
        return progress.ordinal();
    }

    private void reportViolation(Promise promise, Entry entry, String finding) {
        violations.add(
                promise, entry.reservationId(), "the " + entry.status() + " to " + entry.method() + " " + finding);
    }
}
