package io.bwbroker.core.origin;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.signalling.ReceiptSealer;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Reservation;
import java.util.List;

/** A domain on afa51d9 frees a reservation when it commits the replacement, even if a write-off then ends that with 410. */
record LegacyReplacements(Coordinator coordinator) {
    /** Terminates the reservation that {@code released} was to replace, if such a domain of its path may have sealed one of {@code releaseReceipts}. */
    void terminateReplaced(Reservation released, List<ByteString> releaseReceipts) {
        Reservation old = released.getNeverConfirmed() ? coordinator.getFeeds().findReplaced(released) : null;
        if (old == null
                || !Reservations.isBooked(old)
                || releaseReceipts.stream().allMatch(ReceiptSealer::hasVersion)) {
            return;
        }
        List<String> writtenOffIds = Lists.transform(released.getDisruptionsList(), Disruption::getWrittenOffDomain);
        Reservations.getRoute(released).domains().stream()
                .skip(1)
                .takeWhile(domainId -> !writtenOffIds.contains(domainId))
                .filter(Reservations.getRoute(old).domains()::contains)
                .findFirst()
                .ifPresent(domainId -> new TerminationRecorder(coordinator)
                        .recordTermination(
                                coordinator.parseAttempt(old), old, createTermination(domainId, released), _ -> {}));
    }

    private static Disruption createTermination(String domainId, Reservation replacement) {
        return Disruption.newBuilder()
                .setDomain(domainId)
                .setReason("a carrier on release afa51d9 has freed it for the written-off replacement "
                        + replacement.getRequestId())
                .setStartS(replacement.getArrivalMs() / 1000)
                .setEndS(Limits.MAX_TIME_S)
                .build();
    }
}
