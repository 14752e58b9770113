package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.Envelope;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The last domain votes {@code HELD}, and then {@code REFUSED} while the origin's {@code COMMIT} is on its way to the honest d1. */
class ChangedVoteTest {
    private final Scenario scenario = DishonestNeighbour.startScenario(BrokerOptions.DEFAULT);

    private void voteHeld() {
        scenario.dropTypes(Signal.Type.COMMIT, Signal.Type.ABORT);
        scenario.reserve("r", Scenario.createRequest("d0", DishonestNeighbour.ID, 1_000).toBuilder());
        scenario.blockCommits("d0");
        sendVote(Signal.newBuilder().setType(Signal.Type.HELD).addOffers(Offer.getDefaultInstance()));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void transitDoesNotChargeForAttemptThatTheNextLeaderAborts(boolean transitFailsOver, boolean claimsWriteOff) {
        voteHeld();
        scenario.crashLeader("d0");
        if (transitFailsOver) {
            scenario.crashLeader("d1");
        }
        voteRefused(claimsWriteOff);

        scenario.deliver(
                "d0", "d1", scenario.listSent("d0", "d1", Signal.Type.COMMIT).getFirst());

        scenario.finishAndExpect("r", Reservation.Phase.REFUSED);
        assertThat(scenario.getModel("d1").getChargeCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decidedRequestEndsWithoutCost(boolean claimsWriteOff) {
        WriteOffScenario chain = new WriteOffScenario();
        chain.base.dropSignals("d0", "d1", Signal.Type.COMMIT);
        chain.startRequest("r", chain.createRequest(600));
        Signal vote = Signal.newBuilder()
                .setType(Signal.Type.REFUSED)
                .setAttempt(chain.getReservation("r").getAttempt())
                .setRefusal(createRefusal("d3", claimsWriteOff))
                .build();
        chain.base
                .federation
                .getNetwork()
                .deliver(
                        new Envelope("d3", "d2", vote),
                        chain.base.federation.getDomain("d2").getLeader());
        chain.base.runForMs(100);

        chain.base.deliverAllSignals();
        chain.base.runForMs(10_000);

        Reservation ended = chain.getReservation("r");
        assertThat(ended.getPhase()).isEqualTo(Reservation.Phase.RELEASED);
        assertThat(ended.getNeverConfirmed()).isTrue();
        assertThat(Reservations.getNetMicros(ended)).isZero();
        assertThat(ended.getDisruptionsList())
                .extracting(Disruption::getDomain)
                .containsExactly(claimsWriteOff ? "d3" : "d1");
        for (String domainId : WriteOffScenario.CHAIN) {
            assertThat(chain.getHistory(domainId).listHolds()).isEmpty();
            assertThat(chain.getNetMicros(domainId, "r")).isZero();
        }
    }

    private void voteRefused(boolean claimsWriteOff) {
        if (claimsWriteOff) {
            scenario.checked.model().markWrittenOff(DishonestNeighbour.ID);
        }
        sendVote(Signal.newBuilder()
                .setType(Signal.Type.REFUSED)
                .setRefusal(createRefusal(DishonestNeighbour.ID, claimsWriteOff)));
    }

    private static Refusal createRefusal(String domainId, boolean claimsWriteOff) {
        return Refusal.newBuilder()
                .setReason(Refusal.Reason.TIMEOUT)
                .setDomain(domainId)
                .setRule(claimsWriteOff ? Limits.WRITE_OFF_RULE : "")
                .build();
    }

    private void sendVote(Signal.Builder vote) {
        Signal hold =
                scenario.listSent("d1", DishonestNeighbour.ID, Signal.Type.HOLD).getFirst();
        scenario.deliver(
                DishonestNeighbour.ID, "d1", vote.setAttempt(hold.getAttempt()).build());
    }
}
