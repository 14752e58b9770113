package io.bwbroker.core.signalling;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptRecord;

/**
 * Lets a domain that is only on the old path verify a replacement: its upstream neighbour names it, and its downstream neighbour
 * attests that a later domain has committed it. Neither can date a credit back alone.
 */
public final class Takeovers {
    private Takeovers() {}

    /** Returns the arrival time of the verified replacement of {@code released}, or 0. */
    public static long getAttestedTimeS(AttemptRecord released) {
        return released.getReplacementVerified() ? parseReplacement(released).getArrivalMs() / 1000 : 0;
    }

    /** Returns whether an attestation would raise the credit of {@code released}. */
    static boolean awaitsAttestation(AttemptRecord released) {
        return !released.getReplacementVerified()
                && parseReplacement(released).getArrivalMs() / 1000 < released.getReleasedAtS();
    }

    /** Returns {@code released} of {@code domainId} with the credit for its replacement, if that arrived at {@code attestedTimeS}. */
    public static AttemptRecord applyAttestation(AttemptRecord released, String domainId, long attestedTimeS) {
        Attempt replacement = parseReplacement(released);
        if (attestedTimeS == 0
                || attestedTimeS != replacement.getArrivalMs() / 1000
                || replacement.getDomainsList().contains(domainId)) {
            return released;
        }
        return Billing.addTakeoverCredit(
                released.toBuilder().setReplacementVerified(true).build(), released.getReplacementAttempt());
    }

    /** Returns the empty attempt if a neighbour has named a malformed one. */
    private static Attempt parseReplacement(AttemptRecord released) {
        try {
            return Attempt.parseFrom(released.getReplacementAttempt());
        } catch (InvalidProtocolBufferException _) {
            return Attempt.getDefaultInstance();
        }
    }
}
