package io.bwbroker.node.peer;

import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.core.model.codec.SignalCodec;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects the signals of one session and writes them as one frame. */
final class SignalWriter {
    static final int MAX_BATCH_BYTES = SignalCodec.MAX_FRAME_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(SignalWriter.class);

    private final PeerConnection connection;

    private List<PeerSignal> signals = new ArrayList<>();
    private int batchBytes;

    SignalWriter(PeerConnection connection) {
        this.connection = connection;
    }

    boolean isEmpty() {
        return signals.isEmpty();
    }

    /** Drops a signal that exceeds a frame. Only a relayed signal that a neighbour inflated can be that large. */
    void addSignal(PeerSignal signal) {
        int signalBytes = SignalCodec.getMaxBytes(signal);
        if (signalBytes > SignalCodec.MAX_SIGNAL_BYTES) {
            LOG.warn(
                    "Dropped a signal that exceeds a frame: type={} maxBytes={}",
                    signal.toMessage().getType(),
                    signalBytes);
            return;
        }
        if (batchBytes + signalBytes > SignalCodec.MAX_SIGNAL_BYTES) {
            flush();
        }
        signals.add(signal);
        batchBytes += signalBytes;
    }

    /**
     * Drops signals if the connection is congested, before the codec has numbered them. Border messages stay, because some are
     * repeated only in a new session. So do markers, whose return tells the senders of the dropped signals to repeat them.
     */
    void flush() {
        List<PeerSignal> batch = signals;
        signals = new ArrayList<>();
        if (connection.isCongested()) {
            batch.removeIf(signal -> !(signal instanceof PeerSignal.Message(Signal message))
                    || (message.getBorderMessage().isEmpty() && !message.hasMarker()));
        }
        if (!batch.isEmpty()) {
            connection.sendFrame(
                    FrameType.SIGNALS,
                    batchBytes,
                    () -> connection.getSignalCodec().encodeSignals(batch));
        }
        batchBytes = 0;
    }
}
