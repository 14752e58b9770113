package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptRecord;
import java.util.Collections;
import java.util.List;

/**
 * Lets a domain that is only on the old path verify a replacement: its upstream neighbour names it, and its downstream neighbour
 * attests that a later domain has committed it. Neither can date a credit back alone. Behind the last domain of both paths nobody
 * can attest. There the claim counts as that of an outage does, which would credit more: a reconciliation reports it.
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
                && released.getClaimedTakeoverS() == 0
                && parseReplacement(released).getArrivalMs() / 1000 < released.getReleasedAtS();
    }

    /** Returns {@code released} of {@code domainId} with the credit for its replacement, if that arrived at {@code attestedTimeS}. */
    public static AttemptRecord applyAttestation(AttemptRecord released, String domainId, long attestedTimeS) {
        Attempt replacement = parseReplacement(released);
        if (attestedTimeS == 0
                || released.getClaimedTakeoverS() != 0
                || attestedTimeS != replacement.getArrivalMs() / 1000
                || replacement.getDomainsList().contains(domainId)) {
            return released;
        }
        return Billing.addTakeoverCredit(
                released.toBuilder().setReplacementVerified(true).build(), released.getReplacementAttempt());
    }

    /** Returns {@code released} with the credit for its replacement, if that passes no domain from {@code local} on. */
    static AttemptRecord applyClaim(AttemptRecord released, LocalAttempt local) {
        if (released.getReplacementAttempt().isEmpty()) {
            return released;
        }
        List<String> domainIds = local.attempt().getDomainsList();
        Attempt replacement = parseReplacement(released);
        long takeoverS = replacement.getArrivalMs() / 1000;
        if (!awaitsAttestation(released)
                || takeoverS < released.getHold().getBillingTimeS()
                || !Collections.disjoint(
                        replacement.getDomainsList(), domainIds.subList(local.index(), domainIds.size()))
                || LocalAttempt.parse(released.getReplacementAttempt(), domainIds.getFirst()) == null) {
            return released;
        }
        AttemptRecord credited = Billing.addTakeoverCredit(released, released.getReplacementAttempt());
        return credited.toBuilder().setClaimedTakeoverS(takeoverS).build();
    }

    /** Returns the empty attempt if a neighbour has named a malformed one. */
    private static Attempt parseReplacement(AttemptRecord released) {
        ByteString attempt = released.getReplacementAttempt();
        try {
            return attempt.isEmpty() ? Attempt.getDefaultInstance() : Attempt.parseFrom(attempt);
        } catch (InvalidProtocolBufferException _) {
            return Attempt.getDefaultInstance();
        }
    }
}
