package io.bwbroker.cli.booking;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds out from one origin what was released of a feed, and by whom. It fetches each listing at most once. Thread-safe. */
public final class ReleaseHistory {
    /** The ID of the revision with which a sync releases a feed. It becomes the feed's {@code changed_by}. */
    public static final String RELEASE_REVISION_ID = RowFeeds.GROUP_ID_PREFIX + "release";

    public enum Cause {
        TERMINATION,
        CUSTOMER
    }

    private final BrokerClient origin;
    private final Supplier<Map<String, List<Reservation>>> releasedByFeedId = Suppliers.memoize(this::fetchReleased);
    private final Supplier<Map<String, Long>> releaseSeqsByRequestId = Suppliers.memoize(this::fetchReleaseSeqs);

    public ReleaseHistory(BrokerClient origin) {
        this.origin = origin;
    }

    /** Returns whether a sync has released the released {@code feed}, because its row was deleted or moved. */
    public boolean isReleasedBySync(Feed feed) {
        if (feed.changedBy().equals(RELEASE_REVISION_ID)) {
            return true;
        }
        if (!feed.changedBy().startsWith(RowFeeds.GROUP_ID_PREFIX)) {
            return false;
        }
        // Release adc90eb named changes and releases alike. Repeating a revision has no effect, and needs the same
        // body.
        try {
            return origin.reviseFeed(feed.feedId(), feed.changedBy(), FeedRevision.RELEASE)
                            .refusal()
                    == null;
        } catch (RejectedException _) {
            return false;
        }
    }

    /** Returns whether a carrier has terminated the last released reservation of {@code feed} that matches {@code filter}. */
    public boolean isTerminated(Feed feed, Predicate<Reservation> filter) {
        return isLastTerminated(streamParts(feed)
                .filter(part -> !part.isBooked() && part.replacedBy() == null && filter.test(part))
                .toList());
    }

    private boolean isLastTerminated(List<Reservation> released) {
        Instant lastTime = released.stream()
                .map(Reservation::releasedAt)
                .filter(Objects::nonNull)
                .max(Comparator.naturalOrder())
                .orElse(Instant.MIN);
        // Only the events order releases within one second. One that is not complete has no time and no event; the
        // customer's then counts as later.
        List<Reservation> latest = released.stream()
                .filter(part -> part.releasedAt() == null || part.releasedAt().equals(lastTime))
                .toList();
        return latest.stream().anyMatch(ReleaseHistory::hasTermination)
                && (latest.stream().allMatch(ReleaseHistory::hasTermination)
                        || hasTermination(Collections.max(
                                latest,
                                Comparator.comparing(part -> releaseSeqsByRequestId
                                        .get()
                                        .getOrDefault(part.requestId(), hasTermination(part) ? 0 : Long.MAX_VALUE)))));
    }

    /** Returns the reservations of {@code feed} that were released without a replacement or a termination. */
    public Stream<Reservation> streamCancelled(Feed feed) {
        return streamParts(feed).filter(part -> !part.isBooked() && part.replacedBy() == null && !hasTermination(part));
    }

    /** Returns whether an extension of {@code feed} would buy time that its customer has released, or release the backup of such time. */
    public boolean hasCancelledTime(Feed feed) {
        return Lookups.isUnfinished(feed)
                ? hasCancelledGap(feed) || hasLoneEarlierBackup(feed)
                : !feed.isReleased() && feed.backup() && hasCancelledEnd(feed);
    }

    /** Returns whether a revision of {@code feed} would release a backup that alone carries the time of a cancelled primary. */
    public boolean hasLoneEarlierBackup(Feed feed) {
        return Lookups.listBookedParts(feed, true).stream()
                .filter(backup ->
                        !"ended".equals(backup.state()) && backup.start().isBefore(feed.start()))
                .anyMatch(backup -> streamCancelled(feed)
                        .anyMatch(part -> "primary".equals(part.role())
                                && part.start().isBefore(feed.start())
                                && part.end().isAfter(backup.start())));
    }

    /** Returns whether a revision of {@code feed} would buy time again that its customer has released. */
    public boolean hasCancelledGap(Feed feed) {
        return Stream.of(false, true)
                .filter(backup -> !backup || feed.backup())
                .map(backup -> BookedLeg.of(feed, backup))
                .filter(leg -> !leg.findGaps().isEmpty())
                .flatMap(this::streamGapCauses)
                .anyMatch(Cause.CUSTOMER::equals);
    }

    /** Returns whether the primary stops before the end of {@code feed} because of its customer's release, also one of a part that has ended. */
    public boolean hasCancelledEnd(Feed feed) {
        Instant coveredEnd = BookedLeg.fetchWithDeliveredParts(origin, feed, false).parts().stream()
                .map(Reservation::end)
                .reduce(feed.start(), Comparators::max);
        if (!coveredEnd.isBefore(feed.end())) {
            return false;
        }
        List<Reservation> released = fetchReleasedParts(origin, feed, "primary").stream()
                .filter(part -> part.end().isAfter(coveredEnd) && !isDelivered(part))
                .filter(part -> !isCutAtEnd(part, feed))
                .toList();
        return !released.isEmpty() && !isLastTerminated(released);
    }

    /** Returns whether the release of the running {@code part} has ended {@code feed}, whose interval then has only its delivered time. */
    private static boolean isCutAtEnd(Reservation part, Feed feed) {
        Instant releasedAt = part.releasedAt();
        return releasedAt != null
                && !releasedAt.isBefore(feed.end())
                && part.end().isAfter(feed.end());
    }

    /** Returns the reservations with {@code role} in the interval of {@code feed} that were released without a replacement. */
    static List<Reservation> fetchReleasedParts(BrokerClient origin, Feed feed, String role) {
        Map<String, Reservation> partsById = new HashMap<>();
        Stream.concat(
                        feed.reservations().stream(),
                        origin.list(new ReservationFilter(null, "released", null, null, feed.start(), feed.end())))
                .filter(part -> part.feedId().equals(feed.feedId())
                        && role.equals(part.role())
                        && !part.isBooked()
                        && part.replacedBy() == null)
                .forEach(part -> partsById.put(part.requestId(), part));
        return List.copyOf(partsById.values());
    }

    /** Returns whether {@code released} has run to its end, at which its origin releases it for the credit of an outage. */
    static boolean isDelivered(Reservation released) {
        return !released.disruptions().isEmpty()
                && !hasTermination(released)
                && !Objects.requireNonNullElseGet(released.releasedAt(), Instant::now)
                        .isBefore(released.end());
    }

    /** Returns, for each released reservation in a gap of {@code leg}, the cause of the last release of its time. */
    public Stream<Cause> streamGapCauses(BookedLeg leg) {
        List<Cause> causes = streamParts(leg.feed())
                .filter(part -> !part.isBooked() && part.replacedBy() == null && leg.isMissing(part))
                .map(part -> isTerminated(
                                leg.feed(),
                                other -> leg.isMissing(other)
                                        && other.start().isBefore(part.end())
                                        && other.end().isAfter(part.start()))
                        ? Cause.TERMINATION
                        : Cause.CUSTOMER)
                .toList();
        // Extra time that only the backup carries continues the gap of a released primary that has ended.
        return causes.isEmpty() && !leg.backup() && hasCancelledEnd(leg.feed())
                ? Stream.of(Cause.CUSTOMER)
                : causes.stream();
    }

    /** Returns the sum of the customer's {@code replaces} of the primary since the row was applied. An origin counts only revisions. */
    public Shift sumReplacements(Feed feed) {
        String rowLabel = feed.mergeLabels().getOrDefault(RowLabel.NAME, "");
        Map<String, Reservation> partsById = streamParts(feed)
                .filter(part -> "primary".equals(part.role()))
                .collect(Collectors.toMap(Reservation::requestId, part -> part, (first, _) -> first));
        Shift sum = Shift.ZERO;
        for (Reservation part : partsById.values()) {
            Reservation old = partsById.get(part.replaces());
            if (old != null
                    && !Lookups.isMadeByOrigin(part)
                    && rowLabel.equals(old.labels().getOrDefault(RowLabel.NAME, rowLabel))
                    && (old.start().isAfter(part.createdAt()) || part.start().isAfter(part.createdAt()))) {
                sum = sum.plus(Shift.between(old.start(), old.end(), part.start(), part.end()));
            }
        }
        return sum;
    }

    /** Returns whether a sync has booked {@code feed} with another start than its row's, so that only an earlier feed shows its extra time. */
    public boolean hasInheritedStart(Feed feed) {
        Reservation first =
                Lookups.streamSuccessors(origin, feed.feedId()).findFirst().orElseThrow();
        return first.start().isAfter(first.createdAt())
                && RowLabel.parseLabel(first.labels()).stream()
                        .anyMatch(label -> !label.start().equals(first.start()));
    }

    /** Returns the extra time that {@code feed} has taken over or was given by extensions, without what its customer has cancelled. */
    public Duration computeBoughtExtraTime(Feed feed) {
        List<Reservation> parts =
                streamParts(feed).filter(part -> "primary".equals(part.role())).toList();
        return parts.stream()
                .filter(part -> part.replaces() == null)
                .map(part -> part.requestId().equals(feed.feedId())
                        ? Duration.between(
                                RowLabel.parseLabel(part.labels())
                                        .map(RowLabel::end)
                                        .orElse(part.end()),
                                part.end())
                        : isCancelled(part, parts) ? Duration.ZERO : Duration.between(part.start(), part.end()))
                .filter(Duration::isPositive)
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** Returns whether a sync made the last change of the end of {@code feed}, apart from extensions. No move has then followed it. */
    public boolean isEndSetBySync(Feed feed) {
        return Lookups.listBookedParts(feed, false).reversed().stream()
                .flatMap(part -> Streams.findLast(Lookups.streamPredecessors(origin, part)
                                .takeWhile(version -> version.end().equals(part.end())))
                        .stream())
                .filter(version -> version.replaces() != null || RowFeeds.isSyncRequest(version))
                .limit(1)
                .anyMatch(RowFeeds::isSyncRequest);
    }

    /** A move also releases an extension, but at that time it replaces one of {@code parts} with an earlier or later one. */
    private boolean isCancelled(Reservation extension, List<Reservation> parts) {
        Reservation last = Lookups.fetchSuccessor(origin, extension.requestId());
        Instant releasedAt = last.releasedAt();
        return releasedAt != null
                && !hasTermination(last)
                && parts.stream()
                        .filter(part -> !part.createdAt().isBefore(last.createdAt())
                                && !part.createdAt().isAfter(releasedAt))
                        .noneMatch(part -> parts.stream()
                                .anyMatch(old -> old.requestId().equals(part.replaces())
                                        && !old.start().equals(part.start())));
    }

    private Stream<Reservation> streamParts(Feed feed) {
        return Stream.concat(
                feed.reservations().stream(), releasedByFeedId.get().getOrDefault(feed.feedId(), List.of()).stream());
    }

    private static boolean hasTermination(Reservation reservation) {
        return reservation.disruptions().stream()
                .anyMatch(disruption -> disruption.type().equals("termination"));
    }

    private Map<String, List<Reservation>> fetchReleased() {
        return origin.list(new ReservationFilter(null, "released", null, null, Instant.now(), null))
                .collect(Collectors.groupingBy(Reservation::feedId));
    }

    private Map<String, Long> fetchReleaseSeqs() {
        Map<String, Long> seqs = new HashMap<>();
        origin.getEvents()
                .readPages(
                        0,
                        page -> page.events().stream()
                                .filter(event ->
                                        List.of("released", "terminated").contains(event.type()))
                                .forEach(event -> seqs.putIfAbsent(event.requestId(), event.seq())));
        return seqs;
    }
}
