package io.bwbroker.core.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.broker.OverloadModel.Client;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays the collapses of journal/decisions/overload.md, and checks the promises of docs/carrier/overload.md. All times are virtual. */
class FlowControlTest {
    @ParameterizedTest
    @CsvSource({"1, 3", "1, 10", "35, 3", "35, 10"})
    void floodWithRetriesKeepsGoodputAndServesOthers(int originCount, int overloadFactor) {
        OverloadModel model = new OverloadModel(originCount);
        model.hub.setupsPerS = 1000;
        Client flood = model.createClient("jelvane", "z");
        Client secondCustomer = model.createClient("second", "z");
        Client otherPath = model.createClient("jelvane", "y");

        model.runFor(1000, () -> flood.reserve(overloadFactor));
        flood.confirmedCount = 0;
        model.runFor(8000, () -> {
            flood.reserve(overloadFactor);
            if (model.nowMs > 4000 && model.nowMs % 100 == 0) {
                secondCustomer.reserve(1);
                otherPath.reserve(1);
            }
        });

        assertThat(flood.refusedCount + secondCustomer.refusedCount).isZero();
        assertThat(flood.confirmedCount).isGreaterThan(8000 * 9 / 10);
        assertThat(secondCustomer.confirmedCount).isGreaterThan(secondCustomer.sentCount - 10);
        // Each origin may keep 8 requests active, which is a long queue for so small a hub.
        assertThat(secondCustomer.maxLatencyMs).isLessThan(originCount == 1 ? 250 : 750);
        assertThat(otherPath.confirmedCount).isEqualTo(otherPath.sentCount);
        assertThat(otherPath.maxLatencyMs).isLessThan(10);
    }

    @Test
    void floodLeavesNoLongQueue() {
        OverloadModel model = new OverloadModel(1);
        model.hub.setupsPerS = 1000;
        Client flood = model.createClient("jelvane", "z");
        flood.retries = false;
        Client later = model.createClient("jelvane", "z");

        model.runFor(20_000, () -> flood.reserve(3));
        model.runFor(1000);
        later.reserve(1);
        model.runFor(10);

        assertThat(flood.confirmedCount).isGreaterThan(20_000 * 9 / 10);
        assertThat(later.confirmedCount).isOne();
    }

    @Test
    void slowFirstAnswersDoNotLeaveStandingQueue() {
        OverloadModel model = new OverloadModel(1);
        Client flood = model.createClient("jelvane", "z");
        Client secondCustomer = model.createClient("second", "z");

        model.hub.setupsPerS = 0;
        model.runFor(500, () -> flood.reserve(3));
        model.hub.setupsPerS = 1000;
        model.runFor(5000, () -> flood.reserve(3));
        model.runFor(3000, () -> {
            flood.reserve(3);
            secondCustomer.reserve(model.nowMs % 100 == 0 ? 1 : 0);
        });

        assertThat(secondCustomer.maxLatencyMs).isBetween(1L, 250L);
    }

    @Test
    void coldFederationRefusesNothing() {
        OverloadModel model = new OverloadModel(35);
        Client kickoff = model.createClient("jelvane", "z");

        model.hub.setupsPerS = 0;
        model.runFor(1500, () -> kickoff.reserve(3));
        model.hub.setupsPerS = 500;
        model.runFor(2000, () -> kickoff.reserve(3));
        model.hub.setupsPerS = 4000;
        model.runFor(6000);

        assertThat(kickoff.confirmedCount).isEqualTo(kickoff.sentCount);
    }

    @Test
    void pathThatAnswersSlowlyRefusesNothing() {
        OverloadModel model = new OverloadModel(1);
        model.hub.setupsPerS = 50;
        Client client = model.createClient("jelvane", "z");

        client.reserve(250);
        model.runFor(30_000);

        assertThat(client.confirmedCount).isEqualTo(250);
    }

    @Test
    void pauseOfOriginRefusesNothing() {
        OverloadModel model = new OverloadModel(1);
        Client client = model.createClient("jelvane", "z");
        client.reserve(100);

        model.nowMs += 5000;
        model.origins.getFirst().runTimers();
        model.runFor(2000);

        assertThat(client.confirmedCount).isEqualTo(100);
    }

    @Test
    void burstDrainsAtCapacityWithoutSheddingAndLeavesNoTrace() {
        OverloadModel model = new OverloadModel(1);
        model.hub.setupsPerS = 2000;
        Client burst = model.createClient("jelvane", "z");
        Client kickoff = model.createClient("second", "z");

        model.runFor(1000, () -> burst.reserve(7));
        model.runFor(2600);
        model.runFor(1000, () -> kickoff.reserve(1));

        assertThat(burst.confirmedCount).isEqualTo(7000);
        assertThat(burst.shedCount).isZero();
        assertThat(model.hub.signalCount).isLessThan(2 * 8000 + 10);
        assertThat(kickoff.maxLatencyMs).isLessThan(10);
    }

    @Test
    void burstThatOverflowsQueueStillDrainsAtCapacity() {
        OverloadModel model = new OverloadModel(1);
        model.hub.setupsPerS = 1000;
        Client burst = model.createClient("jelvane", "z");

        model.runFor(1000, () -> burst.reserve(8));
        model.runFor(8600);

        assertThat(burst.confirmedCount).isEqualTo(8000);
        assertThat(burst.shedCount).isBetween(1, 3000);
    }

    @Test
    void distanceIsNotMistakenForLoad() {
        OverloadModel model = new OverloadModel(1);
        model.hub.distanceMs = 280;
        Client client = model.createClient("jelvane", "z");

        model.runFor(2000, () -> client.reserve(1));
        client.maxLatencyMs = 0;
        model.runFor(2000, () -> client.reserve(1));
        client.maxLatencyMs = 0;
        model.runFor(2000, () -> client.reserve(1));

        assertThat(client.maxLatencyMs).isBetween(560L, 570L);
    }

    @Test
    void windowRecoversAfterRouteHasBecomeSlower() {
        OverloadModel model = new OverloadModel(1);
        Client client = model.createClient("jelvane", "z");
        Runnable step = () -> client.reserve(model.nowMs % 5 == 0 ? 1 : 0);

        model.runFor(1000, step);
        model.hub.distanceMs = 100;
        model.runFor(25_000, step);
        client.maxLatencyMs = 0;
        model.runFor(1000, step);

        assertThat(client.refusedCount).isZero();
        assertThat(client.maxLatencyMs).isBetween(200L, 210L);
    }

    @Test
    void busyMachineIsNotMistakenForQueueing() {
        OverloadModel model = new OverloadModel(1);
        Client client = model.createClient("jelvane", "z");
        model.runFor(1000, () -> client.reserve(1));

        model.pacingDelayMs = 40;
        model.hub.distanceMs = 100;
        model.runFor(3000, () -> client.reserve(1));

        assertThat(client.maxLatencyMs).isBetween(200L, 260L);
    }

    @Test
    void signalLossCausesNoRefusal() {
        OverloadModel model = new OverloadModel(1);
        model.hub.lossProbability = 0.1;
        Client client = model.createClient("jelvane", "z");

        model.runFor(5000, () -> client.reserve(model.nowMs % 5 == 0 ? 1 : 0));
        model.runFor(5000);

        assertThat(client.confirmedCount).isEqualTo(1000);
        assertThat(client.shedCount).isZero();
    }

    @Test
    void failoverBacklogDrainsAtOnce() {
        OverloadModel model = new OverloadModel(1);
        Client client = model.createClient("jelvane", "z");

        model.runFor(1000, () -> client.reserve(1));
        model.hub.setupsPerS = 0;
        model.runFor(250, () -> client.reserve(1));
        model.hub.setupsPerS = 100_000;
        model.runFor(1000, () -> client.reserve(1));

        assertThat(client.shedCount).isZero();
        assertThat(client.maxLatencyMs).isLessThan(260);
    }

    @Test
    void requestsTowardDownCarrierDelayNoOtherPath() {
        OverloadModel model = new OverloadModel(1);
        List<Reply<Reservation>> quotes = new ArrayList<>();
        for (int i = 0; i < 5000; i++) {
            model.origins.getFirst().quote("jelvane", OverloadModel.createRequest("x"), quotes::add);
        }
        Client blocked = model.createClient("jelvane", "x");
        blocked.reserve(500);
        Client client = model.createClient("jelvane", "y");

        model.runFor(5200, () -> client.reserve(1));

        assertThat(client.shedCount).isZero();
        assertThat(client.maxLatencyMs).isLessThan(10);
        assertThat(blocked.refusedCount).isEqualTo(500);
        assertThat(quotes)
                .hasSize(5000)
                .filteredOn(Reply.Success.class::isInstance)
                .hasSize(128);
    }

    @Test
    void requestThatIsStillQueuedIsShedAndNotRecorded() {
        OverloadModel model = new OverloadModel(1);
        Broker origin = model.origins.getFirst();
        model.hub.setupsPerS = 0;
        model.createClient("jelvane", "z").reserve(2000);
        List<Reply<Reservation>> replies = new ArrayList<>();
        origin.reserve("jelvane", "last", OverloadModel.createRequest("z"), replies::add);

        model.runFor(5200);
        origin.getReservation("jelvane", "last", replies::add);
        model.runFor(1);

        assertThat(replies)
                .extracting(reply -> ((Reply.Failure<Reservation>) reply).kind())
                .containsExactly(Reply.Kind.OVERLOADED, Reply.Kind.NOT_FOUND);
    }

    @Test
    void refusalsOfOneCustomerAreLimitedTo100PerSecondAfterBurst() {
        OverloadModel model = new OverloadModel(1);
        Client refused = model.createClient("jelvane", "z");
        refused.mbps = 2_000_000;
        Client secondCustomer = model.createClient("second", "z");

        model.runFor(1000, () -> refused.reserve(100));
        assertThat(refused.shedCount).isZero();
        model.runFor(3000, () -> {
            refused.reserve(1);
            secondCustomer.reserve(1);
        });

        assertThat(refused.refusedCount).isBetween(100_390, 100_410);
        assertThat(refused.shedCount).isPositive();
        assertThat(secondCustomer.shedCount).isZero();
    }

    @Test
    void groupsCountByTheirMembers() {
        OverloadModel model = new OverloadModel(1);
        model.hub.setupsPerS = 4000;
        List<Reply<GroupStatus>> replies = new ArrayList<>();
        for (int group = 0; group < 40; group++) {
            Map<String, ReservationRequest> members = new LinkedHashMap<>();
            for (int member = 0; member < 256; member++) {
                members.put(group + "-" + member, OverloadModel.createRequest("z"));
            }
            model.origins.getFirst().reserveGroup("jelvane", "g" + group, members, replies::add);
        }

        // Two groups fill the window, and 32 the queue.
        assertThat(replies).hasSize(6).allMatch(Reply.Failure.class::isInstance);
        replies.clear();
        model.runFor(4000);

        assertThat(replies)
                .hasSize(34)
                .flatExtracting(
                        reply -> ((Reply.Success<GroupStatus>) reply).value().getReservationsList())
                .allMatch(member -> member.getPhase() == Reservation.Phase.CONFIRMED);
    }
}
