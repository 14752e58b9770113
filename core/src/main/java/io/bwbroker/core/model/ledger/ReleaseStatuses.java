package io.bwbroker.core.model.ledger;

import static com.google.common.base.Preconditions.checkState;
import static io.bwbroker.proto.ReleaseStatus.DEFERRED;
import static io.bwbroker.proto.ReleaseStatus.PENDING;
import static io.bwbroker.proto.ReleaseStatus.PRESUMED;
import static io.bwbroker.proto.ReleaseStatus.SETTLED;
import static io.bwbroker.proto.ReleaseStatus.UNRELEASED;

import io.bwbroker.core.model.codec.EncodedAttemptRecord;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.AttemptRecordOrBuilder;
import io.bwbroker.proto.ReleaseStatus;
import java.util.List;

/** Reads and changes the {@link ReleaseStatus} of an attempt record. A transition from any other status than the listed ones is a defect. */
public final class ReleaseStatuses {
    private ReleaseStatuses() {}

    /** Also reads the flags of format versions 1 to 4. */
    public static ReleaseStatus getStatus(AttemptRecordOrBuilder record) {
        if (record.getReleaseStatus() != UNRELEASED || !record.hasReleasedAtS()) {
            return record.getReleaseStatus();
        }
        if (record.getLegacyCreditPending()) {
            return record.getLegacyCreditDeferred() ? DEFERRED : PENDING;
        }
        return record.getLegacyReleasePresumed() ? PRESUMED : SETTLED;
    }

    /** Returns whether the allocation is freed, and the credit is not written yet. */
    public static boolean awaitsCredit(AttemptRecordOrBuilder record) {
        return isDeferred(record) || getStatus(record) == PENDING;
    }

    public static boolean isCredited(AttemptRecordOrBuilder record) {
        return isPresumed(record) || getStatus(record) == SETTLED;
    }

    public static boolean isDeferred(AttemptRecordOrBuilder record) {
        return getStatus(record) == DEFERRED;
    }

    public static boolean isPresumed(AttemptRecordOrBuilder record) {
        return getStatus(record) == PRESUMED;
    }

    public static boolean isPresumed(EncodedAttemptRecord record) {
        return record.getReleaseStatus() == UNRELEASED
                ? isPresumed(record.toMessage())
                : record.getReleaseStatus() == PRESUMED;
    }

    /** Begins the release at {@code releasedAtS}. {@code deferred} means that the origin has not asked for it. */
    public static AttemptRecord.Builder beginRelease(AttemptRecord record, long releasedAtS, boolean deferred) {
        return changeStatus(record, deferred ? DEFERRED : PENDING, UNRELEASED).setReleasedAtS(releasedAtS);
    }

    /** The origin's {@code RELEASE} has arrived. */
    public static AttemptRecord.Builder endDeferral(AttemptRecord record) {
        return changeStatus(record, PENDING, DEFERRED, PENDING);
    }

    /** The credit is written with the figures that the downstream domains have stated, or in the last domain. */
    public static AttemptRecord.Builder settleCredit(AttemptRecord record) {
        return changeStatus(record, SETTLED, DEFERRED, PENDING);
    }

    /** The credit is written without the answer of the downstream neighbour. */
    public static AttemptRecord.Builder presumeCredit(AttemptRecord record) {
        return changeStatus(record, PRESUMED, DEFERRED, PENDING);
    }

    /** An adjustment has changed the figures of the downstream domains. */
    public static AttemptRecord.Builder renewPresumption(AttemptRecord record) {
        return changeStatus(record, PRESUMED, PRESUMED, SETTLED);
    }

    /** The downstream neighbour has adopted the presumed figures, or never will. */
    public static AttemptRecord.Builder endPresumption(AttemptRecord record) {
        return changeStatus(record, SETTLED, PRESUMED);
    }

    private static AttemptRecord.Builder changeStatus(
            AttemptRecord record, ReleaseStatus target, ReleaseStatus... sources) {
        ReleaseStatus status = getStatus(record);
        checkState(List.of(sources).contains(status), "releaseStatus=%s cannot change to %s", status, target);
        return record.toBuilder()
                .setReleaseStatus(target)
                .clearLegacyCreditPending()
                .clearLegacyCreditDeferred()
                .clearLegacyReleasePresumed();
    }
}
