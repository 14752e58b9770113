package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.ReceiptList;
import io.bwbroker.core.state.PendingEntry;
import org.jspecify.annotations.Nullable;

/** What the leader remembers of an attempt that it holds for, or has committed and not yet acknowledged. */
final class Participation {
    final LocalAttempt local;
    final LoggedHold hold;

    /** Once it is durable, so is the hold, and the origin may send {@code COMMIT}. */
    PendingEntry holdEntry;

    /** The entry with this domain's latest record for the attempt. */
    PendingEntry entry;

    /** From the commit record until its {@code COMMIT} is first forwarded, so that no write-off can have come between them. */
    boolean newlyCommitted;

    /** The last {@code HELD} from this leader. */
    @Nullable
    Vote vote;

    /** Non-null once the commit record is appended. */
    @Nullable
    OfferList downstreamOffers;

    /** As {@code AttemptRecord.commit_receipts}, once the commit record is appended. */
    ReceiptList receipts = ReceiptList.EMPTY;

    /** Whether this leader created the hold and has not answered {@code HELD}, so that nobody can rely on it. */
    boolean revocable;

    /** Whether a new leader of the origin waits for the votes, so that {@code RECOVER} takes the place of {@code HOLD}. */
    boolean recovering;

    /** When the hold was placed or taken over. */
    final long startMs;

    /** When the participation began, or last forwarded {@code COMMIT}. */
    long lastActivityMs;

    /** Until then the age of the hold is no evidence that it has stalled. */
    long explainedUntilMs;

    boolean inquiring;
    boolean stallReported;

    /** Set by {@link ParticipationTable}, for the actions that wait for an entry. */
    boolean removed;

    Participation(LocalAttempt local, LoggedHold hold, PendingEntry entry, long nowMs) {
        this.local = local;
        this.hold = hold;
        this.holdEntry = entry;
        this.entry = entry;
        this.startMs = nowMs;
        this.lastActivityMs = nowMs;
    }

    boolean isHolding() {
        return downstreamOffers == null;
    }
}
