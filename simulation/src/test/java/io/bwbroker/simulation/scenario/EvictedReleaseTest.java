package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A group moves reservations to the carrier c while the outbox evicts their releases, because the old path is silent. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EvictedReleaseTest {
    private final FeedScenario feeds = new FeedScenario(3, true);
    private final Scenario scenario = feeds.scenario;

    @Test
    void groupIsAnsweredAgainWhileTheOldCarrierIsDown() {
        List<String> oldIds = reserveThrough("a", 12);
        IntStream.range(0, 3).forEach(scenario.federation.getDomain("a")::crash);
        scenario.runForMs(2_000);

        for (int round = 0; round < 3; round++) {
            assertConfirmed(replaceAll(oldIds), 12);
            scenario.runForMs(4_000);
        }
        scenario.finishAndExpect("a0", Reservation.Phase.RELEASED);
    }

    @Test
    void groupIsAnsweredIfAnEvictedReleaseEndsBeforeAnEarlierOne() {
        reserveThrough("b", 1);
        reserveThrough("a", 10);
        scenario.dropTypes(Signal.Type.RELEASE);
        IntStream.range(0, 9).forEach(index -> scenario.release("a" + index));
        scenario.runForMs(7_000);
        ClientCall<GroupStatus> group = replaceAll(List.of("b0", "a9"));
        scenario.runUntilSettled();

        scenario.dropSignals(envelope -> envelope.matches("d0", "b", Signal.Type.RELEASE));
        // A new session makes the origin repeat its signals at once.
        scenario.failOver("a");

        assertConfirmed(group, 2);
        scenario.finishAndExpect("b0", Reservation.Phase.RELEASED);
    }

    private List<String> reserveThrough(String carrierId, int count) {
        List<String> requestIds =
                IntStream.range(0, count).mapToObj(index -> carrierId + index).toList();
        requestIds.forEach(requestId ->
                feeds.reserve(requestId, FeedScenario.createRequest().setMbps(1).setPath(createPath(carrierId))));
        return requestIds;
    }

    private ClientCall<GroupStatus> replaceAll(List<String> oldIds) {
        Map<String, ReservationRequest> requests = new LinkedHashMap<>();
        oldIds.forEach(oldId -> requests.put(
                "new-" + oldId,
                ReservationRequest.newBuilder()
                        .setReplaces(oldId)
                        .setPath(createPath("c"))
                        .build()));
        return scenario.client.reserveGroup(scenario.getLeader("d0"), "move", requests);
    }

    private void assertConfirmed(ClientCall<GroupStatus> call, int memberCount) {
        assertThat(feeds.awaitReply(call).getValue().getReservationsList())
                .hasSize(memberCount)
                .allMatch(Reservations::isBooked);
    }

    private static Path.Builder createPath(String carrierId) {
        return Path.newBuilder().addLinks(carrierId).addLinks(carrierId + "z");
    }
}
