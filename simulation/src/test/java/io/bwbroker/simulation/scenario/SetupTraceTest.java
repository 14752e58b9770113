package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.SetupTrace;
import io.bwbroker.proto.HopTimes;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.TraceMessage;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.SignalNetwork;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A trace names the domain that has delayed a setup. The monotonic clocks of the simulated nodes differ by up to half an hour. */
class SetupTraceTest {
    private final Scenario scenario = Scenario.startChain();
    private final SignalNetwork network = scenario.federation.getNetwork();
    private final List<Envelope> traceSignals = new ArrayList<>();

    SetupTraceTest() {
        network.setTraceInterceptor(envelope -> !traceSignals.add(envelope));
    }

    /** The slow domain takes the signal late, and so cannot have measured the delay itself. */
    @ParameterizedTest
    @CsvSource({
        "d0, d1, HOLD",
        "d1, d2, HOLD",
        "d2, d1, HELD",
        "d1, d0, HELD",
        "d0, d1, COMMIT",
        "d1, d2, COMMIT",
        "d2, d1, COMMITTED",
        "d1, d0, COMMITTED"
    })
    void attributesAPauseToTheReceiver(String senderId, String slowId, Signal.Type type) {
        scenario.dropSignals(envelope -> envelope.matches(senderId, slowId, type));
        scenario.reserve("r", 1);
        scenario.runForMs(1_100);
        scenario.dropTypes();
        scenario.deliver(
                senderId, slowId, scenario.listSent(senderId, slowId, type).getFirst());
        assertThat(traceSignals).isEmpty();

        SetupTrace trace = readTrace(scenario, "r");
        assertThat(trace.finished()).isTrue();
        assertThat(trace.totalMs()).isBetween(1_200L, 1_250L);
        assertThat(trace.attempts()).singleElement().satisfies(attempt -> {
            assertThat(attempt.answer()).isEqualTo(Signal.Type.COMMITTED);
            assertThat(attempt.hops()).extracting(SetupTrace.Hop::domain).containsExactly("d0", "d1", "d2");
            assertOnlySlowHop(attempt, slowId);
        });
    }

    /** The origin waits for the refusal to be durable. */
    @ParameterizedTest
    @CsvSource({"d1, 1", "d2, 1", "d1, 6000", "d2, 6000"})
    void attributesASlowLogToItsDomain(String slowId, long mbps) {
        scenario.client.reserve(scenario.getLeader("d1"), "other", Scenario.createRequest("d1", "d2", 6000));
        scenario.runUntilSettled();
        scenario.blockCommits(slowId);
        scenario.reserve("r", mbps);
        scenario.runForMs(1_100);
        scenario.getGroup(slowId).setCommitsBlocked(false);
        scenario.runUntilSettled();

        SetupTrace.Attempt attempt = readTrace(scenario, "r").attempts().getLast();
        assertThat(attempt.answer()).isEqualTo(mbps == 1 ? Signal.Type.COMMITTED : Signal.Type.REFUSED);
        assertOnlySlowHop(attempt, slowId);
    }

    @Test
    void correctsTheClockOfADomainThatTakesTheQueryLate() {
        scenario.blockCommits("d2");
        scenario.reserve("r", 1);
        scenario.runForMs(1_100);
        scenario.getGroup("d2").setCommitsBlocked(false);
        scenario.runUntilSettled();
        network.setTraceInterceptor(envelope -> {
            boolean delayed = envelope.to().equals("d2");
            if (delayed) {
                scenario.federation
                        .getScheduler()
                        .schedule(800_000, () -> network.deliver(envelope, scenario.getLeader("d2")));
            }
            return delayed;
        });

        assertOnlySlowHop(readTrace(scenario, "r").attempts().getFirst(), "d2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"previous release", "failover", "cut", "silent"})
    void showsADomainWithoutTimesAsUnknown(String cause) {
        if (cause.equals("previous release")) {
            scenario.hideFeatureLevel("d2");
            network.setMarkerInterceptor(envelope -> envelope.from().equals("d2"));
        }
        scenario.blockCommits("d2");
        scenario.reserve("r", 1);
        scenario.runForMs(1_100);
        scenario.getGroup("d2").setCommitsBlocked(false);
        scenario.runUntilSettled();
        switch (cause) {
            case "failover" -> scenario.crashLeader("d2");
            case "cut" -> network.setCut("d1", "d2", true);
            case "silent" ->
                network.setTraceInterceptor(envelope -> envelope.to().equals("d2"));
            default -> {}
        }

        SetupTrace.Attempt attempt = readTrace(scenario, "r").attempts().getFirst();
        assertThat(attempt.hops()).extracting(hop -> hop.durationMs() == null).containsExactly(false, false, true);
        assertThat(attempt.unknownMs()).isBetween(1_180L, 1_250L);
        if (cause.equals("previous release")) {
            assertThat(traceSignals).noneMatch(envelope -> envelope.to().equals("d2"));
        }
    }

    @Test
    void showsAPendingSetupWithItsFirstAndLastAttempts() {
        network.setCut("d1", "d2", true);
        scenario.runForMs(1_000);
        scenario.reserve("r", 1);
        scenario.runForMs(2_900);

        SetupTrace trace = readTrace(scenario, "r");
        assertThat(trace.finished()).isFalse();
        assertThat(trace.totalMs()).isEqualTo(3_000);
        assertThat(trace.attemptCount()).isGreaterThan(16);
        assertThat(trace.attempts()).hasSize(16);
        assertThat(trace.attempts().getFirst().answer()).isEqualTo(Signal.Type.UNREACHABLE);
        assertThat(trace.attempts().getLast().startMs()).isGreaterThan(2_800);
    }

    @Test
    void endsAnAttemptAtTheDomainThatRefusesIt() {
        scenario.reserve("r", Scenario.CAPACITY_MBPS + 1);

        assertThat(readTrace(scenario, "r").attempts()).singleElement().satisfies(attempt -> {
            assertThat(attempt.answer()).isEqualTo(Signal.Type.REFUSED);
            assertThat(attempt.hops()).extracting(SetupTrace.Hop::domain).containsExactly("d0", "d1");
        });
    }

    @Test
    void showsTheQueue() {
        Scenario large = new Scenario(FederationSpec.createChain(3, 3, 1_000_000), BrokerOptions.DEFAULT, Set.of());
        large.blockCommits("d2");
        IntStream.range(0, 600)
                .forEach(index -> large.client.reserve(
                        large.getLeader("d0"), "r" + index, Scenario.createRequest("d0", "d2", 1)));
        large.runForMs(500);
        large.getGroup("d2").setCommitsBlocked(false);
        large.runForMs(1_000);

        assertThat(readTrace(large, "r0").queueMs()).isZero();
        SetupTrace last = readTrace(large, "r599");
        assertThat(last.queueMs()).isBetween(500L, 600L);
        assertThat(last.attempts().getFirst().startMs()).isEqualTo(last.queueMs());
    }

    @Test
    void tracesAMemberOfAGroupAndALocalSetup() {
        scenario.client.reserveGroup(
                scenario.getLeader("d0"),
                "group",
                Map.of("far", Scenario.createRequest("d0", "d2", 1), "local", Scenario.createRequest("d0", "d0", 1)));
        scenario.runUntilSettled();

        Map.of("far", 3, "local", 1).forEach((requestId, hopCount) -> {
            SetupTrace.Attempt attempt =
                    readTrace(scenario, requestId).attempts().getLast();
            assertThat(attempt.answer()).isEqualTo(Signal.Type.COMMITTED);
            assertThat(attempt.hops()).hasSize(hopCount).allMatch(hop -> hop.durationMs() != null);
        });
    }

    @Test
    void hasNoTraceForAnotherCustomerOrAfterAFailover() {
        scenario.reserve("r", 1);
        assertNotFound(requestTrace(scenario, "rival", "r"));
        scenario.crashLeader("d0");
        scenario.runForMs(1_000);
        assertNotFound(requestTrace(scenario, CheckedClient.CUSTOMER, "r"));
    }

    @Test
    void tellsANeighbourOnlyOfItsOwnAttempts() {
        scenario.reserve("r", 1);
        readTrace(scenario, "r");
        TraceMessage query = traceSignals.getFirst().signal().getTrace();
        traceSignals.clear();

        deliverMessage("d2", query.toBuilder());
        deliverMessage("d2", query.toBuilder().setAnswer(HopTimes.newBuilder().setIndex(1)));
        deliverMessage("d2", query.toBuilder().setAnswer(HopTimes.newBuilder().setIndex(3)));
        assertThat(traceSignals).isEmpty();
        deliverMessage("d2", query.toBuilder().clearDomains().addAllDomains(List.of("d0", "d2", "d1")));
        assertThat(traceSignals)
                .singleElement()
                .satisfies(answer -> assertThat(answer.signal().getTrace().getAnswer())
                        .isEqualTo(HopTimes.newBuilder().setIndex(2).build()));
    }

    private void deliverMessage(String senderId, TraceMessage.Builder message) {
        scenario.deliver(senderId, "d1", Signal.newBuilder().setTrace(message).build());
    }

    private static void assertNotFound(Reply<SetupTrace> reply) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.kind()).isEqualTo(Reply.Kind.NOT_FOUND));
    }

    private static void assertOnlySlowHop(SetupTrace.Attempt attempt, String slowId) {
        assertThat(attempt.unknownMs()).isZero();
        for (SetupTrace.Hop hop : attempt.hops()) {
            long minMs = hop.domain().equals(slowId) ? 1_180 : 0;
            assertThat(hop.durationMs()).as(attempt.toString()).isBetween(minMs, minMs + 50);
        }
    }

    private static SetupTrace readTrace(Scenario traced, String requestId) {
        SetupTrace trace =
                ((Reply.Success<SetupTrace>) requestTrace(traced, CheckedClient.CUSTOMER, requestId)).value();
        for (SetupTrace.Attempt attempt : trace.attempts()) {
            assertThat(attempt.hops().stream()
                                    .mapToLong(hop -> Objects.requireNonNullElse(hop.durationMs(), 0L))
                                    .sum()
                            + attempt.unknownMs())
                    .isEqualTo(attempt.durationMs());
        }
        return trace;
    }

    private static Reply<SetupTrace> requestTrace(Scenario traced, String customer, String requestId) {
        List<Reply<SetupTrace>> replies = new ArrayList<>();
        SimulatedNode leader = traced.getLeader("d0");
        leader.execute(() -> leader.getBroker().traceSetup(customer, requestId, replies::add));
        traced.runForMs(2_100);
        assertThat(replies).hasSize(1);
        return replies.getFirst();
    }
}
