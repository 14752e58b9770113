package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Revisions with {@code max_total_micros} of a feed whose backups each span all parts of the primary. */
class CostSearchTest {
    private static final List<String> CARRIER_IDS = List.of("a", "b", "c");

    private final FeedScenario feed = new FeedScenario(3, true);

    static IntStream streamSeeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void revisionIsConfirmedExactlyFromTheLowestTotal(int seed) {
        Random random = new Random(seed);
        int[] rateFactors = random.ints(3, 1, 20).toArray();
        checkLowestTotal(rateFactors, random.nextInt(2, 9), random.nextInt(2, 7), random.nextInt(2, 7));
    }

    @Test
    void longPrimarySwapsCarriersWithItsBackup() {
        checkLowestTotal(new int[] {9, 1, 12}, 40, 6, 4);
    }

    @Test
    void quoteCountIsLinearInTheMemberCount() {
        bookFeed(new int[] {9, 1, 5}, 32, 32);

        List<Reservation> members =
                reviseFeed("larger", FeedRevision.newBuilder().setMbps(20).setMaxTotalMicros(1));

        assertThat(members).hasSize(64);
        assertThat(members.getFirst().getRefusal().getReason()).isEqualTo(Refusal.Reason.PRICE);
        assertThat(CARRIER_IDS.stream()
                        .mapToInt(id -> feed.scenario
                                .listSent("d0", id, Signal.Type.QUOTE)
                                .size())
                        .sum())
                .isBetween(64, 6 * 64);
    }

    private void checkLowestTotal(int[] rateFactors, int partCount, int primaryGbps, int backupGbps) {
        bookFeed(rateFactors, partCount, 1);
        int[] sortedFactors = IntStream.of(rateFactors).sorted().toArray();
        // The larger leg takes the cheapest carrier, and the other the next one. d0 and z each have the factor 1.
        long expectedMicros = 300L * (partCount + 1)
                + 1_800L
                        * partCount
                        * (Math.max(primaryGbps, backupGbps) * (sortedFactors[0] + 2)
                                + Math.min(primaryGbps, backupGbps) * (sortedFactors[1] + 2));
        FeedRevision.Builder revision =
                FeedRevision.newBuilder().setMbps(1_000L * primaryGbps).setBackupMbps(1_000L * backupGbps);

        Refusal refusal = reviseFeed("below", revision.setMaxTotalMicros(expectedMicros - 1))
                .getFirst()
                .getRefusal();
        assertThat(refusal.getReason()).as("%s", refusal).isEqualTo(Refusal.Reason.PRICE);

        List<Reservation> members = reviseFeed("exact", revision.setMaxTotalMicros(expectedMicros));
        assertThat(members.getFirst().getRefusal().getDetail()).isEmpty();
        assertThat(members.stream().mapToLong(Reservation::getTotalMicros).sum())
                .isEqualTo(expectedMicros);
        assertThat(feed.isDiverse()).isTrue();
    }

    /** The primary crosses the carrier a, without a fixed path. */
    private void bookFeed(int[] rateFactors, int partCount, int backupCount) {
        IntStream.range(0, 3).forEach(index -> feed.setRateFactor(CARRIER_IDS.get(index), rateFactors[index]));
        feed.reserve(
                "feed",
                createRequest()
                        .setMbps(10)
                        .setDurationS(1_800)
                        .setPath(Path.newBuilder().addAllLinks(List.of("a", "az"))));
        feed.revise(FeedRevision.newBuilder().addClearedFields("path"));
        IntStream.range(1, partCount).forEach(index -> feed.extend("part" + index, "feed"));
        IntStream.range(0, backupCount)
                .forEach(index -> feed.reserve(
                        "backup" + index,
                        createRequest()
                                .setMbps(10)
                                .setDurationS(1_800L * partCount)
                                .setDiverseFrom("feed")));
    }

    /** Repeats the call until the revision has an outcome. */
    private List<Reservation> reviseFeed(String revisionId, FeedRevision.Builder revision) {
        ClientCall<GroupStatus> call = feed.awaitReply(feed.startRevision(revisionId, revision.build()));
        List<Reservation> members = call.getValue().getReservationsList();
        return members.getFirst().getPhase() == Reservation.Phase.UNDECIDED
                ? reviseFeed(revisionId, revision)
                : members;
    }
}
