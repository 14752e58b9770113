package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.codec.SignalCodec;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.SignalBatch;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

/**
 * Sends d1 sequences of signals that are derived from valid ones and from those that d1 sent, so that they get past
 * validation. No broker may throw, overbook or diverge from its replicas, and honest requests must still succeed.
 */
class SignalFuzzTest {
    static final List<Long> NUMBERS = List.of(
            Long.MIN_VALUE,
            -1L,
            0L,
            1L,
            3_000L,
            Scenario.CAPACITY_MBPS,
            Scheduler.EPOCH_MS / 1000 - 1,
            Scheduler.EPOCH_MS / 1000 + Limits.MAX_DURATION_S,
            Limits.MAX_TIME_S,
            Limits.MAX_MBPS,
            Limits.MAX_PRICE_MICROS,
            Long.MAX_VALUE);
    private static final List<String> NAMES = List.of(
            "",
            "d0",
            "d1",
            "d2",
            DishonestNeighbour.ID,
            DishonestNeighbour.LINK_ID,
            "l0",
            "l1",
            "d1-source",
            "dishonest-destination",
            "unknown",
            "\0");

    /** Each element of {@code stepSeeds} determines one step, so that jqwik can shrink a failure by removing steps. */
    @Property(tries = 1_500)
    void survivesAnySignals(@ForAll @Size(min = 5, max = 150) List<Long> stepSeeds) {
        Scenario scenario = DishonestNeighbour.startScenario(BrokerOptions.DEFAULT);
        List<Signal> templates = new ArrayList<>();
        scenario.dropSignals(
                envelope -> envelope.to().equals(DishonestNeighbour.ID) && templates.add(envelope.signal()));
        for (int i = 0; i < stepSeeds.size(); i++) {
            Random random = new Random(stepSeeds.get(i) * 0x9E3779B97F4A7C15L + i);
            switch (random.nextInt(21)) {
                case 0, 1 ->
                    scenario.client.reserve(
                            scenario.getLeader("d2"),
                            "r" + i,
                            Scenario.createRequest("d2", DishonestNeighbour.ID, 3_000));
                case 2 -> scenario.client.release(scenario.getLeader("d2"), "r" + random.nextInt(i + 1));
                case 3 ->
                    scenario.client.quote(
                            scenario.getLeader("d1"), Scenario.createRequest("d1", DishonestNeighbour.ID, 1));
                case 4 -> scenario.failOver("d1");
                // The new leader of the origin sends RECOVER toward the dishonest neighbour.
                case 5 -> scenario.failOver("d2");
                default ->
                    scenario.federation
                            .getNetwork()
                            .deliver(
                                    new Envelope(DishonestNeighbour.ID, "d1", createSignal(random, templates)),
                                    scenario.getLeader("d1"));
            }
            scenario.runForMs(random.nextLong(4) * random.nextInt(8));
        }

        // The dishonest neighbour may have used up the links between domains.
        ClientCall<Reservation> call =
                scenario.client.reserve(scenario.getLeader("d1"), "honest", Scenario.createRequest("d1", "d1", 1_000));
        scenario.runForMs(7_000);
        assertThat(call.getValue().getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
        scenario.client.checkAllAnswered();
        scenario.dropSignals(envelope -> true);
        scenario.runForMs(1_000);
        scenario.checked.checkReplicasAgree();
    }

    private static Signal createSignal(Random random, List<Signal> templates) {
        boolean isNew = templates.isEmpty() || random.nextInt(3) == 0;
        Signal.Builder signal = isNew
                ? DishonestNeighbour.createSignal(Signal.Type.HOLD, createAttempt(random)).toBuilder()
                : templates.get(templates.size() - 1 - random.nextInt(Math.min(6, templates.size()))).toBuilder();
        Signal.Type expectedType = isNew ? Signal.Type.HOLD : findAnswer(signal.getType());
        // The range includes one number that no type has.
        signal.setTypeValue(
                random.nextBoolean() ? expectedType.getNumber() : random.nextInt(Signal.Type.values().length));
        if (signal.getType() == Signal.Type.HELD || signal.getType() == Signal.Type.CLEAR) {
            signal.clearOffers().addOffers(createOffer(random));
        } else if (random.nextInt(8) == 0) {
            signal.addOffers(createOffer(random));
        }
        signal.setReleasedAtS(pickElement(random, NUMBERS))
                .setRefusal(Refusal.newBuilder()
                        .setReasonValue(random.nextInt(8))
                        .setDomain(random.nextInt(4) > 0 ? DishonestNeighbour.ID : pickElement(random, NAMES))
                        .setLink(random.nextBoolean() ? "" : pickElement(random, NAMES)));
        if (random.nextInt(4) == 0) {
            signal.addReleaseTimesS(pickElement(random, NUMBERS));
        }
        if (random.nextInt(3) == 0) {
            addUnknownFields(random, signal, 1);
        }
        return decodeFrame(random.nextInt(10) == 0 ? corruptByte(random, signal.build()) : signal.build());
    }

    /** Nests groups in a random part of {@code message}, as deeply as a frame allows. A signal has {@code depth} 1. */
    private static void addUnknownFields(Random random, Message.Builder message, int depth) {
        List<Message.Builder> parts = new ArrayList<>();
        message.getAllFields().forEach((field, _) -> {
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                parts.add(
                        field.isRepeated()
                                ? message.getRepeatedFieldBuilder(field, message.getRepeatedFieldCount(field) - 1)
                                : message.getFieldBuilder(field));
            }
        });
        if (parts.isEmpty() || random.nextInt(5) == 0) {
            message.setUnknownFields(
                    DishonestNeighbour.createNestedGroups(DishonestNeighbour.MAX_FRAME_NESTING - depth));
        } else {
            addUnknownFields(random, pickElement(random, parts), depth + 1);
        }
    }

    /** Takes the way of a node, so that what reaches the log and the followers' replay came from a frame. */
    static Signal decodeFrame(Signal signal) {
        try {
            return new SignalCodec()
                    .decodeSignals(
                            SignalBatch.newBuilder().addSignals(signal).build().toByteArray())
                    .getFirst()
                    .toMessage();
        } catch (IOException e) {
            return Signal.getDefaultInstance();
        }
    }

    /** Returns the type that an honest neighbour would send next, so that runs reach the later phases. */
    private static Signal.Type findAnswer(Signal.Type type) {
        return switch (type) {
            case HOLD, RECOVER -> Signal.Type.HELD;
            case HELD -> Signal.Type.COMMIT;
            case COMMIT -> Signal.Type.COMMITTED;
            case COMMITTED -> Signal.Type.RELEASE;
            case RELEASE -> Signal.Type.RELEASED;
            case PROBE, QUOTE -> Signal.Type.CLEAR;
            case INQUIRE -> Signal.Type.ABORT;
            default -> type;
        };
    }

    private static Attempt.Builder createAttempt(Random random) {
        Attempt.Builder attempt =
                DishonestNeighbour.createAttempt(random.nextInt(6)).setMbps(1_000L * random.nextInt(1, 9));
        if (random.nextInt(4) == 0) {
            // The dishonest neighbour is downstream, and claims that an honest domain began this attempt.
            attempt.clearDomains()
                    .addAllDomains(List.of("d2", "d1", DishonestNeighbour.ID))
                    .clearLinks()
                    .addAllLinks(List.of("l1", DishonestNeighbour.LINK_ID))
                    .setSource(FederationSpec.getSource("d2"))
                    .setDestination(FederationSpec.getDestination(DishonestNeighbour.ID));
        }
        while (random.nextInt(3) == 0) {
            FieldDescriptor field = pickElement(random, Attempt.getDescriptor().getFields());
            Object value = switch (field.getJavaType()) {
                case INT -> pickElement(random, NUMBERS).intValue();
                case LONG -> pickElement(random, NUMBERS);
                default -> pickElement(random, NAMES);
            };
            if (!field.isRepeated()) {
                attempt.setField(field, value);
            } else if (random.nextBoolean()) {
                attempt.setRepeatedField(field, random.nextInt(attempt.getRepeatedFieldCount(field)), value);
            } else {
                attempt.addDomains(pickElement(random, NAMES)).addLinks(pickElement(random, NAMES));
            }
        }
        return attempt;
    }

    private static Offer.Builder createOffer(Random random) {
        Offer.Builder offer = Offer.newBuilder().setPriceMicros(pickElement(random, NUMBERS));
        offer.setUsageMicros(random.nextBoolean() ? offer.getPriceMicros() : pickElement(random, NUMBERS));
        while (random.nextInt(3) == 0) {
            offer.addRefundTiers(RefundTier.newBuilder()
                    .setMinNoticeS(pickElement(random, NUMBERS))
                    .setRefundPercent(random.nextInt(-5, 106)));
        }
        return offer;
    }

    private static Signal corruptByte(Random random, Signal signal) {
        byte[] bytes = signal.toByteArray();
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
        try {
            return Signal.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            // The transport would reject the frame, so the bytes become the attempt instead.
            return signal.toBuilder().setAttempt(ByteString.copyFrom(bytes)).build();
        }
    }

    static <T> T pickElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
