package io.bwbroker.client;

import com.fasterxml.jackson.annotation.JsonIgnore;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a revision, with the present {@code feed} if it is confirmed, or else with its {@code refusal}.
 *
 * @param costMicros the charges less the credits of this revision
 */
public record RevisionResult(
        Reservation.Outcome outcome,
        @Nullable Feed feed,
        @Nullable Refusal refusal,
        long costMicros) {
    @JsonIgnore
    public boolean isConfirmed() {
        return outcome == Reservation.Outcome.CONFIRMED;
    }
}
