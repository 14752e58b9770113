package io.bwbroker.lab.commands.booking;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.bwbroker.cli.support.Poller;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.lab.commands.booking.RowModel.Field;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares {@code book --sync} with {@link RowModel} under random edits, changes elsewhere, terminations, excerpts and killed runs,
 * for two schedules at two origins. A third origin has unrelated feeds with the same IDs. {@code -Dbwbroker.syncSeedCount=N} runs more seeds.
 */
class SyncModelIT extends SyncFixture {
    private static final int ROW_COUNT = 8;
    private static final int ROUND_COUNT = 12;

    private final Instant day = Instant.now().truncatedTo(DAYS).plus(30, DAYS);
    private Random random;

    @TempDir
    private Path directory;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("bwbroker.syncSeedCount", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesTheModel(long seed) throws Exception {
        random = new Random(seed);
        Map<String, List<RowModel>> rowsBySchedule =
                Map.of("league", createRows("league" + seed), "cup", createRows("cup" + seed));
        for (int round = 0; round < ROUND_COUNT; round++) {
            String name = selectElement(List.of("league", "cup"));
            List<RowModel> rows = rowsBySchedule.get(name);
            for (RowModel row : rows) {
                editRow(row, row.equals(rows.getFirst()));
                for (int count = random.nextInt(3); count > 0 && !row.feedValues.isEmpty(); count--) {
                    changeElsewhere(row, "change" + round + "-" + count, row.equals(rows.getFirst()));
                }
            }
            syncExcerpt(rows, name);
            for (RowModel row : rows) {
                terminateParts(row);
            }
            syncSchedule(rows, name);
            List<Feed> feeds = listFeeds("(league|cup)" + seed + "-\\d+");
            String context = "seed " + seed + ", round " + round;
            rowsBySchedule.values().stream().flatMap(List::stream).forEach(row -> assertFeeds(row, feeds, context));
        }
    }

    private List<RowModel> createRows(String prefix) {
        List<RowModel> rows = IntStream.range(0, ROW_COUNT)
                .mapToObj(index -> new RowModel(prefix + "-" + index))
                .toList();
        for (RowModel row : rows) {
            Stream.of(Field.values()).forEach(field -> row.fileValues.put(field, createValue(field)));
            federation.reserve(
                    row.id,
                    ReservationRequest.between("north-1", "studio", 1)
                            .start(day)
                            .duration(RowModel.DURATION)
                            .build());
        }
        return rows;
    }

    private String createValue(Field field) {
        return switch (field) {
            case SOURCE -> selectElement(List.of("west-1", "west-2", "east-1"));
            case DESTINATION -> selectElement(List.of("studio", "gallery"));
            case GBPS -> selectElement(List.of("2", "4", "6"));
            case START -> day.plus(30L * random.nextInt(8), MINUTES).toString();
            case BACKUP -> selectElement(List.of("yes", "no"));
            case MATCH -> selectElement(List.of("m1", "m2", "m3"));
        };
    }

    /** A {@code permanent} row is never deleted or released, so that the file always shares a row with its schedule. */
    private void editRow(RowModel row, boolean permanent) {
        row.listed = permanent || random.nextInt(row.listed ? 8 : 2) > 0;
        while (random.nextBoolean()) {
            Field field = selectElement(List.of(Field.values()));
            row.fileValues.put(field, createValue(field));
        }
    }

    private void changeElsewhere(RowModel row, String changeId, boolean permanent) {
        Feed feed = Iterables.getOnlyElement(listOwnFeeds(row));
        BrokerClient origin = federation.getClient(feed.origin());
        String reference = feed.origin() + "/jelvane/" + row.id;
        int choice = random.nextInt(10);
        if (choice == 0 && !permanent) {
            runCommand(0, "release " + reference);
            row.releaseElsewhere();
        } else if (choice < 4) {
            runCommand(0, "extend " + changeId + " " + reference + " --duration 30m");
            row.extraTime = row.extraTime.plusMinutes(30);
        } else {
            Field field = selectElement(List.of(Field.DESTINATION, Field.GBPS, Field.START, Field.BACKUP, Field.MATCH));
            String value = createValue(field);
            FeedRevision revision = switch (field) {
                case DESTINATION -> FeedRevision.EMPTY.withDestination(value);
                case GBPS -> FeedRevision.EMPTY.withMbps(Long.parseLong(value) * 1000);
                case START -> FeedRevision.EMPTY.withStart(Instant.parse(value));
                case BACKUP -> FeedRevision.EMPTY.withBackup(value.equals("yes"));
                default -> FeedRevision.EMPTY.withLabels(Map.of("match", value));
            };
            assertThat(origin.reviseFeed(feed.feedId(), changeId, revision).refusal())
                    .isNull();
            row.feedValues.put(field, value);
        }
    }

    private void terminateParts(RowModel row) throws InterruptedException {
        while (row.listed && random.nextInt(5) == 0) {
            for (Feed feed : listOwnFeeds(row)) {
                terminateReservation(selectElement(feed.reservations().stream()
                        .filter(part -> part.isBooked())
                        .toList()));
            }
        }
    }

    /** An excerpt with an edited row belongs to another schedule, and must change nothing. */
    private void syncExcerpt(List<RowModel> rows, String name) throws IOException {
        List<RowModel> booked =
                rows.stream().filter(row -> !row.feedValues.isEmpty()).toList();
        if (booked.size() > 1 && random.nextInt(3) == 0) {
            String row = selectElement(booked).formatRow().replaceFirst(",\\d,", ",9,");
            Path file = Files.write(directory.resolve(name + "-excerpt.csv"), List.of(HEADER, row));
            assertThat(runCommand(2, "book " + file + " --sync --yes")).contains("0 to add, 0 to change, 0 to release");
        }
    }

    private void syncSchedule(List<RowModel> rows, String name) throws Exception {
        Path file = Files.write(
                directory.resolve(name + ".csv"),
                Stream.concat(
                                Stream.of(HEADER),
                                rows.stream().filter(row -> row.listed).map(RowModel::formatRow))
                        .toList());
        boolean overwrite = random.nextInt(8) == 0;
        String command = "book " + file + " --sync --yes" + (overwrite ? " --overwrite" : "")
                + (random.nextBoolean() ? " --group-by match" : "");
        long deletedCount = rows.stream()
                .filter(row -> !row.listed && !row.feedValues.isEmpty())
                .count();
        if (deletedCount > 0) {
            String limit = deletedCount > 2 ? "" : " --max-releases " + (deletedCount - 1);
            List<List<String>> before = listFeeds(name + ".*").stream()
                    .map(SyncFixture::describeLegs)
                    .toList();
            assertThat(runCommand(2, command + limit)).contains("nothing was changed");
            assertThat(listFeeds(name + ".*").stream().map(SyncFixture::describeLegs))
                    .isEqualTo(before);
        }
        command += " --max-releases " + ROW_COUNT;
        if (random.nextInt(5) == 0) {
            killAfterFirstEvent(command);
        }
        Map<String, String> expectedOutcomes = new HashMap<>();
        for (RowModel row : rows) {
            row.applySync(overwrite);
            expectedOutcomes.putAll(row.listOutcomes());
        }
        int expectedExitCode = expectedOutcomes.containsValue("released") ? 1 : 0;
        runCommand(expectedExitCode, command);
        assertThat(readOutcomes(file)).isEqualTo(expectedOutcomes);
        assertThat(runCommand(expectedExitCode, command)).contains("0 to add, 0 to change, 0 to release");
    }

    private void killAfterFirstEvent(String command) throws IOException, InterruptedException {
        Map<BrokerClient, Long> seqs = new HashMap<>();
        Stream.of("west", "east")
                .map(federation::getClient)
                .forEach(origin -> seqs.put(origin, origin.getEvents().readPages(0, _ -> {})));
        Process process = createProcess(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        Poller poller = new Poller(Duration.ofMinutes(2), 2);
        try {
            poller.pollValue(
                    () -> !process.isAlive()
                            || seqs.entrySet().stream()
                                    .anyMatch(seq -> seq.getKey().getEvents().readPages(seq.getValue(), _ -> {})
                                            > seq.getValue()),
                    done -> done);
        } finally {
            process.destroyForcibly().waitFor();
        }
        // This run can still meet a request of the killed one, and may then report an unknown outcome. The next must
        // not.
        InProcessCommand.run(cluster, command);
        var pending = new ReservationFilter("pending", null, null, null, null, null);
        poller.pollValue(
                () -> seqs.keySet().stream()
                        .flatMap(origin -> origin.list(pending))
                        .toList(),
                List::isEmpty);
    }

    private static void assertFeeds(RowModel row, List<Feed> allFeeds, String context) {
        List<Feed> feeds = allFeeds.stream()
                .filter(feed -> feed.feedId().matches(row.id + "(:r\\d+)?"))
                .toList();
        assertThat(feeds.stream().filter(feed -> feed.origin().equals("north")).map(Feed::changedBy))
                .as("%s: the unrelated feed %s", context, row.id)
                .containsExactly(row.id);
        List<Feed> ownFeeds =
                feeds.stream().filter(feed -> !feed.origin().equals("north")).toList();
        assertThat(ownFeeds.stream().flatMap(feed -> describeLegs(feed).stream()))
                .as("%s: %s", context, row.formatRow())
                .isEqualTo(row.describeLegs());
        assertThat(ownFeeds)
                .as("%s: %s", context, row.formatRow())
                .allSatisfy(feed -> assertThat(feed.labels()).containsEntry("match", row.feedValues.get(Field.MATCH)));
    }

    private List<Feed> listOwnFeeds(RowModel row) {
        return listFeeds(row.id).stream()
                .filter(feed -> !feed.origin().equals("north"))
                .toList();
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
