package io.bwbroker.cli.booking.schedule;

import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The difference between a file and its feeds. The origins work out which reservations that takes.
 *
 * @param finalResults the results of the rows that need no call, or for which none is possible
 * @param feedCount the number of unfinished feeds that the schedule has before the plan is applied
 */
record BookingPlan(List<Batch> batches, List<BookingResult> finalResults, List<String> notes, long feedCount) {
    /** Gives {@code feed} the values of {@code target}, or books a new feed if it is null. {@code repairs} also buys a terminated part again. */
    record Step(ScheduleRow target, @Nullable Feed feed, boolean repairs) {
        /** Returns the empty string if only the label of the {@link AppliedRow} changes. */
        String describeChange(ZoneId zone) {
            if (feed == null) {
                return target.describeService(zone);
            }
            String change = target.describeDifferences(ScheduleRow.of(feed), "%s %s -> %s", zone);
            return change.isEmpty() && repairs ? "buy the terminated primary or backup again" : change;
        }

        FeedRevision createRevision() {
            FeedRevision revision = target.createRevision(Objects.requireNonNull(feed));
            return repairs ? revision.withBackup(target.backup()) : revision;
        }

        boolean removesBackup() {
            return feed != null && feed.backup() && !target.backup();
        }
    }

    /**
     * Steps and releases that {@code origin} applies whole or not at all. Releases at other origins follow a confirmation.
     *
     * @param grouped false for a single row, whose new backup is requested separately, so that a refusal leaves its primary
     */
    record Batch(String origin, boolean grouped, List<Step> steps, List<Feed> releases) {}

    Stream<Step> streamSteps() {
        return batches.stream().flatMap(batch -> batch.steps().stream());
    }

    List<Feed> listReleases() {
        return batches.stream().flatMap(batch -> batch.releases().stream()).toList();
    }
}
