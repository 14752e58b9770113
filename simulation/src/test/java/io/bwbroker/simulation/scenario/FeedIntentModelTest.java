package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Derives a feed's intent from its customer's calls alone, and compares it after each call, race, outage, termination and failover. */
class FeedIntentModelTest {
    private final FeedScenario feeds = new FeedScenario(3, true);
    private final List<String> steps = new ArrayList<>();
    private SplittableRandom random;
    private long expectedStartS;
    private long expectedEndS;
    private long expectedMbps = 1_000;
    private boolean expectsBackup;

    /** The primary's extra time, by its request ID. */
    private final Map<String, Range<Long>> extraTimesById = new LinkedHashMap<>();

    /** What releases have cut out of the interval since the last revision. */
    private final RangeSet<Long> gaps = TreeRangeSet.create();

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("simulation.feedSeedCount", 100));
    }

    /** Odd seeds have a running feed. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void intentFollowsFromTheCalls(int seed) {
        random = new SplittableRandom(seed);
        expectedStartS = seed % 2 == 0 ? START_S : feeds.getNowS() - 600;
        expectedEndS = expectedStartS + 3_600;
        feeds.reserve("feed", createRequest().setStartS(expectedStartS));
        for (int index = 0; index < 20; index++) {
            switch (random.nextInt(12)) {
                case 0, 1 -> extendPrimary("extra" + index);
                case 2 -> releaseExtraTime();
                case 3 -> releaseBackup();
                case 4 -> terminatePart("same" + index);
                case 5 -> disturbFeed();
                case 6, 7 -> releaseDuringChange("slow" + index);
                default -> reviseFeed("change" + index);
            }
            assertIntent();
        }
        repairFeed();
        assertIntent();
    }

    private void assertIntent() {
        FeedIntent intent = feeds.getFeed().getIntent();
        assertThat(List.of(
                        intent.getStartS(),
                        intent.getEndS(),
                        intent.getPrimary().getMbps()))
                .as("start_s, end_s and mbps after %s", steps)
                .containsExactly(expectedStartS, expectedEndS, expectedMbps);
        assertThat(intent.getBackupsCount() > 0).as("backup after %s", steps).isEqualTo(expectsBackup);
        RangeSet<Long> mainTime = getExpectedTime();
        mainTime.removeAll(extraTimesById.values());
        List<FeedSegment> expected = new ArrayList<>();
        mainTime.asRanges().forEach(time -> expected.add(createSegment("", time)));
        extraTimesById.forEach((requestId, time) -> expected.add(createSegment(requestId, time)));
        assertThat(intent.getSegmentsOrThrow("").getEntriesList())
                .as("the primary's segments after %s", steps)
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(feeds.listLive(false))
                .as("the booked primary after %s", steps)
                .allMatch(part -> getExpectedTime()
                        .encloses(Range.closedOpen(Math.max(feeds.getNowS(), part.getStartS()), part.getEndS())));
    }

    private RangeSet<Long> getExpectedTime() {
        RangeSet<Long> time = TreeRangeSet.create(List.of(Range.closedOpen(expectedStartS, expectedEndS)));
        time.removeAll(gaps);
        return time;
    }

    private static FeedSegment createSegment(String requestId, Range<Long> time) {
        return FeedSegment.newBuilder()
                .setRequestId(requestId)
                .setStartS(time.lowerEndpoint())
                .setEndS(time.upperEndpoint())
                .build();
    }

    private void extendPrimary(String requestId) {
        steps.add("extend " + requestId);
        feeds.extend(requestId, feeds.listLive(false).getFirst().getRequestId());
        expectExtraTime(requestId, 1_800);
    }

    private void expectExtraTime(String requestId, long durationS) {
        extraTimesById.put(requestId, Range.closedOpen(expectedEndS, expectedEndS + durationS));
        expectedEndS += durationS;
    }

    /** Returns the ID of some extra time, or null if there is none. */
    private @Nullable String selectExtraTime() {
        return extraTimesById.isEmpty()
                ? null
                : Iterables.get(extraTimesById.keySet(), random.nextInt(extraTimesById.size()));
    }

    private void releaseExtraTime() {
        String requestId = selectExtraTime();
        if (requestId != null) {
            releaseReservation(requestId);
            expectRelease(requestId);
        }
    }

    private void expectRelease(String requestId) {
        gaps.add(extraTimesById.remove(requestId));
        expectedEndS = getExpectedTime().span().upperEndpoint();
        gaps.remove(Range.atLeast(expectedEndS));
    }

    /** The change is decided before the release arrives, and confirmed after it, perhaps by another leader. */
    private void releaseDuringChange(String changeId) {
        String releasedId = selectExtraTime();
        if (releasedId == null) {
            return;
        }
        Supplier<ClientCall<?>> startChange;
        if (random.nextInt(3) == 0) {
            steps.add("start extension " + changeId);
            ReservationRequest.Builder extension = ReservationRequest.newBuilder()
                    .setExtendedRequestId(feeds.listLive(false).getFirst().getRequestId())
                    .setDurationS(600);
            startChange = () -> feeds.scenario.reserve(changeId, extension);
            expectExtraTime(changeId, 600);
        } else {
            FeedRevision revision = planRevision(changeId);
            startChange = () -> feeds.startRevision(changeId, revision);
        }
        feeds.scenario.dropTypes(Signal.Type.COMMITTED);
        var _ = startChange.get();
        feeds.scenario.runForMs(900);
        steps.add("release " + releasedId + " during it");
        feeds.scenario.release(releasedId);
        if (random.nextBoolean()) {
            failOver();
        }
        feeds.scenario.dropTypes();
        feeds.scenario.runForMs(3_000);
        feeds.awaitReply(startChange.get()).getValue();
        releaseReservation(releasedId);
        expectRelease(releasedId);
    }

    private void releaseBackup() {
        List<Reservation> parts = feeds.listLive(true);
        if (!parts.isEmpty() && random.nextBoolean()) {
            terminateReservation(parts.get(random.nextInt(parts.size())));
        }
        parts.forEach(part -> releaseReservation(part.getRequestId()));
        expectsBackup = false;
    }

    /** Before it repairs the feed, the customer replaces another part with an equal one, and releases extra time. */
    private void terminatePart(String requestId) {
        List<Reservation> parts = new ArrayList<>(feeds.getFeed().listLive(feeds.getNowS()));
        if (parts.size() > 1) {
            terminateReservation(parts.remove(random.nextInt(parts.size())));
            assertIntent();
            Reservation other = parts.get(random.nextInt(parts.size()));
            String extraId = Reservations.getSegmentId(other);
            if (extraId.isEmpty() || Reservations.getInterval(other).equals(extraTimesById.get(extraId))) {
                if (!extraId.isEmpty()) {
                    extraTimesById.put(requestId, extraTimesById.remove(extraId));
                }
                steps.add("replace " + other.getRequestId());
                feeds.reserve(requestId, ReservationRequest.newBuilder().setReplaces(other.getRequestId()));
                assertIntent();
            }
            // The feed must keep a reservation, or it is released.
            if (parts.stream().anyMatch(part -> part.getStartS() <= Math.max(feeds.getNowS(), expectedStartS))) {
                releaseExtraTime();
                assertIntent();
            }
            repairFeed();
        }
    }

    private void repairFeed() {
        steps.add("repair");
        feeds.revise(FeedRevision.newBuilder());
        gaps.clear();
    }

    private void failOver() {
        steps.add("failover");
        feeds.scenario.crashLeader("d0");
        feeds.scenario.federation.heal();
    }

    private void disturbFeed() {
        String linkId = List.of("a", "b", "c").get(random.nextInt(3));
        steps.add("cut " + linkId);
        feeds.cutLink(linkId);
        if (random.nextBoolean()) {
            failOver();
        }
        feeds.scenario.runForMs(3_000);
        feeds.repairLink(linkId);
        feeds.scenario.runForMs(3_000);
    }

    private void reviseFeed(String revisionId) {
        assertThat(feeds.awaitReply(feeds.startRevision(revisionId, planRevision(revisionId)))
                        .getValue()
                        .getFeedsCount())
                .as("the revised feeds after %s", steps)
                .isOne();
        feeds.assertWhole();
    }

    /** Returns a random revision, and applies it to the model. */
    private FeedRevision planRevision(String revisionId) {
        gaps.clear();
        FeedRevision.Builder revision = FeedRevision.newBuilder();
        switch (random.nextInt(4)) {
            case 0 -> {
                long startS = Math.max(feeds.getNowS(), expectedStartS + 900L * random.nextInt(-2, 6));
                long delayS = startS - expectedStartS;
                extraTimesById.replaceAll(
                        (_, time) -> Range.closedOpen(time.lowerEndpoint() + delayS, time.upperEndpoint() + delayS));
                expectedEndS += delayS;
                expectedStartS = startS;
                revision.setStartS(startS);
            }
            case 1 -> {
                expectExtraTime("feed:" + revisionId, 900);
                revision.setExtendS(900);
            }
            case 2 -> {
                expectedMbps = 1_000L * random.nextInt(1, 4);
                revision.setMbps(expectedMbps);
            }
            default -> {
                expectsBackup = random.nextInt(4) > 0;
                revision.setBackup(expectsBackup);
            }
        }
        steps.add("revise " + revision.toString().strip());
        return revision.build();
    }

    private void releaseReservation(String requestId) {
        steps.add("release " + requestId);
        feeds.awaitReply(feeds.scenario.release(requestId)).getValue();
    }

    private void terminateReservation(Reservation part) {
        steps.add("terminate " + part.getRequestId());
        feeds.terminateReservation("z", part.getRequestId());
    }
}
