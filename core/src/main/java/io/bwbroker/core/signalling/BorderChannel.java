package io.bwbroker.core.signalling;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.Signal;

/** Carries border messages in signals, so that a session delivers both kinds in one order. */
public record BorderChannel(BrokerEnvironment environment, ClockGuard clockGuard) {
    private static final Parser<BorderMessage> PARSER = DiscardUnknownFieldsParser.wrap(BorderMessage.parser());

    /** Returns the empty message if {@code signal} is malformed. */
    public static BorderMessage decodeMessage(Signal signal) {
        try {
            return PARSER.parseFrom(signal.getBorderMessage());
        } catch (InvalidProtocolBufferException e) {
            return BorderMessage.getDefaultInstance();
        }
    }

    public void sendMessage(String neighbourId, BorderMessage.Builder message) {
        environment.sendSignal(
                neighbourId,
                Signal.newBuilder()
                        .setBorderMessage(message.build().toByteString())
                        .setVerifiedTimeS(clockGuard.getVerifiedMs() / 1000)
                        .build());
    }
}
