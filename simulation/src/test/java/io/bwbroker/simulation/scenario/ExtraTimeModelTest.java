package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The model knows no reservations: each request ID has an interval, a revision moves them all, and a release removes one. */
class ExtraTimeModelTest {
    private final FeedScenario feeds = new FeedScenario(2, true);
    private final SequencedMap<String, Range<Long>> intervalsById = new LinkedHashMap<>();
    private final List<String> steps = new ArrayList<>();

    @ParameterizedTest
    @MethodSource("io.bwbroker.simulation.scenario.FeedIntentModelTest#listSeeds")
    void releaseRemovesExactlyTheTimeThatItsIdHasBought(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        feeds.reserve("feed", createRequest());
        intervalsById.put("feed", Range.closedOpen(START_S, START_S + 3_600));
        for (int index = 0; index < 12; index++) {
            switch (random.nextInt(8)) {
                case 0, 1 -> addInterval(feeds.extend("extra" + index, "feed"));
                case 2 ->
                    addInterval(feeds.tryRevision(FeedRevision.newBuilder().setExtendS(1_800))
                            .getReservations(0));
                case 3 -> moveFeed(random.nextInt(8) == 0 ? 86_400 : 600L * random.nextInt(-6, 7), 0);
                case 4 -> moveFeed(600L * random.nextInt(4), 600L * random.nextInt(3));
                case 5 -> reviseFeed(FeedRevision.newBuilder().setMbps(1_001 + index));
                case 6 -> rerouteFeed();
                default -> {
                    if (intervalsById.size() > 1) {
                        releaseExtraTime(intervalsById.lastEntry().getKey());
                    }
                }
            }
            assertBookedTime();
        }
        List<String> extraIds = new ArrayList<>(intervalsById.keySet());
        extraIds.remove("feed");
        Collections.shuffle(extraIds, random);
        extraIds.forEach(this::releaseExtraTime);
        feeds.assertWhole();
    }

    private void addInterval(Reservation extra) {
        steps.add("add " + extra.getRequestId());
        long startS = intervalsById.lastEntry().getValue().upperEndpoint();
        intervalsById.put(extra.getRequestId(), Range.closedOpen(startS, startS + 1_800));
    }

    /** Also lengthens the match by {@code addedS}. */
    private void moveFeed(long delayS, long addedS) {
        intervalsById.replaceAll((id, time) -> Range.closedOpen(
                time.lowerEndpoint() + delayS + (id.equals("feed") ? 0 : addedS),
                time.upperEndpoint() + delayS + addedS));
        reviseFeed(FeedRevision.newBuilder()
                .setStartS(intervalsById.get("feed").lowerEndpoint())
                .setEndS(intervalsById.lastEntry().getValue().upperEndpoint()));
    }

    private void reviseFeed(FeedRevision.Builder revision) {
        steps.add("revise " + revision.toString().strip());
        feeds.revise(revision);
    }

    private void rerouteFeed() {
        steps.add("reroute");
        String linkId = feeds.listLive(false).getLast().getPath(0);
        feeds.cutLink(linkId);
        feeds.scenario.runForMs(3_000);
        feeds.repairLink(linkId);
        feeds.scenario.runForMs(3_000);
    }

    /** The repetition must change nothing. */
    private void releaseExtraTime(String requestId) {
        steps.add("release " + requestId);
        intervalsById.remove(requestId);
        long creditMicros = getRefundMicros(requestId);
        long expectedMicros = feeds.sumLedgersMicros() - creditMicros;
        for (int callCount = 0; callCount < 2; callCount++) {
            assertThat(feeds.awaitReply(feeds.scenario.release(requestId))
                            .getValue()
                            .getPhase())
                    .isEqualTo(Reservation.Phase.RELEASED);
            assertBookedTime();
            assertThat(feeds.sumLedgersMicros())
                    .as("the ledgers after %s", steps)
                    .isEqualTo(expectedMicros);
            assertThat(getRefundMicros(requestId))
                    .as("the refund after %s", steps)
                    .isEqualTo(creditMicros);
        }
    }

    private long getRefundMicros(String requestId) {
        return Reservations.sumCreditsMicros(
                feeds.<Reservation>call("d0", (broker, callback) -> broker.quoteRelease(CUSTOMER, requestId, callback))
                        .getValue());
    }

    private void assertBookedTime() {
        RangeSet<Long> expected = TreeRangeSet.create(intervalsById.values());
        RangeSet<Long> booked = TreeRangeSet.create();
        for (Reservation part : feeds.listLive(false)) {
            Range<Long> interval = Range.closedOpen(part.getStartS(), part.getEndS());
            assertThat(booked.intersects(interval))
                    .as("an overlap after %s", steps)
                    .isFalse();
            booked.add(interval);
        }
        assertThat(booked).as("the booked time after %s", steps).isEqualTo(expected);
        assertThat(feeds.getFeed().getIntent().getEndS())
                .as("end_s after %s", steps)
                .isEqualTo(expected.span().upperEndpoint());
    }
}
