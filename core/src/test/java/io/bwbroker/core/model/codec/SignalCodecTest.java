package io.bwbroker.core.model.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.SignalBatch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SignalCodecTest {
    private record Frame(List<Signal> signals, byte[] payload) {}

    private static final List<Signal.Type> SETUP_TYPES =
            List.of(Signal.Type.HOLD, Signal.Type.HELD, Signal.Type.COMMIT, Signal.Type.COMMITTED);
    private static final Offer OFFER =
            Offer.newBuilder().setPriceMicros(7).setMac(9).build();

    @Test
    void sendsAttemptAndOffersOnlyOnce() throws IOException {
        List<SignalCodec> ends = openSession();
        for (int index = 0; index < 3 * SignalCodec.WINDOW; index++) {
            long number = AttemptSignal.NO_NUMBER;
            for (int step = 0; step < SETUP_TYPES.size(); step++) {
                Signal signal = createSignal(SETUP_TYPES.get(step), index).build();
                byte[] payload = encode(ends.get(step % 2), List.of(flatten(signal, number)));
                List<PeerSignal> decoded = ends.get(1 - step % 2).decodeSignals(payload);
                assertThat(toMessages(decoded)).containsExactly(signal);
                assertThat(payload.length).isEqualTo(List.of(44, 62, 25, 12).get(step));
                number = ((AttemptSignal) decoded.getFirst()).number();
            }
        }
    }

    /** Frames queue up beyond the window, and signals are repeated, delayed, changed, never answered, or have a wrong number. */
    @Property(tries = 30)
    void deliversEverySignalUnchanged(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        List<SignalCodec> ends = List.of(new SignalCodec(), new SignalCodec());
        List<Deque<Frame>> framesToEnd = List.of(new ArrayDeque<>(), new ArrayDeque<>());
        List<List<PeerSignal>> dueSignals = List.of(new ArrayList<>(), new ArrayList<>());
        int attemptCount = 0;
        for (int step = 0; step < 150; step++) {
            int end = random.nextInt(2);
            List<PeerSignal> due = dueSignals.get(end);
            if (random.nextBoolean()) {
                for (int count = random.nextInt(1 << random.nextInt(13)); count > 0; count--) {
                    due.add(flatten(
                            createSignal(Signal.Type.HOLD, attemptCount++).build(), AttemptSignal.NO_NUMBER));
                }
                Collections.shuffle(due, random);
                List<PeerSignal> batch = due.subList(random.nextInt(1 + due.size() / 4), due.size());
                framesToEnd.get(1 - end).add(new Frame(toMessages(batch), encode(ends.get(end), batch)));
                batch.subList(batch.size() / 10, batch.size()).clear();
            } else if (!framesToEnd.get(end).isEmpty()) {
                Frame frame = framesToEnd.get(end).remove();
                List<PeerSignal> decoded = ends.get(end).decodeSignals(frame.payload);
                assertThat(toMessages(decoded)).isEqualTo(frame.signals);
                decoded.forEach(signal -> addAnswer(signal, random, due));
            }
        }
    }

    @Test
    void sendsBatchesUntilTheNeighbourAnnouncesFlatFrames() throws IOException {
        SignalCodec codec = new SignalCodec();
        Signal abort = createSignal(Signal.Type.ABORT, 1).build();
        ByteString unknownField = ByteString.fromHex("1801");
        byte[] payload = SignalBatch.newBuilder()
                .addSignals(abort)
                .build()
                .toByteString()
                .concat(unknownField)
                .toByteArray();
        assertThat(toMessages(codec.decodeSignals(payload))).containsExactly(abort);
        for (Signal.Type type : SETUP_TYPES) {
            Signal signal = createSignal(type, 1).build();
            assertThat(SignalBatch.parseFrom(encode(codec, List.of(flatten(signal, 0))))
                            .getSignalsList())
                    .containsExactly(signal);
        }
    }

    @Test
    void discardsUnknownFieldsOfAFullSignal() throws IOException {
        List<SignalCodec> ends = openSession();
        UnknownFieldSet unknown = UnknownFieldSet.newBuilder()
                .addField(14, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                .build();
        Signal.Builder held = createSignal(Signal.Type.HELD, 1);
        held.getOffersBuilder(0)
                .setUnknownFields(unknown)
                .addRefundTiersBuilder()
                .setUnknownFields(unknown);
        assertThat(ends.get(0)
                        .decodeSignals(encode(ends.get(1), List.of(new PeerSignal.Message(held.build()))))
                        .getFirst()
                        .toMessage()
                        .getOffersList())
                .containsExactly(OFFER.toBuilder()
                        .addRefundTiers(RefundTier.getDefaultInstance())
                        .build());
    }

    @Test
    void rejectsUnknownNumberAndOversizedAttempt() {
        FrameWriter commit = new FrameWriter(1);
        commit.writeCommit(5, ReceiptList.EMPTY);
        assertThatThrownBy(() -> new SignalCodec()
                        .decodeSignals(
                                ByteString.copyFrom(commit.toByteBuffer()).toByteArray()))
                .hasMessage("no attempt with number=5 awaits COMMIT");
        FrameWriter hold = new FrameWriter(1);
        hold.writeHold(new AttemptKey(new byte[1025]));
        assertThatThrownBy(() -> new SignalCodec()
                        .decodeSignals(ByteString.copyFrom(hold.toByteBuffer()).toByteArray()))
                .hasMessage("a numbered attempt has size=1025");
    }

    /** Any other exception would stop the node. */
    @Test
    void corruptFrameFailsWithAnIoExceptionOrDecodesToValidMessages() throws IOException {
        Random random = new Random(1);
        int rejectedCount = 0;
        for (int count = 0; count < 2000; count++) {
            List<SignalCodec> ends = openSession();
            int corruptStep = random.nextInt(SETUP_TYPES.size());
            try {
                for (int step = 0; step <= corruptStep; step++) {
                    byte[] payload = encode(
                            ends.get(step % 2),
                            List.of(flatten(
                                    createSignal(SETUP_TYPES.get(step), 1).build(), 0)));
                    if (step == corruptStep) {
                        payload[random.nextInt(payload.length)] = (byte) random.nextInt();
                        payload = Arrays.copyOf(payload, payload.length - (random.nextInt(4) == 0 ? 1 : 0));
                    }
                    toMessages(ends.get(1 - step % 2).decodeSignals(payload));
                }
            } catch (IOException e) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(500, 1500);
    }

    @Test
    void maxBytesBoundsTheFullForm() {
        Offer offer = Offer.newBuilder()
                .setPriceMicros(-1)
                .setUsageMicros(-1)
                .setCarriedMicros(-1)
                .setMac(-1)
                .addAllRefundTiers(Collections.nCopies(
                        16,
                        RefundTier.newBuilder()
                                .setMinNoticeS(-1)
                                .setRefundPercent(-1)
                                .build()))
                .build();
        PeerSignal signal = flatten(
                createSignal(Signal.Type.COMMIT, 1)
                        .addAllOffers(Collections.nCopies(63, offer))
                        .addAllReceipts(Collections.nCopies(128, ByteString.EMPTY))
                        .build(),
                0);
        assertThat(encode(new SignalCodec(), List.of(signal)).length)
                .isLessThanOrEqualTo(SignalCodec.getMaxBytes(signal));
    }

    private static List<SignalCodec> openSession() throws IOException {
        List<SignalCodec> ends = List.of(new SignalCodec(), new SignalCodec());
        byte[] announcement = encode(new SignalCodec(), List.of());
        ends.get(0).decodeSignals(announcement);
        ends.get(1).decodeSignals(announcement);
        return ends;
    }

    private static byte[] encode(SignalCodec codec, List<PeerSignal> signals) {
        return ByteString.copyFrom(codec.encodeSignals(signals)).toByteArray();
    }

    private static List<Signal> toMessages(List<PeerSignal> signals) {
        return signals.stream().map(PeerSignal::toMessage).toList();
    }

    private static PeerSignal flatten(Signal message, long number) {
        AttemptSignal signal = AttemptSignal.fromMessage(message);
        return message.hasContext()
                ? signal
                : new AttemptSignal(signal.type(), signal.attempt(), signal.offers(), signal.receipts(), number);
    }

    private static void addAnswer(PeerSignal received, Random random, List<PeerSignal> answers) {
        Signal signal = received.toMessage();
        int nextStep = random.nextInt(10) == 0 ? random.nextInt(5) : SETUP_TYPES.indexOf(signal.getType()) + 1;
        if (nextStep < SETUP_TYPES.size()) {
            Signal.Builder answer = createSignal(SETUP_TYPES.get(nextStep), 0).setAttempt(signal.getAttempt());
            if (answer.getOffersCount() > 0 && random.nextInt(20) == 0) {
                answer.addAllOffers(Collections.nCopies(random.nextInt(100), OFFER));
            } else if (answer.getType() == Signal.Type.HOLD && random.nextBoolean()) {
                answer.setContext(AttemptContext.newBuilder().setWantsAlternatives(true));
            }
            answers.add(flatten(
                    answer.build(),
                    received instanceof AttemptSignal numbered && random.nextInt(20) > 0
                            ? numbered.number()
                            : random.nextInt(SignalCodec.WINDOW)));
        }
    }

    private static Signal.Builder createSignal(Signal.Type type, int index) {
        Signal.Builder signal = Signal.newBuilder()
                .setType(type)
                .setAttempt(ByteString.copyFromUtf8("the-attempt-with-the-index-00" + (100_000_000 + index)));
        if (type == Signal.Type.HELD || type == Signal.Type.COMMIT) {
            signal.addOffers(OFFER);
        }
        return type == Signal.Type.COMMIT ? signal.addReceipts(ByteString.copyFromUtf8("receipt")) : signal;
    }
}
