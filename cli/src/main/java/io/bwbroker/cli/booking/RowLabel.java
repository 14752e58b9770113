package io.bwbroker.cli.booking;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.bwbroker.cli.support.text.Labels;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The label in which {@code book} stores a feed's row as it last applied it. Hashes keep it within 256 bytes.
 *
 * @param backupSettled false if the request for the row's backup was still to follow
 * @param hashes {@link #hashValue} of the row's ID, and of each of its values and labels
 * @param baseline the feed's {@link Shift} at which, without its extra time, it would have the row's times; null if unknown
 * @param trailer a letter for the kind of total or footnote that has ended the file, or the empty string
 */
public record RowLabel(
        Lineage lineage,
        boolean backupSettled,
        Instant start,
        Instant end,
        Set<String> hashes,
        @Nullable Shift baseline,
        String trailer) {
    public static final String NAME = Labels.RESERVED_PREFIX + "row";
    public static final String ID_COLUMN = "request_id";

    private static final int HASH_BYTES = 5;
    private static final Pattern FORMAT =
            Pattern.compile("2,(\\d{1,9}),(\\d{1,9}),([^,]*),([01]),(\\d{1,12}),(\\d{1,12}),(.+?)"
                    + "(?:,@(-?\\d{1,12}):(-?\\d{1,12}))?(?:,!([a-z]))?");

    /**
     * How a feed came to be booked. It never changes.
     *
     * @param generation orders the feeds that one row has had, at any origins
     * @param firstGeneration that of the earliest feed whose extra time this one has taken over, after moves and terminations
     * @param fileHash stands for the name of the file that has added the row; empty if that is unknown
     */
    public record Lineage(int generation, int firstGeneration, String fileHash) {
        public static final Lineage UNKNOWN = new Lineage(0, 0, "");
    }

    /** Returns nothing if {@code labels} lack the label, or have it in another format. */
    public static Optional<RowLabel> parseLabel(Map<String, String> labels) {
        return Optional.of(FORMAT.matcher(labels.getOrDefault(NAME, "")))
                .filter(Matcher::matches)
                .map(fields -> new RowLabel(
                        new Lineage(
                                Integer.parseInt(fields.group(1)), Integer.parseInt(fields.group(2)), fields.group(3)),
                        fields.group(4).equals("1"),
                        Instant.ofEpochSecond(Long.parseLong(fields.group(5))),
                        Instant.ofEpochSecond(Long.parseLong(fields.group(6))),
                        Set.copyOf(List.of(fields.group(7).split(",", -1))),
                        fields.group(8) == null
                                ? null
                                : new Shift(Long.parseLong(fields.group(8)), Long.parseLong(fields.group(9))),
                        Objects.requireNonNullElse(fields.group(10), "")));
    }

    public static Lineage getLineage(Map<String, String> labels) {
        return parseLabel(labels).map(RowLabel::lineage).orElse(Lineage.UNKNOWN);
    }

    public static String getTrailer(Map<String, String> labels) {
        return parseLabel(labels).map(RowLabel::trailer).orElse("");
    }

    public static boolean hasRowId(Map<String, String> labels, String rowId) {
        return parseLabel(labels)
                .filter(label -> label.hasValue(ID_COLUMN, rowId))
                .isPresent();
    }

    public static String hashValue(String column, String value) {
        byte[] hash = Hashing.sha256()
                .hashString(column + "=" + value, StandardCharsets.UTF_8)
                .asBytes();
        return BaseEncoding.base64Url().omitPadding().encode(hash, 0, HASH_BYTES);
    }

    public boolean hasValue(String column, String value) {
        return hashes.contains(hashValue(column, value));
    }

    public String encodeLabel() {
        return "2,%s,%s,%s,%s,%s,%s,%s%s%s"
                .formatted(
                        lineage.generation,
                        lineage.firstGeneration,
                        lineage.fileHash,
                        backupSettled ? 1 : 0,
                        start.getEpochSecond(),
                        end.getEpochSecond(),
                        String.join(",", new TreeSet<>(hashes)),
                        baseline == null ? "" : ",@" + baseline.startS() + ":" + baseline.movedS(),
                        trailer.isEmpty() ? "" : ",!" + trailer);
    }

    /** Returns by how much {@code presentEnd} exceeds the row's end after {@code shift}, or nothing unless {@code shift} accounts for {@code presentStart}. */
    public Optional<Duration> computeExtraTime(Instant presentStart, Instant presentEnd, Shift shift) {
        return Optional.of(Duration.between(end.plusSeconds(shift.movedS()), presentEnd))
                .filter(_ -> start.plusSeconds(shift.startS()).equals(presentStart));
    }
}
