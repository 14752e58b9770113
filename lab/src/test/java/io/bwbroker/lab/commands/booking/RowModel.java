package io.bwbroker.lab.commands.booking;

import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What docs/customer/booking.md promises for one row of a schedule. It shares no code with the command. */
final class RowModel {
    static final Duration DURATION = Duration.ofHours(2);

    /** The end is always {@link #DURATION} after the start. */
    enum Field {
        SOURCE,
        DESTINATION,
        GBPS,
        START,
        BACKUP,
        MATCH
    }

    final String id;
    final Map<Field, String> fileValues = new EnumMap<>(Field.class);
    /** Empty while the row has no feed. A termination does not change it, since a sync must undo one. */
    final Map<Field, String> feedValues = new EnumMap<>(Field.class);

    Duration extraTime = Duration.ZERO;
    boolean listed = true;

    private final Map<Field, String> appliedValues = new EnumMap<>(Field.class);
    private boolean releasedElsewhere;

    RowModel(String id) {
        this.id = id;
    }

    void releaseElsewhere() {
        feedValues.clear();
        releasedElsewhere = true;
    }

    void applySync(boolean overwrite) {
        if (!listed) {
            feedValues.clear();
            releasedElsewhere = false;
            return;
        }
        if (releasedElsewhere
                && !overwrite
                && Stream.of(Field.SOURCE, Field.DESTINATION, Field.GBPS, Field.START)
                        .noneMatch(this::isEdited)) {
            return;
        }
        if (overwrite || feedValues.isEmpty()) {
            feedValues.putAll(fileValues);
            extraTime = Duration.ZERO;
        }
        Stream.of(Field.values()).filter(this::isEdited).forEach(field -> feedValues.put(field, fileValues.get(field)));
        appliedValues.putAll(fileValues);
        releasedElsewhere = false;
    }

    String formatRow() {
        return String.join(
                ",",
                id,
                fileValues.get(Field.SOURCE),
                fileValues.get(Field.DESTINATION),
                fileValues.get(Field.GBPS),
                fileValues.get(Field.START),
                Instant.parse(fileValues.get(Field.START)).plus(DURATION).toString(),
                fileValues.get(Field.BACKUP),
                fileValues.get(Field.MATCH));
    }

    /** Returns the expected result of {@link SyncFixture#describeLegs}. */
    List<String> describeLegs() {
        if (feedValues.isEmpty()) {
            return List.of();
        }
        Instant start = Instant.parse(feedValues.get(Field.START));
        return Stream.of("primary", "backup")
                .limit(feedValues.get(Field.BACKUP).equals("yes") ? 2 : 1)
                .map(role -> "%s %s %s %s000 %s %s"
                        .formatted(
                                role,
                                feedValues.get(Field.SOURCE),
                                feedValues.get(Field.DESTINATION),
                                feedValues.get(Field.GBPS),
                                start,
                                start.plus(DURATION).plus(extraTime)))
                .toList();
    }

    /** Returns the expected lines of the results file, as outcomes by request ID. */
    Map<String, String> listOutcomes() {
        if (!listed) {
            return Map.of();
        }
        String outcome = releasedElsewhere ? "released" : "confirmed";
        return (releasedElsewhere ? fileValues : feedValues).get(Field.BACKUP).equals("yes")
                ? Map.of(id, outcome, id + ":backup", outcome)
                : Map.of(id, outcome);
    }

    private boolean isEdited(Field field) {
        return !fileValues.get(field).equals(appliedValues.get(field));
    }
}
