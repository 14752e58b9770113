package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.signalling.ReplacementProofs;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.ReplacedAllocation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.Siblings;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A neighbour of d1 sends well-formed contexts, with valid proofs, that no honest origin would build. */
class DishonestContextTest {
    private final Scenario scenario = DishonestNeighbour.startScenario(BrokerOptions.DEFAULT);

    /** What the neighbour knows of each attempt that d1 has voted for. */
    private final List<AttemptRecord> votes = new ArrayList<>();

    private long sequence;

    static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    @Test
    void holdCannotShareLoadThatItsPlacementFrees() {
        sendHold(10_000, List.of(), List.of());
        sendSignal(Signal.Type.COMMIT, votes.getLast());
        sendHold(1, List.of(votes.getFirst()), List.of());
        sendSignal(Signal.Type.COMMIT, votes.getLast());

        sendHold(9_999, List.of(), List.copyOf(votes.reversed()));
        sendSignal(Signal.Type.COMMIT, votes.getLast());
        sendSignal(Signal.Type.SUPERSEDE, votes.getLast());

        assertThat(getLoadMbps()).isEqualTo(9_999);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void replacementsInAnyOrderKeepCalendarExact(long seed) {
        Random random = new Random(seed);
        List<Signal.Type> types = List.of(
                Signal.Type.COMMIT, Signal.Type.ABORT, Signal.Type.SUPERSEDE, Signal.Type.RELEASE, Signal.Type.RECOVER);
        sendHold(10_000, List.of(), List.of());
        for (int step = 0; step < 60; step++) {
            sendHold(
                    1 + random.nextInt(10_000),
                    selectVotes(random, random.nextInt(2)),
                    selectVotes(random, random.nextInt(4)));
            if (random.nextInt(4) > 0) {
                sendSignal(Signal.Type.COMMIT, votes.getLast());
            }
            sendSignal(types.get(random.nextInt(types.size())), votes.get(random.nextInt(votes.size())));
            if (random.nextInt(15) == 0) {
                scenario.failOver("d1");
            }
        }

        scenario.runForMs(2_000);
        for (AttemptRecord vote : List.copyOf(votes)) {
            sendSignal(Signal.Type.RELEASE, vote);
        }
        for (Hold hold : scenario.getModel("d1").listHolds().stream().toList()) {
            sendSignal(
                    Signal.Type.ABORT, AttemptRecord.newBuilder().setHold(hold).build());
        }
        assertThat(getLoadMbps()).isZero();
        assertThat(scenario.reserve("r", 10_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
    }

    @Test
    void largeContextsExhaustOnlyTheirSendersBudget() {
        int holdCount = 200;
        Scenario defaultQuota = new Scenario(
                Scenario.createChain()
                        .addDomain(DishonestNeighbour.ID, 1)
                        .addLink(DishonestNeighbour.LINK_ID, "d1", DishonestNeighbour.ID, Scenario.CAPACITY_MBPS),
                BrokerOptions.DEFAULT,
                Set.of(DishonestNeighbour.ID));
        AttemptContext context = AttemptContext.newBuilder()
                .setSiblings(Siblings.newBuilder()
                        .addAllReplacedAllocations(Collections.nCopies(7_000, ReplacedAllocation.getDefaultInstance())))
                .build();

        for (int index = 0; index < holdCount; index++) {
            defaultQuota.deliver(
                    DishonestNeighbour.ID,
                    "d1",
                    DishonestNeighbour.createSignal(
                                    Signal.Type.HOLD,
                                    DishonestNeighbour.createAttempt(index).setMbps(1))
                            .toBuilder()
                            .setContext(context)
                            .build());
        }

        assertThat(defaultQuota.getModel("d1").listHolds().size()).isBetween(50, 100);
        assertThat(defaultQuota.listSent("d1", DishonestNeighbour.ID, Signal.Type.OVERLOADED))
                .isNotEmpty();
        assertThat(defaultQuota.reserve("r", 6_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
    }

    private List<AttemptRecord> selectVotes(Random random, int count) {
        return random.ints(count, Math.max(0, votes.size() - 4), votes.size())
                .mapToObj(votes::get)
                .toList();
    }

    /** {@code replaced} has at most one element. */
    private void sendHold(long mbps, List<AttemptRecord> replaced, List<AttemptRecord> shared) {
        Attempt.Builder attempt = DishonestNeighbour.createAttempt(++sequence).setMbps(mbps);
        ByteString key = attempt.build().toByteString();
        AttemptContext.Builder context = AttemptContext.newBuilder();
        replaced.forEach(vote -> ReplacementProofs.addProofs(context, vote, key));
        shared.forEach(vote -> context.getSiblingsBuilder()
                .addReplacedAllocations(ReplacementProofs.createReplacedAllocation(vote, key)));
        scenario.deliver(
                DishonestNeighbour.ID,
                "d1",
                DishonestNeighbour.createSignal(Signal.Type.HOLD, attempt).toBuilder()
                        .setContext(context)
                        .build());
        scenario.listSent("d1", DishonestNeighbour.ID, Signal.Type.HELD).stream()
                .filter(held -> held.getAttempt().equals(key))
                .findFirst()
                .ifPresent(held -> votes.add(AttemptRecord.newBuilder()
                        .setHold(Hold.newBuilder().setAttempt(key))
                        .addAllDownstreamOffers(held.getOffersList())
                        .build()));
    }

    private void sendSignal(Signal.Type type, AttemptRecord vote) {
        Signal.Builder signal =
                Signal.newBuilder().setType(type).setAttempt(vote.getHold().getAttempt());
        if (type == Signal.Type.COMMIT) {
            signal.addAllOffers(vote.getDownstreamOffersList());
        } else if (type == Signal.Type.RELEASE) {
            signal.setReleasedAtS(Scheduler.EPOCH_MS / 1000);
        }
        scenario.deliver(DishonestNeighbour.ID, "d1", signal.build());
        assertThat(getLoadMbps()).isBetween(0L, Scenario.CAPACITY_MBPS);
    }

    private long getLoadMbps() {
        return scenario.getLeader("d1").getBroker().getLocalView().listLinks().stream()
                .filter(link -> link.id().equals(DishonestNeighbour.LINK_ID))
                .findFirst()
                .orElseThrow()
                .peakTotalMbps();
    }
}
