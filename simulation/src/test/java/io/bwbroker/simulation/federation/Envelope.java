package io.bwbroker.simulation.federation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.Signal;

/** A signal between two domains. */
public record Envelope(String from, String to, Signal signal) {
    public static Attempt parseAttempt(ByteString key) {
        try {
            return Attempt.parseFrom(key);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError("a broker sent or stored a malformed attempt: key=" + key, e);
        }
    }

    public static String getReservationId(Attempt attempt) {
        return attempt.getDomains(0) + '/' + attempt.getCustomer() + '/' + attempt.getRequestId();
    }

    public BorderMessage parseBorderMessage() {
        try {
            return BorderMessage.parseFrom(signal.getBorderMessage());
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError("a broker sent a malformed border message", e);
        }
    }

    public boolean matches(String expectedFrom, String expectedTo, Signal.Type expectedType) {
        return from.equals(expectedFrom) && to.equals(expectedTo) && signal.getType() == expectedType;
    }

    @Override
    public String toString() {
        if (!signal.getBorderMessage().isEmpty()) {
            return "%s -> %s %s".formatted(from, to, parseBorderMessage().getKindCase());
        }
        if (signal.hasTrace()) {
            return "%s -> %s trace path=%s"
                    .formatted(from, to, signal.getTrace().getDomainsList());
        }
        if (signal.hasMarker()) {
            return "%s -> %s marker path=%s sentMs=%d"
                    .formatted(
                            from,
                            to,
                            signal.getMarker().getDomainsList(),
                            signal.getMarker().getSentMs());
        }
        Attempt attempt = parseAttempt(signal.getAttempt());
        return "%s -> %s %s %s attempt=%d/%d path=%s mbps=%d"
                .formatted(
                        from,
                        to,
                        signal.getType(),
                        attempt.getRequestId(),
                        attempt.getTerm(),
                        attempt.getSequence(),
                        attempt.getDomainsList(),
                        attempt.getMbps());
    }
}
