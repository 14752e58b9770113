package io.bwbroker.core.signalling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.SignalBatch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
            for (int step = 0; step < SETUP_TYPES.size(); step++) {
                Signal signal = createSignal(SETUP_TYPES.get(step), index).build();
                byte[] payload = encode(ends.get(step % 2), List.of(signal));
                assertThat(ends.get(1 - step % 2).decodeSignals(payload)).containsExactly(signal);
                assertThat(payload.length)
                        .isLessThanOrEqualTo(List.of(42, 19, 12, 3).get(step));
            }
        }
    }

    /** Frames queue up beyond the window, and signals are repeated, delayed, changed or never answered. */
    @Property(tries = 30)
    void deliversEverySignalUnchanged(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        List<SignalCodec> ends = openSession();
        List<Deque<Frame>> framesToEnd = List.of(new ArrayDeque<>(), new ArrayDeque<>());
        List<List<Signal>> dueSignals = List.of(new ArrayList<>(), new ArrayList<>());
        int attemptCount = 0;
        for (int step = 0; step < 150; step++) {
            int end = random.nextInt(2);
            List<Signal> due = dueSignals.get(end);
            if (random.nextBoolean()) {
                for (int count = random.nextInt(1 << random.nextInt(13)); count > 0; count--) {
                    due.add(createSignal(Signal.Type.HOLD, attemptCount++).build());
                }
                Collections.shuffle(due, random);
                List<Signal> batch = due.subList(random.nextInt(1 + due.size() / 4), due.size());
                framesToEnd.get(1 - end).add(new Frame(List.copyOf(batch), encode(ends.get(end), batch)));
                batch.subList(batch.size() / 10, batch.size()).clear();
            } else if (!framesToEnd.get(end).isEmpty()) {
                Frame frame = framesToEnd.get(end).remove();
                assertThat(ends.get(end).decodeSignals(frame.payload)).isEqualTo(frame.signals);
                frame.signals.forEach(signal -> due.add(createAnswer(signal, random)));
                due.removeIf(signal -> signal.getType() == Signal.Type.TYPE_UNSPECIFIED);
            }
        }
    }

    @Test
    void usesOnlyVersionOneWithANeighbourThatAnnouncesNone() throws IOException {
        SignalCodec codec = new SignalCodec();
        for (Signal.Type type : SETUP_TYPES) {
            Signal signal = createSignal(type, 1).build();
            assertThat(codec.decodeSignals(
                            SignalBatch.newBuilder().addSignals(signal).build().toByteArray()))
                    .containsExactly(signal);
            assertThat(SignalBatch.parseFrom(encode(codec, List.of(signal))).getSignalsList())
                    .containsExactly(signal);
        }
    }

    @Test
    void discardsUnknownFieldsOfANumberedVote() throws IOException {
        List<SignalCodec> ends = openSession();
        ends.get(1)
                .decodeSignals(encode(
                        ends.get(0), List.of(createSignal(Signal.Type.HOLD, 1).build())));
        UnknownFieldSet unknown = UnknownFieldSet.newBuilder()
                .addField(14, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                .build();
        Signal.Builder held = createSignal(Signal.Type.HELD, 1);
        held.getOffersBuilder(0)
                .setUnknownFields(unknown)
                .addRefundTiersBuilder()
                .setUnknownFields(unknown);

        assertThat(ends.get(0)
                        .decodeSignals(encode(ends.get(1), List.of(held.build())))
                        .getFirst()
                        .getOffersList())
                .containsExactly(OFFER.toBuilder()
                        .addRefundTiers(RefundTier.getDefaultInstance())
                        .build());
    }

    @Test
    void rejectsUnknownNumberAndOversizedAttempt() {
        byte[] commit = SignalBatch.newBuilder().addCommit(5).build().toByteArray();
        assertThatThrownBy(() -> new SignalCodec().decodeSignals(commit))
                .hasMessage("no attempt with number=5 awaits COMMIT");
        byte[] hold = SignalBatch.newBuilder()
                .addHold(ByteString.copyFrom(new byte[1025]))
                .build()
                .toByteArray();
        assertThatThrownBy(() -> new SignalCodec().decodeSignals(hold)).hasMessage("a numbered attempt has size=1025");
    }

    private static List<SignalCodec> openSession() throws IOException {
        List<SignalCodec> ends = List.of(new SignalCodec(), new SignalCodec());
        ends.get(0).decodeSignals(encode(ends.get(1), List.of()));
        ends.get(1).decodeSignals(encode(ends.get(0), List.of()));
        return ends;
    }

    private static byte[] encode(SignalCodec codec, List<Signal> signals) {
        return ByteString.copyFrom(codec.encodeSignals(signals)).toByteArray();
    }

    private static Signal createAnswer(Signal signal, Random random) {
        int nextStep = random.nextInt(10) == 0 ? random.nextInt(5) : SETUP_TYPES.indexOf(signal.getType()) + 1;
        Signal.Builder answer = createSignal(
                        nextStep < SETUP_TYPES.size() ? SETUP_TYPES.get(nextStep) : Signal.Type.TYPE_UNSPECIFIED, 0)
                .setAttempt(signal.getAttempt());
        if (answer.getOffersCount() > 0 && random.nextInt(20) == 0) {
            answer.addAllOffers(Collections.nCopies(random.nextInt(100), OFFER));
        } else if (answer.getType() == Signal.Type.HOLD && random.nextBoolean()) {
            answer.setContext(AttemptContext.newBuilder().setWantsAlternatives(true));
        }
        return answer.build();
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
