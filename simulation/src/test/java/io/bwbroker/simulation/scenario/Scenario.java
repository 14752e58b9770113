package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.CheckedFederation;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.check.DomainModel;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** A faultless federation that a test disturbs step by step. All invariants of the random runs are checked too. */
final class Scenario {
    static final long CAPACITY_MBPS = 10_000;

    /** Enough for a setup, and less than any retransmission interval. */
    private static final long SETTLE_MS = 100;

    final CheckedFederation checked;
    final Federation federation;
    final CheckedClient client;
    private final List<Envelope> sentSignals = new ArrayList<>();
    private Predicate<Envelope> dropped = envelope -> false;

    Scenario(FederationSpec spec, BrokerOptions options, Set<String> impersonatedDomainIds) {
        this(0, spec, options, impersonatedDomainIds);
    }

    Scenario(long seed, FederationSpec spec, BrokerOptions options, Set<String> impersonatedDomainIds) {
        this(seed, spec, options, Conditions.createFaultless(1_000, 2_000), impersonatedDomainIds);
    }

    Scenario(
            long seed,
            FederationSpec spec,
            BrokerOptions options,
            Conditions conditions,
            Set<String> impersonatedDomainIds) {
        federation = new Federation(seed, spec, options, true);
        checked = CheckedFederation.start(federation, conditions, AbstractGroup::new, impersonatedDomainIds);
        client = checked.client();
        federation.getNetwork().setInterceptor(envelope -> {
            sentSignals.add(envelope);
            return dropped.test(envelope);
        });
    }

    /** The domains d0, d1 and d2 in a line. */
    static FederationSpec createChain() {
        return FederationSpec.createChain(3, 3, CAPACITY_MBPS);
    }

    static Scenario startChain() {
        return new Scenario(createChain(), BrokerOptions.DEFAULT, Set.of());
    }

    static ReservationRequest createRequest(String originId, String lastId, long mbps) {
        return ReservationRequest.newBuilder()
                .setSource(FederationSpec.getSource(originId))
                .setDestination(FederationSpec.getDestination(lastId))
                .setMbps(mbps)
                .setDurationS(3_600)
                .build();
    }

    /** Asks d0 for a reservation to d2, and runs until the brokers are idle or wait. */
    ClientCall<Reservation> reserve(String requestId, long mbps) {
        ClientCall<Reservation> call = client.reserve(getLeader("d0"), requestId, createRequest("d0", "d2", mbps));
        runUntilSettled();
        return call;
    }

    /** Replaces the earlier choice of signals to drop. */
    void dropSignals(Predicate<Envelope> predicate) {
        dropped = predicate;
    }

    void dropTypes(Signal.Type... types) {
        dropSignals(envelope -> List.of(types).contains(envelope.signal().getType()));
    }

    void deliver(String from, String to, Signal signal) {
        federation.getNetwork().deliver(new Envelope(from, to, signal), getLeader(to));
        runUntilSettled();
    }

    /** Includes the signals that were dropped. */
    List<Signal> listSent(String from, String to, Signal.Type type) {
        return sentSignals.stream()
                .filter(envelope -> envelope.matches(from, to, type))
                .map(Envelope::signal)
                .toList();
    }

    void blockCommits(String domainId) {
        getGroup(domainId).setCommitsBlocked(true);
    }

    /** Elects another leader and loses every uncommitted entry. The old leader keeps running. */
    void failOver(String domainId) {
        getGroup(domainId).electLeader(0);
        runUntilSettled();
    }

    /** As {@link #failOver}, but the old leader stops. */
    void crashLeader(String domainId) {
        int deposedIndex = getLeader(domainId).getIndex();
        failOver(domainId);
        federation.getDomain(domainId).crash(deposedIndex);
    }

    /** Makes {@code domainId} look like the previous release to its neighbours. */
    void hideFeatureLevel(String domainId) {
        federation.getNetwork().setBorderRewriter(envelope -> {
            BorderMessage.Builder message = envelope.parseBorderMessage().toBuilder();
            if (message.hasEvidence() && envelope.from().equals(domainId)) {
                message.getEvidenceBuilder().clearFeatureLevel();
            }
            return new Envelope(
                    envelope.from(),
                    envelope.to(),
                    envelope.signal().toBuilder()
                            .setBorderMessage(message.build().toByteString())
                            .build());
        });
        crashLeader(domainId);
        runForMs(1_000);
    }

    void setClockOffsetMs(String domainId, long offsetMs) {
        federation.getDomain(domainId).setAllClockOffsetsMs(offsetMs);
    }

    /** Runs a call at the leader of d0 until the brokers are idle or wait. */
    ClientCall<Reservation> reserve(String requestId, ReservationRequest.Builder request) {
        ClientCall<Reservation> call = client.reserve(getLeader("d0"), requestId, request.build());
        runUntilSettled();
        return call;
    }

    ClientCall<Reservation> release(String requestId) {
        ClientCall<Reservation> call = client.release(getLeader("d0"), requestId);
        runUntilSettled();
        return call;
    }

    void runUntilSettled() {
        runForMs(SETTLE_MS);
    }

    void runForMs(long durationMs) {
        federation.getScheduler().runForMs(durationMs);
    }

    /** Ends the disturbances, checks progress, and requires the committed phase of a reservation of d0. */
    void finishAndExpect(String requestId, Reservation.Phase expectedPhase) {
        dropTypes();
        federation.listDomains().forEach(domain -> getGroup(domain.getId()).setCommitsBlocked(false));
        checked.healAndCheckProgress();
        assertThat(getModel("d0")
                        .findReservation(CheckedClient.getReservationId("d0", requestId))
                        .getPhase())
                .isEqualTo(expectedPhase);
    }

    SimulatedNode getLeader(String domainId) {
        return federation.getDomain(domainId).getLeader();
    }

    DomainModel getModel(String domainId) {
        return checked.model().getDomain(domainId);
    }

    AbstractGroup getGroup(String domainId) {
        return (AbstractGroup) federation.getDomain(domainId).getGroup();
    }
}
