package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.schedule.BookingPlan.Step;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.Feed;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin with the options that confirm a sync. {@code --yes} alone does not cover what a truncated file would cause. */
final class SyncConsent {
    private static final int DEFAULT_MAX_RELEASE_COUNT = 2;
    private static final int DEFAULT_MAX_RELEASE_PERCENT = 20;
    private static final int MAX_NAMED_COUNT = 10;

    @Option(
            names = {"--yes", "-y"},
            description = "Apply --sync without quotes and without asking.")
    private boolean confirmed;

    @Option(
            names = "--allow-running",
            description = "Let --sync end, shorten or move a feed that is on air, or release its backup.")
    private boolean runningAllowed;

    @Option(
            names = "--max-releases",
            paramLabel = "COUNT",
            description =
                    "Let --sync release this many feeds or backups. Default: a fifth of the schedule, and at least 2, but none of the file's last rows.")
    private @Nullable Long maxReleaseCount;

    private String abortMessage = "nothing was changed";
    private Set<String> approvedEffects = Set.of();
    private Map<String, String> approvedRisks = Map.of();

    boolean isInteractive() {
        return !confirmed;
    }

    /** Ends the consent for a plan. A further plan of the same run needs its own. */
    void markApplied() {
        approvedEffects = Set.of();
        abortMessage = "nothing more was changed";
    }

    boolean hasAnswer() {
        return !approvedEffects.isEmpty();
    }

    /** Returns whether the user has answered the questions for a plan with the same effects and risks. */
    boolean isApproved(BookingPlan plan, Schedule schedule) {
        return hasAnswer()
                && approvedEffects.equals(plan.describeEffects())
                && approvedRisks.equals(findRisks(plan, schedule));
    }

    /** Throws unless the options or the user's answers allow all of {@code plan}. */
    void requireConsent(BookingPlan plan, Schedule schedule, PrintWriter output) {
        Map<String, String> risksByOption = findRisks(plan, schedule);
        if (isInteractive()) {
            requireAnswer("Apply this plan?", "--yes", output);
            risksByOption.forEach((option, risk) -> requireAnswer(risk + ". Proceed?", option, output));
            approvedEffects = plan.describeEffects();
            approvedRisks = risksByOption;
        } else if (!risksByOption.isEmpty()) {
            throw new CommandException(abortMessage
                    + ". %s. To apply it, add %s"
                            .formatted(
                                    String.join(". ", risksByOption.values()),
                                    String.join(" ", risksByOption.keySet())));
        }
    }

    /** Returns the risks of {@code plan} by the option that allows each. A feed that only moves to another origin is no release. */
    private Map<String, String> findRisks(BookingPlan plan, Schedule schedule) {
        Map<String, String> risksByOption = new LinkedHashMap<>();
        List<String> runningIds = Stream.concat(
                        plan.listReleases().stream(),
                        plan.streamSteps()
                                .filter(SyncConsent::isDisruptive)
                                .map(Step::feed)
                                .filter(Objects::nonNull))
                .filter(feed ->
                        !feed.start().isAfter(Instant.now()) || feed.state().equals("active"))
                .map(Feed::feedId)
                .toList();
        if (!runningIds.isEmpty() && !runningAllowed) {
            risksByOption.put(
                    "--allow-running",
                    "The plan ends, shortens or moves feeds or backups that are on air (%d): %s"
                            .formatted(
                                    runningIds.size(),
                                    runningIds.stream().limit(MAX_NAMED_COUNT).collect(Collectors.joining(", "))));
        }
        long releaseCount = schedule.deletedFeeds().size()
                + plan.streamSteps().filter(Step::removesBackup).count();
        if (releaseCount
                > Objects.requireNonNullElse(
                        maxReleaseCount,
                        Math.max(DEFAULT_MAX_RELEASE_COUNT, plan.feedCount() * DEFAULT_MAX_RELEASE_PERCENT / 100))) {
            risksByOption.put(
                    "--max-releases " + releaseCount,
                    "The plan releases %d of the schedule's %d feeds, or their backups; check that the file is complete"
                            .formatted(releaseCount, plan.feedCount()));
        } else if (maxReleaseCount == null && schedule.deletedFeeds().stream().anyMatch(schedule::lacksTrailerOf)) {
            risksByOption.put(
                    "--max-releases " + releaseCount,
                    "The plan releases feeds, and the file lacks the total or footnote that ended it; check that it is complete");
        } else if (maxReleaseCount == null && !schedule.listFeedsAfterLastRow().isEmpty()) {
            risksByOption.put(
                    "--max-releases " + releaseCount,
                    "The plan releases feeds that may have been the file's last rows, such as %s; check that it is complete"
                            .formatted(
                                    schedule.listFeedsAfterLastRow().getFirst().feedId()));
        }
        return risksByOption;
    }

    private static boolean isDisruptive(Step step) {
        Feed feed = step.feed();
        ScheduleRow target = step.target();
        return feed != null
                && (step.removesBackup()
                        || (step.resetsBackup() && (feed.backupSource() != null || feed.backupDestination() != null))
                        || !target.source().equals(feed.source())
                        || !target.destination().equals(feed.destination())
                        || !target.start().equals(feed.start())
                        || target.end().isBefore(feed.end()));
    }

    private void requireAnswer(String question, String option, PrintWriter output) {
        output.print(question + " [y/N] ");
        output.flush();
        String answer = IO.readln();
        if (answer == null || !answer.strip().matches("(?i)y|yes")) {
            throw new CommandException(abortMessage + "; answer y, or pass " + option + ", to apply the plan");
        }
    }
}
