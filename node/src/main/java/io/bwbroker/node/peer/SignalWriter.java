package io.bwbroker.node.peer;

import com.google.protobuf.CodedOutputStream;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.SignalBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Collects the signals of one session and writes them as one {@link SignalBatch}. */
final class SignalWriter {
    static final int MAX_BATCH_BYTES = 256 << 10;

    private final PeerConnection connection;
    private final List<Signal> signals = new ArrayList<>();
    private int batchBytes;

    SignalWriter(PeerConnection connection) {
        this.connection = connection;
    }

    boolean isEmpty() {
        return signals.isEmpty();
    }

    /** Drops a signal that exceeds a frame. Only a relayed signal that a neighbour inflated can be that large. */
    void addSignal(Signal signal) {
        int signalBytes = CodedOutputStream.computeMessageSize(SignalBatch.SIGNALS_FIELD_NUMBER, signal);
        if (signalBytes > MAX_BATCH_BYTES) {
            return;
        }
        if (batchBytes + signalBytes > MAX_BATCH_BYTES) {
            flush();
        }
        signals.add(signal);
        batchBytes += signalBytes;
    }

    /** Drops the batch if the connection is congested. */
    void flush() {
        if (!signals.isEmpty() && !connection.isCongested()) {
            connection.sendFrame(FrameType.SIGNALS, ByteBuffer.wrap(serializeBatch()));
        }
        signals.clear();
        batchBytes = 0;
    }

    private byte[] serializeBatch() {
        byte[] batch = new byte[batchBytes];
        CodedOutputStream output = CodedOutputStream.newInstance(batch);
        try {
            for (Signal signal : signals) {
                output.writeMessage(SignalBatch.SIGNALS_FIELD_NUMBER, signal);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("the signals do not fit batchBytes=" + batchBytes, e);
        }
        return batch;
    }
}
