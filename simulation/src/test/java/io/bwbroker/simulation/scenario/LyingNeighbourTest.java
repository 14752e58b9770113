package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.SignalFuzzTest.pickElement;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.DomainView.LinkLoad;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.ResumeOptions;
import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.core.model.codec.SignalCodec;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Observer;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedDomain;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The domain "liar" of a ring runs a real broker, so it has valid votes, receipts and proofs for every kind of signal and border message. On
 * their way they are altered, dropped, repeated and reordered. No broker may throw or overbook, and requests that avoid the liar succeed.
 */
class LyingNeighbourTest {
    private static final String LIAR_ID = "liar";
    private static final List<String> RING_IDS = List.of("a", "b", LIAR_ID, "c");
    private static final List<String> RING_LINK_IDS = List.of("a-b", "b-liar", "liar-c", "c-a");
    private static final List<String> NEIGHBOUR_IDS = List.of("b", "c");
    private static final int STEP_COUNT = 250;
    private static final int FLOOD_SIGNAL_COUNT = 100_000;

    private final List<Envelope> history = new ArrayList<>();
    /** By origin ID. */
    private final Map<String, List<String>> requestIds =
            Map.of("a", new ArrayList<>(), "b", new ArrayList<>(), "c", new ArrayList<>(), LIAR_ID, new ArrayList<>());

    private Federation federation;
    private Random random;
    private MessageMutator mutator;
    private double lieProbability;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("simulation.liarSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.liarSeedCount", 100));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void honestDomainsSurvive(long seed) {
        startFederation(seed);
        AbstractGroup.Snapshot backup = getGroup("b").createSnapshot();
        for (int step = 0; step < STEP_COUNT; step++) {
            if (step == STEP_COUNT / 4) {
                backup = getGroup("b").createSnapshot();
            }
            if (step == STEP_COUNT / 2 && seed % 3 == 0) {
                restoreDomain("b", backup);
            }
            runStep("r" + step);
            federation.getScheduler().runForMs(random.nextInt(30) == 0 ? 2_500 : random.nextInt(30));
        }

        assertHonestRequestSucceeds();
    }

    private void assertHonestRequestSucceeds() {
        // A liar can keep its restored neighbour from finishing the scan.
        callBroker("b", broker -> broker.resumeAdmission("operator", new ResumeOptions(true, true), _ -> {}));
        federation.getScheduler().runForMs(7_000);
        List<Reply<Reservation>> replies = new ArrayList<>();
        callBroker(
                "honest",
                broker -> broker.reserve(CUSTOMER, "r", Scenario.createRequest("honest", "b", 1), replies::add));
        federation.getScheduler().runForMs(7_000);
        assertThat(replies)
                .singleElement()
                .matches(reply -> reply instanceof Reply.Success<Reservation>(Reservation result)
                        && result.getPhase() == Reservation.Phase.CONFIRMED);
    }

    /** The bound leaves less than 20 bytes for each signal. Most of it is for the caches of the store. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void floodRetainsBoundedMemory(boolean isRecovering) {
        startFederation(1);
        lieProbability = 0;
        AbstractGroup.Snapshot backup = getGroup(LIAR_ID).createSnapshot();
        for (int step = 0; step < 2 * STEP_COUNT; step++) {
            if (step == STEP_COUNT) {
                restoreDomain(LIAR_ID, backup);
            }
            runStep("r" + step);
            federation.getScheduler().runForMs(30);
        }
        federation.getNetwork().setInterceptor(envelope -> envelope.to().equals(LIAR_ID));
        federation.getNetwork().setBorderInterceptor(envelope -> envelope.to().equals(LIAR_ID));
        if (isRecovering) {
            restoreDomain("b", getGroup("b").createSnapshot());
        }

        for (int index = 0; index < FLOOD_SIGNAL_COUNT; index++) {
            Signal.Builder signal = pickElement(random, history).signal().toBuilder();
            if (signal.getBorderMessage().isEmpty() && random.nextBoolean()) {
                signal.setAttempt(Envelope.parseAttempt(signal.getAttempt()).toBuilder()
                        .setSequence(FLOOD_SIGNAL_COUNT + index)
                        .setRequestId("flood-" + index)
                        .setMbps(1)
                        .build()
                        .toByteString());
            }
            sendLie("b", changeKind(signal), random.nextInt(3));
            federation.getScheduler().runForMs(index % 4 == 0 ? 1 : 0);
        }

        for (String domainId : List.of("a", "b", "honest")) {
            Map<String, Long> bytesByField = RetainedSize.measureBytes(
                    federation.getDomain(domainId).getLeader().getBroker());
            assertThat(bytesByField.values().stream().mapToLong(Long::longValue).sum())
                    .as("domain=%s retains %s", domainId, bytesByField)
                    .isLessThan(20L * FLOOD_SIGNAL_COUNT);
        }
        assertHonestRequestSucceeds();
    }

    private void startFederation(long seed) {
        FederationSpec spec = new FederationSpec().addDomain("honest", 1).addDomain("absent", 1);
        RING_IDS.forEach(id -> spec.addDomain(id, NEIGHBOUR_IDS.contains(id) ? 3 : 1));
        for (int index = 0; index < RING_IDS.size(); index++) {
            spec.addLink(
                    RING_LINK_IDS.get(index),
                    RING_IDS.get(index),
                    RING_IDS.get((index + 1) % RING_IDS.size()),
                    Scenario.CAPACITY_MBPS);
        }
        spec.addLink("honest-b", "b", "honest", 100 * Scenario.CAPACITY_MBPS);
        spec.editTerms("b").addRefundTiers(RefundTier.newBuilder().setRefundPercent(50));
        spec.editTerms("b").getAdmissionBuilder().setMaxHoldsPerNeighbour(64);
        federation = new Federation(seed, spec, BrokerOptions.DEFAULT, true);
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        mutator = new MessageMutator(random);
        lieProbability = pickElement(random, List.of(0.05, 0.2, 0.5));
        federation.getNetwork().setInterceptor(this::interceptSignal);
        federation.getNetwork().setBorderInterceptor(this::interceptSignal);
        Observer capacityChecker = new Observer() {
            @Override
            public void onStepFinished(SimulatedNode node) {
                if (node.isLeader() && node.getBroker().getUrgency() != Urgency.NONE) {
                    for (LinkLoad link : node.getBroker().getLocalView().listLinks()) {
                        if (link.peakTotalMbps() > link.capacityMbps()) {
                            throw new AssertionError(node + " has overbooked " + link);
                        }
                    }
                }
            }
        };
        // With an impersonated domain, the nodes tolerate the omission of receipts that a lie causes.
        federation.start(
                Conditions.createFaultless(1_000, 2_000), capacityChecker, AbstractGroup::new, Set.of("absent"));
    }

    /** Returns whether to drop the original. */
    private boolean interceptSignal(Envelope envelope) {
        String peerId = envelope.from().equals(LIAR_ID) ? envelope.to() : envelope.from();
        if (!NEIGHBOUR_IDS.contains(peerId)
                || (!envelope.from().equals(LIAR_ID) && !envelope.to().equals(LIAR_ID))) {
            return false;
        }
        history.add(envelope);
        mutator.observeMessage(envelope.signal());
        if (!envelope.from().equals(LIAR_ID) || random.nextDouble() >= lieProbability) {
            return false;
        }
        sendLie(envelope.to(), envelope.signal(), random.nextInt(1, 4));
        return random.nextInt(4) > 0;
    }

    private void sendLie(String to, Signal signal, int mutationCount) {
        for (int index = 0; index < mutationCount; index++) {
            signal = (Signal) mutator.mutateMessage(signal);
        }
        if (SignalCodec.getMaxBytes(new PeerSignal.Message(signal)) <= SignalCodec.MAX_SIGNAL_BYTES) {
            Envelope lie = new Envelope(LIAR_ID, to, SignalFuzzTest.decodeFrame(signal));
            federation
                    .getScheduler()
                    .schedule(
                            random.nextInt(8) == 0 ? random.nextInt(500_000) : 500,
                            () -> federation
                                    .getDomain(to)
                                    .listLeaders()
                                    .forEach(leader -> federation.getNetwork().deliver(lie, leader)));
        }
    }

    private void runStep(String id) {
        String domainId = pickElement(random, RING_IDS);
        List<String> earlierIds = requestIds.get(domainId);
        String earlierId = earlierIds.isEmpty()
                ? id
                : pickElement(random, earlierIds.subList(Math.max(0, earlierIds.size() - 6), earlierIds.size()));
        ReservationRequest request = createRequest(domainId);
        ReservationRequest replacement = ReservationRequest.newBuilder()
                .setReplaces(earlierId)
                .setMbps(request.getMbps())
                .build();
        switch (random.nextInt(20)) {
            case 0, 1, 2, 3, 4 -> {
                earlierIds.add(id);
                ReservationRequest selected = random.nextInt(3) == 0 ? replacement : request;
                callBroker(domainId, broker -> broker.reserve(CUSTOMER, id, selected, _ -> {}));
            }
            case 5, 6 -> {
                earlierIds.add(id);
                Map<String, ReservationRequest> members = new TreeMap<>(
                        Map.of(id, request, id + "-b", random.nextBoolean() ? replacement : createRequest(domainId)));
                callBroker(domainId, broker -> broker.reserveGroup(CUSTOMER, id, members, _ -> {}));
            }
            case 7, 8 -> {
                FeedRevision revision = pickElement(
                                random,
                                List.of(
                                        FeedRevision.newBuilder().setBackup(true),
                                        FeedRevision.newBuilder().setExtendS(600),
                                        FeedRevision.newBuilder().setMbps(request.getMbps()),
                                        FeedRevision.newBuilder().setStartS(request.getStartS())))
                        .build();
                callBroker(domainId, broker -> broker.quoteRevision(CUSTOMER, earlierId, revision, _ -> {}));
                callBroker(domainId, broker -> broker.reviseFeed(CUSTOMER, earlierId, id, revision, _ -> {}));
            }
            case 9, 10 -> {
                callBroker(domainId, broker -> broker.quoteRelease(CUSTOMER, earlierId, _ -> {}));
                callBroker(domainId, broker -> broker.release(CUSTOMER, earlierId, _ -> {}));
            }
            case 11 ->
                callBroker(
                        domainId,
                        broker -> broker.quote(
                                CUSTOMER,
                                request.toBuilder().setAlternatives(true).build(),
                                _ -> {}));
            case 12 -> {
                Outage outage = Outage.newBuilder()
                        .setId("cut")
                        .setLink(RING_LINK_IDS.get(RING_IDS.indexOf(domainId)))
                        .setStartS(request.getStartS())
                        .setEndS(request.getStartS() + 600)
                        .build();
                callBroker(domainId, broker -> broker.putOutage("operator", outage, _ -> {}));
            }
            case 13 -> callBroker(domainId, broker -> broker.withdrawOutage("operator", "cut", _ -> {}));
            case 14 ->
                callBroker(
                        pickElement(random, RING_IDS),
                        broker -> broker.terminate(
                                "operator", domainId + "/" + CUSTOMER + "/" + earlierId, "unpaid", _ -> {}));
            case 15 -> {
                if (random.nextInt(3) == 0) {
                    getGroup(domainId).electLeader(0);
                }
            }
            default -> replaySignals();
        }
    }

    /** Sends earlier signals of either direction again, to either neighbour and perhaps with another type. */
    private void replaySignals() {
        for (int index = 0; index < 5; index++) {
            int age = random.nextInt(Math.min(history.size(), random.nextBoolean() ? 20 : Integer.MAX_VALUE));
            Envelope earlier = history.get(history.size() - 1 - age);
            String neighbourId = earlier.to().equals(LIAR_ID) ? earlier.from() : earlier.to();
            sendLie(
                    random.nextInt(8) == 0 ? pickElement(random, NEIGHBOUR_IDS) : neighbourId,
                    changeKind(earlier.signal().toBuilder()),
                    random.nextInt(3));
        }
    }

    /** Also yields the kinds that the liar's broker has had no reason to send. */
    private Signal changeKind(Signal.Builder signal) {
        if (random.nextBoolean()) {
            return signal.build();
        }
        if (signal.getBorderMessage().isEmpty()) {
            return signal.setTypeValue(random.nextInt(Signal.Type.values().length))
                    .build();
        }
        Message message = BorderMessage.getDefaultInstance();
        for (int count = random.nextInt(1, 6); count > 0; count--) {
            message = mutator.mutateMessage(message);
        }
        return signal.setBorderMessage(message.toByteString()).build();
    }

    private ReservationRequest createRequest(String originId) {
        return Scenario.createRequest(originId, pickElement(random, RING_IDS), 500L * random.nextInt(1, 9)).toBuilder()
                .setStartS(Scheduler.EPOCH_MS / 1000 + 1_800L * random.nextInt(6))
                .build();
    }

    private void callBroker(String domainId, Consumer<BrokerService> invocation) {
        federation.getDomain(domainId).listLeaders().reversed().stream()
                .limit(1)
                .forEach(leader -> leader.execute(() -> invocation.accept(leader.getBroker())));
    }

    private void restoreDomain(String domainId, AbstractGroup.Snapshot backup) {
        SimulatedDomain domain = federation.getDomain(domainId);
        IntStream.range(0, domain.getNodeCount()).forEach(domain::crash);
        federation.getScheduler().runForMs(100);
        getGroup(domainId).restore(backup, false);
        federation.heal();
    }

    private AbstractGroup getGroup(String domainId) {
        return (AbstractGroup) federation.getDomain(domainId).getGroup();
    }
}
