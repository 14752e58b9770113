package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Borders;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.core.signalling.ReplacementProofs;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.ReleaseReceipt;
import io.bwbroker.proto.Replacement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Derives the release of a replaced reservation from the commit of its replacement. A neighbour on both paths has freed the
 * allocation itself, and so may have no receipt for this domain's release.
 */
final class RecoveredReplacements {
    /** The others get their turn in a later pass over the deferred records. */
    private static final int MAX_WAITING_COUNT = 4096;

    private final DomainState state;
    private final LeaderLog log;
    private final Keyring keyring;
    /** The replacements that wait for the old attempt record, by its attempt. */
    private final Map<ByteString, VerifiedRecord> waitingRecords = new HashMap<>();

    RecoveredReplacements(DomainState state, LeaderLog log, Keyring keyring) {
        this.state = state;
        this.log = log;
        this.keyring = keyring;
    }

    /** Returns true, and remembers {@code record}, if it replaces an attempt through this domain that is not recovered. */
    boolean awaitReplacedAttemptRecord(VerifiedRecord record) {
        ByteString attempt = record.getAttemptContext().getReplacedAttempt();
        if (attempt.isEmpty()
                || LocalAttempt.parse(attempt, state.getDomainId()) == null
                || log.findAttemptRecord(attempt) != null) {
            waitingRecords.remove(attempt);
            return false;
        }
        if (waitingRecords.size() < MAX_WAITING_COUNT) {
            waitingRecords.put(attempt, record);
        }
        return true;
    }

    /**
     * Returns whether one of {@code unscannedNeighbours} may return a release of the attempt that {@code context} replaces. A
     * termination can have preceded the replacement, whose commit would now write another credit.
     */
    boolean mayLackRelease(AttemptContext context, Set<String> unscannedNeighbours) {
        AttemptRecord old =
                unscannedNeighbours.isEmpty() || context.getReplacedAttempt().isEmpty()
                        ? null
                        : log.findAttemptRecord(context.getReplacedAttempt());
        return old != null
                && !old.hasReleasedAtS()
                && unscannedNeighbours.stream().anyMatch(id -> Borders.crossesBorder(old.getHold(), id));
    }

    /** Returns {@code hold} with what it replaces, if {@code record} proves that. */
    Hold addReplacement(Hold.Builder hold, VerifiedRecord record) {
        Replacement.Builder replacement = findReplacement(record, log::findAttemptRecord);
        if (replacement != null && !record.ownRelease().getAbandoned()) {
            hold.setReplacement(replacement).setContext(record.getAttemptContext());
        }
        return hold.build();
    }

    /** Returns {@code old} as released if a waiting record has replaced it, or else null. {@code hold} is that of {@code old}. */
    @Nullable
    VerifiedRecord findRelease(VerifiedRecord old, Hold hold) {
        VerifiedRecord waiting = waitingRecords.get(old.local().key());
        AttemptRecord attemptRecord = AttemptRecord.newBuilder()
                .setHold(hold)
                .addAllDownstreamOffers(old.downstreamOffers())
                .build();
        Replacement.Builder replacement = waiting == null ? null : findReplacement(waiting, _ -> attemptRecord);
        if (waiting == null || replacement == null) {
            return null;
        }
        AttemptRecord credited = Billing.addDisruptionCredits(
                attemptRecord.toBuilder()
                        .addExtraCreditsMicros(replacement.getCreditMicros())
                        .addAllDisruptions(waiting.getAttemptContext().getDisruptionsList())
                        .build(),
                List.of(hold.getOffer()),
                getReleaseTimeS(waiting));
        return new VerifiedRecord(
                old.local(),
                old.receipt(),
                old.downstreamOffers(),
                old.commitReceipts(),
                List.of(getReleaseTimeS(waiting)),
                credited.getExtraCreditsMicrosList(),
                old.releaseReceipts(),
                ReleaseReceipt.newBuilder()
                        .addAllDisruptions(credited.getDisruptionsList())
                        .setReplacedBy(waiting.local().attempt().getRequestId())
                        .build(),
                /* depositedRelease= */ null);
    }

    /** Upstream lacks this domain's commit receipt, so its record has the proof that its {@code HOLD} had. */
    private Replacement.@Nullable Builder findReplacement(
            VerifiedRecord record, Function<ByteString, @Nullable AttemptRecord> findAttemptRecord) {
        CommitReceipt receipt = record.receipt();
        if (receipt.hasContext()) {
            return Replacement.newBuilder().setCreditMicros(receipt.getReplacedCreditMicros());
        }
        AttemptRecord old = ReplacementProofs.findReplacedAttemptRecord(record.local(), findAttemptRecord, keyring);
        return old == null
                ? null
                : Billing.computeReplacement(
                        old.getHold(), receipt.getOffer(), record.local().getEndS(), getReleaseTimeS(record));
    }

    private static long getReleaseTimeS(VerifiedRecord replacement) {
        return replacement.local().attempt().getArrivalMs() / 1000;
    }
}
