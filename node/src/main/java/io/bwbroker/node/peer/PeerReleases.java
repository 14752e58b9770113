package io.bwbroker.node.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.Evidence;
import io.bwbroker.proto.SignalBatch;
import java.nio.ByteBuffer;
import java.util.List;

/** Tells the releases that this one works beside from earlier ones. {@code HELLO} is the same in all of them. */
final class PeerReleases {
    /** The name that the changelog has for the previous release. */
    static final String OLDEST_SUPPORTED = "4c695a28";

    /** A supported release sends a frame as the session begins, so at most one heartbeat can precede that. */
    static final int MAX_HEARTBEATS_BEFORE_SIGNALS = 2;

    /** The previous release announces {@code SignalBatch.version} 3, as does the one before it. */
    private static final int ANNOUNCED_VERSION = 4;

    private PeerReleases() {}

    /** Returns the payload of a session's first frame. It has no signal, so that the loss of one cannot cause a refusal. */
    static ByteBuffer createAnnouncement() {
        return ByteBuffer.wrap(
                SignalBatch.newBuilder().setVersion(ANNOUNCED_VERSION).build().toByteArray());
    }

    /** Returns whether a supported release has sent this first frame of a session. The previous one begins with its evidence. */
    static boolean isSupported(byte[] payload, List<PeerSignal> signals) {
        return signals.isEmpty()
                ? decodeVersion(payload) >= ANNOUNCED_VERSION
                : signals.stream().map(PeerReleases::decodeEvidence).anyMatch(Evidence::hasLastDeposit);
    }

    /** Returns 0 for a flat frame. */
    private static int decodeVersion(byte[] payload) {
        try {
            return SignalBatch.parseFrom(payload).getVersion();
        } catch (InvalidProtocolBufferException _) {
            return 0;
        }
    }

    /** Returns the empty message if {@code signal} is none. */
    private static Evidence decodeEvidence(PeerSignal signal) {
        try {
            return BorderMessage.parseFrom(signal.toMessage().getBorderMessage())
                    .getEvidence();
        } catch (InvalidProtocolBufferException _) {
            return Evidence.getDefaultInstance();
        }
    }
}
