package io.bwbroker.cli.booking.schedule;

import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The difference between a file and its feeds. The origins work out which reservations that takes.
 *
 * @param finalResults the results of the rows that need no call, or for which none is possible
 * @param feedCount the number of unfinished feeds that the schedule has before the plan is applied
 */
record BookingPlan(List<Batch> batches, List<BookingResult> finalResults, List<String> notes, long feedCount) {
    /**
     * Gives {@code feed} the values of {@code target}, or books a new feed if it is null.
     *
     * @param row as the file has it
     * @param backupTarget {@code target} with the values that the backup has of its own
     * @param repairs also buys what a leg lacks, and replaces what does not match the feed
     */
    record Step(
            ScheduleRow row,
            ScheduleRow target,
            ScheduleRow backupTarget,
            @Nullable Feed feed,
            boolean repairs) {
        /** Returns the empty string if only the label of the {@link AppliedRow} changes. */
        String describeChange(ZoneId zone) {
            if (feed == null) {
                return target.describeService(zone);
            }
            return Stream.of(
                            target.describeDifferences(ScheduleRow.of(feed), "%s %s -> %s", zone),
                            resetsBackup()
                                    ? target.describeDifferences(
                                            target.withBackupValues(feed), "backup %s %s -> %s", zone)
                                    : "",
                            repairs ? "buy the missing or differing part of the primary or backup again" : "")
                    .filter(change -> !change.isEmpty())
                    .collect(Collectors.joining("; "));
        }

        FeedRevision createRevision() {
            FeedRevision revision = target.createRevision(Objects.requireNonNull(feed));
            if (resetsBackup()) {
                revision = revision.withBackupSource(null)
                        .withBackupDestination(null)
                        .withBackupMbps(null);
            }
            // Any field other than a label or a limit makes the origin complete every leg.
            return repairs ? revision.withMbps(target.mbps()) : revision;
        }

        /** Returns whether the backup loses a site or a bandwidth of its own. */
        boolean resetsBackup() {
            return feed != null && target.backup() && !backupTarget.hasSameService(target.withBackupValues(feed));
        }

        boolean removesBackup() {
            return feed != null && feed.backup() && !target.backup();
        }
    }

    /**
     * Steps and releases that {@code origin} applies whole or not at all. Releases at other origins follow a confirmation.
     *
     * @param grouped false for a single new row, whose new backup is requested separately, so that a refusal leaves its primary
     */
    record Batch(String origin, boolean grouped, List<Step> steps, List<Feed> releases) {
        Stream<Feed> streamFeeds() {
            return Stream.concat(steps.stream().flatMap(step -> Stream.ofNullable(step.feed())), releases.stream());
        }

        static Batch createRelease(Feed feed) {
            return new Batch(feed.origin(), false, List.of(), List.of(feed));
        }
    }

    /** Returns what a user agrees to, in a form that can be compared with another plan's. */
    Set<String> describeEffects() {
        return Stream.concat(
                        streamSteps().map(step -> step.row().requestId() + " " + step.describeChange(ZoneOffset.UTC)),
                        listReleases().stream()
                                .map(feed -> "release " + feed.feedId() + " "
                                        + ScheduleRow.of(feed).describeService(ZoneOffset.UTC)))
                .collect(Collectors.toSet());
    }

    Stream<Step> streamSteps() {
        return batches.stream().flatMap(batch -> batch.steps().stream());
    }

    List<Feed> listReleases() {
        return batches.stream().flatMap(batch -> batch.releases().stream()).toList();
    }
}
