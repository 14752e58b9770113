package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.Envelope;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hold of the dead origin d0 keeps 3 of the 10 Gbps between d1 and d2. A request is refused with timeout only if it needs those. */
class StalledHoldTest {
    private final Scenario scenario = Scenario.startChain();

    @BeforeEach
    void stallHold() {
        scenario.dropTypes(Signal.Type.COMMIT);
        scenario.reserve("stalled", 3_000);
        IntStream.range(0, 3).forEach(scenario.federation.getDomain("d0")::crash);
        scenario.dropTypes();
        scenario.runForMs(6_000);
    }

    /** The dry run counts the sibling as a planned load. With a replaced reservation, only the sibling's hold shows the conflict. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupWhoseMembersFitOnlySeparatelyIsRefusedAtTheDeadline(boolean replaces) {
        ReservationRequest first = createRequest(4_000);
        if (replaces) {
            reserve("old", createRequest(1));
            first = createReplacement(4_000);
        }

        ClientCall<GroupStatus> call = scenario.client.reserveGroup(
                scenario.getLeader("d1"), "g", ImmutableMap.of("g-0", first, "g-1", createRequest(4_000)));
        scenario.runForMs(6_000);

        assertThat(call.getValue().getReservationsList())
                .extracting(member -> member.getRefusal().getReason())
                .containsExactlyInAnyOrder(Refusal.Reason.TIMEOUT, Refusal.Reason.POLICY);
    }

    /** The load that the replacement shares is free for it, so only the hold of "recent" is in its way. */
    @Test
    void replacementThatFitsBesideTheStalledHoldFindsATransientObstacle() {
        reserve("old", createRequest(5_000));
        scenario.dropSignals(envelope -> envelope.signal().getType() == Signal.Type.COMMIT
                && Envelope.parseAttempt(envelope.signal().getAttempt())
                        .getRequestId()
                        .equals("recent"));
        reserve("recent", createRequest(2_000));

        reserve("new", createReplacement(6_000));

        assertThat(scenario.listSent("d2", "d1", Signal.Type.QUEUED))
                .isNotEmpty()
                .allMatch(Signal::getTransient);
    }

    private void reserve(String requestId, ReservationRequest request) {
        scenario.client.reserve(scenario.getLeader("d1"), requestId, request);
        scenario.runUntilSettled();
    }

    private static ReservationRequest createRequest(long mbps) {
        return Scenario.createRequest("d1", "d2", mbps);
    }

    private static ReservationRequest createReplacement(long mbps) {
        return ReservationRequest.newBuilder().setReplaces("old").setMbps(mbps).build();
    }
}
