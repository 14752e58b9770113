package io.bwbroker.core.broker;

import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The kinds of call that {@link SignalPathBenchmark} measures. */
enum BenchmarkCall {
    SETUP,
    BACKUP,
    EXTENSION,
    REPLACEMENT,
    RELEASE,
    PROTECTED_EXTENSION,
    PROTECTED_RESIZE,
    PROTECTED_RELEASE;

    static final long START_S = 1_800_000_000;

    private static final String CUSTOMER = "sports-broadcaster";

    /** Returns the calls that book the feed which this one changes. */
    List<BenchmarkCall> listPreparations() {
        return switch (this) {
            case SETUP -> List.of();
            case BACKUP, EXTENSION, REPLACEMENT, RELEASE -> List.of(SETUP);
            case PROTECTED_EXTENSION, PROTECTED_RESIZE, PROTECTED_RELEASE -> List.of(SETUP, BACKUP);
        };
    }

    /** Runs {@code onSuccess} unless the call fails or is refused. */
    void sendCall(Broker origin, String feedId, RandomGenerator random, Runnable onSuccess) {
        ReservationRequest.Builder request = ReservationRequest.newBuilder();
        FeedRevision.Builder revision = FeedRevision.newBuilder();
        switch (this) {
            case SETUP ->
                origin.reserve(
                        CUSTOMER,
                        feedId,
                        request.setSource("site-a")
                                .setDestination("site-e")
                                .setMbps(random.nextInt(2, 50))
                                .setStartS(START_S + 300L * random.nextInt(12, 300))
                                .setDurationS(300L * random.nextInt(2, 48))
                                .build(),
                        createCallback(onSuccess));
            case REPLACEMENT ->
                origin.reserve(
                        CUSTOMER,
                        feedId + "-new",
                        request.setReplaces(feedId).setDurationS(3600).build(),
                        createCallback(onSuccess));
            case BACKUP -> reviseFeed(origin, feedId, revision.setBackup(true), onSuccess);
            case EXTENSION, PROTECTED_EXTENSION -> reviseFeed(origin, feedId, revision.setExtendS(1800), onSuccess);
            case PROTECTED_RESIZE -> reviseFeed(origin, feedId, revision.setMbps(1), onSuccess);
            case RELEASE -> origin.release(CUSTOMER, feedId, createCallback(onSuccess));
            case PROTECTED_RELEASE -> origin.releaseFeed(CUSTOMER, feedId, createCallback(onSuccess));
        }
    }

    private void reviseFeed(Broker origin, String feedId, FeedRevision.Builder revision, Runnable onSuccess) {
        origin.reviseFeed(CUSTOMER, feedId, name(), revision.build(), createCallback(onSuccess));
    }

    private static <T> Consumer<Reply<T>> createCallback(Runnable onSuccess) {
        return reply -> {
            if (reply instanceof Reply.Success<T>(T value) && !isRefused(value)) {
                onSuccess.run();
            }
        };
    }

    private static boolean isRefused(Object answer) {
        return answer instanceof GroupStatus group
                ? group.getReservationsList().stream().anyMatch(BenchmarkCall::isRefused)
                : answer instanceof Reservation reservation && reservation.hasRefusal();
    }
}
