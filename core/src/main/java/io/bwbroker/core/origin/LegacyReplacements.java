package io.bwbroker.core.origin;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.signalling.ReceiptSealer;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Reservation;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** A domain on afa51d9 frees a reservation when it commits the replacement, even if a write-off then ends that with 410. */
record LegacyReplacements(Coordinator coordinator) {
    /**
     * Terminates the reservation that {@code released} was to replace, if such a domain of its path has freed it, and then runs
     * {@code onChecked}. One before the written-off carrier has sealed one of {@code releaseReceipts}, and one beyond it is asked.
     */
    void terminateReplaced(
            Reservation released, List<ByteString> releaseReceipts, Runnable onStalled, Runnable onChecked) {
        Reservation old = released.getNeverConfirmed() ? coordinator.getFeeds().findReplaced(released) : null;
        if (old == null || !Reservations.isBooked(old)) {
            onChecked.run();
            return;
        }
        List<String> writtenOffIds = Lists.transform(released.getDisruptionsList(), Disruption::getWrittenOffDomain);
        List<String> oldDomainIds = Reservations.getRoute(old).domains();
        List<String> domainIds = Reservations.getRoute(released).domains();
        Consumer<Optional<String>> onResult = result -> {
            result.ifPresent(domainId -> recordTermination(domainId, released));
            onChecked.run();
        };
        Optional<String> sharedId = releaseReceipts.stream().allMatch(ReceiptSealer::hasVersion)
                ? Optional.empty()
                : domainIds.stream()
                        .skip(1)
                        .takeWhile(domainId -> !writtenOffIds.contains(domainId))
                        .filter(oldDomainIds::contains)
                        .findFirst();
        if (sharedId.isPresent() || !Collections.disjoint(oldDomainIds, writtenOffIds)) {
            onResult.accept(sharedId);
        } else {
            AllocationCheck check = new AllocationCheck(coordinator, old, onResult);
            check.addContinuation(onStalled);
            check.start();
        }
    }

    private void recordTermination(String domainId, Reservation released) {
        Reservation old = Objects.requireNonNull(coordinator.getFeeds().findReplaced(released));
        new TerminationRecorder(coordinator)
                .recordTermination(coordinator.parseAttempt(old), old, createTermination(domainId, released), _ -> {});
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
