package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Derives a feed's intent from its customer's calls alone, and compares it after each call, outage, termination and failover. */
class FeedIntentModelTest {
    private final FeedScenario feeds = new FeedScenario(3, true);
    private final List<String> steps = new ArrayList<>();
    private SplittableRandom random;
    private long expectedStartS;
    private long expectedEndS;
    private long expectedMbps = 1_000;
    private boolean expectsBackup;

    /** The request ID of the primary's last extension, which is 1,800 s long. It is empty once that is released or no longer the last. */
    private String extraId = "";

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
            switch (random.nextInt(9)) {
                case 0, 1 -> extendPrimary("extra" + index);
                case 2 -> releaseExtraTime();
                case 3 -> releaseBackup();
                case 4 -> terminatePart("same" + index);
                case 5 -> disturbFeed();
                default -> reviseFeed();
            }
            assertIntent();
        }
        feeds.revise(FeedRevision.newBuilder());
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
    }

    private void extendPrimary(String requestId) {
        steps.add("extend");
        feeds.extend(requestId, feeds.listLive(false).getFirst().getRequestId());
        extraId = requestId;
        expectedEndS += 1_800;
    }

    private void releaseExtraTime() {
        if (Reservations.getOriginalId(feeds.listLive(false).getLast()).equals(extraId)) {
            releaseReservation(extraId);
            extraId = "";
            expectedEndS -= 1_800;
            assertIntent();
            feeds.revise(FeedRevision.newBuilder());
        }
    }

    private void releaseBackup() {
        List<Reservation> parts = feeds.listLive(true);
        if (!parts.isEmpty() && random.nextBoolean()) {
            terminateReservation(parts.get(random.nextInt(parts.size())));
        }
        parts.forEach(part -> releaseReservation(part.getRequestId()));
        expectsBackup = false;
    }

    /** The customer replaces another part with an equal one before it repairs the feed. */
    private void terminatePart(String requestId) {
        List<Reservation> parts = new ArrayList<>(feeds.getFeed().listLive(feeds.getNowS()));
        if (parts.size() > 1) {
            terminateReservation(parts.remove(random.nextInt(parts.size())));
            assertIntent();
            String otherId = parts.get(random.nextInt(parts.size())).getRequestId();
            steps.add("replace " + otherId);
            feeds.reserve(requestId, ReservationRequest.newBuilder().setReplaces(otherId));
            assertIntent();
            feeds.revise(FeedRevision.newBuilder());
        }
    }

    private void disturbFeed() {
        String linkId = List.of("a", "b", "c").get(random.nextInt(3));
        steps.add("cut " + linkId);
        feeds.cutLink(linkId);
        if (random.nextBoolean()) {
            feeds.scenario.crashLeader("d0");
            feeds.scenario.federation.heal();
        }
        feeds.scenario.runForMs(3_000);
        feeds.repairLink(linkId);
        feeds.scenario.runForMs(3_000);
    }

    private void reviseFeed() {
        FeedRevision.Builder revision = FeedRevision.newBuilder();
        switch (random.nextInt(4)) {
            case 0 -> {
                long startS = Math.max(feeds.getNowS(), expectedStartS + 900L * random.nextInt(-2, 6));
                expectedEndS += startS - expectedStartS;
                expectedStartS = startS;
                revision.setStartS(startS);
            }
            case 1 -> {
                expectedEndS += 900;
                revision.setExtendS(900);
                extraId = "";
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
        feeds.revise(revision);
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
