package io.bwbroker.simulation.scenario;

import static io.bwbroker.proto.Signal.Type.ABORT;
import static io.bwbroker.proto.Signal.Type.BLOCKED;
import static io.bwbroker.proto.Signal.Type.COMMIT;
import static io.bwbroker.proto.Signal.Type.COMMITTED;
import static io.bwbroker.proto.Signal.Type.HELD;
import static io.bwbroker.proto.Signal.Type.HOLD;
import static io.bwbroker.proto.Signal.Type.OVERLOADED;
import static io.bwbroker.proto.Signal.Type.RECOVER;
import static io.bwbroker.proto.Signal.Type.REFUSED;
import static io.bwbroker.proto.Signal.Type.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.model.codec.SignalCodec;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.SignalBatch;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** An authenticated neighbour of d1 sends signals that no honest broker would. */
class DishonestNeighbourTest {
    private final Scenario scenario = DishonestNeighbour.startScenario(BrokerOptions.DEFAULT);

    @Test
    void cannotHoldInTheNameOfAnotherNeighbour() {
        Attempt.Builder attempt = DishonestNeighbour.createAttempt(1)
                .setDomains(0, "d0")
                .setLinks(0, "l0")
                .setSource(FederationSpec.getSource("d0"));
        sendForgedSignal(DishonestNeighbour.createSignal(HOLD, attempt));
        assertThat(scenario.checked.model().countHolds()).isZero();
    }

    /** The known issue guard-11. The answer must not name d2, which has never seen the request. */
    @Test
    void expectedFailureCanRefuseInTheNameOfADomainBehindIt() {
        Scenario chain = new Scenario(Scenario.createChain(), BrokerOptions.DEFAULT, Set.of("d1"));
        ClientCall<Reservation> call = chain.reserve("r", 6_000);
        Signal hold = chain.listSent("d0", "d1", HOLD).getFirst();

        chain.deliver(
                "d1",
                "d0",
                Signal.newBuilder()
                        .setType(REFUSED)
                        .setAttempt(hold.getAttempt())
                        .setRefusal(Refusal.newBuilder()
                                .setReason(Refusal.Reason.POLICY)
                                .setDomain("d2"))
                        .build());

        assertThat(chain.getModel("d2").findAttemptRecord(hold.getAttempt())).isNull();
        assertThat(call.getValue().getRefusal().getDomain()).isEqualTo("d2");
    }

    /** By length, the routes to z cross the full link, the honest domains, and the dishonest neighbour. */
    @Test
    void cannotRefuseConcurrentRequestOnAnotherRoute() {
        FederationSpec spec = new FederationSpec();
        List.of("d0", "honest", DishonestNeighbour.ID, "transit", "z").forEach(id -> spec.addDomain(id, 1));
        spec.addLink("full", "z", "d0", 10)
                .addLink("to-honest", "honest", "d0", Scenario.CAPACITY_MBPS)
                .addLink("from-honest", "z", "honest", Scenario.CAPACITY_MBPS)
                .addLink("to-dishonest", "d0", DishonestNeighbour.ID, Scenario.CAPACITY_MBPS)
                .addLink("to-transit", "transit", DishonestNeighbour.ID, Scenario.CAPACITY_MBPS)
                .addLink("from-transit", "z", "transit", Scenario.CAPACITY_MBPS);
        Scenario mesh = new Scenario(spec, BrokerOptions.DEFAULT, Set.of(DishonestNeighbour.ID));
        mesh.dropSignals(envelope -> envelope.matches("d0", "z", HOLD));
        ClientCall<Reservation> concurrent =
                mesh.reserve("concurrent", Scenario.createRequest("d0", "z", 1_000).toBuilder());
        mesh.reserve(
                "crossing",
                Scenario.createRequest("d0", "z", 1_000).toBuilder()
                        .setPath(Path.newBuilder().addAllLinks(List.of("to-dishonest", "to-transit", "from-transit"))));
        mesh.deliver(
                DishonestNeighbour.ID,
                "d0",
                mesh.listSent("d0", DishonestNeighbour.ID, HOLD).getFirst().toBuilder()
                        .setType(BLOCKED)
                        .setRefusal(Refusal.newBuilder()
                                .setReason(Refusal.Reason.CAPACITY)
                                .setDomain("z")
                                .setLink("from-transit")
                                .addOtherFullLinks("from-honest"))
                        .build());
        assertThat(concurrent.isAnswered()).isFalse();

        mesh.dropTypes();
        mesh.federation.getScheduler().runUntil(concurrent::isAnswered, 5_000);

        assertThat(concurrent.getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(concurrent.getValue().getPathList()).containsExactly("to-honest", "from-honest");
    }

    @Test
    void cannotHoldLinkOfAnotherBorder() {
        sendForgedSignal(DishonestNeighbour.createSignal(
                HOLD, DishonestNeighbour.createAttempt(1).setLinks(0, "l0")));
        assertThat(scenario.checked.model().countHolds()).isZero();
    }

    @Test
    void cannotResolveHoldOfAnotherNeighbour() {
        scenario.dropTypes(COMMIT);
        scenario.reserve("r", 6_000);
        Signal commit = scenario.listSent("d0", "d1", COMMIT).getFirst();
        for (Signal.Type type : List.of(ABORT, COMMIT)) {
            sendForgedSignal(commit.toBuilder().setType(type).build());
            scenario.deliver("d2", "d1", commit.toBuilder().setType(type).build());
            assertThat(scenario.getModel("d1").listHolds()).hasSize(1);
        }
        scenario.finishAndExpect("r", Phase.CONFIRMED);
        sendForgedSignal(commit.toBuilder().setType(RELEASE).build());
        assertThat(scenario.getModel("d1").listAllocations("d0/jelvane/r")).hasSize(1);
    }

    @Test
    void cannotFenceAttemptOfAnotherNeighbour() {
        scenario.dropTypes(HOLD);
        scenario.reserve("r", 6_000);
        Signal hold = scenario.listSent("d0", "d1", HOLD).getFirst();
        sendForgedSignal(hold.toBuilder().setType(RECOVER).build());
        scenario.deliver("d2", "d1", hold.toBuilder().setType(RECOVER).build());
        assertThat(scenario.getModel("d1").findAttemptRecord(hold.getAttempt())).isNull();
        scenario.finishAndExpect("r", Phase.CONFIRMED);
    }

    @Test
    void cannotChangeAnsweredHoldByRecovery() {
        Signal commit = holdAndCreateCommit();
        sendForgedSignal(commit.toBuilder().setType(RECOVER).clearOffers().build());
        assertThat(scenario.listSent("d1", DishonestNeighbour.ID, HELD))
                .extracting(Signal::getOffersList)
                .containsExactly(commit.getOffersList(), commit.getOffersList());
        assertThat(scenario.checked.model().countHolds()).isEqualTo(2);
    }

    @Test
    void unsolicitedFenceRefusesRequestWithoutCharges() {
        ClientCall<Reservation> call = scenario.client.reserve(
                scenario.getLeader("d0"), "r", Scenario.createRequest("d0", DishonestNeighbour.ID, 1_000));
        scenario.runUntilSettled();
        sendForgedSignal(scenario.listSent("d1", DishonestNeighbour.ID, HOLD).getFirst().toBuilder()
                .setType(REFUSED)
                .setRefusal(
                        Refusal.newBuilder().setReason(Refusal.Reason.TIMEOUT).setDomain(DishonestNeighbour.ID))
                .build());
        assertThat(call.getValue().getRefusal().getDomain()).isEqualTo(DishonestNeighbour.ID);
        scenario.finishAndExpect("r", Phase.REFUSED);
        assertThat(scenario.getModel("d1").getChargeCount()).isZero();
    }

    @Test
    void cannotAcknowledgeForAnotherNeighbour() {
        scenario.dropSignals(envelope -> envelope.matches("d1", "d2", COMMIT));
        ClientCall<Reservation> call = scenario.reserve("r", 6_000);
        Signal commit = scenario.listSent("d1", "d2", COMMIT).getFirst();
        sendForgedSignal(commit.toBuilder().setType(COMMITTED).clearOffers().build());
        assertThat(call.isAnswered()).isFalse();
        scenario.finishAndExpect("r", Phase.CONFIRMED);
    }

    @Test
    void cannotAlterDownstreamOfferOrMac() {
        Signal commit = holdAndCreateCommit();
        List<UnaryOperator<Offer.Builder>> alterations = List.of(
                offer -> offer.setPriceMicros(offer.getPriceMicros() - 1),
                offer -> offer.setUsageMicros(offer.getUsageMicros() - 1),
                offer -> offer.addRefundTiers(RefundTier.newBuilder().setRefundPercent(1)),
                offer -> offer.setMac(offer.getMac() + 1));
        for (UnaryOperator<Offer.Builder> alteration : alterations) {
            sendForgedSignal(commit.toBuilder()
                    .setOffers(1, alteration.apply(commit.getOffers(1).toBuilder()))
                    .build());
        }
        sendForgedSignal(commit.toBuilder()
                .setOffers(0, commit.getOffers(0).toBuilder().clearMac())
                .build());
        sendForgedSignal(commit.toBuilder().removeOffers(1).build());
        assertThat(scenario.getModel("d1").getChargeCount()).isZero();

        sendForgedSignal(commit);
        assertThat(scenario.getModel("d1").getChargeCount()).isEqualTo(1);
        assertThat(scenario.getModel("d2").getChargeCount()).isEqualTo(1);
    }

    @Test
    void cannotReuseMacOfAnotherAttempt() {
        Signal commit = holdAndCreateCommit();
        Signal otherHold = DishonestNeighbour.createSignal(HOLD, DishonestNeighbour.createAttempt(2));
        sendForgedSignal(otherHold);
        sendForgedSignal(commit.toBuilder().setAttempt(otherHold.getAttempt()).build());
        assertThat(scenario.getModel("d1").getChargeCount()).isZero();
    }

    @Test
    void paysThePriceOfTheHold() {
        Signal commit = holdAndCreateCommit();
        sendForgedSignal(commit.toBuilder()
                .setOffers(0, commit.getOffers(0).toBuilder().setPriceMicros(0).setUsageMicros(0))
                .build());
        assertThat(scenario.getModel("d1").listCharges("dishonest/customer/r1"))
                .singleElement()
                .satisfies(charge -> {
                    assertThat(charge.getAmountMicros())
                            .isEqualTo(commit.getOffers(0).getPriceMicros());
                    assertThat(charge.getPayer()).isEqualTo(DishonestNeighbour.ID);
                });
    }

    @Test
    void cannotAbortOrCommitAgainAfterCommit() {
        Signal commit = holdAndCreateCommit();
        sendForgedSignal(commit);
        sendForgedSignal(commit.toBuilder().setType(ABORT).build());
        sendForgedSignal(commit.toBuilder().setType(HOLD).build());
        sendForgedSignal(commit.toBuilder().setType(RECOVER).build());
        sendForgedSignal(commit);
        assertThat(scenario.getModel("d2").listAllocations("dishonest/customer/r1"))
                .hasSize(1);
        assertThat(scenario.getModel("d2").getChargeCount()).isEqualTo(1);
    }

    @Test
    void cannotExceedHoldQuota() {
        for (int sequence = 0; sequence < DishonestNeighbour.HOLD_QUOTA + 3; sequence++) {
            sendForgedSignal(DishonestNeighbour.createSignal(HOLD, DishonestNeighbour.createAttempt(sequence)));
        }
        assertThat(scenario.getModel("d1").listHolds()).hasSize(DishonestNeighbour.HOLD_QUOTA);
        assertThat(scenario.listSent("d1", DishonestNeighbour.ID, OVERLOADED)).hasSize(3);
        assertThat(scenario.reserve("r", 6_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
    }

    @Test
    void cannotHoldWithMalformedValues() {
        List<UnaryOperator<Attempt.Builder>> defects = List.of(
                attempt -> attempt.setMbps(-1_000),
                attempt -> attempt.setMbps(0),
                attempt -> attempt.setMbps(Long.MAX_VALUE),
                attempt -> attempt.setStartS(Long.MIN_VALUE),
                attempt -> attempt.setEndS(Long.MAX_VALUE),
                attempt -> attempt.setEndS(attempt.getStartS()),
                attempt -> attempt.setArrivalMs(-1),
                attempt -> attempt.setRequestId("a/b"),
                attempt -> attempt.setCustomer("a\nb"),
                attempt -> attempt.addDomains("d1").addLinks("l1"),
                attempt -> attempt.addLinks("l0"),
                attempt -> attempt.clearLinks());
        for (UnaryOperator<Attempt.Builder> defect : defects) {
            sendForgedSignal(DishonestNeighbour.createSignal(HOLD, defect.apply(DishonestNeighbour.createAttempt(1))));
        }
        assertThat(scenario.getLeader("d1")
                        .getBroker()
                        .getLocalView()
                        .getCounts()
                        .getDecisionCount())
                .isZero();
    }

    @Test
    void cannotOverflowTotalPriceFromDownstream() {
        ClientCall<Reservation> call = scenario.client.reserve(
                scenario.getLeader("d0"), "r", Scenario.createRequest("d0", DishonestNeighbour.ID, 1_000));
        scenario.runUntilSettled();
        Signal hold = scenario.listSent("d1", DishonestNeighbour.ID, HOLD).getFirst();
        for (long priceMicros : List.of(Long.MAX_VALUE, -1L)) {
            sendForgedSignal(hold.toBuilder()
                    .setType(HELD)
                    .addOffers(Offer.newBuilder().setPriceMicros(priceMicros))
                    .build());
        }
        scenario.finishAndExpect("r", Phase.REFUSED);
        assertThat(call.getValue().getTotalMicros()).isZero();
    }

    @Test
    void cannotLogUnknownFields() throws IOException {
        Signal held = createHeldWithUnknownFields();
        sendForgedSignal(new SignalCodec()
                .decodeSignals(SignalBatch.newBuilder().addSignals(held).build().toByteArray())
                .getFirst()
                .toMessage());

        assertThat(scenario.getModel("d1").findAttemptRecord(held.getAttempt()).getDownstreamOffersList())
                .containsExactly(Offer.getDefaultInstance());
    }

    /** Format version 1 logged such an offer. */
    @Test
    void loggedUnknownFieldsAreReplayed() {
        sendForgedSignal(createHeldWithUnknownFields());
        scenario.runForMs(1_000);

        assertThat(scenario.federation.getDomain("d1").listNodes())
                .allSatisfy(node -> assertThat(
                                node.getBroker().getLocalView().getCounts().getChargeCount())
                        .isEqualTo(1));
    }

    @Test
    void cannotLogPaddedAttempt() {
        sendForgedSignal(DishonestNeighbour.createSignal(
                HOLD, DishonestNeighbour.createAttempt(1).setUnknownFields(DishonestNeighbour.createNestedGroups(1))));

        assertThat(scenario.checked.model().countHolds()).isZero();
    }

    @Test
    void cannotMoveChargeToAnotherPeriod() {
        sendForgedSignal(DishonestNeighbour.createSignal(
                HOLD, DishonestNeighbour.createAttempt(1).setArrivalMs(Scheduler.EPOCH_MS - 400_000)));
        sendForgedSignal(DishonestNeighbour.createSignal(
                HOLD, DishonestNeighbour.createAttempt(2).setArrivalMs(Scheduler.EPOCH_MS + 400_000)));

        assertThat(scenario.listSent("d1", DishonestNeighbour.ID, Signal.Type.REFUSED))
                .extracting(signal -> signal.getRefusal().getRule())
                .containsExactly("clock_skew", "clock_skew");
    }

    @Test
    void isNotRefundedTimeThatItUsed() {
        Signal commit = holdAndCreateCommit();
        sendForgedSignal(commit);
        scenario.runForMs(4_000_000);
        sendForgedSignal(commit.toBuilder()
                .setType(RELEASE)
                .setReleasedAtS(Scheduler.EPOCH_MS / 1000)
                .build());

        for (String domainId : List.of("d1", "d2")) {
            assertThat(scenario.getModel(domainId).listCredits("dishonest/customer/r1"))
                    .singleElement()
                    .satisfies(credit -> {
                        assertThat(credit.getAmountMicros() + credit.getDownstreamMicros())
                                .isZero();
                        assertThat(credit.getBillingTimeS()).isGreaterThan(Scheduler.EPOCH_MS / 1000 + 4_000);
                    });
        }
    }

    private Signal createHeldWithUnknownFields() {
        scenario.client.reserve(
                scenario.getLeader("d0"), "r", Scenario.createRequest("d0", DishonestNeighbour.ID, 1_000));
        scenario.runUntilSettled();
        return scenario.listSent("d1", DishonestNeighbour.ID, HOLD).getFirst().toBuilder()
                .setType(HELD)
                .addOffers(Offer.newBuilder()
                        .setUnknownFields(
                                DishonestNeighbour.createNestedGroups(DishonestNeighbour.MAX_FRAME_NESTING - 2)))
                .build();
    }

    private Signal holdAndCreateCommit() {
        sendForgedSignal(DishonestNeighbour.createSignal(HOLD, DishonestNeighbour.createAttempt(1)));
        return scenario.listSent("d1", DishonestNeighbour.ID, HELD).getFirst().toBuilder()
                .setType(COMMIT)
                .build();
    }

    private void sendForgedSignal(Signal signal) {
        scenario.deliver(DishonestNeighbour.ID, "d1", signal);
    }
}
