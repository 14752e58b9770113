package io.bwbroker.node.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.Evidence;
import java.util.List;

/** Tells the releases that this one works beside from earlier ones. {@code HELLO} is the same in all of them. */
final class PeerReleases {
    /** The name that the changelog has for the previous release. */
    static final String OLDEST_SUPPORTED = "4c695a28";

    /** A supported release sends its evidence as the session begins, so at most one heartbeat can precede that. */
    static final int MAX_HEARTBEATS_BEFORE_SIGNALS = 2;

    private PeerReleases() {}

    /** Returns whether a supported release has sent {@code firstFrame} of a session. The previous one announces no feature level. */
    static boolean isSupported(List<PeerSignal> firstFrame) {
        return firstFrame.stream()
                .map(PeerReleases::decodeEvidence)
                .anyMatch(evidence -> evidence.getFeatureLevel() > 0 || evidence.hasLastDeposit());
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
